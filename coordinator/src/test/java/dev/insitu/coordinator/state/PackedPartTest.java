package dev.insitu.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedPartTest {
  /** Keys come and go, and cross the length at which they get an array of their own. */
  @Test
  void itBehavesLikeAMapWhileItGrowsAndShrinks() {
    Random random = new Random(1);
    PackedPart part = new PackedPart();
    Map<Integer, byte[]> model = new HashMap<>();
    for (int step = 0; step < 200_000; step++) {
      int key = random.nextInt(2_000);
      KeyName name = KeyName.of("+" + key);
      assertThat(part.remove(name)).isEqualTo(model.remove(key));
      if (random.nextInt(100) < (step / 20_000 % 2 == 0 ? 90 : 2)) {
        byte[] packed = new byte[name.prefix.length + 1 + random.nextInt(300)];
        random.nextBytes(packed);
        System.arraycopy(name.prefix, 0, packed, 0, name.prefix.length);
        part.add(name, packed);
        model.put(key, packed);
      }
      assertThat(part.get(name)).isEqualTo(model.get(key));
    }
    List<byte[]> all = new ArrayList<>();
    part.forEach(any -> true, all::add);
    assertThat(all).containsExactlyInAnyOrderElementsOf(model.values());
  }
}
