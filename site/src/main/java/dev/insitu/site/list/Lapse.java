package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.Changes;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the entries that have expired without word from the coordinators. It lists none of them,
 * but reads an entry's expiry when that is asked for.
 *
 * @param expiries as an {@link ExpiryTable} writes them. The first that has an entry prevails.
 * @param byMs the entries that expire by then are removed
 */
record Lapse(List<Edits> expiries, long byMs) implements Layer {
  @Override
  public @Nullable Change find(byte[] text, int length, long hash) {
    for (Edits some : expiries) {
      Change expiry = some.find(text, length, hash);
      if (expiry != null) {
        return isDue(expiry) ? new Change(expiry.entry(), false) : null;
      }
    }
    return null;
  }

  @Override
  public Iterator<Change> changesFrom(byte[] entry) {
    Iterator<Change> due =
        Changes.filter(
            Changes.merge(expiries.stream().map(some -> some.changesFrom(entry)).toList()),
            this::isDue);
    return Changes.of(() -> due.hasNext() ? new Change(due.next().entry(), false) : null);
  }

  @Override
  public long size() {
    return expiries.stream().mapToLong(Edits::size).sum();
  }

  private boolean isDue(Change expiry) {
    return ExpiryTable.timeOf(expiry) <= byMs;
  }
}
