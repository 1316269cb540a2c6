package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.Obligation;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.work.Blocker;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Frees a standby's shard of the windows that the active owner has decided. The standby decides
 * nearly all of them itself, but it may want an answer that the owner has never asked for.
 *
 * <p>A pass marks all keys in progress. When the owner's checkpoint has passed the beat of that,
 * the next pass leaves them only the ends that have been opened since. So a key that is never quiet
 * sheds its old windows too, and no pass meets a window a third time.
 */
final class OwnersCheckpoints {
  private final Collection<LaneState> lanes;

  /** All that the marked keys then had was reported, or fell due, before this beat. */
  private long markedBeat = Long.MIN_VALUE;

  private long followedBeat = Long.MIN_VALUE;

  OwnersCheckpoints(Collection<LaneState> lanes) {
    this.lanes = lanes;
  }

  void follow(Command.Checkpoint logged) {
    // A checkpoint from before the clock was set back says nothing of what has come since.
    if (lanes.stream().anyMatch(lane -> logged.beat() > latestBeat(lane.context()))) {
      return;
    }
    if (logged.beat() != followedBeat) {
      followedBeat = logged.beat();
      lanes.forEach(lane -> noteSafeFromExpiry(lane, logged));
    }
    // It need not name the keys that wait for a site which lags.
    if (logged.laggards().values().stream().reduce(logged.beat(), Math::min) < markedBeat) {
      return;
    }
    long passedBeat = markedBeat;
    for (LaneState lane : lanes) {
      Set<String> named = namedBy(logged, lane);
      for (OpenKey key : lane.open().inProgress().toList()) {
        if (key.isMarked && !named.contains(key.state.key) && !key.backlog.isPaused()) {
          shed(lane, key, passedBeat);
        } else {
          mark(key);
        }
      }
      markedBeat = Math.max(markedBeat, latestBeat(lane.context()) + 1);
    }
  }

  /**
   * At that beat the owner's other keys waited for no heard site. So an answer that only this shard
   * has wanted until then cost no window, and must bring no gap after a promotion. It also names
   * keys that wait only for an unheard site. Whether one of those lacks an answer is for the owner
   * to say, which writes that gap itself.
   */
  private static void noteSafeFromExpiry(LaneState lane, Command.Checkpoint logged) {
    Set<String> named = namedBy(logged, lane);
    long safeMs = logged.beat() * lane.context().beatMs();
    lane.open()
        .inProgress()
        .filter(key -> !named.contains(key.state.key) || awaitsOnlyAnswers(key))
        .filter(key -> !key.backlog.isPaused())
        .forEach(key -> key.safeFromExpiryMs = Math.max(key.safeFromExpiryMs, safeMs));
  }

  private static boolean awaitsOnlyAnswers(OpenKey key) {
    return !key.any(
        owed -> owed.background != null || owed.ends != null && owed.awaits != Blocker.ANSWER);
  }

  private static Set<String> namedBy(Command.Checkpoint logged, LaneState lane) {
    return logged.openKeys().stream()
        .filter(it -> it.lane() == lane.id())
        .map(Command.Checkpoint.OpenKey::key)
        .collect(Collectors.toSet());
  }

  private static void mark(OpenKey key) {
    key.isMarked = true;
    key.unmarkedFromMs = Time.MAX_TIME;
  }

  /** A site's clock may be ahead of this one. */
  private static long latestBeat(EvaluationContext context) {
    return context.covered().stream()
        .mapToLong(site -> context.positionOf(site).closedBeat())
        .reduce(context.nowMs() / context.beatMs(), Math::max);
  }

  private static void shed(LaneState lane, OpenKey key, long passedBeat) {
    long keptFromMs = key.unmarkedFromMs;
    if (lane.lane().members().stream().anyMatch(it -> it.rule().settles())) {
      // The owner has only noted when the later ones fall due, and so must this shard.
      long dueMs = (passedBeat - 1) * lane.context().beatMs() - lane.longestSettleMs();
      keptFromMs = Math.min(keptFromMs, Time.floor(dueMs));
    }
    if (keptFromMs <= key.openFromMs()) {
      mark(key);
      return;
    }
    key.obligations.forEach(Obligation::cancelBackground);
    lane.open().close(key);
    if (keptFromMs < Time.MAX_TIME) {
      OpenKey rest = lane.reopen(key.state.key, Span.from(keptFromMs), key.sinceBeat);
      rest.noteCause(key.origin);
      mark(rest);
    }
  }
}
