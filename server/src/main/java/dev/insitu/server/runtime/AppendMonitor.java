package dev.insitu.server.runtime;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reports the failures of the appends that a node makes for itself. No client hears of those, and
 * the cores just try again, which would hide an entry that can never succeed. Safe for concurrent
 * use.
 */
public final class AppendMonitor {
  /** The log gets at most one line in this time, and a warning stands for as long. */
  static final long QUIET_MS = 10_000;

  private final LongSupplier monotonicMs;
  private final Consumer<String> warn;
  private long failures;
  private long quietUntilMs = Long.MIN_VALUE;
  private String rejection = "";
  private long rejectedUntilMs = Long.MIN_VALUE;

  AppendMonitor(LongSupplier monotonicMs, Consumer<String> warn) {
    this.monotonicMs = monotonicMs;
    this.warn = warn;
  }

  /** Returns the append that it is given. */
  public <T> CompletableFuture<T> watch(CompletableFuture<T> append) {
    append.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            onFailure(
                failure instanceof CompletionException && failure.getCause() != null
                    ? failure.getCause()
                    : failure);
          }
        });
    return append;
  }

  synchronized long failures() {
    return failures;
  }

  /** For {@code status}: an entry was rejected for what it is, so no election will mend that. */
  synchronized Optional<String> warning() {
    return monotonicMs.getAsLong() < rejectedUntilMs
        ? Optional.of("its log rejects an entry that it needs to write: " + rejection)
        : Optional.empty();
  }

  private synchronized void onFailure(Throwable failure) {
    long nowMs = monotonicMs.getAsLong();
    String reason = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    failures++;
    if (failure instanceof IllegalArgumentException) {
      rejection = reason;
      rejectedUntilMs = nowMs + QUIET_MS;
    }
    if (nowMs >= quietUntilMs) {
      quietUntilMs = nowMs + QUIET_MS;
      warn.accept("An append to the log failed (%d so far): %s".formatted(failures, reason));
    }
  }
}
