package dev.insitu.server.alertlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.KeyValueStore.Table;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.host.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDbStoreTest {
  @TempDir private Path folder;

  private RocksDbStore open(String name, boolean keepContents) throws IOException {
    return new RocksDbStore(folder.resolve(name), keepContents);
  }

  private static List<Long> rows(KeyValueStore store, Table table, long from, long until) {
    List<Long> rows = new ArrayList<>();
    store.scan(
        table,
        Rows.of(from),
        Rows.of(until),
        (key, value) -> rows.addAll(List.of(Rows.number(key, 1), Rows.number(value, 1))));
    return rows;
  }

  private static List<Long> firstKeys(KeyValueStore store, Table table, long from, int limit) {
    List<Long> keys = new ArrayList<>();
    store.scan(
        table,
        Rows.of(from),
        Rows.of(from + 9),
        (key, value) -> keys.add(Rows.number(key, 1)) && keys.size() < limit);
    return keys;
  }

  private static void putInEveryTable(KeyValueStore store, long value) {
    Batch batch = new Batch();
    for (Table table : Table.values()) {
      batch.put(table, Rows.of(0), Rows.of(value));
    }
    store.write(batch);
  }

  @Test
  void itBehavesLikeTheSimulatorsStore() throws IOException {
    Random random = new Random(1);
    KeyValueStore model = new InMemoryStore();
    try (RocksDbStore store = open("a", false)) {
      for (int step = 0; step < 2000; step++) {
        Table table = Table.values()[random.nextInt(Table.values().length)];
        long key = random.nextInt(-20, 20);
        Batch batch = new Batch();
        batch.delete(table, Rows.of(key + random.nextInt(3)));
        batch.put(table, Rows.of(key), Rows.of(step));
        if (random.nextInt(10) == 0) {
          batch.deleteRange(table, Rows.of(key - 5), Rows.of(key + random.nextInt(2)));
        }
        model.write(batch);
        store.write(batch);
        assertThat(store.get(table, Rows.of(-key))).isEqualTo(model.get(table, Rows.of(-key)));
        assertThat(rows(store, table, key - 9, key + 9))
            .isEqualTo(rows(model, table, key - 9, key + 9));
      }
    }
  }

  /** Few other threads scan between these writes, so most of them wait on the heap. */
  @Test
  void everyReaderSeesTheWritesThatRocksDbHasYetToGet() throws IOException {
    Random random = new Random(2);
    KeyValueStore model = new InMemoryStore();
    for (int run = 0; run < 4; run++) {
      try (RocksDbStore store = open("a", run > 0)) {
        for (int step = 0; step < 3000; step++) {
          Table table = Table.values()[random.nextInt(2)];
          long key = random.nextInt(-20, 20);
          assertThat(store.get(table, Rows.of(key))).isEqualTo(model.get(table, Rows.of(key)));
          if (step % 500 == 250) {
            try (RocksDbStore.Frozen view = store.freeze()) {
              assertThat(rows(view, table, -30, 30)).isEqualTo(rows(model, table, -30, 30));
            }
          } else if (random.nextInt(50) == 0) {
            assertThat(CompletableFuture.supplyAsync(() -> rows(store, table, key, key + 1)).join())
                .isEqualTo(rows(model, table, key, key + 1));
          } else {
            int limit = 1 + random.nextInt(8);
            assertThat(firstKeys(store, table, key, limit))
                .isEqualTo(firstKeys(model, table, key, limit));
          }
          Batch batch = new Batch();
          batch.put(table, Rows.of(key), Rows.of(new byte[step % 100 == 0 ? 1 << 20 : 0], step));
          batch.delete(table, Rows.of(key + random.nextInt(5)));
          if (random.nextInt(200) == 0) {
            batch.deleteRange(table, Rows.of(key - 5), Rows.of(key + random.nextInt(2)));
          }
          model.write(batch);
          store.write(batch);
        }
      }
    }
  }

  @Test
  void aLoadedSnapshotAlsoReplacesTheLatestWrites() throws IOException {
    try (RocksDbStore store = open("a", false)) {
      putInEveryTable(store, 1);
      Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
      store.saveSnapshot(snapshot);
      putInEveryTable(store, 2);
      store.loadSnapshot(snapshot);
      assertThat(store.get(Table.STATE, Rows.of(0))).isEqualTo(Rows.of(1));
    }
  }

  @Test
  void noLookupGoesBackInTimeWhileAnotherThreadWrites() throws IOException {
    try (RocksDbStore store = open("a", false)) {
      putInEveryTable(store, 0);
      CompletableFuture<?> writer =
          CompletableFuture.runAsync(
              () -> LongStream.rangeClosed(1, 50_000).forEach(it -> putInEveryTable(store, it)));
      for (long last = 0; !writer.isDone(); ) {
        for (Table table : Table.values()) {
          long value =
              table == Table.MARKS
                  ? rows(store, table, 0, 1).get(1)
                  : Rows.number(store.get(table, Rows.of(0)), 1);
          assertThat(value).isGreaterThanOrEqualTo(last);
          last = value;
        }
      }
      writer.join();
    }
  }

  @Test
  void aSnapshotTakenDuringWritesHoldsWholeBatchesAndOutlivesItsFolder() throws IOException {
    try (RocksDbStore source = open("a", false);
        RocksDbStore target = open("b", false)) {
      AtomicBoolean writing = new AtomicBoolean(true);
      putInEveryTable(source, 0);
      CompletableFuture<?> writer =
          CompletableFuture.runAsync(
              () -> {
                for (long value = 1; writing.get(); value++) {
                  putInEveryTable(source, value);
                }
              });
      try {
        for (int round = 0; round < 8; round++) {
          long before = rows(source, Table.STATE, 0, 1).get(1);
          Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
          source.saveSnapshot(snapshot);
          target.loadSnapshot(snapshot);
          Folders.delete(snapshot);
          List<Long> state = rows(target, Table.STATE, 0, 1);
          assertThat(state.get(1)).isGreaterThanOrEqualTo(before);
          assertThat(Table.values()).allMatch(table -> rows(target, table, 0, 1).equals(state));
        }
      } finally {
        writing.set(false);
        writer.join();
      }
    }
  }

  /** One table has been flushed more often, and is written just as another's buffer is full. */
  @Test
  void aSnapshotTakenDuringAFlushHoldsTheLatestWrite() throws IOException {
    try (RocksDbStore source = open("a", false);
        RocksDbStore target = open("b", false)) {
      for (int round = 0; round < 8; round++) {
        Batch filling = new Batch();
        for (int key = 0; round >= 3 && key < 20; key++) {
          filling.put(Table.RECORDS, Rows.of(key), new byte[1 << 20]);
        }
        source.write(filling);
        Batch latest = new Batch();
        latest.put(Table.STATE, Rows.of(0), Rows.of(round));
        source.write(latest);

        Path snapshot = Files.createDirectory(folder.resolve("snapshot" + round));
        source.saveSnapshot(snapshot);
        target.loadSnapshot(snapshot);
        assertThat(rows(target, Table.STATE, 0, 1)).containsExactly(0L, (long) round);
      }
    }
  }

  @Test
  void itKeepsItsContentsOnlyIfAskedToAndIfTheyAreWhole() throws IOException {
    for (boolean damaged : List.of(false, true)) {
      try (RocksDbStore store = open("a", false)) {
        assertThat(rows(store, Table.STATE, 0, 1)).isEmpty();
        putInEveryTable(store, 7);
      }
      if (damaged) {
        for (Path file : Folders.list(folder.resolve("a/live"))) {
          if (file.toString().endsWith(".sst")) {
            Files.writeString(file, "nonsense", StandardOpenOption.WRITE);
          }
        }
      }
      try (RocksDbStore store = open("a", true)) {
        assertThat(rows(store, Table.STATE, 0, 1)).isEqualTo(damaged ? List.of() : List.of(0L, 7L));
      }
    }
  }

  @Test
  void theScrubFindsARottenTableThatNobodyReads() throws IOException {
    try (RocksDbStore store = open("a", false)) {
      putInEveryTable(store, 7);
      store.saveSnapshot(Files.createDirectory(folder.resolve("snapshot")));
      store.scrub();
      assertThat(store.failure()).isNotDone();

      Path table = rot("a/live", ".sst");
      assertThatThrownBy(
              () -> store.checkFile(folder.resolve("snapshot").resolve(table.getFileName())))
          .hasMessageContaining("is damaged");
      store.scrub();
      assertThat(store.failure()).isDone();
    }
  }

  @Test
  void noSnapshotIsMadeFromARottenListOfFiles() throws IOException {
    try (RocksDbStore store = open("a", false)) {
      putInEveryTable(store, 7);
      rot("a/live", "MANIFEST");
      Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
      assertThatThrownBy(() -> store.saveSnapshot(snapshot))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(store.failure()).isDone();
    }
  }

  private Path rot(String store, String name) throws IOException {
    Path file =
        Folders.list(folder.resolve(store)).stream()
            .filter(it -> it.getFileName().toString().contains(name))
            .findFirst()
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(file);
    bytes[9] ^= 1;
    return Files.write(file, bytes, StandardOpenOption.WRITE);
  }

  @Test
  void aClosedStoreRefusesCallsInsteadOfCrashing() throws IOException {
    RocksDbStore store = open("a", false);
    store.close();

    assertThatThrownBy(() -> store.get(Table.STATE, Rows.of(0)))
        .isInstanceOf(UncheckedIOException.class);
  }
}
