package dev.insitu.site.ids;

import dev.insitu.ingest.Records;
import dev.insitu.ingest.Rejections;
import dev.insitu.ingest.RowId;
import dev.insitu.ingest.RowNotes;
import dev.insitu.rules.Event;
import dev.insitu.site.store.EventStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of one batch into new ones, repeats and bad ones. A hash only says where to look:
 * no row is left out unless its id itself has been found.
 */
final class Sieve {
  final BitSet fresh = new BitSet();
  final List<Rejections.Row> rejected = new ArrayList<>();
  int repeats;

  private final Rows rows;
  private final RowNotes notes;
  private final StreamIds saved;
  private final @Nullable OldIds old;
  private final EventStore store;
  private final long shiftMs;
  private final IdTerm term;
  private final long[] hashes;

  /** The new rows so far. */
  private final IdTable own;

  /** The event after the one that the row before repeated, or -1. */
  private long guess = -1;

  // Of the row in hand.
  private int row;
  private @Nullable Event event;
  private @Nullable String conflict;

  Sieve(
      Rows rows,
      RowNotes notes,
      StreamIds saved,
      @Nullable OldIds old,
      EventStore store,
      IdTerm term) {
    this.old = old;
    this.rows = rows;
    this.notes = notes;
    this.saved = saved;
    this.store = store;
    this.shiftMs = rows.events().header().shiftMs();
    this.term = term;
    this.hashes = rows.hashes();
    this.own = new IdTable(0, rows.size());
  }

  /** Whether it has gone through all rows, or as it was told only up to the first bad one. */
  boolean isDone(boolean passesBadRows) {
    return row == hashes.length || !(passesBadRows || rejected.isEmpty());
  }

  /** Goes through at most so many further rows, and returns how many. */
  int run(boolean passesBadRows, int mostRows) {
    // That event may have expired since the last call.
    guess = -1;
    int first = row;
    for (; row - first < mostRows && !isDone(passesBadRows); row++) {
      event = null;
      conflict = null;
      if (isRepeat()) {
        repeats++;
      } else if (conflict != null) {
        rejected.add(new Rejections.Row(notes.line(row), conflict, true));
      } else if (notes.hasUntimelyRows() && !notes.accepted().contain(event().time())) {
        long timeMs = event().time();
        String reason = notes.accepted().refusal(timeMs, timeMs - shiftMs, notes.senderNowMs());
        rejected.add(new Rejections.Row(notes.line(row), reason, false));
      } else if (mayBeForgotten()) {
        String reason = "time %d is too old: the site can no longer tell whether it has this row";
        rejected.add(
            new Rejections.Row(notes.line(row), reason.formatted(event().time() - shiftMs), false));
      } else {
        fresh.set(row);
        if (rows.hasId(row)) {
          own.add(hashes[row], row);
        }
      }
    }
    return row - first;
  }

  private boolean mayBeForgotten() {
    return old != null
        && old.mayHaveForgotten(rows.events().header().oldestMs())
        && (rows.hasId(row) || rows.events().header().identity() != null)
        && old.mayHaveForgotten(event().time());
  }

  private boolean isRepeat() {
    long guessed = guess;
    guess = -1;
    RowId id = rows.marks().id(row);
    long seq = id == null ? -1 : saved.find(id, 0, guessed);
    if (seq >= 0) {
      guess = seq + 1;
      return true;
    } else if (id != null && old != null && old.has(id, term)) {
      return true;
    } else if (!rows.isUnique()) {
      return id != null && own.anyMatch(hashes[row], it -> id.equals(rows.marks().id((int) it)));
    }
    return own.anyMatch(hashes[row], this::repeatsRow)
        || saved.anyUnique(hashes[row], 0, guessed, this::repeatsSaved)
        || (conflict == null && old != null && old.hasUniqueIds() && repeatsOld(old));
  }

  private boolean repeatsOld(OldIds ids) {
    OldIds.Trace earlier = ids.find(rows.unique(), rows.stream(), event());
    if (earlier == null
        || !(term.mayBeRepeated(earlier.agedFromMs()) || term.isInDoubt(earlier.agedFromMs()))) {
      return false;
    }
    // A batch with fewer columns than the earlier one can't be compared, and is never saved twice.
    boolean hasValues =
        Records.comparedColumns(rows.stream()) < earlier.columns()
            || Records.digest(event(), earlier.columns()) == earlier.digest();
    Optional<String> difference =
        hasTime(earlier.wasTimed(), earlier.sentMs())
            ? Optional.of("value").filter(unused -> !hasValues)
            : Optional.of("time");
    return repeats(
        earlier.publicSeq(),
        Math.max(earlier.agedFromMs(), earlier.timeMs()),
        earlier.wasTimed(),
        difference);
  }

  private boolean repeatsRow(long earlierRow) {
    int other = (int) earlierRow;
    Event earlier = rows.get(other);
    if (!rows.sharesId(event(), rows.stream(), earlier)) {
      return false;
    }
    Optional<String> difference =
        hasTime(rows.marks().isTimed(other), earlier.time() - shiftMs)
            ? Records.difference(rows.stream(), earlier, rows.stream(), event())
            : Optional.of("time");
    difference.ifPresent(column -> noteConflict("an earlier row of this batch", column));
    return difference.isEmpty();
  }

  private boolean repeatsSaved(long seq) {
    EventStore.Original earlier = store.original(seq);
    if (!rows.sharesId(event(), earlier.stream(), earlier.event())) {
      return false;
    }
    boolean wasTimed = saved.marksOf(seq).isTimed(0);
    Optional<String> difference =
        hasTime(wasTimed, earlier.event().time() - earlier.shiftMs())
            ? Records.difference(earlier.stream(), earlier.event(), rows.stream(), event())
            : Optional.of("time");
    guess = seq + 1;
    return repeats(
        store.publicSeq(seq),
        Math.max(earlier.agedFromMs(), earlier.event().time()),
        wasTimed,
        difference);
  }

  /** For a saved event with the row's id, whose age counts from an instant. */
  private boolean repeats(
      long publicSeq, long fromMs, boolean wasTimed, Optional<String> difference) {
    boolean isInForce = term.isInForce(fromMs);
    if (difference.isPresent() && isInForce) {
      noteConflict("the saved event " + publicSeq, difference.get());
    }
    // A row that passed the test of its age may get here after its id has expired.
    return difference.isEmpty() && (isInForce || wasTimed || term.isInDoubt(fromMs));
  }

  /** Whether the row was sent with this time, or both were sent without one. */
  private boolean hasTime(boolean timed, long sentMs) {
    return timed == rows.marks().isTimed(row) && (!timed || sentMs == event().time() - shiftMs);
  }

  private void noteConflict(String place, String column) {
    conflict = Records.conflict(rows.unique(), rows.stream(), event(), place, column);
  }

  private Event event() {
    event = event == null ? rows.get(row) : event;
    return event;
  }
}
