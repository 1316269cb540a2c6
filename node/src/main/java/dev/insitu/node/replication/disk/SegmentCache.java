package dev.insitu.node.replication.disk;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIndex;

/**
 * Keeps a replay from gathering the whole log in the heap. After a start, Ratis 3.2.2 evicts no
 * segment beyond the last snapshot until it has closed a new one. Our snapshot marks the log's
 * beginning, so that is all of them. No setting or public method reaches that limit.
 */
public final class SegmentCache {
  private SegmentCache() {}

  /**
   * The index must be of a segment that was closed on the disk before the log was opened. Should
   * the log have been truncated below it since, a segment may be evicted before it is written. That
   * can fail a read, but loses nothing: writes don't use the cache, and reads check term and index.
   */
  public static void allowEviction(RaftLog log, long closedIndex) {
    RaftLogIndex limit = (RaftLogIndex) field(field(log, "fileLogWorker"), "safeCacheEvictIndex");
    limit.updateToMax(closedIndex, change -> {});
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException changed) {
      throw new IllegalStateException("this version of Ratis has no " + name, changed);
    }
  }
}
