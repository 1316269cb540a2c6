package dev.insitu.server.alertlog;

import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.PieceWindow;
import dev.insitu.protocol.message.Command;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Appends many entries to the coordinators' log, only as fast as they cause no queue there. It
 * blocks its thread. An entry may be logged twice, or after a later one.
 */
public final class BulkAppender {
  public static final String UNCONFIRMED =
      "the coordinators' log did not confirm the change, which may yet take effect";

  private static final int ENTRY_BYTES = 16 << 10;

  /** With entries of up to 32 kB. That is what an alert can find ahead of it in the log. */
  private static final int MOST_ENTRIES_IN_FLIGHT = 16;

  /** An entry is tried again for so long, which outlasts a failover. */
  private static final long GIVE_UP_MS = 20_000;

  private static final long RETRY_PAUSE_MS = 200;

  /** {@code doneMs} is when the log confirmed it. */
  private record Sent(List<Command> commands, long sinceMs, CompletableFuture<Long> doneMs) {}

  private final NodeRuntime runtime;
  private final PieceWindow window = new PieceWindow(MOST_ENTRIES_IN_FLIGHT);
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();

  public BulkAppender(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  public void add(List<Command> entry) throws InterruptedException {
    awaitFewerThan(window::size);
    inFlight.add(send(List.copyOf(entry)));
  }

  /** Cuts the commands into entries. */
  public void addAll(List<Command> commands) throws InterruptedException {
    for (int from = 0, until = 0; from < commands.size(); from = until) {
      for (int bytes = 0; until < commands.size() && bytes < ENTRY_BYTES; until++) {
        bytes += CommandCodec.encode(commands.subList(until, until + 1)).length;
      }
      add(commands.subList(from, until));
    }
  }

  /** Waits until the log has confirmed all entries. */
  public void drain() throws InterruptedException {
    awaitFewerThan(() -> 1);
  }

  /** Asks once this node has applied them all. */
  public <T> T askAfterwards(Supplier<T> question) throws InterruptedException {
    drain();
    long sinceMs = runtime.monotonicMs();
    while (true) {
      try {
        return runtime.askUpToDate(question).get();
      } catch (ExecutionException failure) {
        pauseOrGiveUp(sinceMs, failure);
      }
    }
  }

  private Sent send(List<Command> commands) {
    return new Sent(
        commands,
        runtime.monotonicMs(),
        runtime
            .forClient(runtime.log().append(CommandCodec.encode(commands)), UNCONFIRMED)
            .thenApply(result -> runtime.monotonicMs()));
  }

  private void awaitFewerThan(IntSupplier limit) throws InterruptedException {
    while (inFlight.size() >= limit.getAsInt()) {
      window.onAcknowledged(await(inFlight.remove()));
    }
  }

  /** Returns how long the log took. */
  private long await(Sent first) throws InterruptedException {
    for (Sent sent = first; ; sent = send(first.commands())) {
      try {
        return sent.doneMs().get() - first.sinceMs();
      } catch (ExecutionException failure) {
        pauseOrGiveUp(first.sinceMs(), failure);
      }
    }
  }

  private void pauseOrGiveUp(long sinceMs, ExecutionException failure) throws InterruptedException {
    if (runtime.monotonicMs() - sinceMs > GIVE_UP_MS) {
      inFlight.clear();
      throw new CompletionException(failure.getCause());
    }
    Thread.sleep(RETRY_PAUSE_MS);
  }
}
