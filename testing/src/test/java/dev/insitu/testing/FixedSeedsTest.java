package dev.insitu.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.AfterContainer;

class FixedSeedsTest {
  private static final List<Long> FIRST = new ArrayList<>();
  private static final List<Long> SECOND = new ArrayList<>();
  private static final List<Long> SEEDED = new ArrayList<>();

  @Property(tries = 20)
  void aPropertyWithoutASeed(@ForAll long drawn) {
    FIRST.add(drawn);
  }

  @Property(tries = 20)
  void anotherWithoutASeed(@ForAll long drawn) {
    SECOND.add(drawn);
  }

  @Property(tries = 20, seed = "-77")
  void oneWithItsOwnSeed(@ForAll long drawn) {
    SEEDED.add(drawn);
  }

  @AfterContainer
  static void onlyThoseWithoutASeedDrawTheSameCases() {
    assertThat(FIRST).hasSize(20).isEqualTo(SECOND).isNotEqualTo(SEEDED);
  }
}
