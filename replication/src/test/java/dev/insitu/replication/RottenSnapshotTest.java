package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.election.VoteGate;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group like the coordinators' has trimmed its log, and then a bit rots in a large file. */
class RottenSnapshotTest {
  private static final int MEGABYTE = 1 << 20;

  private final List<String> texts = new ArrayList<>();
  private Group group;

  @BeforeEach
  void trimTheLog(@TempDir Path root) throws Exception {
    group = new Group(root, 3);
    group.gates = members -> new VoteGate(members, true);
    group.recordsRestores = true;
    group.startAll();
    texts.addAll(group.writeSeries("m0", "a".repeat(MEGABYTE), 2, MEGABYTE + 1));
    texts.addAll(group.writeSeries("m0", "padded", 8, MEGABYTE));
    for (String name : group.names) {
      await(
          "a trim",
          () -> {
            group.log(name).barrier().join();
            group.log(name).snapshot();
            return Files.notExists(filesOf(name).current().resolve("segment-000000000000000001"));
          });
    }
    // No snapshot that was asked for is then still to come.
    group.stopAll();
    group.startAll();
  }

  @AfterEach
  void close() throws IOException {
    group.close();
  }

  @Test
  void itIsNotHandedOnAndItsMemberKeepsItsLog() throws Exception {
    String leader = group.leader();
    String emptied = group.except(leader).get(0);
    group.stop(emptied);
    group.wipeDisk(emptied);
    rot(leader);
    group.start(emptied);
    assertAllAreSound();
  }

  @Test
  void theScrubFindsItAndItIsDroppedOnlyForASoundOne() throws Exception {
    group.stop("m0");
    group.stop("m1");
    rot("m2");
    await("the scrub", () -> group.tape("m2").snapshotDamaged);
    group.stop("m2");
    group.start("m2");
    assertThat(group.log("m2").failure().orElse("")).contains("is damaged", "waits");
    assertThat(group.tape("m2").loads).hasValue(0);

    group.start("m0");
    group.start("m1");
    assertAllAreSound();
    assertThat(filesOf("m2").damaged()).doesNotExist();
  }

  @Test
  void oneThatTheReplicaHasRejectedIsNotLoadedAfterARestartInMidRepair() throws Exception {
    group.stop("m0");
    group.stop("m1");
    group.log("m2").rejectSnapshot();
    group.stop("m2");
    group.start("m2");
    await("the mender", () -> Files.exists(filesOf("m2").mending()));
    group.stop("m2");
    group.start("m2");
    assertThat(group.log("m2").failure().orElse("")).contains("waits");

    group.start("m0");
    group.start("m1");
    assertAllAreSound();
  }

  private void assertAllAreSound() throws Exception {
    group.assertAllHold(List.of("padded7"));
    for (String name : group.names) {
      List<String> held = group.tape(name).texts();
      assertThat(held.containsAll(texts)).as(name + " holds every entry").isTrue();
      assertThat(held.contains(Tape.RESTORED)).as(name + " shows a loss").isFalse();
    }
  }

  private void rot(String name) throws IOException {
    Path tape = LogFolder.list(filesOf(name).snapshots()).get(0).resolve("tape");
    try (RandomAccessFile file = new RandomAccessFile(tape.toFile(), "rw")) {
      file.seek(MEGABYTE / 2);
      int old = file.read();
      file.seek(MEGABYTE / 2);
      file.write(old ^ 2);
    }
  }

  private LogFolder filesOf(String name) {
    return new LogFolder(group.settings(name).directory());
  }
}
