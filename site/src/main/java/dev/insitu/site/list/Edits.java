package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import java.util.Collection;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Edits of a list. Successive versions share one table, and each sees its first writes. */
record Edits(EntryTable table, int writes, long size) implements Layer {
  /** All that the table has now. */
  Edits(EntryTable table) {
    this(table, table.writes(), table.size());
  }

  /** It is not if a transfer has added to the table, and was then dropped. */
  boolean isExtensible() {
    return writes == table.writes();
  }

  /** These edits and some more, of different entries. Only for one that {@link #isExtensible}. */
  Edits with(Collection<Change> more) {
    table.write(more);
    return new Edits(table);
  }

  @Override
  public @Nullable Change find(byte[] text, int length, long hash) {
    return table.find(text, length, hash, writes);
  }

  @Override
  public Iterator<Change> changesFrom(byte[] entry) {
    return table.changesFrom(entry, writes);
  }
}
