package dev.insitu.site.lookup;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Numeral;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.protocol.proto.EventAnswer;
import dev.insitu.protocol.proto.EventPlace;
import dev.insitu.protocol.proto.EventQuestion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Schema;
import dev.insitu.site.index.EventIndex;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.SavedBlock;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Answers one question about a key's events, in a few milliseconds at most. It goes back through
 * three stretches: the events that are too new for the key's index, the index, and those that are
 * too old for it. Before those come the events that long lanes have archived. Where it has to stop,
 * the answer says what is left.
 */
public final class KeyLookup {
  /** So many events without an index are read for one answer. It is a beat of a busy site. */
  static final int MOST_SCANNED = 16_384;

  /** And so many of those that the index offers. */
  static final int MOST_CANDIDATES = 4_096;

  private final EventStore store;
  private final EventQuestion question;
  private final Schema stream;
  private final PartitionKey key;
  private final @Nullable EventIndex index;
  private final int mostBytes;
  private final long sinceMs;
  private final long untilMs;
  private final FoundEvent.Packer found;
  private int count;

  /** The numbers of the last events that were found, which came from the archives. */
  private final LongList fromArchives = new LongArrayList();

  /** The events from this number on have been searched. */
  private long searchedFrom;

  private KeyLookup(
      EventStore store,
      EventQuestion question,
      Schema stream,
      PartitionKey key,
      @Nullable EventIndex index,
      int mostBytes) {
    this.store = store;
    this.question = question;
    this.stream = stream;
    this.key = key;
    this.index = index;
    this.mostBytes = mostBytes;
    this.sinceMs = question.hasSinceMs() ? question.getSinceMs() : Time.MIN_TIME;
    this.untilMs = question.hasUntilMs() ? question.getUntilMs() : Time.MAX_TIME;
    this.found = new FoundEvent.Packer(question.getKey());
  }

  /**
   * The events end with the one that takes them past {@code mostBytes}. There is no answer if this
   * site has yet to hear of the stream or of the key, or to fill an archive for it.
   */
  public static Optional<EventAnswer> answer(
      SiteState state, EventQuestion question, int mostBytes) {
    Optional<Lane> lane =
        state.allLanes().stream()
            .filter(it -> it.hasKeyNamed(question.getStream(), question.getColumn()))
            .min(Comparator.comparingInt(it -> it.stream().sources().size()));
    if (lane.isEmpty()) {
      return Optional.empty();
    }
    EventIndex index =
        state.lanes().stream()
            .filter(cache -> cache.lane().hasKeyNamed(question.getStream(), question.getColumn()))
            .map(cache -> cache.index().ofRecentEvents())
            .filter(EventIndex::hasEveryEvent)
            .min(Comparator.comparingLong(EventIndex::firstSeq))
            .orElse(null);
    List<LaneCache> longLanes = new ArrayList<>();
    for (Lane other : state.allLanes()) {
      if (other.selection() != null
          && other.covers(state.site())
          && other.hasKeyNamed(question.getStream(), question.getColumn())) {
        LaneCache cache = state.lane(other.id());
        if (cache != null && cache.index().isBuilt()) {
          longLanes.add(cache);
        } else if (!other.members().stream().allMatch(LaneRule::isPreparing)) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(
        new KeyLookup(
                state.store(), question, lane.get().stream(), lane.get().key(), index, mostBytes)
            .run(new ArchivedKey(longLanes, question)));
  }

  private EventAnswer run(ArchivedKey archived) {
    long neededFrom = store.firstDatedFrom(sinceMs);
    long indexedFrom = Math.max(neededFrom, index == null ? store.nextSeq() : index.firstSeq());
    // Without an index, a search either covers all older events or does not begin.
    long from =
        indexedFrom - neededFrom <= MOST_SCANNED
            ? neededFrom
            : Math.max(neededFrom, Math.min(indexedFrom, archived.untilSeq()));
    searchedFrom = firstExcluded();
    boolean goesOn =
        index == null
            || (scanBackTo(Math.max(indexedFrom, index.resumeSeq()))
                && followBackTo(index, indexedFrom));
    if (goesOn) {
      scanBackTo(from);
    }

    EventPlace rest =
        searchedFrom > from
            ? EventPlace.newBuilder()
                .setSavedByMs(Objects.requireNonNull(store.get(searchedFrom - 1)).savedAtMs())
                .setSeq(store.publicSeq(searchedFrom - 1) + 1)
                .build()
            : takeArchived(archived);
    EventAnswer.Builder answer =
        EventAnswer.newBuilder()
            .setId(question.getId())
            .setStep(question.getStep())
            .setEvents(ByteString.copyFrom(found.toByteArray()));
    if (rest != null) {
      answer.setRest(rest);
    }
    long keptFromMs = from > neededFrom ? store.datedBeforeMs(from - 1) : store.keptFromMs(stream);
    if (keptFromMs > sinceMs) {
      answer
          .setKeptFromMs(keptFromMs)
          .addAllArchives(archived.reaches(fromArchives, count - fromArchives.size()));
    }
    return answer.build();
  }

  /** Returns where to go on, if some are left. */
  private @Nullable EventPlace takeArchived(ArchivedKey archived) {
    LongList candidates = archived.candidates(sinceMs, searchedFrom, MOST_CANDIDATES);
    for (int i = 0; i < candidates.size(); i++) {
      Optional<FoundEvent> event =
          archived.get(candidates.getLong(i)).filter(it -> isInSpan(it.event().time()));
      if (i == MOST_CANDIDATES - 1 || (event.isPresent() && isFull())) {
        return archived.placeOf(candidates.getLong(i));
      } else if (event.isPresent()) {
        found.add(event.get());
        fromArchives.add(candidates.getLong(i));
        count++;
      }
    }
    return null;
  }

  private boolean isFull() {
    return count >= question.getMostEvents() || found.size() >= mostBytes;
  }

  private long firstExcluded() {
    if (!question.hasBefore()) {
      return store.nextSeq();
    }
    EventPlace before = question.getBefore();
    long seq = store.firstSavedAfter(before.getSavedByMs());
    return before.hasSeq() ? Math.min(seq, store.firstFromPublic(before.getSeq())) : seq;
  }

  /** Returns whether it got there. */
  private boolean scanBackTo(long seq) {
    long from = Math.max(seq, searchedFrom - MOST_SCANNED);
    LongList matching = new LongArrayList();
    if (from < searchedFrom) {
      store.scanBlocks(
          stream,
          key.columns(),
          from,
          searchedFrom,
          block -> {
            addMatching(block, matching);
            return true;
          });
    }
    matching.sort(LongComparators.OPPOSITE_COMPARATOR);
    return take(matching, from) && from == seq;
  }

  /** Likewise. */
  private boolean followBackTo(EventIndex index, long seq) {
    LongList candidates = index.before(question.getKey(), seq, searchedFrom, MOST_CANDIDATES);
    if (candidates.size() < MOST_CANDIDATES) {
      return take(candidates, seq);
    }
    if (take(candidates, candidates.getLong(MOST_CANDIDATES - 1))) {
      // A flooding key may have millions of events after the span that is wanted.
      searchedFrom = store.lastDatedBy(untilMs, searchedFrom) + 1;
    }
    return false;
  }

  /**
   * Takes those that match of some candidates, which are all there are from a number on, highest
   * first. Returns false if one had no room.
   */
  private boolean take(LongList candidates, long from) {
    for (int i = 0; i < candidates.size(); i++) {
      long seq = candidates.getLong(i);
      SavedEvent saved = isInSpan(store.timeOf(seq)) ? store.get(stream, seq) : null;
      if (saved == null || !matches(saved.event())) {
        continue;
      }
      if (isFull()) {
        searchedFrom = seq + 1;
        return false;
      }
      found.add(
          new FoundEvent(
              store.publicSeq(seq),
              saved.savedAtMs(),
              asAsked(question, stream, saved.event()).orElseThrow()));
      count++;
    }
    searchedFrom = Math.min(searchedFrom, from);
    return true;
  }

  /** A row whose key is another numeral is passed over without being made an object. */
  private void addMatching(SavedBlock block, LongList seqs) {
    int column = key.column();
    long wanted = Numeral.codeOf(question.getKey());
    for (int row = 0; row < block.size(); row++) {
      long code = column == PartitionKey.COMPUTED ? Numeral.NO_CODE : block.code(row, column);
      if ((code == wanted || code == Numeral.NO_CODE) && matches(block.event(row))) {
        seqs.add(block.seq(row));
      }
    }
  }

  private boolean matches(Event event) {
    return isInSpan(event.time())
        && key.isPresent(event)
        && key.of(event).equals(question.getKey())
        && asAsked(question, stream, event).isPresent();
  }

  /** The question may be about one stream, which has the key only as a part of a join. */
  static Optional<Event> asAsked(EventQuestion question, Schema stream, Event row) {
    Join join = stream.join();
    return join == null || !stream.reads(question.getStream())
        ? Optional.of(row)
        : join.sourceOf(row)
            .filter(source -> source.name().equals(question.getStream()))
            .map(source -> join.eventOf(source, row));
  }

  private boolean isInSpan(long timeMs) {
    return timeMs >= sinceMs && timeMs <= untilMs;
  }
}
