package dev.insitu.site.list;

import dev.insitu.protocol.list.Change;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Some changes of a list, which hide what the layers below say of the same entries. */
interface Layer {
  Layer NONE =
      new Layer() {
        @Override
        public @Nullable Change find(byte[] text, int length, long hash) {
          return null;
        }

        @Override
        public Iterator<Change> changesFrom(byte[] entry) {
          return Collections.emptyIterator();
        }

        @Override
        public long size() {
          return 0;
        }
      };

  /**
   * The change of the first {@code length} bytes of a text, whose {@link EntryHash} is given, if it
   * has one.
   */
  @Nullable Change find(byte[] text, int length, long hash);

  /** The same, for the site's thread. */
  default @Nullable Change find(byte[] text, int length, long hash, RecentRows recent) {
    return find(text, length, hash);
  }

  /** Its changes in order, from about this entry on. */
  Iterator<Change> changesFrom(byte[] entry);

  /** It has no more changes than this. */
  long size();
}
