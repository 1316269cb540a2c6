package dev.insitu.node.replication;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Waits for everything that is committed, by appending an empty entry and waiting for that. Ratis's
 * read index would be cheaper, but a deposed leader repeats the last one that it confirmed.
 *
 * <p>One entry is under way at a time. All who call meanwhile share the next.
 */
final class Barriers {
  private static final long APPLY_TIMEOUT_MS = 10_000;

  private final Appends appends;
  private final ReplicaFeed feed;
  private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<Void> unsent;

  Barriers(Appends appends, ReplicaFeed feed) {
    this.appends = appends;
    this.feed = feed;
  }

  synchronized CompletableFuture<Void> await() {
    if (unsent != null) {
      return unsent.copy();
    }
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<ByteString> committed = start.thenCompose(ready -> send());
    CompletableFuture<Void> applied =
        committed.thenCompose(
            answer -> feed.reach(answer).orTimeout(APPLY_TIMEOUT_MS, TimeUnit.MILLISECONDS));
    CompletableFuture<?> previous = latest;
    latest = committed;
    unsent = applied;
    previous.whenComplete((answer, failure) -> start.complete(null));
    return applied.copy();
  }

  private synchronized CompletableFuture<ByteString> send() {
    unsent = null;
    return appends.append(ByteString.EMPTY);
  }
}
