package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchFileTest {
  @TempDir Path folder;

  @Test
  void pagesComeBackWhileTheBlocksOfOthersAreUsedAgain() throws IOException {
    Map<Integer, Supplier<byte[]>> kept = new HashMap<>();
    try (ScratchFile file = new ScratchFile(folder.resolve("pages"))) {
      for (int number = 0; number < 3_000; number++) {
        Supplier<byte[]> page = file.write(page(number));
        if (number % 7 == 0) {
          kept.put(number, page);
        }
        if (number % 1_000 == 500) {
          System.gc();
        }
      }
      kept.forEach((number, page) -> assertThat(page.get()).isEqualTo(page(number)));
    }
  }

  @Test
  void itLeavesHalfOfTheFreeSpace() throws IOException {
    Path path = folder.resolve("pages");
    Map<Integer, Supplier<byte[]>> kept = new HashMap<>();
    try (ScratchFile file = new ScratchFile(path, () -> 100_000 - path.toFile().length())) {
      for (int number = 0; number < 100; number++) {
        kept.put(number, file.write(new byte[1_000]));
      }
      assertThat(Files.size(path)).isBetween(45_000L, 51_000L);
      assertThat(kept.get(0)).isNotNull();
      assertThat(kept.get(99)).isNull();
    }
  }

  @Test
  void aPageThatHasRottedIsAnError() throws IOException {
    try (ScratchFile file = new ScratchFile(folder.resolve("pages"))) {
      Supplier<byte[]> page = file.write(page(1));
      Files.write(folder.resolve("pages"), new byte[10_000]);

      assertThatThrownBy(page::get)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("checksum");
    }
  }

  private static byte[] page(int number) {
    Random random = new Random(number);
    byte[] bytes = new byte[1 + random.nextInt(4_000)];
    random.nextBytes(bytes);
    return bytes;
  }
}
