package dev.insitu.site.backtest;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.BacktestAnswer;
import dev.insitu.protocol.proto.BacktestQuestion;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.protocol.proto.MessageBody;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/**
 * Takes tasks and gives their results, a part for each question. A task is dropped soon after the
 * questions stop, so a cancelled backtest or a dead coordinator leaves nothing behind. All calls
 * must come from one thread.
 */
public final class BacktestServer {
  /** All tasks share this. At five questions a second, it is a third of a line of 1 Mbit/s. */
  private static final int PART_BYTES = 8 << 10;

  private static final int MOST_TASKS = 4;
  private static final int MOST_TASK_BYTES = 1 << 20;
  private static final long ABANDONED_NANOS = 4_000_000_000L;

  /**
   * What a member gives its backtests.
   *
   * @param worker runs one pass at a time
   * @param clockNanos is monotonic
   * @param memoryBytes what a pass may take for its keys, beside about 8 MB
   */
  public record Host(SiteAccess site, Executor worker, LongSupplier clockNanos, long memoryBytes) {}

  private record Result(ByteString bytes, int checksum) {
    static Result of(BacktestResult result) {
      ByteString bytes = result.toByteString();
      CRC32C checksum = new CRC32C();
      checksum.update(bytes.asReadOnlyByteBuffer());
      return new Result(bytes, (int) checksum.getValue());
    }
  }

  private static final class Job {
    ByteString task = ByteString.EMPTY;
    long askedNanos;

    /** Whether the last part has gone out. It is then kept only in case that was lost. */
    boolean isDelivered;

    volatile int percent;
    final CompletableFuture<Result> result = new CompletableFuture<>();
  }

  private final Host host;
  private final Consumer<RuntimeException> onFailure;
  private final Map<Long, Job> jobs = new HashMap<>();

  public BacktestServer(Host host, Consumer<RuntimeException> onFailure) {
    this.host = host;
    this.onFailure = onFailure;
  }

  /** A member that can't do the task says nothing, and another is asked. */
  public Optional<Message.Envelope> answer(BacktestQuestion question, boolean isLineFull) {
    BacktestAnswer.Builder answer =
        BacktestAnswer.newBuilder()
            .setAsker(question.getAsker())
            .setMember(question.getMember())
            .setTask(question.getTask());
    if (openJobs() < MOST_TASKS && question.getTaskBytes() <= MOST_TASK_BYTES) {
      jobs.computeIfAbsent(question.getTask(), unused -> new Job());
    }
    Job job = jobs.get(question.getTask());
    if (job != null) {
      take(job, question);
      if (job.result.isCompletedExceptionally()) {
        return Optional.empty();
      }
      job.askedNanos = host.clockNanos().getAsLong();
      answer.setTaskOffset(job.task.size()).setPercent(job.percent);
      Result result = job.result.exceptionally(failure -> null).getNow(null);
      if (result != null && !isLineFull) {
        int from = Math.min(result.bytes().size(), Math.max(0, question.getResultOffset()));
        int until = Math.min(result.bytes().size(), from + PART_BYTES / Math.max(1, openJobs()));
        job.isDelivered = until == result.bytes().size();
        answer
            .setResultChecksum(result.checksum())
            .setResultBytes(result.bytes().size())
            .setResultOffset(from)
            .setResultPart(result.bytes().substring(from, until));
      }
    }
    return Optional.of(
        new Message.Envelope(MessageBody.newBuilder().setBacktestAnswer(answer).build()));
  }

  /** Call it about once a second, or more often. */
  public void poll() {
    for (Iterator<Job> all = jobs.values().iterator(); all.hasNext(); ) {
      Job job = all.next();
      if (host.clockNanos().getAsLong() - job.askedNanos > ABANDONED_NANOS) {
        job.result.cancel(false);
        all.remove();
      }
    }
  }

  private int openJobs() {
    return (int) jobs.values().stream().filter(job -> !job.isDelivered).count();
  }

  private void take(Job job, BacktestQuestion question) {
    if (question.getTaskOffset() == job.task.size() && job.task.size() < question.getTaskBytes()) {
      job.task = job.task.concat(question.getTaskPart());
      if (job.task.size() == question.getTaskBytes()) {
        byte[] task = job.task.toByteArray();
        host.worker().execute(() -> run(job, task));
      }
    }
  }

  private void run(Job job, byte[] task) {
    try {
      Pass.run(
              Protos.parse(BacktestTask.parser(), task),
              host,
              job.result::isDone,
              percent -> job.percent = percent)
          .map(Result::of)
          .ifPresent(job.result::complete);
    } catch (RuntimeException failure) {
      onFailure.accept(failure);
    } finally {
      job.result.cancel(false);
    }
  }
}
