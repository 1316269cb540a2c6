package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.AlertedEnds;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Goes through one key's undecided windows under one rule, earliest first. Each is ruled out, stood
 * for by an alert, alerted now, or left open with a note of what it waits for.
 */
final class Hearing {
  /** Once the known events give this much, the unseen ones can't matter within 1e-9. */
  static final double CERTAIN = 1 - 1e-10;

  /**
   * The probability of a window with more events than this is too dear to work out for each end.
   */
  private static final int COSTLY = 256;

  /** The events that one hearing may look at before it gives other keys their turn. */
  private static final long TURN_EFFORT = 30_000;

  private final Lane.Member member;
  private final Rule rule;
  private final Case open;
  private final Standpoint standpoint;
  private final Windows all;
  private final Windows reachable;
  private final AlertedEnds alerted;
  private final NavigableSet<Long> raised = new TreeSet<>();
  private final List<Sighting> atUnreachable;
  private final @Nullable AlertProposer proposer;

  /** The ends that are left open, and the pull that would decide the first of them. */
  @Nullable Span waiting;

  final Doubts doubts;

  /** Whether some end waits for something other than that pull. */
  boolean needsBeat;

  /** Whether its turn ended while it was raising alerts, so that another would raise more. */
  boolean cutShort;

  /** Without a proposer, the hearing only finds out what is open. */
  Hearing(
      Lane lane,
      Lane.Member member,
      Case open,
      Windows windows,
      Standpoint standpoint,
      AlertLogStateMachine alertLog,
      @Nullable AlertProposer proposer) {

    this.member = member;
    this.rule = member.rule();
    this.open = open;
    this.standpoint = standpoint;
    this.all = windows;
    this.reachable = windows.amongReachable();
    this.alerted = alertLog.alertedEnds(rule.name(), open.dossier.key);
    this.proposer = proposer;
    this.doubts = new Doubts(lane, rule, open, reachable, standpoint.nowMs());
    this.atUnreachable =
        standpoint.unreachable().isEmpty()
            ? List.of()
            : all.known().stream().filter(sighting -> !sighting.site().reachable).toList();
    open.raised.stream()
        .filter(alert -> alert.rule().equals(rule.name()))
        .forEach(alert -> raised.add(alert.endMs()));
  }

  /** Decides what the reachable sites alone can decide. */
  void hear(Span ends) {
    long fromMs = ends.firstMs();
    long mostSpent = all.spent() + TURN_EFFORT;
    int raisedBefore = raised.size();
    boolean begun = false;
    for (Span found;
        (found = nextOpen(reachable, new Span(fromMs, ends.lastMs()), true)) != null; ) {
      if (proposer == null || proposer.isFull(rule.name()) || (begun && all.spent() > mostSpent)) {
        waiting = new Span(found.firstMs(), ends.lastMs()).hull(waiting);
        needsBeat = true;
        cutShort = raised.size() > raisedBefore;
        return;
      }
      begun = true;
      long endMs = found.firstMs();
      fromMs = endMs + 1;
      boolean complete = reachable.isComplete(endMs);
      boolean held = rule.waitsForAllSites() && !standpoint.unreachable().isEmpty();
      // A held hit is still pulled, as only a known window can be listed as pending.
      if (held && (complete || isCertain(endMs))) {
        return;
      }
      if (!held && all.isKnownHit(endMs) && raise(proposer, endMs, complete)) {
        continue;
      }
      waiting = new Span(endMs, ends.lastMs()).hull(waiting);
      if (complete || isCertain(endMs)) {
        needsBeat = true;
      } else {
        Long alertMs = alertAfter(endMs);
        fromMs =
            doubts.add(endMs, ends, alertMs == null ? Time.FOREVER : alertMs - rule.quietMs()) + 1;
      }
      // A pull also cuts the claims beyond its span, so the far future can wait for the answer.
      if (rule.quietMs() > 1 || fromMs > standpoint.nowMs() + Doubts.FUTURE_MS) {
        return;
      }
    }
  }

  /** The ends that only the return of unreachable sites can decide. */
  @Nullable Span pending(Span ends) {
    // Most keys have nothing to do with the missing sites, and hearing them has decided all.
    boolean decided =
        waiting == null && all == reachable && atUnreachable.isEmpty() && !rule.waitsForAllSites();
    Span found = decided || standpoint.unreachable().isEmpty() ? null : nextOpen(all, ends, false);
    return found == null ? null : new Span(found.firstMs(), ends.lastMs());
  }

  /** The known ends of windows that may be hits and have no alert; of a hot key, only the first. */
  List<Long> openEnds(Span ends, int limit) {
    List<Long> found = new ArrayList<>();
    for (Span next;
        found.size() < limit && (next = nextOpen(all, ends, false)) != null;
        ends = new Span(next.lastMs() + 1, ends.lastMs())) {
      if (Sighting.endsWindow(all.window(next.firstMs()), next.firstMs())) {
        found.add(next.firstMs());
        if (all.window(next.firstMs()).size() > COSTLY) {
          break;
        }
      }
    }
    return found;
  }

  /** The first instant from this one on that no alert stands for. */
  long quietUntil(long timeMs) {
    for (Long endMs;
        (endMs = alertAfter(timeMs - rule.quietMs())) != null
            && endMs - rule.quietMs() < timeMs; ) {
      timeMs = endMs + rule.quietMs();
    }
    return timeMs;
  }

  /** Searches the stretches that no alert stands for, and that are not held for a missing site. */
  private @Nullable Span nextOpen(Windows windows, Span ends, boolean skipHeld) {
    List<Sighting> missing = skipHeld ? atUnreachable : List.of();
    for (long fromMs = quietUntil(ends.firstMs());
        fromMs <= ends.lastMs();
        fromMs = quietUntil(fromMs)) {
      int next = Sighting.indexOf(missing, fromMs + 1);
      if (next > 0 && missing.get(next - 1).timeMs() + rule.withinMs() > fromMs) {
        fromMs = missing.get(next - 1).timeMs() + rule.withinMs();
        continue;
      }
      Long alertMs = alertAfter(fromMs);
      long lastMs =
          Math.min(ends.lastMs(), alertMs == null ? Time.FOREVER : alertMs - rule.quietMs());
      lastMs = next < missing.size() ? Math.min(lastMs, missing.get(next).timeMs() - 1) : lastMs;
      Span found = windows.firstOpen(new Span(fromMs, lastMs));
      if (found != null) {
        return found;
      }
      fromMs = lastMs + 1;
    }
    return null;
  }

  private @Nullable Long alertAfter(long timeMs) {
    Long logged = alerted.higher(timeMs);
    Long proposed = raised.higher(timeMs);
    return logged == null || (proposed != null && proposed < logged) ? proposed : logged;
  }

  private boolean raise(AlertProposer proposer, long endMs, boolean complete) {
    List<Sighting> window = all.window(endMs);
    for (List<Sighting> tail : Windows.tails(window)) {
      if (raiseOn(tail, proposer, endMs, false)) {
        return true;
      }
    }
    return raiseOn(window, proposer, endMs, complete);
  }

  private boolean raiseOn(
      List<Sighting> sightings, AlertProposer proposer, long endMs, boolean complete) {
    List<Sighting> counted = standpoint.counted(sightings);
    if (!Sighting.endsWindow(counted, endMs)
        || !member.evaluator().isHit(Standpoint.events(counted))) {
      return false;
    }
    double probability = member.evaluator().probability(Standpoint.events(counted));
    if (!complete && probability < CERTAIN) {
      return false;
    }
    Command.Alert alert =
        standpoint.alert(false, member, open.dossier.key, endMs, probability, counted);
    open.raised.add(new Case.Raised(rule.name(), endMs, proposer.propose(alert)));
    raised.add(endMs);
    return true;
  }

  private boolean isCertain(long endMs) {
    List<Sighting> window = all.window(endMs);
    return Sighting.endsWindow(window, endMs)
        && all.isKnownHit(endMs)
        && member.evaluator().probability(Standpoint.events(window)) >= CERTAIN;
  }
}
