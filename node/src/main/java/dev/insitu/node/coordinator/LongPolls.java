package dev.insitu.node.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The readers who wait for the alert log to grow. Each holds a connection, which bounds their
 * number. Not safe for concurrent use.
 */
final class LongPolls {
  private record Reader(long offset, long untilMs, CompletableFuture<Void> woken) {
    boolean isDue(long size, long nowMs) {
      return offset < size || nowMs >= untilMs;
    }
  }

  private final List<Reader> readers = new ArrayList<>();

  /** Completes in the first {@link #wake} with a record at this offset, or at that time. */
  CompletableFuture<Void> await(long offset, long untilMs) {
    Reader reader = new Reader(offset, untilMs, new CompletableFuture<>());
    readers.add(reader);
    return reader.woken;
  }

  void wake(long size, long nowMs) {
    List<Reader> due = readers.stream().filter(reader -> reader.isDue(size, nowMs)).toList();
    readers.removeIf(reader -> reader.isDue(size, nowMs));
    due.forEach(reader -> reader.woken.complete(null));
  }
}
