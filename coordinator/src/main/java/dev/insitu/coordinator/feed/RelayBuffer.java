package dev.insitu.coordinator.feed;

import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Message.Restatements;
import dev.insitu.protocol.message.Message.Stretch;
import dev.insitu.protocol.message.Message.Subscribe;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** What a gateway has lately read of one site, and how much of that it has relayed. */
final class RelayBuffer {
  /** A member that asks for more than is kept may just be getting it from an earlier gateway. */
  private static final long REPEATED_MS = 2_000;

  private record Kept(Stretch stretch, long bytes, long readMs) {}

  private final Deque<Kept> sent = new ArrayDeque<>();
  private final Deque<Kept> unsent = new ArrayDeque<>();
  private long next = Subscribe.LATEST;
  private long bytes;

  /** Whether the next reports are to say that earlier ones can't be had. */
  private boolean owesGreeting;

  long bytes() {
    return bytes;
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  void add(Stretch read, long heapBytes, long nowMs) {
    Stretch stretch = read;
    if (read instanceof Reports reports) {
      // A site's own greeting only tells of a new path, unless it has skipped reports.
      stretch = reports.withGreeting(next != Subscribe.LATEST && reports.first() != next);
      next = reports.next();
    }
    unsent.add(new Kept(stretch, heapBytes, nowMs));
    bytes += heapBytes;
  }

  /** The next to relay, if there is any. */
  @Nullable Stretch takeUnsent() {
    Kept kept = unsent.poll();
    if (kept == null) {
      return null;
    }
    sent.add(kept);
    if (owesGreeting && kept.stretch() instanceof Reports reports) {
      owesGreeting = false;
      return reports.withGreeting(true);
    }
    return kept.stretch();
  }

  /** Counts all as relayed, since there is nobody to get it. */
  void skipUnsent() {
    sent.addAll(unsent);
    unsent.clear();
  }

  /** Goes back to this report, or else a little way and says that it has no more. */
  void rewind(long wanted, long nowMs) {
    boolean isKept = keepsFrom(sent, wanted) || keepsFrom(unsent, wanted);
    owesGreeting = !isKept;
    while (!sent.isEmpty()
        && (isKept
            ? endOf(sent.getLast().stretch()) > wanted
            : nowMs - sent.getLast().readMs() <= REPEATED_MS)) {
      unsent.addFirst(sent.removeLast());
    }
  }

  private static boolean keepsFrom(Deque<Kept> some, long wanted) {
    return some.stream().anyMatch(it -> it.stretch() instanceof Reports r && r.first() <= wanted);
  }

  private static long endOf(Stretch stretch) {
    return stretch instanceof Reports reports ? reports.next() : ((Restatements) stretch).next();
  }

  /** Drops the oldest, relayed or not, until the rest is recent and small enough. */
  void trim(long oldestMs, long mostBytes) {
    for (Deque<Kept> some = sent.isEmpty() ? unsent : sent;
        !some.isEmpty() && (some.element().readMs() < oldestMs || bytes > mostBytes);
        some = sent.isEmpty() ? unsent : sent) {
      bytes -= some.remove().bytes();
    }
  }
}
