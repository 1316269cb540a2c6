package dev.insitu.site.store;

import dev.insitu.rules.KeyedHash;
import dev.insitu.site.log.Batch;

/** The digest of a client's key, without that of the body. */
public record IdempotencyKey(long high, long low) {
  public IdempotencyKey(Batch.Identity identity) {
    this(identity.keyHigh(), identity.keyLow());
  }

  public long hash() {
    return KeyedHash.of(high ^ low);
  }

  @Override
  public int hashCode() {
    return (int) hash();
  }
}
