package dev.insitu.server.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.host.Folders;
import dev.insitu.replication.disk.DamagedFileException;
import dev.insitu.site.archive.SortedStore.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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

  /** The list of files is a few hundred bytes, and each try flips a bit at another place in it. */
  @Test
  void aCopyOfAStoreWhoseListOfFilesHasRottedIsWholeOrIsNotMade() throws IOException {
    int refused = 0;
    for (int place = 0, size = 1; place < size; place += 3) {
      Path copy = Files.createDirectory(root.resolve("copy" + place));
      try (ArchiveStore store = new ArchiveStore(root.resolve("archive"))) {
        store.write(List.of(Write.put(bytes(1), bytes(1))));
        store.saveCopy(Files.createDirectory(root.resolve("earlier" + place)));
        size = flipInManifest(root.resolve("archive/live"), place);
        store.write(List.of(Write.put(bytes(2), bytes(2))));
        try {
          store.saveCopy(copy);
        } catch (UncheckedIOException noticed) {
          assertThat(copy).isEmptyDirectory();
          refused++;
          continue;
        }
        store.loadCopy(copy);
        assertThat(valuesOf(store)).as("with rot at %d", place).containsExactly(1, 2);
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aCopyThatDoesNotOpenIsCalledDamaged() throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy"));
    try (ArchiveStore store = new ArchiveStore(root.resolve("archive"))) {
      store.write(List.of(Write.put(bytes(1), bytes(1))));
      store.saveCopy(copy);
      flipInManifest(copy, 10);

      assertThatThrownBy(() -> store.loadCopy(copy)).isInstanceOf(DamagedFileException.class);
    }
  }

  /** Returns the file's size. */
  private static int flipInManifest(Path store, int place) throws IOException {
    Path manifest =
        Folders.list(store).stream()
            .filter(file -> file.getFileName().toString().startsWith("MANIFEST"))
            .findAny()
            .orElseThrow();
    byte[] content = Files.readAllBytes(manifest);
    content[place % content.length] ^= 0x40;
    Files.write(manifest, content, StandardOpenOption.WRITE);
    return content.length;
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
