package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.Changes;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Removes the entries that have expired without word from the coordinators. It lists none of them,
 * but reads an entry's expiry when that is asked for.
 *
 * @param expiries as {@link Expiries} writes them
 * @param byMs the entries that expire by then are removed
 */
record Lapse(Edits expiries, long byMs) implements Layer {
  @Override
  public @Nullable Change find(byte[] text, int length, long hash) {
    Change expiry = expiries.find(text, length, hash);
    return expiry != null && isDue(expiry) ? new Change(expiry.entry(), false) : null;
  }

  @Override
  public Iterator<Change> changesFrom(byte[] entry) {
    Iterator<Change> due = Changes.filter(expiries.changesFrom(entry), this::isDue);
    return Changes.of(() -> due.hasNext() ? new Change(due.next().entry(), false) : null);
  }

  @Override
  public long size() {
    return expiries.size();
  }

  private boolean isDue(Change expiry) {
    return Expiries.timeOf(expiry) <= byMs;
  }
}
