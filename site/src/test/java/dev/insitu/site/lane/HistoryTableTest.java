package dev.insitu.site.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HistoryTableTest {
  private static final List<String> PREFIXES =
      List.of("", "+", "0", "+00", "-", "k", "9".repeat(16));

  @Test
  void itFindsWhatAMapFindsWhileItGrowsAndShrinks() {
    Random random = new Random(1);
    HistoryTable table = new HistoryTable();
    Map<String, KeyHistory> map = new HashMap<>();
    for (int step = 0; step < 200_000; step++) {
      String key = PREFIXES.get(random.nextInt(PREFIXES.size())) + random.nextInt(500);
      assertThat(table.get(key)).isSameAs(map.get(key));

      boolean adds = (step / 20_000 % 2 == 0) == (random.nextInt(50) > 0);
      if (adds && !map.containsKey(key)) {
        table.add(map.computeIfAbsent(key, unused -> new KeyHistory(key, 0)));
      } else if (!adds && map.containsKey(key)) {
        table.remove(map.remove(key));
      }
      assertThat(table.size()).isEqualTo(map.size());
    }
  }
}
