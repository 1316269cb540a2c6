package dev.insitu.site.lookup;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.EventAnswer;
import dev.insitu.protocol.proto.EventAnswers;
import dev.insitu.protocol.proto.EventQuestion;
import dev.insitu.protocol.proto.EventQuestions;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.site.log.SiteState;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Answers people's questions within a share of this member's time and of its site's line, so that
 * no report waits for them. What does not fit is never queued: the answer is shorter, or says that
 * the member is busy, and the asker comes back.
 */
public final class LookupServer {
  /** A third of a line of 1 Mbit/s. */
  static final int BYTES_PER_MS = 40;

  /** It holds a report up for an eighth of a second on such a line. */
  static final int BURST_BYTES = 16 << 10;

  /** Room for the events of an ordinary key, which it gets even while busy keys are read. */
  private static final int LEAST_BYTES = 256;

  /** A fifth of the time. */
  private static final long WORK_NANOS_PER_MS = 200_000;

  private static final long BURST_WORK_NANOS = 20_000_000;

  private final LongSupplier clockNanos;
  private long bytesLeft;
  private long workNanosLeft;
  private long filledMs = Time.MIN_TIME;

  /** The clock is monotonic, and measures the work. */
  public LookupServer(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  public Message.Envelope answer(SiteState state, EventQuestions asked) {
    refill(clockNanos.getAsLong() / 1_000_000);
    EventAnswers.Builder answers =
        EventAnswers.newBuilder().setAsker(asked.getAsker()).setMember(asked.getMember());
    // Most keys need only one answer, which must not wait for the further ones of busy keys.
    List<EventQuestion> questions =
        asked.getQuestionsList().stream()
            .sorted(Comparator.comparing(EventQuestion::hasBefore))
            .toList();
    for (int i = 0; i < questions.size(); i++) {
      answer(state, questions.get(i), questions.size() - i).ifPresent(answers::addAnswers);
    }
    return new Message.Envelope(MessageBody.newBuilder().setEventAnswers(answers).build());
  }

  private Optional<EventAnswer> answer(SiteState state, EventQuestion question, int sharers) {
    if (workNanosLeft <= 0 || bytesLeft <= (question.hasBefore() ? 0 : -BURST_BYTES)) {
      return Optional.of(
          EventAnswer.newBuilder()
              .setId(question.getId())
              .setStep(question.getStep())
              .setBusy(true)
              .build());
    }
    long startNanos = clockNanos.getAsLong();
    int mostBytes = (int) Math.max(LEAST_BYTES, bytesLeft / sharers);
    Optional<EventAnswer> answer = KeyLookup.answer(state, question, mostBytes);
    workNanosLeft -= clockNanos.getAsLong() - startNanos;
    bytesLeft -= answer.map(EventAnswer::getSerializedSize).orElse(0);
    return answer;
  }

  private void refill(long nowMs) {
    long passedMs = Math.min(nowMs - filledMs, Time.LATEST_MS);
    filledMs = nowMs;
    bytesLeft = Math.min(BURST_BYTES, bytesLeft + passedMs * BYTES_PER_MS);
    workNanosLeft = Math.min(BURST_WORK_NANOS, workNanosLeft + passedMs * WORK_NANOS_PER_MS);
  }
}
