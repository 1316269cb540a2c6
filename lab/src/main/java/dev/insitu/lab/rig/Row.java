package dev.insitu.lab.rig;

import dev.insitu.lab.client.WireBytes;
import java.util.List;
import java.util.Locale;

/**
 * A few seconds of a run.
 *
 * @param atMs when they ended, from the start of the measured part
 * @param alertsMs the delays of the planted matches whose alerts came
 * @param overdue the planted matches that still wait past their deadline
 * @param pendingMs the longest wait for the first page of the pending list
 */
record Row(
    long atMs,
    Spent spent,
    SiteNews news,
    Gauges gauges,
    List<Long> alertsMs,
    int overdue,
    long pendingMs) {
  private static final String FORMAT =
      "%6s %8s %7s %7s %7s %8s %7s | %5s %7s %6s %8s %7s %6s %7s %7s | %6s %6s %7s %7s %7s | %6s %7s %5s";

  static final String HEADER =
      FORMAT.formatted(
          "second",
          "events/s",
          "claim/s",
          "push/s",
          "asked/s",
          "restat/s",
          "B/1000",
          "cores",
          "standby",
          "heapMB",
          "keys",
          "open",
          "queue",
          "loading",
          "unheard",
          "median",
          "worst",
          "overdue",
          "pending",
          "refused",
          "others",
          "foreign",
          "lag");

  /**
   * What was used.
   *
   * @param coordinatorMs the processor time of the active coordinators, without their compilers
   * @param standbyMs the same of the standby, if it has cores of its own
   * @param otherMs that of the compilers, the other locations, the sites and the network
   * @param foreignMs that of all other programs on the same cores
   */
  record Spent(
      long spanMs,
      long wireBytes,
      long lineBytes,
      long coordinatorMs,
      long standbyMs,
      long otherMs,
      long foreignMs,
      long networkLagMs) {}

  /** The latest readings of the active coordinators. */
  record Gauges(
      long heapBytes,
      long keys,
      long openKeys,
      long queueDelayMs,
      long loadingShards,
      long unheardSites) {}

  @Override
  public String toString() {
    return FORMAT.formatted(
        Math.round(atMs / 1e3),
        rate(SiteNews.Count.EVENTS),
        rate(SiteNews.Count.CLAIMS),
        rate(SiteNews.Count.PUSHES),
        rate(SiteNews.Count.REQUESTS),
        rate(SiteNews.Count.RESTATED),
        news.get(SiteNews.Count.EVENTS) == 0
            ? "-"
            : 1000 * spent.wireBytes() / news.get(SiteNews.Count.EVENTS),
        cores(spent.coordinatorMs()),
        cores(spent.standbyMs()),
        gauges.heapBytes() >> 20,
        gauges.keys(),
        gauges.openKeys(),
        gauges.queueDelayMs(),
        gauges.loadingShards(),
        gauges.unheardSites(),
        percentile(alertsMs, 50),
        percentile(alertsMs, 100),
        overdue,
        pendingMs,
        news.get(SiteNews.Count.REFUSED_BATCHES),
        cores(spent.otherMs()),
        cores(spent.foreignMs()),
        lagMs());
  }

  /** What the bytes of some rows were spent on, per 1,000 events. */
  static String describeBytes(List<Row> rows) {
    SiteNews sum = SiteNews.none();
    rows.forEach(row -> sum.add(row.news));
    long all = rows.stream().mapToLong(row -> row.spent.wireBytes()).sum();
    long lines = rows.stream().mapToLong(row -> row.spent.lineBytes()).sum();
    WireBytes bytes =
        new WireBytes(sum.get(SiteNews.Count.EVENTS), lines, all - lines, sum.payloadBytes());
    return "on the lines %s; between locations %s"
        .formatted(bytes.describeLines(), bytes.describeLocations());
  }

  /** The longest that the sites or the network were kept from their work. */
  long lagMs() {
    return Math.max(news.slowestMs(), spent.networkLagMs());
  }

  /** The same without the making of calls, for which no report waits. */
  long stallMs() {
    return Math.max(news.longestMs().getOrDefault(SiteNews.Delay.THREAD, 0L), spent.networkLagMs());
  }

  static String percentile(List<Long> values, int percent) {
    return values.stream()
        .sorted()
        .skip(Math.max(0, (values.size() * (long) percent + 99) / 100 - 1))
        .findFirst()
        .map(Object::toString)
        .orElse("-");
  }

  private long rate(SiteNews.Count what) {
    return 1000 * news.get(what) / spent.spanMs();
  }

  private String cores(long processorMs) {
    return String.format(Locale.ROOT, "%.2f", (double) processorMs / spent.spanMs());
  }
}
