package dev.insitu.server.alertlog;

import dev.insitu.alertlog.records.RecordDigests;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.DigestAnswer;
import dev.insitu.protocol.proto.DigestQuestion;
import dev.insitu.protocol.proto.MessageBody;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares this coordinator's records with the voters', range by range. After a start it goes from
 * the newest back to the oldest, and it keeps up with new ones. The last record alone would not do:
 * two logs that have taken the same alerts in another order end alike.
 *
 * <p>One thread makes all calls, and only while the log is caught up. They read the disk.
 */
final class RecordComparison {
  /** A range is read in each step, and a difference is looked at once more in the next. */
  static final long STEP_MS = 1_000;

  /** Less than a range of new records waits so long, which keeps a quiet log's links quiet. */
  static final long NEW_RECORDS_MS = 30_000;

  static final long ASK_AGAIN_MS = 5_000;

  private final String self;
  private final List<String> voters;
  private final RecordLog log;
  private final boolean ofShadows;
  private final RecordDigests digests;
  private final LongSupplier appliedIndex;
  private final Network network;

  // The records between these offsets are the majority's. Some voter has none before the floor.
  private long low = -1;
  private long high;
  private long floor;

  private @Nullable DigestQuestion question;
  private OptionalLong own = OptionalLong.empty();
  private final Map<String, Long> answers = new HashMap<>();
  private long askedMs = Time.MIN_TIME;
  private long askedForNewMs = Time.MIN_TIME;
  private boolean hasDiffered;

  RecordComparison(
      String self,
      List<String> voters,
      RecordLog log,
      boolean ofShadows,
      LongSupplier appliedIndex,
      Network network) {
    this.self = self;
    this.voters = voters;
    this.log = log;
    this.ofShadows = ofShadows;
    this.digests = new RecordDigests(log);
    this.appliedIndex = appliedIndex;
    this.network = network;
  }

  void answer(String asker, DigestQuestion asked) {
    // An entry's records show a moment before its index does, so the asker may have one more.
    if (log.nextOffset() >= asked.getUntil()
        || appliedIndex.getAsLong() > asked.getAppliedIndex()) {
      DigestAnswer.Builder answer = DigestAnswer.newBuilder().setQuestion(asked);
      digests
          .of(asked.getFrom(), asked.getUntil())
          .ifPresentOrElse(answer::setDigest, () -> answer.setFirstOffset(log.firstOffset()));
      send(asker, MessageBody.newBuilder().setDigestAnswer(answer));
    }
  }

  void receive(String voter, DigestAnswer answer) {
    if (!Objects.equals(answer.getQuestion(), question) || !voters.contains(voter)) {
      return;
    } else if (answer.hasDigest()) {
      answers.put(voter, answer.getDigest());
    } else {
      floor = Math.max(floor, answer.getFirstOffset());
      question = null;
    }
  }

  /** Call it at each step. It says which records are wrong, once that is certain. */
  Optional<String> step(long nowMs) {
    DigestQuestion asked = question;
    if (asked != null && own.isPresent()) {
      Optional<Long> right = rightDigest();
      if (right.isEmpty()) {
        if (nowMs - askedMs >= ASK_AGAIN_MS) {
          ask(asked, nowMs);
        }
        return Optional.empty();
      } else if (right.get() != own.getAsLong()) {
        return onDifference(asked, nowMs);
      }
      low = Math.min(low, asked.getFrom());
      high = Math.max(high, asked.getUntil());
    }
    hasDiffered = false;
    answers.clear();
    question = null;
    nextQuestion(nowMs).ifPresent(next -> ask(next, nowMs));
    return Optional.empty();
  }

  /** A store that was being replaced may have given a wrong digest, so it takes two in a row. */
  private Optional<String> onDifference(DigestQuestion asked, long nowMs) {
    if (hasDiffered) {
      return Optional.of(
          "its %s from offset %d to %d differ from those of most voters"
              .formatted(
                  ofShadows ? "shadows' records" : "records",
                  asked.getFrom(),
                  asked.getUntil() - 1));
    }
    hasDiffered = true;
    answers.clear();
    ask(asked, nowMs);
    return Optional.empty();
  }

  /** If all voters differ, nobody can tell who is right, and all go by the first. */
  private Optional<Long> rightDigest() {
    if (voters.contains(self)) {
      answers.put(self, own.getAsLong());
    }
    return answers.values().stream()
        .filter(digest -> 2 * Collections.frequency(answers.values(), digest) > voters.size())
        .findAny()
        .or(
            () ->
                Optional.ofNullable(answers.get(Collections.min(voters)))
                    .filter(first -> answers.size() == voters.size()));
  }

  private Optional<DigestQuestion> nextQuestion(long nowMs) {
    long next = log.nextOffset();
    long index = appliedIndex.getAsLong();
    floor = Math.max(floor, log.firstOffset());
    if (low < 0) {
      low = digests.startBefore(next);
      high = low;
    }
    high = Math.max(high, floor);
    long until = Math.min(next, digests.endAfter(high));
    DigestQuestion.Builder range =
        DigestQuestion.newBuilder().setShadow(ofShadows).setAppliedIndex(index);
    if (high < until && (until < next || nowMs - askedForNewMs >= NEW_RECORDS_MS)) {
      return Optional.of(range.setFrom(high).setUntil(until).build());
    }
    return low <= floor
        ? Optional.empty()
        : Optional.of(
            range.setFrom(Math.max(floor, digests.startBefore(low))).setUntil(low).build());
  }

  private void ask(DigestQuestion asked, long nowMs) {
    question = asked;
    own = digests.of(asked.getFrom(), asked.getUntil());
    askedMs = nowMs;
    askedForNewMs = asked.getUntil() > high ? nowMs : askedForNewMs;
    voters.stream()
        .filter(voter -> !voter.equals(self) && !answers.containsKey(voter))
        .forEach(voter -> send(voter, MessageBody.newBuilder().setDigestQuestion(asked)));
  }

  private void send(String node, MessageBody.Builder body) {
    network.send(node, new Message.Envelope(body.build()));
  }
}
