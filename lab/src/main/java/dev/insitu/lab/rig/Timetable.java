package dev.insitu.lab.rig;

import dev.insitu.lab.field.Programme;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;

/**
 * When each call is saved. First the history is loaded faster than it happened, as late events.
 * Then comes a warm-up in real time, and then the measured part. Calls always bear their own time.
 *
 * @param startMs when the measured part begins, on the wall clock
 */
record Timetable(RigSpec spec, long startMs) {
  static final long WARM_UP_MS = 15_000;

  /** The log is watched for so long after the last call. */
  static final long AFTERMATH_MS = 5_000;

  /** After an overload, alerts must be on time again within this. */
  private static final long CATCH_UP_MS = 60_000;

  static Timetable beginningAt(long nowMs, RigSpec spec) {
    return new Timetable(spec, nowMs + leadMs(spec.calls()));
  }

  private static long leadMs(RigSpec.Calls calls) {
    return calls.historyMs() / calls.historySpeed() + rampMs(calls) / 2 + WARM_UP_MS;
  }

  /**
   * The history gathers speed for so long, as it begins with cold code and a claim on every key.
   */
  private static long rampMs(RigSpec.Calls calls) {
    return calls.historyMs() / calls.historySpeed() / 2;
  }

  /** When the first call is saved. */
  long firstMs() {
    return startMs - leadMs(spec.calls());
  }

  /** When the last call is saved. */
  long lastMs() {
    return startMs + spec.calls().spanMs();
  }

  long endMs() {
    return lastMs() + AFTERMATH_MS;
  }

  /** The instant from which the traffic's times count. */
  long originMs() {
    return startMs - pastMs();
  }

  /** The traffic's time at the start of the measured part. */
  long pastMs() {
    return spec.calls().historyMs() + WARM_UP_MS;
  }

  /** The traffic's time from which no call is left out. A cold start has its first claims ahead. */
  long wholeFromMs() {
    return spec.calls().historyMs() == 0 ? pastMs() : spec.calls().historyMs();
  }

  /** The traffic's time up to which calls are due at this instant. */
  long playedMs(long nowMs) {
    if (nowMs >= startMs - WARM_UP_MS) {
      return nowMs - originMs();
    }
    long rampMs = Math.max(1, rampMs(spec.calls()));
    long sinceMs = nowMs - firstMs();
    long atFullSpeedMs =
        sinceMs < rampMs ? sinceMs * Math.abs(sinceMs) / (2 * rampMs) : sinceMs - rampMs / 2;
    return atFullSpeedMs * spec.calls().historySpeed();
  }

  Traffic traffic() {
    return programme(pastMs() + spec.calls().spanMs()).traffic(spec.calls().sites());
  }

  /** About how many calls are saved. */
  long savedCalls() {
    long wholeMs = spec.calls().spanMs() + pastMs() / CallFeed.HARMLESS_ONE_IN;
    return programme(wholeMs).calls();
  }

  private Programme programme(long spanMs) {
    RigSpec.Calls calls = spec.calls();
    return new Programme(
        calls.seed(),
        calls.phones(),
        calls.carrier() == null ? null : calls.carrier().shifted(pastMs()),
        calls.mediation(),
        0,
        originMs(),
        calls.storm(),
        Math.max(0, pastMs() + calls.stormAtMs()),
        pastMs() + calls.hotAtMs(),
        calls.callers(),
        spanMs,
        List.of(),
        List.of(),
        0);
  }

  /** All that the checker is to know, on the wall clock. */
  List<Fault> faults() {
    List<Fault> faults = new ArrayList<>(spec.faults().cuts());
    spec.faults().outages().forEach(outage -> faults.add(outage.fault()));
    spec.faults().slowdowns().forEach(slowdown -> faults.add(slowdown.fault()));
    // The checker adds an alert's deadline to the end of a backfill.
    faults.add(new Fault(Fault.Kind.BACKFILL, "", -pastMs(), -Fault.DEADLINE_MS));
    for (RigSpec.Span halving : spec.faults().halvings()) {
      long untilMs = halving.untilMs() + CATCH_UP_MS - Fault.DEADLINE_MS;
      faults.add(new Fault(Fault.Kind.BACKFILL, "", halving.fromMs(), untilMs));
    }
    return faults.stream().map(fault -> fault.shifted(startMs)).toList();
  }
}
