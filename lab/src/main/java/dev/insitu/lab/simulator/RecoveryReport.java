package dev.insitu.lab.simulator;

import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Violation;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The figures of a {@link RecoveryRun}.
 *
 * @param faults in the order of their times
 * @param delays of the alerts that no fault excuses
 * @param allDelays of all alerts
 */
public record RecoveryReport(
    RecoveryRun.Settings settings,
    List<Step> steps,
    List<Inflicted> faults,
    RuleChangeReport changes,
    List<Violation> violations,
    List<Checker.Delay> delays,
    List<Checker.Delay> allDelays) {
  static final long STEP_MS = 10_000;

  /**
   * A step is back to normal if it has at most so many times the usual bytes, in all and on the
   * sites' lines.
   */
  private static final double NORMAL = 1.2;

  private static final int BASELINE_STEPS = 6;
  private static final double FULL_SIZE_PHONES = 30e6;
  private static final int SHOWN_PER_KIND = 2;

  /**
   * Ten seconds of a run.
   *
   * @param coordinatorBytes the part of the wire bytes that went from one coordinator to another
   * @param mostFromSite the bytes of the site that sent most
   * @param load the share of the time for which the busiest threads of a coordinator worked
   * @param heldBytes the coordinators' own estimate of their keys' memory, in the fullest location
   * @param timeouts connections that were given up
   * @param drops messages that an outbox dropped
   * @param refusals batches that a site refused
   */
  public record Step(
      long endMs,
      long events,
      long wireBytes,
      long coordinatorBytes,
      long mostFromSite,
      long mostToSite,
      double load,
      long heldBytes,
      long timeouts,
      long drops,
      long refusals,
      long alerts) {
    public static final String HEADING =
        "second  bytes/1000  of sites  kB/s  site out  site in  load  held MB  timeouts    drops  refused  alerts";

    public double bytesPerThousand() {
      return 1000.0 * wireBytes / Math.max(1, events);
    }

    /** The bytes on the sites' lines. */
    public long siteBytes() {
      return wireBytes - coordinatorBytes;
    }

    /** A row under the {@link #HEADING}. */
    public String row() {
      return format(
          "%6d  %10.0f  %8.0f %5d  %8.1f %8.1f  %3.0f%%  %7.1f  %8d %8d  %7d  %6d",
          endMs / 1000,
          bytesPerThousand(),
          1000.0 * siteBytes() / Math.max(1, events),
          wireBytes / STEP_MS,
          (double) mostFromSite / STEP_MS,
          (double) mostToSite / STEP_MS,
          100 * load,
          heldBytes / 1e6,
          timeouts,
          drops,
          refusals,
          alerts);
    }
  }

  /**
   * What became of a planned fault.
   *
   * @param skipped whether no running machine had the victim's role
   * @param logLedMs after a fault of all coordinators, when the alert log had a leader again
   */
  public record Inflicted(PlannedFault fault, boolean skipped, long logLedMs) {}

  /**
   * How long it took after a restart of all coordinators, from when the log had a leader.
   *
   * @param outageAlertedMs until the matches of the outage were alerted
   * @param onTimeMs until new matches were alerted on time
   */
  public record CatchUp(long outageAlertedMs, long onTimeMs) {}

  public long count(Violation.Kind kind) {
    return violations.stream().filter(violation -> violation.kind() == kind).count();
  }

  public long sum(ToLongFunction<Step> figure) {
    return steps.stream().mapToLong(figure).sum();
  }

  public long slowestAlertMs() {
    return latenciesMs(Time.MIN_TIME, Time.MAX_TIME).max().orElse(0);
  }

  /**
   * The summary, to be read after the steps.
   *
   * @param control the steps of the same run without faults. If there are none, the usual bytes are
   *     those of the minute before the first fault.
   */
  public List<String> summary(List<Step> control) {
    List<String> lines = new ArrayList<>();
    if (!faults.isEmpty()) {
      describeFaults(control, lines);
      lines.add(
          control.isEmpty()
              ? "The usual bytes are those of the minute before the first fault."
              : "The usual bytes are those of the same run without faults.");
      faults.stream()
          .filter(it -> it.fault().stopsAllCoordinators() && settings.checked())
          .forEach(it -> lines.add(describeRestart(it)));
      lines.add("");
    }
    lines.addAll(changes.summary());
    lines.add(format("events: %,d; alerts: %,d", sum(Step::events), sum(Step::alerts)));
    if (settings.checked()) {
      lines.add(
          format(
              "missed: %,d; false: %,d; late: %,d; the slowest alert: %,d ms",
              count(Violation.Kind.MISSED),
              count(Violation.Kind.FALSE_ALERT),
              count(Violation.Kind.LATE),
              slowestAlertMs()));
    }
    lines.add(
        format(
            "healthy sites named unheard: in %,d alerts; wrong statuses: %,d",
            count(Violation.Kind.UNHEARD), count(Violation.Kind.STATUS)));
    lines.add(
        format(
            "refused batches: %,d; connections given up: %,d; dropped messages: %,d",
            sum(Step::refusals), sum(Step::timeouts), sum(Step::drops)));
    long heldBytes = steps.stream().mapToLong(Step::heldBytes).max().orElse(0);
    lines.add(
        format(
            "most held in a location, by its own estimate: %.1f MB, or %.1f GB at 30 million phones",
            heldBytes / 1e6, heldBytes / 1e9 * FULL_SIZE_PHONES / settings.spec().phones()));
    lines.add(format("broken promises in all: %,d", violations.size()));
    for (Violation.Kind kind : Violation.Kind.values()) {
      violations.stream()
          .filter(violation -> violation.kind() == kind)
          .limit(SHOWN_PER_KIND)
          .forEach(violation -> lines.add("  " + violation));
    }
    return lines;
  }

  /** Each fault is charged with all that happens until the next. */
  private void describeFaults(List<Step> control, List<String> lines) {
    lines.add("second  fault                    slowest ms  over 2 s  extra MB/site  normal after");
    for (int i = 0; i < faults.size(); i++) {
      PlannedFault fault = faults.get(i).fault();
      long untilMs = i + 1 < faults.size() ? faults.get(i + 1).fault().atMs() : Time.MAX_TIME;
      lines.add(
          faults.get(i).skipped()
              ? format("%6d  %-24s found no victim", fault.atMs() / 1000, fault)
              : describeSpan(fault.toString(), fault.atMs(), untilMs, control));
    }
    lines.add(describeSpan("all faults", faults.get(0).fault().atMs(), Time.MAX_TIME, control));
  }

  private String describeSpan(String name, long fromMs, long untilMs, List<Step> control) {
    double[] usual = usual(control, Step::wireBytes);
    double[] usualOfSites = usual(control, Step::siteBytes);
    double extraBytes = 0;
    long normalMs = fromMs;
    long lastMs = fromMs;
    for (int i = (int) (fromMs / STEP_MS); i < Math.min(steps.size(), untilMs / STEP_MS); i++) {
      Step step = steps.get(i);
      extraBytes += step.wireBytes() - usual[i];
      lastMs = step.endMs();
      if (step.wireBytes() > NORMAL * usual[i] || step.siteBytes() > NORMAL * usualOfSites[i]) {
        normalMs = lastMs;
      }
    }
    // A fault also delays the matches that were completed just before it.
    long firstMs = fromMs - Timeouts.ALERT_DEADLINE_MS;
    long endMs = untilMs - Timeouts.ALERT_DEADLINE_MS;
    return format(
        "%6d  %-24s %,10d  %8d  %13.2f  %s",
        fromMs / 1000,
        name,
        latenciesMs(firstMs, endMs).max().orElse(0),
        latenciesMs(firstMs, endMs).filter(ms -> ms > Timeouts.ALERT_DEADLINE_MS).count(),
        extraBytes / 1e6 / settings.spec().sites(),
        format(normalMs == lastMs ? "not within %d s" : "%d s", (normalMs - fromMs) / 1000));
  }

  private String describeRestart(Inflicted restart) {
    if (restart.logLedMs() == Time.MAX_TIME) {
      return format("After second %d the log never had a leader.", restart.fault().atMs() / 1000);
    }
    CatchUp catchUp = catchUpAfter(restart);
    return format(
        "The log had a leader again at %.1f s. Of the alerts that came, the last for the outage came"
            + " %.1f s later,%nand the last late one was for a match of %.1f s later.",
        restart.logLedMs() / 1e3, catchUp.outageAlertedMs() / 1e3, catchUp.onTimeMs() / 1e3);
  }

  /** The fault must be one of all coordinators. Only the alerts that came are looked at. */
  public CatchUp catchUpAfter(Inflicted restart) {
    long fromMs = restart.fault().atMs();
    long ledMs = restart.logLedMs();
    long untilMs =
        faults.stream()
            .mapToLong(it -> it.fault().atMs())
            .filter(atMs -> atMs > ledMs)
            .findFirst()
            .orElse(Time.MAX_TIME);
    long caughtUpMs = ledMs;
    long onTimeMs = ledMs;
    for (Checker.Delay delay : allDelays) {
      long seenMs = delay.completedMs() + delay.latencyMs();
      if (delay.completedMs() < ledMs && seenMs > fromMs) {
        caughtUpMs = Math.max(caughtUpMs, seenMs);
      } else if (delay.completedMs() < untilMs - Timeouts.ALERT_DEADLINE_MS
          && delay.latencyMs() > Timeouts.ALERT_DEADLINE_MS) {
        onTimeMs = Math.max(onTimeMs, delay.completedMs());
      }
    }
    return new CatchUp(caughtUpMs - ledMs, onTimeMs - ledMs);
  }

  private double[] usual(List<Step> control, ToLongFunction<Step> bytes) {
    if (!control.isEmpty()) {
      return control.stream().mapToLong(bytes).asDoubleStream().toArray();
    }
    int first = (int) Math.min(steps.size(), faults.get(0).fault().atMs() / STEP_MS);
    double before =
        steps.subList(Math.max(0, first - BASELINE_STEPS), first).stream()
            .mapToLong(bytes)
            .average()
            .orElse(0);
    return steps.stream().mapToDouble(step -> before).toArray();
  }

  private LongStream latenciesMs(long fromMs, long untilMs) {
    return delays.stream()
        .filter(delay -> fromMs <= delay.completedMs() && delay.completedMs() < untilMs)
        .mapToLong(Checker.Delay::latencyMs);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
