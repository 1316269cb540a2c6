package dev.insitu.site.list;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.proto.ListExpiries;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.site.archive.SortedStore.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When the entries of one list expire. The coordinators remove them, so a site needs these only
 * while it hears nothing of that, and to give them back to coordinators that have lost their log.
 */
final class Expiries {
  /**
   * With more, a site leaves all removals to the coordinators, since a page of the list would have
   * to pass over all that are left out.
   */
  private static final int MOST_TO_LAPSE = 100_000;

  /** The next instant at which entries expire is sought so far ahead. */
  private static final long AHEAD_MS = 60_000;

  private static final long LASTING = Long.MAX_VALUE;

  /**
   * Those of a copy, and what has changed since it began. The table has each entry's expiry, and
   * whether that was edited. Beside it lies a count for each instant that is still to come.
   */
  private final class Generation {
    final EntryTable table = new EntryTable(space);

    /** How many expire, at most. One that is both copied and edited counts twice. */
    long expiring;

    // So many entries expire by passedMs, and none of those after lastDueMs. No other expires
    // before nextDueMs.
    long due;
    long passedMs = Time.MIN_TIME;
    long lastDueMs = Time.MIN_TIME;
    long nextDueMs = Time.MAX_TIME;

    /** It is null unless it has been asked for since the entries that are due have changed. */
    @Nullable Lapse lapse;

    /** An edit prevails over a piece of the copy, which may have been made before it. */
    void put(Map<String, Long> expiries, boolean areEdits) {
      List<Change> rows = new ArrayList<>();
      Map<Long, Long> counts = new HashMap<>();
      expiries.forEach(
          (text, atMs) -> {
            byte[] entry = text.getBytes(UTF_8);
            Change old = find(entry);
            long oldMs = old == null ? LASTING : timeOf(old);
            expiring += atMs == LASTING ? 0 : 1;
            expiring -= areEdits && old != null && old.present() && oldMs != LASTING ? 1 : 0;
            if (areEdits ? atMs != LASTING || old != null || this == copying : old == null) {
              rows.add(new Change(entry, areEdits, bytesOf(atMs)));
              count(oldMs, -1, counts);
              count(atMs, 1, counts);
            }
          });
      table.write(rows);
      store(counts);
    }

    @Nullable Change find(byte[] entry) {
      return table.find(entry, entry.length, EntryHash.of(entry, entry.length), table.writes());
    }

    private void count(long atMs, long added, Map<Long, Long> counts) {
      if (atMs <= passedMs) {
        due += added;
        lastDueMs = due == 0 ? Time.MIN_TIME : Math.max(lastDueMs, atMs);
        lapse = null;
      } else if (atMs != LASTING) {
        counts.merge(atMs, added, Long::sum);
        nextDueMs = Math.min(nextDueMs, atMs);
      }
    }

    private void store(Map<Long, Long> counts) {
      List<Write> rows = new ArrayList<>();
      counts.forEach(
          (atMs, added) -> {
            byte[] key = table.ownersKey(atMs);
            byte[] old = space.store.get(key);
            long count = added + (old == null ? 0 : ByteBuffer.wrap(old).getLong());
            rows.add(count == 0 ? Write.delete(key) : Write.put(key, bytesOf(count)));
          });
      if (!rows.isEmpty()) {
        space.store.write(rows);
      }
    }

    @Nullable Lapse lapseBy(long timeMs) {
      if (timeMs >= nextDueMs) {
        byte[] from = table.ownersKey(nextDueMs);
        nextDueMs = timeMs + AHEAD_MS;
        space.store.scan(
            from,
            table.ownersKey(nextDueMs),
            (key, count) -> {
              long atMs = EntryTable.numberInOwnersKey(key);
              if (atMs <= timeMs) {
                due += ByteBuffer.wrap(count).getLong();
                lastDueMs = atMs;
                lapse = null;
              } else {
                nextDueMs = atMs;
              }
              return atMs <= timeMs;
            });
      }
      passedMs = Math.max(passedMs, timeMs);
      if (lapse == null && due > 0) {
        lapse = new Lapse(new Edits(table), lastDueMs);
      }
      return lapse;
    }
  }

  private final ListSpace space;
  private Generation current;
  private @Nullable Generation copying;

  /** Those that were set before feature level 12 were not sent with their entries. */
  private boolean wasSentAll;

  /** Unless it was sent all, it has those of the entries up to this one. */
  private String knownThrough = "";

  Expiries(ListSpace space) {
    this.space = space;
    current = new Generation();
  }

  static long timeOf(Change row) {
    return ByteBuffer.wrap(row.values()).getLong();
  }

  private static byte[] bytesOf(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  /**
   * Removes those that are due by an instant, which must not go back. The answer is the same while
   * nothing changes. It is null if none is due, and unless all are known, since members may then
   * know different ones.
   */
  @Nullable Lapse lapseBy(long timeMs) {
    return wasSentAll && current.expiring <= MOST_TO_LAPSE ? current.lapseBy(timeMs) : null;
  }

  /** Whether every other entry is known to be lasting. */
  boolean areAll() {
    return wasSentAll;
  }

  /** Whether none is known. */
  boolean isEmpty() {
    return current.expiring == 0;
  }

  /** The entry after which it may lack some. */
  Optional<String> lackingAfter() {
    return wasSentAll ? Optional.empty() : Optional.of(knownThrough);
  }

  void noteSentAll(boolean sentAll) {
    wasSentAll |= sentAll;
  }

  void addTablesTo(Set<EntryTable> tables) {
    tables.add(current.table);
    if (copying != null) {
      tables.add(copying.table);
    }
  }

  /** Those of some encoded entries. */
  Map<String, Long> of(ByteString changes) {
    Map<String, Long> found = new TreeMap<>();
    if (isEmpty()) {
      return found;
    }
    for (Change change : ChangeReader.all(changes.toByteArray())) {
      Change row = current.find(change.entry());
      if (row != null && timeOf(row) != LASTING) {
        found.put(change.text(), timeOf(row));
      }
    }
    return found;
  }

  void clear() {
    current = new Generation();
    copying = null;
    wasSentAll = false;
    knownThrough = "";
  }

  void edit(List<Change> edits, Map<String, Long> expiries) {
    Map<String, Long> all = new HashMap<>();
    edits.forEach(edit -> all.put(edit.text(), LASTING));
    all.putAll(expiries);
    put(all);
  }

  /** Takes some that it may lack, if they are the next. */
  void add(ListExpiries more) {
    if (lackingAfter().equals(Optional.of(more.getAfter()))) {
      put(more.getExpiriesMap());
      knownThrough = more.getThrough();
      wasSentAll = more.getLast();
    }
  }

  /** From here on it knows just as much as a member whose replay begins with this piece. */
  void beginCopy(ListPiece first) {
    copying = new Generation();
    wasSentAll = first.getAllExpiries();
    knownThrough = first.getExpiriesThrough();
  }

  void copy(Map<String, Long> expiries, boolean isLast) {
    Generation next = copying;
    if (next == null) {
      return;
    }
    next.put(expiries, false);
    if (isLast) {
      current = next;
      copying = null;
    }
  }

  private void put(Map<String, Long> expiries) {
    current.put(expiries, true);
    if (copying != null) {
      copying.put(expiries, true);
    }
  }
}
