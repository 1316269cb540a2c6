package dev.insitu.protocol.backtest;

import dev.insitu.rules.KeyedHash;

/**
 * A backtest goes through the keys in the order of these hashes. So wherever it has to stop, it has
 * covered a random sample. Keys with the same hash are weighed as one, which errs upward.
 */
public final class KeyHashes {
  private static final int BITS = 30;

  /** All hashes lie from 0 up to just under this. */
  public static final int END = 1 << BITS;

  private KeyHashes() {}

  public static int of(String key, long secret) {
    return (int) (KeyedHash.of(key, secret, 0) >>> (Long.SIZE - BITS));
  }
}
