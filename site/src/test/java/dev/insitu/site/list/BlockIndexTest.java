package dev.insitu.site.list;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BlockIndexTest {
  /** Few letters and long common parts make many entries tie in their first eight bytes. */
  @Test
  void findsTheLastBlockThatBeginsAtOrBeforeAText() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      String start = List.of("", "a", "aaaaaaaaaaab").get(random.nextInt(3));
      TreeSet<String> firsts = new TreeSet<>();
      for (int left = random.nextInt(1 << random.nextInt(10)); left >= 0; left--) {
        firsts.add(start + text(random) + "a");
      }
      BlockIndex index =
          new BlockIndex(new ListSpace(new PagedLog(new HeapPages()), new HeapStore()));
      firsts.forEach(first -> index.add(first.getBytes(UTF_8), 0, 0));
      index.finish();

      for (int i = 0; i < 200; i++) {
        String text = (random.nextInt(5) > 0 ? start : "") + text(random);
        assertThat(index.blockOf((text + "z").getBytes(UTF_8), text.getBytes(UTF_8).length))
            .as("%s in %s", text, firsts)
            .isEqualTo(Math.max(0, firsts.headSet(text, true).size() - 1));
      }
    }
  }

  private static String text(Random random) {
    return random
        .ints(random.nextInt(14), 0, 12)
        .mapToObj(i -> i == 0 ? "é" : i == 1 ? "b" : "a")
        .collect(Collectors.joining());
  }
}
