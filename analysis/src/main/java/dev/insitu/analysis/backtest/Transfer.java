package dev.insitu.analysis.backtest;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.proto.BacktestAnswer;
import dev.insitu.protocol.proto.BacktestQuestion;
import dev.insitu.protocol.proto.BacktestResult;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One task at one site. Only one question is under way, so a slow line is asked less. It stays with
 * one member for as long as that answers, since another would have to do the work again.
 */
final class Transfer {

  private static final long REPEAT_MS = 1_000;

  /** A member keeps a task for 4 s, so one question may still be lost. */
  private static final long LONGEST_PAUSE_MS = 1_800;

  /** After so long without an answer, the next way is tried. */
  private static final long SILENCE_MS = 2_500;

  /** So many ways in a row may fail, which is every member by two coordinators. */
  private static final int MOST_FAILURES = 6;

  private static final int PART_BYTES = 8 << 10;

  /** No task asks for as much. */
  private static final int MOST_RESULT_BYTES = 16 << 20;

  private final ByteString task;
  private final long idleMs;
  private int taskOffset;
  private int percent;
  private ByteString received = ByteString.EMPTY;
  private int resultBytes;
  private int checksum;
  private @Nullable BacktestResult result;
  private long askedMs = Time.MIN_TIME;
  private boolean isAnswered = true;
  private long silentSinceMs;
  private int failures;
  private int failuresInARow;

  /** While they only work, many sites are each asked less often than a few. */
  Transfer(ByteString task, int sites) {
    this.task = task;
    this.idleMs = Math.max(Timeouts.ROUND_TRIP_MS, Math.min(REPEAT_MS, 5L * sites));
  }

  long askedMs() {
    return askedMs;
  }

  boolean isDue(long nowMs) {
    return result == null && (isSilent(nowMs) || nowMs - askedMs >= pauseMs());
  }

  /** Whether the member might drop its work, unless it is asked now. */
  boolean isUrgent(long nowMs) {
    return askedMs > Time.MIN_TIME && nowMs - askedMs >= LONGEST_PAUSE_MS;
  }

  private boolean isSilent(long nowMs) {
    return !isAnswered && nowMs - silentSinceMs >= SILENCE_MS;
  }

  /** Gives the next question, and takes it to be asked. */
  BacktestQuestion.Builder take(long nowMs) {
    if (isSilent(nowMs)) {
      silentSinceMs = nowMs;
      failures++;
      failuresInARow++;
    }
    silentSinceMs = isAnswered ? nowMs : silentSinceMs;
    askedMs = nowMs;
    isAnswered = false;
    return BacktestQuestion.newBuilder()
        .setTaskBytes(task.size())
        .setTaskOffset(taskOffset)
        .setTaskPart(task.substring(taskOffset, Math.min(task.size(), taskOffset + PART_BYTES)))
        .setResultOffset(received.size());
  }

  private long pauseMs() {
    boolean isCarrying = taskOffset < task.size() || resultBytes > 0;
    return !isAnswered ? REPEAT_MS : isCarrying ? Timeouts.ROUND_TRIP_MS : idleMs;
  }

  void receive(BacktestAnswer answer, long nowMs) {
    if (result != null || received.size() > MOST_RESULT_BYTES) {
      return;
    }
    isAnswered = true;
    silentSinceMs = nowMs;
    failuresInARow = 0;
    taskOffset = Math.max(0, Math.min(task.size(), answer.getTaskOffset()));
    percent = answer.getPercent();
    if (!answer.hasResultChecksum()) {
      return;
    }
    if (checksum != answer.getResultChecksum() || resultBytes != answer.getResultBytes()) {
      checksum = answer.getResultChecksum();
      resultBytes = answer.getResultBytes();
      received = ByteString.EMPTY;
    }
    if (answer.getResultOffset() == received.size()) {
      received = received.concat(answer.getResultPart());
    }
    if (received.size() == resultBytes) {
      finish();
    }
  }

  private void finish() {
    try {
      result = Protos.parse(BacktestResult.parser(), received.toByteArray());
      received = ByteString.EMPTY;
    } catch (WireException malformed) {
      failuresInARow = MOST_FAILURES;
    }
  }

  /** How many ways have failed. */
  int failures() {
    return failures;
  }

  boolean isHopeless(boolean isAway) {
    return failuresInARow >= (isAway ? 1 : MOST_FAILURES);
  }

  Optional<BacktestResult> result() {
    return Optional.ofNullable(result);
  }

  /** The work counts twice as much as bringing its result here. */
  double progress() {
    return result != null
        ? 1
        : (percent / 50.0 + (double) received.size() / Math.max(1, resultBytes)) / 3;
  }
}
