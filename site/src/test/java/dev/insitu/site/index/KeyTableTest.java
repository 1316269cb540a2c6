package dev.insitu.site.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableTest {
  private final PagedLog tape = new PagedLog(new HeapPages());
  private final ArrayDeque<int[]> spare = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(ints = {65, 100_001, 1 << 23, KeyTable.MOST_EVENTS})
  void aKeyIsFoundWhereverThePagesLieAndInNoLaterTable(int capacity) {
    KeyTable table = new KeyTable(tape, spare, 7, 0, capacity, 0);
    long hash = BlockKeys.hashOf("+4930123");
    LongList added = new LongArrayList();
    for (long seq = 7L + table.capacity - 1; seq >= 7; seq -= 1 + capacity / 600) {
      added.add(seq);
    }
    for (int i = added.size() - 1; i >= 0; i--) {
      table.add(hash, added.getLong(i), 0, 0.1);
    }

    for (boolean shelved = false; !shelved; table.shelveSome()) {
      shelved = table.isShelved();
      LongList found = new LongArrayList();
      table.collect(hash, 0, Integer.MAX_VALUE, found);
      assertThat(found.toLongArray()).isEqualTo(added.toLongArray());
      assertThat(table.weightOf(hash)).isBetween(0.1 * added.size(), 0.101 * added.size());
    }

    KeyTable next = new KeyTable(tape, spare, 0, 0, capacity, 0);
    next.add(hash, 0, 0, 0.1);
    assertThat(next.weightOf(hash)).isBetween(0.1, 0.101);
  }

  @Property
  void aPeakBoundsAllThatItsBucketWasRaisedTo(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    BucketPeaks peaks = new BucketPeaks(20);
    int bucket = random.nextInt(20);
    float weight = (float) Math.pow(2, random.nextDouble(-160, 140));

    peaks.raise(bucket, weight);
    peaks.raise(random.nextInt(20), weight / 4);

    assertThat(peaks.bound(bucket)).isGreaterThanOrEqualTo(weight);
  }
}
