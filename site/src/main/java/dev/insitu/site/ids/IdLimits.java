package dev.insitu.site.ids;

/**
 * The shape of the index of ids. No answer may depend on it, and a simulation lowers it to show
 * that on little traffic.
 *
 * @param tableSlots the most slots of a table, a power of 2 from 16 up
 * @param hashBits how many bits of a hash tell ids apart, before the ids themselves are compared
 */
public record IdLimits(int tableSlots, int hashBits) {
  /** Such a table takes 4 MB, and a few milliseconds to move to the pages. */
  public static final IdLimits USUAL = new IdLimits(1 << 19, IdTable.HASH_BITS);

  /** For idempotency keys, which are far fewer. Such a table takes 128 kB. */
  public static final IdLimits OF_KEYS = new IdLimits(1 << 14, IdTable.HASH_BITS);

  long cut(long hash) {
    return hash & -1L << (Long.SIZE - hashBits);
  }
}
