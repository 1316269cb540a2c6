package dev.insitu.site.restate;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.KeyedHash;
import dev.insitu.site.filter.LongValues;
import dev.insitu.site.log.Notes;
import dev.insitu.site.log.SiteState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Says again what the site has said of some keys, to coordinators that have taken shards over or
 * have missed reports. This is why a coordinator can start empty. It only reads the site's state,
 * so nothing of it goes into the log.
 *
 * <p>Urgent fetches come first, then urgent scans, which also get a turn after each wide answer to
 * a fetch. The other scans are paced by whoever asks for them, and the other fetches get a few
 * notes in each beat.
 */
public final class Restater {
  /** Reports and urgent answers wait behind a message, so it is short. */
  private static final int NOTES_PER_MESSAGE = 128;

  /** About a tenth of a 1 Mbit/s line. */
  private static final int SLOW_NOTES_PER_BEAT = 4 * NOTES_PER_MESSAGE;

  /** A large statement counts as several notes. */
  private static final int BYTES_PER_NOTE = 64;

  /** Further scans are dropped, and their senders ask again. */
  private static final int MOST_SCANS = 1024;

  private record LaneKey(int lane, String key) {
    @Override
    public int hashCode() {
      return 31 * lane + (int) KeyedHash.of(key);
    }
  }

  private final SiteState state;
  private final Map<LaneKey, Request.Fetch> fetches = new LinkedHashMap<>();
  private final Map<LaneKey, Request.Fetch> slowFetches = new LinkedHashMap<>();
  private final Map<Long, KeyScanner> scans = new LinkedHashMap<>();
  private final Map<Long, KeyScanner> slowScans = new LinkedHashMap<>();
  private final List<Request> oversized = new ArrayList<>();
  private long slowBeat;
  private int slowNotesInBeat;

  /** So many notes of urgent scans may go before the next fetch. */
  private int scansTurnNotes;

  public Restater(SiteState state) {
    this.state = state;
  }

  public void add(Request.Fetch fetch) {
    (fetch.urgent() ? fetches : slowFetches)
        .merge(new LaneKey(fetch.lane(), fetch.key()), fetch, Restater::merge);
  }

  public static Request.Fetch merge(Request.Fetch one, Request.Fetch other) {
    return new Request.Fetch(
        one.lane(),
        one.key(),
        Math.min(one.fromMs(), other.fromMs()),
        Math.max(one.untilMs(), other.untilMs()),
        one.urgent());
  }

  public void add(Message.Scan scan) {
    Map<Long, KeyScanner> queue = scan.isUrgent() ? scans : slowScans;
    if (queue.size() < MOST_SCANS) {
      queue.put(scan.id(), new KeyScanner(state, scan));
    }
  }

  public boolean hasUrgent() {
    return !fetches.isEmpty() || !scans.isEmpty();
  }

  public boolean isDue(long beat) {
    return hasUrgent()
        || !slowScans.isEmpty()
        || !slowFetches.isEmpty() && (beat != slowBeat || slowNotesInBeat < SLOW_NOTES_PER_BEAT);
  }

  /** Something must be due. */
  public Message.Restatements next(long beat) {
    List<Statement> statements = new ArrayList<>();
    Message.Scan.Page page = Message.Scan.Page.NONE;
    if (!fetches.isEmpty() && (scans.isEmpty() || scansTurnNotes <= 0)) {
      serve(fetches, statements);
      boolean wide = Notes.guessBytes(statements) >= LongValues.MOST_EXCESS_BYTES;
      scansTurnNotes = wide ? NOTES_PER_MESSAGE : 0;
    } else if (!scans.isEmpty() || !slowScans.isEmpty()) {
      // Scans take turns, so that a long one, or one that its sender has given up, holds up no
      // other.
      Map<Long, KeyScanner> queue = scans.isEmpty() ? slowScans : scans;
      KeyScanner scanner = Objects.requireNonNull(queue.remove(queue.keySet().iterator().next()));
      page = scanner.addPage(statements);
      scansTurnNotes = Math.max(0, scansTurnNotes - Math.max(1, notesOf(statements)));
      if (!page.last()) {
        queue.put(page.id(), scanner);
      }
    } else {
      slowNotesInBeat = serve(slowFetches, statements) + (beat == slowBeat ? slowNotesInBeat : 0);
      slowBeat = beat;
    }
    return new Message.Restatements(
        state.backlog().next(), state.reportedBeat(), state.catalogVersion(), page, statements);
  }

  /** Moves the fetches that no message can answer to a list. They are for the filter. */
  public void takeOversized(List<Request> taken) {
    taken.addAll(oversized);
    oversized.clear();
  }

  /** Returns how many notes the answers count as. */
  private int serve(Map<LaneKey, Request.Fetch> queue, List<Statement> statements) {
    int notes = 0;
    for (Iterator<Request.Fetch> each = queue.values().iterator();
        each.hasNext() && notes < state.limits().items(NOTES_PER_MESSAGE);
        each.remove()) {
      List<Statement> answer = KeyRestatement.forFetch(state, each.next(), oversized::add);
      statements.addAll(answer);
      notes += notesOf(answer);
    }
    return notes;
  }

  private static int notesOf(List<Statement> statements) {
    return Math.max(statements.size(), Notes.guessBytes(statements) / BYTES_PER_NOTE);
  }
}
