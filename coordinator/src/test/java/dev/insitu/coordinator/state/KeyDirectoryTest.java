package dev.insitu.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyDirectoryTest {
  private static final int KEYS = 20_000;

  private final KeyDirectory directory = new KeyDirectory();

  /** The fingerprints get longer as the directory grows, so many lengths are mixed. */
  @BeforeEach
  void fill() {
    LongList entries = new LongArrayList();
    for (int key = 0; key < KEYS; key++) {
      for (int seat : seatsOf(key)) {
        entries.add(KeyDirectory.entry(key % 3, "+" + key, new SiteId(seat, "s"), 2L * key));
      }
      if (key % 700 == 0 || key == KEYS - 1) {
        directory.addAll(KeyDirectory.encode(entries));
        entries.clear();
      }
    }
  }

  @Test
  void namesNoSiteTooFewAndFewTooMany() {
    long named = 0;
    for (int key = 0; key < KEYS; key++) {
      assertThat(lookUp(directory, key)).containsAll(seatsOf(key));
      named += lookUp(directory, key).size();
    }
    assertThat(named).isLessThan(3L * KEYS);
  }

  @Test
  void aCopyLacksOnlyTheSitesThatWereDropped() {
    directory.drop(new SiteId(7, "s"));
    LongList entries = new LongArrayList();
    for (int position = 0; position != KeyDirectory.END; ) {
      int before = entries.size();
      position = directory.copy(position, 100, entries);
      assertThat(entries.size() - before).isLessThanOrEqualTo(100);
    }
    KeyDirectory copy = new KeyDirectory();
    copy.addAll(KeyDirectory.encode(entries));
    for (int key = 0; key < KEYS; key++) {
      assertThat(lookUp(copy, key))
          .isEqualTo(lookUp(directory, key))
          .doesNotContain(7)
          .containsAll(seatsOf(key).stream().filter(seat -> seat != 7).toList());
    }
  }

  private static List<Integer> seatsOf(int key) {
    return List.of(key % 400, 65_535 - key % 11);
  }

  private static Set<Integer> lookUp(KeyDirectory directory, int key) {
    Set<Integer> seats = new HashSet<>();
    directory.forEachSeat(key % 3, "+" + key, seats::add);
    return seats;
  }
}
