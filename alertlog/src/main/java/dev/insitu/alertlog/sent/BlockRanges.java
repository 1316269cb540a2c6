package dev.insitu.alertlog.sent;

import dev.insitu.protocol.proto.BlockRange;
import java.util.ArrayList;
import java.util.List;

/** Works on sorted lists of {@link BlockRange}s that do not overlap. */
final class BlockRanges {
  private BlockRanges() {}

  static boolean contain(List<BlockRange> ranges, long position) {
    return ranges.stream().anyMatch(it -> it.getFirst() <= position && position <= it.getLast());
  }

  static List<BlockRange> without(List<BlockRange> ranges, List<BlockRange> taken) {
    List<BlockRange> left = new ArrayList<>();
    for (BlockRange range : ranges) {
      long first = range.getFirst();
      for (BlockRange cut : taken) {
        if (cut.getLast() >= first && cut.getFirst() <= range.getLast()) {
          if (cut.getFirst() > first) {
            left.add(range.toBuilder().setFirst(first).setLast(cut.getFirst() - 1).build());
          }
          first = Math.min(cut.getLast(), range.getLast()) + 1;
        }
      }
      if (first <= range.getLast()) {
        left.add(range.toBuilder().setFirst(first).build());
      }
    }
    return left;
  }

  /** Makes one range of that at this index and the next, with all that lies between. */
  static void join(List<BlockRange> ranges, int index) {
    BlockRange later = ranges.remove(index + 1);
    BlockRange earlier = ranges.get(index);
    long lastMs = Math.max(earlier.getLastMs(), later.getLastMs());
    ranges.set(index, earlier.toBuilder().setLast(later.getLast()).setLastMs(lastMs).build());
  }

  static void joinClosest(List<BlockRange> ranges) {
    int closest = 0;
    for (int i = 1; i < ranges.size() - 1; i++) {
      closest = gapAfter(ranges, i) < gapAfter(ranges, closest) ? i : closest;
    }
    join(ranges, closest);
  }

  private static long gapAfter(List<BlockRange> ranges, int index) {
    return ranges.get(index + 1).getFirst() - ranges.get(index).getLast();
  }
}
