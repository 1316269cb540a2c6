package dev.insitu.site.log;

import dev.insitu.site.list.SiteLists;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints in the site's log. Replay may start at one once all terms have been carried past
 * it and all events before it have expired. The log must also keep what that replay needs of the
 * lists.
 */
public final class TrimPoints {
  private record Point(long index, long nextSeq, long epoch) {}

  private final ArrayDeque<Point> carried = new ArrayDeque<>();
  private @Nullable Point carrying;
  private long latest;

  public void note(long index, Entry.Move move) {
    if (move instanceof Entry.Checkpoint checkpoint) {
      carrying =
          new Point(
              SiteLists.firstNeeded(checkpoint.lists(), index),
              checkpoint.nextSeq(),
              checkpoint.step());
    } else if (move instanceof Entry.Report report && report.carriedAll() && carrying != null) {
      carried.add(carrying);
      carrying = null;
    }
  }

  /**
   * The last index at which replay may start, given the oldest event and the epoch of the oldest
   * receipt that are still kept.
   */
  public long latest(long firstSeq, long oldestEpoch) {
    while (!carried.isEmpty()
        && carried.peek().nextSeq() <= firstSeq
        && carried.peek().epoch() <= oldestEpoch) {
      latest = carried.remove().index();
    }
    return latest;
  }

  public void clear() {
    carried.clear();
    carrying = null;
    latest = 0;
  }
}
