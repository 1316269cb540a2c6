package dev.insitu.site.log;

import dev.insitu.protocol.clock.Time;
import dev.insitu.site.archive.OldEvents;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.Heir;
import java.util.Collection;
import java.util.List;

/**
 * Hands the events of late streams to their {@link Heir}s and to the {@link OldEvents}, shortly
 * before the log drops them. A member does that between the beats, so that a beat finds it done.
 * After an outage an hour of events is due at once, and the log then keeps them until their turn
 * has come.
 */
public final class Bequests {
  /** A raise of the lateness finds the events of its last hour still here. */
  private static final long OFFERED_AFTER_MS = Time.LATEST_MS + 3 * Time.EARLIEST_MS;

  private static final long DUE_AFTER_MS = OFFERED_AFTER_MS + Time.EARLIEST_MS;

  /** One or two milliseconds of work. */
  private static final int EVENTS_A_STEP = 512;

  /** A beat may make so many more events due than it has brought. */
  private static final int SPARE_EVENTS_A_BEAT = 8_192;

  private final EventStore store;
  private final OldEvents old;
  private List<Heir> heirs = List.of();
  private long offeredSeq;

  Bequests(EventStore store, OldEvents old) {
    this.old = old;
    this.store = store;
  }

  /** Returns the number of the first event that must not expire yet. */
  long onClosed(Collection<Heir> present, long closedMs, long closedEvents) {
    heirs = List.copyOf(present);
    if (heirs.isEmpty()) {
      return Long.MAX_VALUE;
    }
    offeredSeq = store.firstAgedFrom(closedMs - OFFERED_AFTER_MS);
    long dueSeq = store.firstAgedFrom(closedMs - DUE_AFTER_MS);
    long keptSeq = Long.MAX_VALUE;
    for (Heir heir : heirs) {
      long fromSeq = Math.max(heir.agreedSeq(), store.firstSeq());
      heir.fillBefore(Math.min(dueSeq, fromSeq + closedEvents + SPARE_EVENTS_A_BEAT));
      keptSeq = Math.min(keptSeq, heir.agreedSeq());
    }
    old.takeBefore(Math.min(dueSeq, keptSeq));
    return keptSeq;
  }

  /** The heirs may have changed, and are known again at the next beat. */
  void forgetHeirs() {
    heirs = List.of();
  }

  public boolean hasOffers() {
    return !heirs.isEmpty()
        && (old.resumeSeq() < offeredSeq
            || heirs.stream().anyMatch(heir -> heir.resumeSeq() < offeredSeq));
  }

  public void takeStep() {
    if (!heirs.isEmpty() && old.resumeSeq() < offeredSeq) {
      old.takeBefore(Math.min(offeredSeq, old.resumeSeq() + EVENTS_A_STEP));
    }
    for (Heir heir : heirs) {
      if (heir.resumeSeq() < offeredSeq) {
        heir.takeBefore(Math.min(offeredSeq, heir.resumeSeq() + EVENTS_A_STEP));
      }
    }
  }
}
