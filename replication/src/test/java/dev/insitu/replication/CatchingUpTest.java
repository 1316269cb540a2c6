package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.LogSettings.Profile;
import dev.insitu.replication.disk.LogFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A member with an empty disk fetches a large snapshot, and the transfer breaks off. */
class CatchingUpTest {
  private static final int TABLES = 6;
  private static final int TABLE_BYTES = 20_000_000;
  private static final long ALL_BYTES = (long) TABLES * TABLE_BYTES;

  /** A transfer loses what is under way when it breaks off. */
  private static final long MOST_LOST_BYTES = 35_000_000;

  @TempDir Path root;
  private final List<String> texts = new ArrayList<>();
  private Group group;
  private String source;
  private String emptied;

  @AfterEach
  void close() throws IOException {
    group.close();
  }

  @ParameterizedTest
  @EnumSource
  void itGoesOnAfterARestartAndWithALaterSnapshot(Profile profile) throws Exception {
    breakOffTransfer(profile);
    group.stop(emptied);
    texts.add("later");
    group.write(source, "later");
    renewSnapshot(source);
    toSource().set(Relay.State.OPEN);
    group.start(emptied);

    assertCaughtUpWithoutFetchingTwice();
  }

  @Test
  void itKeepsToItsSourceUnderAnotherLeaderAndSaysHowFarItIs() throws Exception {
    breakOffTransfer(Profile.LOCAL);
    await(
        "the progress",
        () ->
            group
                .log(emptied)
                .unavailability()
                .orElse("")
                .matches(".* has fetched \\d+ of 120 MB of a snapshot from " + source + ", at .*"));
    String other = group.except(source, emptied).get(0);
    await(
        "a handover",
        () -> {
          group.log(source).handOver(other);
          return group.tape(other).leading;
        });
    toSource().set(Relay.State.OPEN);

    assertCaughtUpWithoutFetchingTwice();
  }

  private void breakOffTransfer(Profile profile) throws Exception {
    group = new Group(root, 3, profile, 0);
    group.startAll();
    source = group.leader();
    emptied = group.except(source).get(0);
    group.stop(emptied);
    group.wipeDisk(emptied);
    texts.addAll(group.writeSeries(source, "padded", 10, 1 << 20));
    for (String name : group.except(emptied)) {
      group.tape(name).tables = tablesOf(name);
      await(
          "a trim",
          () -> {
            renewSnapshot(name);
            return Files.notExists(filesOf(name).current().resolve("segment-000000000000000001"));
          });
    }
    source = group.leader();
    toSource().bytes.set(0);
    toSource().cutAfterBytes = ALL_BYTES * 2 / 3;
    group.start(emptied);
    await("the cut", () -> toSource().cutAfterBytes == Long.MAX_VALUE);
  }

  /** No two members have the same files. */
  private List<Path> tablesOf(String name) throws IOException {
    Path folder = Files.createDirectory(root.resolve("tables of " + name));
    Random random = new Random(name.hashCode());
    byte[] content = new byte[TABLE_BYTES];
    for (int table = 0; table < TABLES; table++) {
      random.nextBytes(content);
      Files.write(folder.resolve("table" + table), content);
    }
    return LogFolder.list(folder);
  }

  private void renewSnapshot(String name) throws Exception {
    List<Path> before = snapshotsOf(name);
    await(
        "a snapshot",
        () -> {
          group.log(name).barrier().join();
          group.log(name).snapshot();
          return !before.containsAll(snapshotsOf(name));
        });
  }

  private List<Path> snapshotsOf(String name) throws IOException {
    return LogFolder.list(filesOf(name).snapshots()).stream()
        .filter(folder -> folder.getFileName().toString().startsWith("snapshot_"))
        .toList();
  }

  private void assertCaughtUpWithoutFetchingTwice() throws Exception {
    group.assertAllHold(texts);
    long bytes =
        group.except(emptied).stream()
            .mapToLong(other -> group.relays.get(List.of(emptied, other)).bytes.get())
            .sum();
    assertThat(bytes).isBetween(ALL_BYTES, ALL_BYTES + MOST_LOST_BYTES);
    for (Path table : group.tape(source).tables) {
      assertThat(Files.mismatch(table, snapshotsOf(emptied).get(0).resolve(table.getFileName())))
          .isEqualTo(-1);
    }
    await("the fetched files to go", () -> Files.notExists(filesOf(emptied).incoming()));
  }

  private Relay toSource() {
    return group.relays.get(List.of(emptied, source));
  }

  private LogFolder filesOf(String name) {
    return new LogFolder(group.settings(name).directory());
  }
}
