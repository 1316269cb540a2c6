package dev.insitu.coordinator.work;

/**
 * Where a coordinator cuts its work into pieces, and when it moves keys to the disk. No answer may
 * depend on these, and a simulation lowers them to show that on little traffic.
 *
 * @param mostItems caps each limit on the keys, steps, alerts or slots of a turn, page or round
 * @param mostBytes caps a part of a scan, a message of requests, and the keys of a checkpoint
 * @param mostTurnUnits caps the work of a shard's turn
 * @param mostHeapBytes caps the budget that the {@code KeyEvictor} goes by
 */
public record PieceLimits(int mostItems, int mostBytes, long mostTurnUnits, long mostHeapBytes) {
  public static final PieceLimits USUAL =
      new PieceLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  public int items(int usual) {
    return Math.min(usual, mostItems);
  }

  public int bytes(int usual) {
    return Math.min(usual, mostBytes);
  }
}
