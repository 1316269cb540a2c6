package dev.insitu.site.list;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.Changes;
import dev.insitu.rules.ListEntries;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a list: a layer, on top of the contents that it changes. What it holds never
 * changes, and any thread may {@link #find} an entry.
 *
 * <p>The layer may also be a copy of what lies below. That is passed over while it is being
 * written, and then takes the place of all below it.
 */
final class Contents {
  static final Contents EMPTY = new Contents(Layer.NONE, null, false);

  private final Layer layer;
  private volatile @Nullable Contents below;
  private volatile boolean unfinishedCopy;

  private Contents(Layer layer, @Nullable Contents below, boolean unfinishedCopy) {
    this.layer = layer;
    this.below = below;
    this.unfinishedCopy = unfinishedCopy;
  }

  Contents with(SortedRun run) {
    return new Contents(run, this == EMPTY ? null : this, false);
  }

  /**
   * Of several changes of an entry, the last holds. A removal of what it lacks takes no room, so a
   * new site keeps nothing of the entries that have come and gone.
   */
  Contents with(List<Change> changes, ListSpace space) {
    NavigableSet<Change> last = new TreeSet<>(Change.ORDER);
    for (int i = changes.size() - 1; i >= 0; i--) {
      last.add(changes.get(i));
    }
    // A replay that has begun at an unfinished copy does not yet know what the list has.
    if (downwards().noneMatch(at -> at.unfinishedCopy)) {
      last.removeIf(change -> !change.present() && find(change.text(), false) == null);
    }
    if (last.isEmpty()) {
      return this;
    }
    return layer instanceof Edits edits && edits.isExtensible()
        ? new Contents(edits.with(last), below, false)
        : new Contents(
            new Edits(new EntryTable(space)).with(last), this == EMPTY ? null : this, false);
  }

  Contents under(Lapse lapse) {
    return new Contents(lapse, this, false);
  }

  Contents withCopy(SortedRun copy) {
    return new Contents(copy, this, true);
  }

  /** Call it on the result of {@link #withCopy}, once the copy is complete. */
  void finishCopy() {
    unfinishedCopy = false;
    below = null;
  }

  /** The entry that is the text, or with {@code prefix} the longest that begins it. */
  @Nullable Change find(String text, boolean prefix) {
    return find(text, prefix, null);
  }

  /** The same. Only the site's thread may give the recent rows. */
  @Nullable Change find(String text, boolean prefix, @Nullable RecentRows recent) {
    // One character more than any entry has, so that a cut through a pair of surrogates comes too
    // late to match.
    byte[] bytes =
        text.substring(0, Math.min(text.length(), ListEntries.MOST_BYTES + 1)).getBytes(UTF_8);
    int longest = Math.min(bytes.length, ListEntries.MOST_BYTES);
    if (!prefix) {
      return longest < bytes.length
          ? null
          : find(bytes, longest, EntryHash.of(bytes, longest), recent);
    }
    long[] hashes = new long[longest + 1];
    hashes[0] = EntryHash.START;
    for (int length = 1; length <= longest; length++) {
      hashes[length] = EntryHash.next(hashes[length - 1], bytes[length - 1]);
    }
    Change found = null;
    for (int length = longest; length > 0 && found == null; length--) {
      found = find(bytes, length, hashes[length], recent);
    }
    return found;
  }

  private @Nullable Change find(byte[] text, int length, long hash, @Nullable RecentRows recent) {
    for (Contents at = this, next; at != null; at = next) {
      // It is read first, so that another thread never misses both a copy and what lay below it.
      next = at.below;
      Change change =
          at.unfinishedCopy
              ? null
              : recent == null
                  ? at.layer.find(text, length, hash)
                  : at.layer.find(text, length, hash, recent);
      if (change != null) {
        return change.present() ? change : null;
      }
    }
    return null;
  }

  /** From the top down, with any unfinished copy. */
  List<Layer> layers() {
    return downwards().map(at -> at.layer).toList();
  }

  /** Whether it has the same runs and tables. It errs only toward false. */
  @SuppressWarnings("ReferenceEquality") // Versions share what lies below their edits.
  boolean liesWith(Contents other) {
    return this == other
        || (layer instanceof Edits own
            && other.layer instanceof Edits others
            && own.table() == others.table()
            && below == other.below);
  }

  private Stream<Contents> downwards() {
    return Stream.iterate(this, Objects::nonNull, at -> at.below);
  }

  /** It has no more entries than this. */
  long mostEntries() {
    return downwards().filter(at -> !at.unfinishedCopy).mapToLong(at -> at.layer.size()).sum();
  }

  /** The entries after this one, in order. */
  Iterator<Change> entriesAfter(byte[] entry) {
    return Changes.filter(changesAfter(entry), Change::present);
  }

  /** The same, with the removals that have to be passed over. */
  Iterator<Change> changesAfter(byte[] entry) {
    List<Iterator<Change>> layers =
        downwards()
            .filter(at -> !at.unfinishedCopy)
            .map(at -> at.layer.changesFrom(entry))
            .toList();
    return Changes.after(entry, Changes.merge(layers));
  }
}
