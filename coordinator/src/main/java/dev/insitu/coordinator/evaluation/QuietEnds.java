package dev.insitu.coordinator.evaluation;

import dev.insitu.alertlog.records.AlertedEnds;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The ends of one key that its alerts stand for: those that are logged, proposed, or just raised.
 */
public final class QuietEnds {
  private final AlertedEnds logged;
  private final NavigableSet<Long> raised;
  private final long quietMs;

  public QuietEnds(KeyEvaluation.Input input) {
    this(input.alerted(), input.proposed(), input.key().rule());
  }

  public QuietEnds(AlertedEnds logged, List<Long> proposed, LaneRule rule) {
    this.logged = logged;
    this.raised = new TreeSet<>(proposed);
    this.quietMs = rule.rule().quietMs();
  }

  public void add(long alertedEndMs) {
    raised.add(alertedEndMs);
  }

  /** The first instant from this one on that no alert stands for. */
  public long freeFrom(long timeMs) {
    long freeMs = timeMs;
    for (Long endMs; (endMs = alertAfter(freeMs - quietMs)) != null && endMs - quietMs < freeMs; ) {
      freeMs = endMs + quietMs;
    }
    return freeMs;
  }

  /** The last end that no alert after this instant stands for. */
  public long freeUntil(long timeMs) {
    Long alertMs = alertAfter(timeMs);
    return alertMs == null ? Time.MAX_TIME : alertMs - quietMs;
  }

  private @Nullable Long alertAfter(long timeMs) {
    Long old = logged.higher(timeMs);
    Long fresh = raised.higher(timeMs);
    return old == null || (fresh != null && fresh < old) ? fresh : old;
  }
}
