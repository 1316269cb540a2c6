package dev.insitu.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SiteSetTest {
  @Test
  void itAnswersAsAnOrderedSetDoes() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<SiteId> one = draw(random);
      List<SiteId> other = draw(random);
      Set<SiteId> plain = new LinkedHashSet<>(one);
      Set<SiteId> otherPlain = new LinkedHashSet<>(other);
      SiteSet set = new SiteSet(one);

      assertThat(set).containsExactlyElementsOf(plain).hasSameHashCodeAs(plain);
      for (Set<SiteId> given : List.of(otherPlain, new SiteSet(other))) {
        assertThat(set.containsAll(given)).isEqualTo(plain.containsAll(otherPlain));
        assertThat(set.equals(given)).isEqualTo(plain.equals(otherPlain));
      }
    }
  }

  private static List<SiteId> draw(Random random) {
    return random.ints(random.nextInt(6), 0, 4).mapToObj(i -> new SiteId(50 * i, "s" + i)).toList();
  }
}
