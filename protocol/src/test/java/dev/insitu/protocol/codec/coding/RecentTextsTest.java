package dev.insitu.protocol.codec.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ranks are part of the links' format. */
class RecentTextsTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 100, 600, 5_000})
  void aRankIsThePlaceInAListWithTheLatestTextFirst(int texts) {
    Random random = new Random(texts);
    RecentTexts recent = new RecentTexts();
    List<String> model = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      String text = "+" + random.nextInt(texts);
      int rank = model.indexOf(text);
      assertThat(recent.rankOf(text)).isEqualTo(rank);
      if (rank >= 0 && random.nextBoolean()) {
        assertThat(recent.use(rank)).isEqualTo(text);
      } else {
        recent.add(text);
      }
      model.remove(text);
      model.add(0, text);
      model.subList(Math.min(model.size(), RecentTexts.CAPACITY), model.size()).clear();
    }
  }
}
