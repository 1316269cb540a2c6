package dev.insitu.protocol.backtest;

import dev.insitu.protocol.codec.Numeral;
import dev.insitu.rules.KeyedHash;
import it.unimi.dsi.fastutil.HashCommon;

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
    long code = Numeral.codeOf(key);
    return ofCode(code == Numeral.NO_CODE ? KeyedHash.of(key, secret, 0) : code, secret);
  }

  /** The same for a key that has this {@link Numeral#codeOf code}. */
  public static int ofCode(long code, long secret) {
    return (int) (HashCommon.murmurHash3(code ^ secret) >>> (Long.SIZE - BITS));
  }
}
