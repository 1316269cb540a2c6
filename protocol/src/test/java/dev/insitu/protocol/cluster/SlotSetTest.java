package dev.insitu.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SlotSetTest {
  @Property
  void slotsComeBackInRisingOrder(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int shard = random.nextInt(Shards.COUNT);
    int end = Slots.firstOf(shard + 1);
    int span = 1 << random.nextInt(Slots.BITS_IN_SHARD + 1);
    int first = random.nextBoolean() ? Slots.firstOf(shard) : end - span;
    int[] slots =
        random
            .ints(random.nextInt(1 << random.nextInt(12)), first, first + span)
            .distinct()
            .toArray();

    assertThat(SlotSet.of(slots).slotsIn(shard)).isEqualTo(IntStream.of(slots).sorted().toArray());
  }

  @Property
  void anyBytesGiveRisingSlotsOfTheShard(@ForAll byte[] bytes) {
    int[] slots = new SlotSet(ByteBuffer.wrap(bytes)).slotsIn(5);

    assertThat(slots).isSorted().doesNotHaveDuplicates();
    assertThat(IntStream.of(slots).allMatch(slot -> Slots.shardOf(slot) == 5)).isTrue();
  }

  @Test
  void aSlotInALongListTakesAboutOneAndAHalfBytes() {
    int[] slots = new SplittableRandom(1).ints(0, Slots.firstOf(1)).distinct().limit(200).toArray();

    assertThat(SlotSet.of(slots).bytes().limit()).isLessThan(310);
  }

  @Property
  void theSlotOfAKeyIsInItsShard(@ForAll String key) {
    assertThat(Slots.shardOf(Slots.of(key))).isEqualTo(Shards.of(key));
  }
}
