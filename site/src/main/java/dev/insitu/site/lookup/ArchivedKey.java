package dev.insitu.site.lookup;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.protocol.proto.ArchiveReach;
import dev.insitu.protocol.proto.EventPlace;
import dev.insitu.protocol.proto.EventQuestion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.store.LaneEvents;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A key's events in the archives of all long lanes that have that key. */
record ArchivedKey(List<LaneCache> lanes, EventQuestion question) {
  /** The archives have been shown all events before this number. */
  long untilSeq() {
    return lanes.stream().mapToLong(lane -> lane.index().resumeSeq()).min().orElse(Long.MAX_VALUE);
  }

  /**
   * The highest numbers of so many of them, below a number and the place that the question gives.
   */
  LongList candidates(long sinceMs, long untilSeq, int most) {
    LongSortedSet found = new LongAVLTreeSet(LongComparators.OPPOSITE_COMPARATOR);
    for (LaneCache lane : lanes) {
      found.addAll(
          lane.index()
              .before(
                  question.getKey(),
                  lane.firstSeqFrom(sinceMs),
                  Math.min(untilSeq, firstExcluded(lane.store())),
                  most));
    }
    return LongArrayList.toList(found.longStream().limit(most));
  }

  private long firstExcluded(LaneEvents events) {
    if (!question.hasBefore()) {
      return Long.MAX_VALUE;
    }
    // No event's own number is higher than its public one.
    EventPlace before = question.getBefore();
    return Math.min(
        events.firstSavedAfter(before.getSavedByMs()),
        before.hasSeq() ? before.getSeq() : Long.MAX_VALUE);
  }

  /** Where the next answer goes on, if this candidate is its first. */
  EventPlace placeOf(long seq) {
    for (LaneCache lane : lanes) {
      SavedEvent saved = lane.store().get(seq);
      if (saved != null) {
        return EventPlace.newBuilder()
            .setSavedByMs(saved.savedAtMs())
            .setSeq(lane.store().publicSeq(seq) + 1)
            .build();
      }
    }
    throw new IllegalArgumentException(seq + " is no candidate");
  }

  /** A candidate with all columns that any archive has, unless it is not asked for. */
  Optional<FoundEvent> get(long seq) {
    List<FoundEvent> copies = new ArrayList<>();
    for (LaneCache lane : lanes) {
      SavedEvent saved = lane.store().whole(seq);
      if (saved != null) {
        KeyLookup.asAsked(question, lane.lane().stream(), saved.event())
            .ifPresent(
                event ->
                    copies.add(
                        new FoundEvent(lane.store().publicSeq(seq), saved.savedAtMs(), event)));
      }
    }
    return copies.stream()
        .reduce(ArchivedKey::merge)
        .filter(it -> !question.getBefore().hasSeq() || it.seq() < question.getBefore().getSeq());
  }

  /**
   * How far back each lane's archive reaches.
   *
   * @param given the numbers of an answer's last events, which the archives have given
   * @param firstPosition the position of the first of those in the answer
   */
  List<ArchiveReach> reaches(LongList given, int firstPosition) {
    List<ArchiveReach> reaches = new ArrayList<>();
    for (LaneCache lane : lanes) {
      ArchiveReach.Builder reach = ArchiveReach.newBuilder().setLane(lane.lane().id());
      if (lane.store().keptFromMs() > Time.MIN_TIME) {
        reach.setKeptFromMs(lane.store().keptFromMs());
      }
      for (int i = 0; i < given.size(); i++) {
        if (lane.store().timeOf(given.getLong(i)) == Time.MAX_TIME) {
          reach.addForeignEvents(firstPosition + i);
        }
      }
      reaches.add(reach.build());
    }
    return reaches;
  }

  private static FoundEvent merge(FoundEvent one, FoundEvent other) {
    Event event = one.event();
    List<Value> values =
        IntStream.range(0, event.values().size())
            .mapToObj(
                column ->
                    (event.value(column) instanceof Value.Absent ? other.event() : event)
                        .value(column))
            .toList();
    return new FoundEvent(
        one.seq(), one.savedAtMs(), new Event(event.time(), event.site(), values));
  }
}
