package dev.insitu.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDbKeyDiskTest {
  @TempDir private Path folder;

  @Test
  void rowsComeBackInUnsignedOrder() throws IOException {
    try (RocksDbKeyDisk disk = new RocksDbKeyDisk(folder, 0)) {
      for (int name : List.of(200, 3, 100, 1, 2, 250)) {
        assertThat(disk.put(bytes(name), bytes(name + 1))).isTrue();
      }
      assertThat(disk.delete(bytes(100))).isTrue();
      disk.discard(bytes(1), bytes(3));

      List<byte[]> values = new ArrayList<>();
      disk.scan(bytes(0), bytes(250), (name, value) -> values.add(value));
      assertThat(values).containsExactly(bytes(4), bytes(201));
      assertThat(disk.get(bytes(250))).isEqualTo(bytes(251));
      assertThat(disk.get(bytes(100))).isNull();
    }
  }

  @Test
  void aNewProcessFindsNoRows() throws IOException {
    for (int start = 0; start < 2; start++) {
      try (RocksDbKeyDisk disk = new RocksDbKeyDisk(folder, 0)) {
        disk.put(bytes(start), bytes(start));
        assertThat(disk.get(bytes(1 - start))).isNull();
      }
    }
  }

  @Test
  void theLastOfTheDiskIsLeftToOthers() throws IOException {
    try (RocksDbKeyDisk disk = new RocksDbKeyDisk(folder, Long.MAX_VALUE)) {
      assertThat(disk.put(bytes(1), bytes(1))).isFalse();
    }
  }

  private static byte[] bytes(int value) {
    return new byte[] {(byte) value};
  }
}
