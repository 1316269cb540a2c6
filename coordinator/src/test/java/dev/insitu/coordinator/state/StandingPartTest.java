package dev.insitu.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandingPartTest {
  /** Long entries leave much of a bucket unused, so that keys pass many buckets. */
  @ParameterizedTest
  @ValueSource(ints = {6, 44})
  void itBehavesLikeAMapWhileItGrowsAndShrinks(int leastClaimBytes) {
    Random random = new Random(1);
    StandingPart part = new StandingPart(0.3);
    Map<Integer, byte[]> model = new HashMap<>();
    for (int step = 0; step < 200_000; step++) {
      int key = random.nextInt(2_000);
      KeyName name = KeyName.of(key == 0 ? "" : (key % 2 == 0 ? "+" : "key") + key);
      assertThat(part.remove(name)).isEqualTo(model.remove(key));
      if (random.nextInt(100) < (step / 20_000 % 2 == 0 ? 90 : 2)) {
        byte[] packed = new byte[name.prefix.length + 1 + leastClaimBytes + random.nextInt(10)];
        random.nextBytes(packed);
        System.arraycopy(name.prefix, 0, packed, 0, name.prefix.length);
        packed[name.prefix.length] = StandingPart.FLAGS;
        assertThat(StandingPart.takes(packed)).isTrue();
        part.add(name, packed);
        model.put(key, packed);
      }
      assertThat(part.get(name)).isEqualTo(model.get(key));
      if (step % 10_000 == 0) {
        List<byte[]> all = new ArrayList<>();
        part.forEach(all::add);
        assertThat(all).containsExactlyInAnyOrderElementsOf(model.values());
      }
    }
  }
}
