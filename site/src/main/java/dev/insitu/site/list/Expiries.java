package dev.insitu.site.list;

import static dev.insitu.site.list.ExpiryTable.LASTING;
import static dev.insitu.site.list.ExpiryTable.timeOf;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListExpiries;
import dev.insitu.protocol.proto.ListPiece;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the entries of one list expire. The coordinators remove them, so a site needs these only
 * while it hears nothing of that, and to give them back to coordinators that have lost their log.
 *
 * <p>They belong to the version in use, so those of a transfer count only once that is complete.
 */
final class Expiries {
  /**
   * With more, a site leaves all removals to the coordinators, since a page of the list would have
   * to pass over all that are left out.
   */
  private static final int MOST_TO_LAPSE = 100_000;

  private enum Source {
    /** A piece of a copy. An edit prevails over it, as it may have been made before that. */
    COPY,
    EDIT,
    /** An edit of a transfer that is not complete. */
    PROVISIONAL_EDIT
  }

  /** Those of a copy or an upload, and what has changed since it began. */
  private final class Generation {
    /** With the provisional edits. A row is marked if it is from an edit. */
    final ExpiryTable latest = new ExpiryTable(space);

    /**
     * What the provisional edits have replaced, so that completing a transfer takes no time. A row
     * is marked unless there was none, in which case the copy may yet bring it.
     */
    ExpiryTable replaced = new ExpiryTable(space);

    /** How many expire, at most. One that is both copied and edited counts twice. */
    long expiring;

    long provisionallyExpiring;

    /** It is null unless it has been asked for since the version's expiries last changed. */
    @Nullable Lapse lapse;

    void put(Map<String, Long> expiries, Source source) {
      long before = expiring;
      expiries.forEach(
          (text, atMs) -> {
            if (source == Source.COPY) {
              putCopied(text.getBytes(UTF_8), atMs);
            } else {
              putEdited(text.getBytes(UTF_8), atMs, source == Source.PROVISIONAL_EDIT);
            }
          });
      latest.write();
      replaced.write();
      provisionallyExpiring += source == Source.PROVISIONAL_EDIT ? expiring - before : 0;
      lapse = source == Source.PROVISIONAL_EDIT ? lapse : null;
    }

    private void putCopied(byte[] entry, long atMs) {
      expiring++;
      Change earlier = replaced.find(entry);
      if (earlier != null && !earlier.present()) {
        replaced.put(entry, true, atMs, LASTING);
      } else if (latest.find(entry) == null) {
        latest.put(entry, false, atMs, LASTING);
      }
    }

    private void putEdited(byte[] entry, long atMs, boolean isProvisional) {
      Change old = latest.find(entry);
      expiring += atMs == LASTING ? 0 : 1;
      expiring -= old != null && old.present() && timeOf(old) != LASTING ? 1 : 0;
      if (atMs != LASTING || old != null || this == copying) {
        latest.put(entry, true, atMs, timeOf(old));
        if (isProvisional && replaced.find(entry) == null) {
          replaced.put(entry, old != null, timeOf(old), LASTING);
        }
      }
    }

    /** The provisional edits count from now on. */
    void settle() {
      replaced = replaced.table.size() == 0 ? replaced : new ExpiryTable(space);
      provisionallyExpiring = 0;
    }

    long expiryOf(byte[] entry) {
      Change earlier = replaced.find(entry);
      return timeOf(earlier != null ? earlier : latest.find(entry));
    }

    @Nullable Lapse lapseBy(long timeMs) {
      if (expiring - provisionallyExpiring > MOST_TO_LAPSE) {
        return null;
      }
      long byMs = Math.max(latest.lastDueBy(timeMs), replaced.lastDueBy(timeMs));
      if (byMs > Time.MIN_TIME && (lapse == null || lapse.byMs() < byMs)) {
        lapse = new Lapse(List.of(new Edits(replaced.table), new Edits(latest.table)), byMs);
      }
      return lapse;
    }
  }

  private final ListSpace space;
  private Generation current;
  private @Nullable Generation copying;

  /** Those of an upload that is on its way. It drops all others. */
  private @Nullable Generation uploading;

  /** Those that were set before feature level 12 were not sent with their entries. */
  private boolean wasSentAll;

  /** Unless it was sent all, it has those of the entries up to this one. */
  private String knownThrough = "";

  Expiries(ListSpace space) {
    this.space = space;
    current = new Generation();
  }

  /**
   * Removes those that are due by an instant, which must not go back. The answer is the same while
   * nothing changes. It is null if none is due, and unless all are known, since members may then
   * know different ones.
   */
  @Nullable Lapse lapseBy(long timeMs) {
    return wasSentAll ? current.lapseBy(timeMs) : null;
  }

  /** Whether every other entry is known to be lasting. */
  boolean areAll() {
    return wasSentAll;
  }

  /** Whether none is known. */
  boolean isEmpty() {
    return current.latest.table.size() == 0;
  }

  /** The entry after which it may lack some. */
  Optional<String> lackingAfter() {
    return wasSentAll ? Optional.empty() : Optional.of(knownThrough);
  }

  void addTablesTo(Set<EntryTable> tables) {
    Stream.of(current, copying, uploading)
        .filter(Objects::nonNull)
        .forEach(it -> tables.addAll(List.of(it.latest.table, it.replaced.table)));
  }

  /** Those of some encoded entries. */
  Map<String, Long> of(ByteString changes) {
    Map<String, Long> found = new TreeMap<>();
    if (isEmpty()) {
      return found;
    }
    for (Change change : ChangeReader.all(changes.toByteArray())) {
      long atMs = current.expiryOf(change.entry());
      if (atMs != LASTING) {
        found.put(change.text(), atMs);
      }
    }
    return found;
  }

  /** Call it before a transfer's first edits. Those on top of an upload bring all its expiries. */
  void beginTransfer(boolean isUpload) {
    uploading = isUpload ? new Generation() : null;
  }

  void edit(List<Change> changes, ListEdits edits) {
    Map<String, Long> all = new HashMap<>();
    changes.forEach(edit -> all.put(edit.text(), LASTING));
    all.putAll(edits.getExpiriesMap());
    if (edits.getProvisional() && uploading != null) {
      uploading.put(all, Source.EDIT);
      return;
    } else if (edits.getProvisional()) {
      inUse().forEach(it -> it.put(all, Source.PROVISIONAL_EDIT));
      return;
    } else if (uploading != null) {
      current = uploading;
      uploading = null;
      copying = null;
      wasSentAll = false;
      knownThrough = "";
    }
    inUse().forEach(Generation::settle);
    inUse().forEach(it -> it.put(all, Source.EDIT));
    wasSentAll |= edits.getAllExpiries();
  }

  private Stream<Generation> inUse() {
    return Stream.concat(Stream.of(current), Stream.ofNullable(copying));
  }

  /** Takes some that it may lack, if they are the next. */
  void add(ListExpiries more) {
    if (lackingAfter().equals(Optional.of(more.getAfter()))) {
      inUse().forEach(it -> it.put(more.getExpiriesMap(), Source.EDIT));
      knownThrough = more.getThrough();
      wasSentAll = more.getLast();
    }
  }

  /** From here on it knows just as much as a member whose replay begins with this piece. */
  void beginCopy(ListPiece first) {
    copying = new Generation();
    uploading = null;
    wasSentAll = first.getAllExpiries();
    knownThrough = first.getExpiriesThrough();
  }

  void copy(Map<String, Long> expiries, boolean isLast) {
    Generation next = copying;
    if (next == null) {
      return;
    }
    next.put(expiries, Source.COPY);
    if (isLast) {
      current = next;
      copying = null;
    }
  }
}
