package dev.insitu.server.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.host.Folders;
import dev.insitu.site.archive.SortedStore.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveStoreTest {
  @TempDir Path root;

  @Test
  void aSiteWithoutLongLanesWritesNoFile() throws IOException {
    try (ArchiveStore store = new ArchiveStore(root.resolve("archive"))) {
      assertThat(store.get(bytes(1))).isNull();
      store.saveCopy(root);
    }
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void aStartHasTheRowsOfTheCopyAndNoOthers() throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy"));
    try (ArchiveStore store = new ArchiveStore(root.resolve("archive"))) {
      store.write(
          IntStream.of(1, 2, 3, 4, 200)
              .mapToObj(key -> Write.put(bytes(key), bytes(key)))
              .toList());
      store.write(List.of(Write.delete(bytes(1)), new Write(bytes(3), null, bytes(5))));
      store.saveCopy(copy);
      store.write(List.of(Write.put(bytes(9), bytes(9))));
    }
    try (ArchiveStore store = new ArchiveStore(root.resolve("archive"))) {
      assertThat(valuesOf(store)).isEmpty();
      store.loadCopy(copy);
      Folders.delete(copy);
      assertThat(valuesOf(store)).containsExactly(2, 200);
    }
  }

  private static List<Integer> valuesOf(ArchiveStore store) {
    List<Integer> values = new ArrayList<>();
    store.scan(bytes(0), bytes(255), (key, value) -> values.add(value[0] & 0xFF));
    return values;
  }

  private static byte[] bytes(int value) {
    return new byte[] {(byte) value};
  }
}
