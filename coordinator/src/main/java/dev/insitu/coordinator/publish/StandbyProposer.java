package dev.insitu.coordinator.publish;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Switches off all that the reports make a standby want of the alert log.
 *
 * <p>Its proposals are lost, which any owner survives: it looks at the log, and proposes again what
 * the active team has not logged meanwhile. The events that it would log are {@linkplain HeldParts
 * held} instead, until the log is seen to have them.
 */
public final class StandbyProposer implements Proposer {
  /** A site that is well is heard again within a few round trips. */
  private static final long DOUBT_MS = 5 * Timeouts.ROUND_TRIP_MS;

  private final AlertProposer real;
  private final AlertLogStateMachine alertLog;
  private final long mostHeldBytes;

  /** Null unless it stands by. */
  private volatile @Nullable HeldParts held;

  // The tickets of this beat and of the last.
  private List<AlertProposer.Ticket> recent = new ArrayList<>();
  private List<AlertProposer.Ticket> earlier = new ArrayList<>();

  /** The sites that no alert may leave out before they have been asked again. */
  private List<String> doubted = List.of();

  private long doubtedUntilMs;
  private final List<AlertProposer.Ticket> doubtful = new ArrayList<>();

  /** It begins switched on. */
  public StandbyProposer(AlertProposer real, AlertLogStateMachine alertLog, long mostHeldBytes) {
    this.real = real;
    this.alertLog = alertLog;
    this.mostHeldBytes = mostHeldBytes;
  }

  /**
   * When it stops standing by, the events that the log may lack go to the outbox before any command
   * can show them, and all proposals are known to be lost at once.
   */
  public synchronized void setStandingBy(boolean standsBy) {
    HeldParts before = held;
    if (standsBy && before == null) {
      held = new HeldParts(alertLog.sent(), alertLog::checkpointOf, real.outbox(), mostHeldBytes);
    } else if (!standsBy && before != null) {
      before.close();
      held = null;
      loseEarlier();
      loseEarlier();
    }
  }

  /** For a moment, an alert that leaves out one of these sites is lost too. */
  public synchronized void doubt(List<String> sites, long nowMs) {
    doubted = sites;
    doubtedUntilMs = nowMs + DOUBT_MS;
  }

  /** The owners learn of those losses once all of the sites are heard, or their time is up. */
  public synchronized void reviewDoubt(List<String> unheard, long nowMs) {
    if (Math.abs(doubtedUntilMs - nowMs) > DOUBT_MS || nowMs >= doubtedUntilMs) {
      doubted = List.of();
    }
    if (!doubtful.isEmpty() && Collections.disjoint(doubted, unheard)) {
      doubtful.forEach(AlertProposer.Ticket::end);
      doubtful.clear();
    }
  }

  /** Call it once a beat. */
  public void endBeat(long nowMs) {
    HeldParts parts = held;
    if (parts != null) {
      parts.sweep(nowMs);
      loseEarlier();
    }
  }

  private synchronized void loseEarlier() {
    earlier.forEach(AlertProposer.Ticket::end);
    earlier = recent;
    recent = new ArrayList<>();
  }

  private synchronized AlertProposer.@Nullable Ticket takeIfLost(Command command) {
    boolean isDoubtful =
        command instanceof Command.Alert alert && !Collections.disjoint(doubted, alert.unheard());
    if (held == null && !isDoubtful) {
      return null;
    }
    AlertProposer.Ticket ticket = new AlertProposer.Ticket();
    (held == null ? doubtful : recent).add(ticket);
    return ticket;
  }

  @Override
  public AlertProposer.Ticket propose(Command command) {
    AlertProposer.Ticket lost = takeIfLost(command);
    return lost != null ? lost : real.propose(command);
  }

  @Override
  public AlertProposer.Ticket propose(
      Command command, Supplier<Outbox.Shown> shown, Premises premises) {
    AlertProposer.Ticket lost = takeIfLost(command);
    return lost != null ? lost : real.propose(command, shown, premises);
  }

  @Override
  public boolean isFull(String rule) {
    return real.isFull(rule);
  }

  @Override
  public void record(Outbox.Part part) {
    HeldParts parts = held;
    if (parts == null) {
      real.record(part);
    } else {
      parts.add(part);
    }
  }

  @Override
  public long unloggedSinceBeat(int shard) {
    HeldParts parts = held;
    // A part that leaves the one is in the other by then.
    long heldBeat = parts == null ? Long.MAX_VALUE : parts.sinceBeat(shard);
    return Math.min(heldBeat, outbox().sinceBeat(shard));
  }

  @Override
  public Outbox outbox() {
    return real.outbox();
  }
}
