package dev.insitu.site;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Recover;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says again what the site has said of some keys, to coordinators that have taken shards over or
 * have missed reports. This is why a standby needs no copy of the reports. It only reads the site's
 * state, so nothing of it goes into the log.
 *
 * <p>Urgent fetches come first, then the recoveries that verdicts wait for, in turn. All else gets
 * a few notes in each beat.
 */
final class Restater {
  /** Reports and urgent answers wait behind a message, so it is short. */
  private static final int NOTES_PER_MESSAGE = 128;

  /** About a tenth of a 1 Mbit/s line. */
  private static final int SLOW_NOTES_PER_BEAT = 4 * NOTES_PER_MESSAGE;

  /** About as much as the site says on an ordinary day. */
  private static final int RECENT_NOTES_PER_BEAT = 16;

  /**
   * A recovery holds up every verdict, so it leaves a key with more pushed events to be fetched.
   */
  private static final int MOST_RECOVERED = 1024;

  /** A fetch gets about so many events, the latest, and the asker then fetches the ones before. */
  private static final int MOST_FETCHED = 4 * MOST_RECOVERED;

  private record LaneKey(int lane, String key) {}

  private static final class Recovery {
    final Recover request;

    /** Each key that is left, with the first window end that the asker must look at again. */
    @Nullable Iterator<Map.Entry<LaneKey, Long>> keys;

    long allowancesChangedFromMs = Time.MAX_TIME;
    int parts;
    long beat;
    int notesInBeat;

    Recovery(Recover request) {
      this.request = request;
    }

    boolean isDue(long nowBeat) {
      return request.scope() == Recover.Scope.MISSED
          || nowBeat != beat
          || notesInBeat < notesPerBeat();
    }

    int notesPerBeat() {
      return request.scope() == Recover.Scope.RECENT ? RECENT_NOTES_PER_BEAT : SLOW_NOTES_PER_BEAT;
    }
  }

  private final SiteState state;
  private final Map<LaneKey, Request.Fetch> fetches = new LinkedHashMap<>();
  private final Map<LaneKey, Request.Fetch> slowFetches = new LinkedHashMap<>();
  private final ArrayDeque<Recovery> recoveries = new ArrayDeque<>();

  /** The latest request for each scope and set of shards. */
  private final List<Recover> taken = new ArrayList<>();

  private long slowBeat;
  private int slowNotesInBeat;

  Restater(SiteState state) {
    this.state = state;
  }

  void add(Request.Fetch fetch) {
    (fetch.urgent() ? fetches : slowFetches)
        .merge(new LaneKey(fetch.lane(), fetch.key()), fetch, Restater::merge);
  }

  private static Request.Fetch merge(Request.Fetch one, Request.Fetch other) {
    return new Request.Fetch(
        one.lane(),
        one.key(),
        Math.min(one.fromMs(), other.fromMs()),
        Math.max(one.untilMs(), other.untilMs()),
        one.urgent());
  }

  void add(Recover request) {
    if (!taken.contains(request)) {
      taken.removeIf(
          old -> old.scope() == request.scope() && (old.shards() & request.shards()) != 0);
      recoveries.removeIf(old -> !taken.contains(old.request));
      taken.add(request);
      recoveries.add(new Recovery(request));
    }
  }

  /**
   * The subscriber may have lost the parts that were sent, so a repeated request is served again.
   */
  void forgetFinished() {
    taken.removeIf(request -> recoveries.stream().noneMatch(open -> open.request == request));
  }

  boolean isDue(long beat) {
    return !fetches.isEmpty()
        || areSlowFetchesDue(beat)
        || !recoveries.isEmpty() && nextRecovery(beat) != null;
  }

  Message.Restatements next(long beat) {
    List<Note> notes = new ArrayList<>();
    Recover.Part part = Recover.Part.NONE;
    Recovery recovery = nextRecovery(beat);
    if (!fetches.isEmpty()) {
      serve(fetches, notes);
    } else if (recovery != null) {
      part = advance(recovery, beat, notes);
    } else {
      serve(slowFetches, notes);
      slowNotesInBeat = notes.size() + (beat == slowBeat ? slowNotesInBeat : 0);
      slowBeat = beat;
    }
    return new Message.Restatements(
        state.backlog().next(), state.catalogVersion(), part, Notes.toStatements(state, notes));
  }

  private boolean areSlowFetchesDue(long beat) {
    return !slowFetches.isEmpty() && (beat != slowBeat || slowNotesInBeat < SLOW_NOTES_PER_BEAT);
  }

  private void serve(Map<LaneKey, Request.Fetch> queue, List<Note> notes) {
    for (var each = queue.entrySet().iterator();
        each.hasNext() && notes.size() < NOTES_PER_MESSAGE;
        each.remove()) {
      Map.Entry<LaneKey, Request.Fetch> fetch = each.next();
      restate(
          fetch.getKey(),
          fetch.getValue().fromMs(),
          fetch.getValue().untilMs(),
          Time.MAX_TIME,
          notes);
    }
  }

  private @Nullable Recovery nextRecovery(long beat) {
    return recoveries.stream()
        .filter(recovery -> recovery.isDue(beat))
        .min(Comparator.comparing(recovery -> recovery.request.scope()))
        .orElse(null);
  }

  private Recover.Part advance(Recovery recovery, long beat, List<Note> notes) {
    Recover request = recovery.request;
    if (recovery.keys == null) {
      recovery.keys = keysOf(recovery).entrySet().iterator();
    }
    int most = Math.min(NOTES_PER_MESSAGE, recovery.notesPerBeat());
    while (recovery.keys.hasNext() && notes.size() < most) {
      Map.Entry<LaneKey, Long> next = recovery.keys.next();
      recover(next.getKey(), Time.floor(next.getValue()), request.scope(), notes);
    }
    recovery.notesInBeat = notes.size() + (beat == recovery.beat ? recovery.notesInBeat : 0);
    recovery.beat = beat;
    boolean last = !recovery.keys.hasNext();
    recoveries.remove(recovery);
    if (!last) {
      recoveries.add(recovery);
    }
    if (request.scope() == Recover.Scope.RECENT) {
      return Recover.Part.NONE;
    }
    if (last) {
      state.allowances().forEach(allowance -> notes.add(new Note.Said(allowance)));
    }
    long reportedMs = state.topology().timeOf(state.reportedBeat());
    long oldestMs =
        last
            ? state
                .store()
                .oldestSavedIn(state.topology().timeOf(request.settledBeat()), reportedMs)
            : Time.MAX_TIME;
    return new Recover.Part(
        request.id(),
        request.shards(),
        recovery.parts++,
        last,
        Notes.lateMinutes(state, state.reportedBeat(), oldestMs),
        recovery.allowancesChangedFromMs);
  }

  private Map<LaneKey, Long> keysOf(Recovery recovery) {
    Recover request = recovery.request;
    if (request.scope() == Recover.Scope.MISSED && state.backlog().reachesBeat(request.from())) {
      return missedKeys(recovery);
    }
    long changedFromMs =
        switch (request.scope()) {
          case MISSED -> Time.MIN_TIME;
          case ALL -> request.from();
          case RECENT -> Time.MAX_TIME;
        };
    if (request.scope() == Recover.Scope.MISSED && request.from() != Recover.EVERYTHING) {
      recovery.allowancesChangedFromMs = Time.MIN_TIME;
    }
    Map<LaneKey, Long> keys = new LinkedHashMap<>();
    for (LaneCache cache : state.lanes()) {
      long pushedFromMs =
          request.scope() == Recover.Scope.RECENT
              ? state.closedMs() - cache.lane().withinMs()
              : Time.MIN_TIME;
      for (KeyHistory history : cache.histories()) {
        boolean hasTerms =
            request.scope() != Recover.Scope.RECENT && !history.terms.equals(Terms.SILENT);
        if (Shards.contains(request.shards(), Shards.of(history.key))
            && (hasTerms || history.sentCount() > 0 && history.newestSentMs >= pushedFromMs)) {
          keys.put(new LaneKey(cache.lane().id(), history.key), changedFromMs);
        }
      }
    }
    return keys;
  }

  private Map<LaneKey, Long> missedKeys(Recovery recovery) {
    Map<LaneKey, Long> keys = new LinkedHashMap<>();
    Backlog backlog = state.backlog();
    for (long number = backlog.next() - 1;
        backlog.get(number).closedBeat() >= recovery.request.from();
        number--) {
      for (Statement statement : Notes.toStatements(state, backlog.get(number).notes())) {
        if (statement instanceof Statement.OfKey ofKey
            && Shards.contains(recovery.request.shards(), Shards.of(ofKey.key()))) {
          keys.merge(new LaneKey(ofKey.lane(), ofKey.key()), ofKey.raisesFromMs(), Math::min);
        } else if (statement instanceof Statement.Allowance) {
          recovery.allowancesChangedFromMs =
              Time.floor(state.topology().timeOf(recovery.request.from()));
        }
      }
    }
    return keys;
  }

  private void recover(LaneKey subject, long changedFromMs, Recover.Scope scope, List<Note> notes) {
    LaneCache cache = state.lane(subject.lane());
    if (cache == null) {
      return;
    }
    KeyHistory history = cache.find(subject.key());
    if (history == null || history.sentCount() <= MOST_RECOVERED) {
      long fromMs = Math.min(changedFromMs, state.closedMs()) - cache.lane().withinMs();
      restate(
          subject,
          Math.max(Time.MIN_TIME, Time.floor(fromMs)),
          Time.MAX_TIME,
          changedFromMs,
          notes);
    } else if (scope != Recover.Scope.RECENT) {
      notes.add(
          new Note.Said(
              new Statement.Resend(
                  subject.lane(),
                  subject.key(),
                  history.newestSentMs + 1,
                  Time.MAX_TIME,
                  true,
                  changedFromMs)));
      notes.addAll(cache.restate(subject.key(), new long[0]));
    }
  }

  /** Adds a key's terms, and its pushed events in a span, or in the latest part of that. */
  private void restate(
      LaneKey subject, long fromMs, long untilMs, long changedFromMs, List<Note> notes) {
    LaneCache cache = state.lane(subject.lane());
    KeyHistory history = cache == null ? null : cache.find(subject.key());
    long[] seqs = history == null ? new long[0] : history.sentSeqs();
    long firstMs = history == null || history.oldestSentMs >= fromMs ? Time.MIN_TIME : fromMs;
    if (firstMs > Time.MIN_TIME || untilMs < Time.MAX_TIME || seqs.length > MOST_FETCHED) {
      long[] all = seqs;
      long[] times = Arrays.stream(all).map(this::timeOf).toArray();
      long[] before = Arrays.stream(times).filter(timeMs -> timeMs < untilMs).sorted().toArray();
      long cutMs =
          Math.max(
              firstMs,
              before.length > MOST_FETCHED ? before[before.length - MOST_FETCHED] : Time.MIN_TIME);
      seqs =
          IntStream.range(0, all.length)
              .filter(i -> times[i] >= cutMs && times[i] < untilMs)
              .mapToLong(i -> all[i])
              .toArray();
      firstMs = cutMs;
    }
    notes.add(
        new Note.Said(
            new Statement.Resend(
                subject.lane(), subject.key(), firstMs, untilMs, false, changedFromMs)));
    if (cache != null) {
      notes.addAll(cache.restate(subject.key(), seqs));
    }
  }

  /** An event that has expired is in no span. */
  private long timeOf(long seq) {
    SavedEvent saved = state.store().get(seq);
    return saved == null ? Time.MAX_TIME : saved.event().time();
  }
}
