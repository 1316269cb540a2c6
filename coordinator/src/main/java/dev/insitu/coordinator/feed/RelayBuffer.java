package dev.insitu.coordinator.feed;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Message.Restatements;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Message.Stretch;
import dev.insitu.protocol.message.Message.Subscribe;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** What a gateway has lately read of one site, and how much of that it has relayed. */
final class RelayBuffer {
  /** A member that asks for more than is kept may just be getting it from an earlier gateway. */
  private static final long REPEATED_MS = 2_000;

  private static final long SPELLED_MS = 5_000;

  private final Deque<KeptStretch> sent = new ArrayDeque<>();
  private final Deque<KeptStretch> unsent = new ArrayDeque<>();
  private long next = Subscribe.LATEST;
  private long bytes;
  private long hurriedMs = Time.MIN_TIME;

  /** Whether the next reports are to say that earlier ones can't be had. */
  private boolean owesGreeting;

  long bytes() {
    return bytes;
  }

  long unsentBytes() {
    return unsent.stream().mapToLong(KeptStretch::bytes).sum();
  }

  /** The oldest first. */
  Iterable<KeptStretch> unsent() {
    return unsent;
  }

  /** The next to relay, if there is any. */
  @Nullable KeptStretch peek() {
    if (hasUnsent()) {
      unsent.addFirst(unsent.remove().unpacked());
    }
    return unsent.peek();
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  /** Not while the standby mends a hole: it waits for that, and its log may lack the pushes. */
  boolean mayName(long nowMs) {
    return Math.abs(nowMs - hurriedMs) >= SPELLED_MS;
  }

  void add(KeptStretch kept) {
    Stretch read = kept.stretch();
    Stretch stretch = read;
    if (read instanceof Reports reports) {
      // A site's own greeting only tells of a new path, unless it has skipped reports.
      stretch = reports.withGreeting(next != Subscribe.LATEST && reports.first() != next);
      next = reports.next();
    }
    if (read instanceof Restatements it && it.page().last()) {
      hurriedMs = kept.readMs();
    }
    unsent.add(kept.with(stretch));
    bytes += kept.bytes();
  }

  /** In the standby team. After a hole or a rewind, it begins anew. */
  void addFed(KeptStretch kept) {
    if (kept.stretch() instanceof Reports reports && reports.first() != next) {
      trim(Time.MAX_TIME, 0);
      next = reports.first();
    }
    if (!(kept.stretch() instanceof Restatements it)
        || (it.next() == next && it.page().equals(Scan.Page.NONE))) {
      add(kept);
      skipUnsent();
    }
  }

  private void addSent(KeptStretch kept) {
    sent.add(kept.packed());
    bytes += sent.getLast().bytes() - kept.bytes();
  }

  Stretch takeUnsent() {
    KeptStretch kept = unsent.remove().unpacked();
    addSent(kept);
    if (owesGreeting && kept.stretch() instanceof Reports reports) {
      owesGreeting = false;
      return reports.withGreeting(true);
    }
    return kept.stretch();
  }

  /** Counts all as relayed, since there is nobody to get it. */
  void skipUnsent() {
    unsent.forEach(this::addSent);
    unsent.clear();
  }

  /** Goes back to this report, or else a little way and says that it has no more. */
  void rewind(long wanted, long nowMs) {
    boolean isKept = keepsFrom(sent, wanted) || keepsFrom(unsent, wanted);
    owesGreeting = !isKept;
    hurriedMs = nowMs;
    while (!sent.isEmpty()
        && (isKept
            ? endOf(sent.getLast().stretch()) > wanted
            : nowMs - sent.getLast().readMs() <= REPEATED_MS)) {
      unsent.addFirst(sent.removeLast());
    }
  }

  private static boolean keepsFrom(Deque<KeptStretch> some, long wanted) {
    return some.stream().anyMatch(it -> it.stretch() instanceof Reports r && r.first() <= wanted);
  }

  private static long endOf(Stretch stretch) {
    return stretch instanceof Reports reports ? reports.next() : ((Restatements) stretch).next();
  }

  /**
   * Drops the oldest, relayed or not, until the rest is small enough. Age alone drops only what has
   * been relayed, since a hole costs the standby more than any wait.
   */
  void trim(long oldestMs, long mostBytes) {
    for (Deque<KeptStretch> some = sent.isEmpty() ? unsent : sent;
        !some.isEmpty()
            && ((some == sent && some.element().readMs() < oldestMs) || bytes > mostBytes);
        some = sent.isEmpty() ? unsent : sent) {
      bytes -= some.remove().bytes();
    }
  }
}
