package dev.insitu.replication;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Waits for everything that is committed, by appending an empty entry and waiting for that. A read
 * index would be cheaper, but the vote gate needs the entry, and one mechanism serves both.
 *
 * <p>One entry is under way at a time. All who call meanwhile share the next.
 */
final class Barriers {

  private final Appends appends;
  private final ApplyQueue queue;
  private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<Void> unsent;

  Barriers(Appends appends, ApplyQueue queue) {
    this.appends = appends;
    this.queue = queue;
  }

  synchronized CompletableFuture<Void> await() {
    if (unsent != null) {
      return unsent.copy();
    }
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<byte[]> committed = start.thenCompose(ready -> send());
    CompletableFuture<Void> applied =
        committed.thenCompose(
            answer -> queue.reach(answer).orTimeout(Appends.TIMEOUT_MS, TimeUnit.MILLISECONDS));
    CompletableFuture<?> previous = latest;
    latest = committed;
    unsent = applied;
    previous.whenComplete((answer, failure) -> start.complete(null));
    return applied.copy();
  }

  private synchronized CompletableFuture<byte[]> send() {
    unsent = null;
    return appends.append(new byte[0]);
  }
}
