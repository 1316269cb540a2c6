package dev.insitu.site;

/**
 * Where a site cuts its work into pieces. No answer may depend on these, and a simulation lowers
 * them to show that on little traffic.
 *
 * @param mostItems caps each limit on the notes, keys or events of a report, message or step
 * @param mostPageBytes caps a page of a scan
 * @param mostSliceUnits caps a {@link WorkSlice}
 * @param strategyBeats each rule changes its strategy after so many beats, whatever that costs
 */
public record WorkLimits(
    int mostItems, int mostPageBytes, long mostSliceUnits, long strategyBeats) {
  public static final WorkLimits USUAL =
      new WorkLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  public int items(int usual) {
    return Math.min(usual, mostItems);
  }

  public WorkSlice slice(long usualUnits) {
    return new WorkSlice(Math.min(usualUnits, mostSliceUnits));
  }
}
