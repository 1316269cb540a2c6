package dev.insitu.lab.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.insitu.lab.history.Violation;
import java.util.List;
import org.HdrHistogram.Histogram;

/**
 * The figures of a run's measured part, and the promises broken in any part.
 *
 * @param checkedEvents all that were saved, in the history and the warm-up too
 * @param eventsPerCoreSecond over the processor time of all nodes
 */
public record BenchReport(
    int sites,
    double seconds,
    long events,
    PerThousand perThousandEvents,
    String busiestLink,
    long peakSecondBytes,
    Latency acknowledgementMs,
    long longestAcknowledgementGapMs,
    Latency alertMs,
    double eventsPerCoreSecond,
    double siteCores,
    double coordinatorCores,
    double busiestCoordinatorCores,
    SiteMembers siteMembers,
    NewRules newRules,
    int faults,
    long checkedEvents,
    int checkedAlerts,
    List<Violation> violations) {

  private static final int MOST_SHOWN_OF_A_KIND = 6;

  /** Bytes are counted outside the nodes, TLS and TCP/IP headers included. */
  public record PerThousand(
      double bytes, double siteLinkBytes, double coordinatorBytes, double records, double frames) {}

  /** The highest figures of any member of a site, and the batches that all of them gave 429. */
  public record SiteMembers(
      double cores, long heapBytes, long heldBytes, long longestTaskMs, long refusedBatches) {
    @Override
    public String toString() {
      return "at most %.2f cores, %,d MB of heap (%,d in the cache), and %,d ms for one task; %,d batches refused"
          .formatted(cores, heapBytes >> 20, heldBytes >> 20, longestTaskMs, refusedBatches);
    }
  }

  /**
   * The rules that were put during the run.
   *
   * @param longestLagMs the most time that one rule spent lagging
   */
  public record NewRules(Latency preparationMs, int refused, int lagged, long longestLagMs) {
    @Override
    public String toString() {
      return preparationMs.samples() + refused == 0
          ? "none"
          : "live after %s; %d refused; %d lagged, for at most %,d ms"
              .formatted(preparationMs, refused, lagged, longestLagMs);
    }
  }

  public record Latency(long samples, long p50, long p99, long max) {
    public static Latency of(Histogram waitsMs) {
      return new Latency(
          waitsMs.getTotalCount(),
          waitsMs.getValueAtPercentile(50),
          waitsMs.getValueAtPercentile(99),
          waitsMs.getMaxValue());
    }

    @Override
    public String toString() {
      return samples == 0
          ? "none to measure"
          : "p50 %,d ms, p99 %,d ms, max %,d ms, of %,d".formatted(p50, p99, max, samples);
    }
  }

  public String toJson() {
    return new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .valueToTree(this)
        .toPrettyString();
  }

  public String toText() {
    StringBuilder text = new StringBuilder();
    for (Violation.Kind kind : Violation.Kind.values()) {
      violations.stream()
          .filter(violation -> violation.kind() == kind)
          .limit(MOST_SHOWN_OF_A_KIND)
          .forEach(violation -> text.append(violation).append('\n'));
    }
    return text
        + """
        load              %,d events in %.0f s at %d sites, %,.0f a second a site; %d faults
        per 1,000 events  %,.0f bytes (%,.0f on sites' links, %,.0f among coordinators)
                          %,.1f records, %,.1f frames
        busiest link      %s, %,d bytes in its peak second
        acknowledgements  %s; longest gap %,d ms
        alerts            %s
        processor         %,.0f events a core-second (sites %.2f cores, coordinators %.2f)
                          the busiest coordinator %.3f cores
        a site's member   %s
        new rules         %s
        checked           %,d events and %,d alerts against the reference: %s"""
            .formatted(
                events,
                seconds,
                sites,
                events / seconds / sites,
                faults,
                perThousandEvents.bytes,
                perThousandEvents.siteLinkBytes,
                perThousandEvents.coordinatorBytes,
                perThousandEvents.records,
                perThousandEvents.frames,
                busiestLink,
                peakSecondBytes,
                acknowledgementMs,
                longestAcknowledgementGapMs,
                alertMs,
                eventsPerCoreSecond,
                siteCores,
                coordinatorCores,
                busiestCoordinatorCores,
                siteMembers,
                newRules,
                checkedEvents,
                checkedAlerts,
                violations.isEmpty()
                    ? "no promise broken"
                    : violations.size() + " PROMISES BROKEN");
  }
}
