package dev.insitu.casework;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.CommandCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.DynamicContainer;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Until the feature level is raised, this build and an earlier one apply one log side by side, and
 * load each other's snapshots. So both must make the very same rows of it.
 *
 * <p>An archive has logs that the tests and simulations of its format's build wrote. Each file
 * holds a log's entries, and then each table's name and the checksum of its rows in that build. It
 * never changes.
 */
class ReleasedEntriesTest {
  @TestFactory
  List<DynamicContainer> theEntriesOfEachEarlierFormatGiveTheSameRows() throws IOException {
    List<DynamicContainer> formats = new ArrayList<>();
    for (FeatureLevel level : EnumSet.complementOf(EnumSet.of(FeatureLevel.NEWEST))) {
      String archive = "entries-" + level.number() + ".zip";
      formats.add(
          DynamicContainer.dynamicContainer(archive, replays("src/test/golden/" + archive)));
    }
    return formats;
  }

  private static List<DynamicTest> replays(String path) throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    try (ZipFile archive = new ZipFile(path)) {
      for (ZipEntry file : archive.stream().toList()) {
        ByteReader log = new ByteReader(archive.getInputStream(file).readAllBytes());
        tests.add(DynamicTest.dynamicTest(file.getName(), () -> replay(file.getName(), log)));
      }
    }
    return tests;
  }

  private static void replay(String name, ByteReader log) {
    KeyValueStore store = new InMemoryStore();

    AlertLogStateMachine state = Casework.openLog(TestLog.TOPOLOGY, store);
    for (byte[] entry : log.readList(log::readBytes)) {
      assertThat(CommandCodec.encode(CommandCodec.decode(entry)))
          .as("an entry of " + name)
          .isEqualTo(entry);
      state.apply(state.appliedIndex() + 1, entry);
    }
    Set<KeyValueStore.Table> tables = new HashSet<>();
    while (log.hasMore()) {
      KeyValueStore.Table table = KeyValueStore.Table.valueOf(log.readString());
      assertThat(checksum(store, table)).as("%s after %s", table, name).isEqualTo(log.readLong());
      tables.add(table);
    }
    assertThat(tables)
        .as("an earlier build can't open a store with other tables")
        .containsOnly(KeyValueStore.Table.values());
  }

  private static long checksum(KeyValueStore store, KeyValueStore.Table table) {
    byte[] end = new byte[64];
    Arrays.fill(end, (byte) 0xFF);
    CRC32C checksum = new CRC32C();
    store.scan(
        table,
        new byte[0],
        end,
        (key, value) -> {
          checksum.update(key);
          checksum.update(value);
          return true;
        });
    return checksum.getValue();
  }
}
