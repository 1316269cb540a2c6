package dev.insitu.protocol.list;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangeWriterTest {
  @Test
  void entriesRowsAndRemovalsInAnyMixComeBackFromTheTopAndFromEachBlock() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<Change> changes = Stream.generate(changesOf(random)).limit(300).toList();
      byte[] bytes = ChangeWriter.piece(changes.iterator(), Integer.MAX_VALUE).toByteArray();

      ChangeReader reader = new ChangeReader(bytes);
      for (int i = 0; i < changes.size(); i++) {
        if (reader.endsBlock(i)) {
          assertThat(
                  shown(
                      ChangeReader.all(Arrays.copyOfRange(bytes, reader.position(), bytes.length))))
              .as("seed %d", seed)
              .isEqualTo(shown(changes.subList(i, changes.size())));
        }
        reader.advance();
      }
    }
  }

  @Test
  void aBlockGivesEachOfItsChangesAndNoOther() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      TreeSet<Change> changes = new TreeSet<>(Change.ORDER);
      Stream.generate(changesOf(random)).limit(ChangeWriter.BLOCK_CHANGES).forEach(changes::add);
      byte[] block = ChangeWriter.piece(changes.iterator(), Integer.MAX_VALUE).toByteArray();

      for (int number = 0; number < 600; number++) {
        Change sought = Change.of("+" + number, true);
        byte[] text = (sought.text() + "77").getBytes(UTF_8);
        assertThat(
                shown(
                    Stream.ofNullable(ChangeReader.find(block, text, sought.entry().length))
                        .toList()))
            .isEqualTo(shown(List.copyOf(changes.subSet(sought, true, sought, true))));
      }
    }
  }

  @Test
  void aDifferenceHasTheRowsWhoseValuesChanged() {
    assertThat(
            shown(
                ChangeReader.all(
                    ChangeWriter.piece(
                            Changes.difference(
                                List.of(row("a", 1), row("b", 1), row("c", 1)).iterator(),
                                List.of(row("a", 1), row("b", 2)).iterator()),
                            100)
                        .toByteArray())))
        .containsExactly("b true [2]", "c false []");
  }

  private static Change row(String key, int value) {
    return new Change(key.getBytes(UTF_8), true, new byte[] {(byte) value});
  }

  private static Supplier<Change> changesOf(Random random) {
    int longest = random.nextBoolean() ? 4 : 2_000;
    double rows = random.nextInt(5) / 4.0;
    return () -> {
      boolean present = random.nextInt(5) > 0;
      byte[] values =
          new byte[present && random.nextDouble() < rows ? 1 + random.nextInt(8) * longest / 8 : 0];
      if (values.length > 0) {
        values[random.nextBoolean() ? 0 : random.nextInt(values.length)] =
            (byte) random.nextInt(-1, 2);
      }
      return new Change(("+" + random.nextInt(500)).getBytes(UTF_8), present, values);
    };
  }

  private static List<String> shown(List<Change> changes) {
    return changes.stream()
        .map(it -> it.text() + " " + it.present() + " " + Arrays.toString(it.values()))
        .toList();
  }
}
