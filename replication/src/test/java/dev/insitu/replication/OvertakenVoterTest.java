package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.disk.MemoryMark;
import dev.insitu.replication.election.VoteGate;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The others go on without entries that an absent voter has applied, and then it comes back. */
class OvertakenVoterTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void aVoterThatWasOnlyCutOffDuringAForcedVoteGetsTheLogOfTheOthers(int later) throws Exception {
    try (Group group = startGroup()) {
      group.assertAllHold(group.writeSeries("m0", "early", 1, 100));
      List<String> restored = group.except("m2");
      for (String name : restored) {
        group.copyDisk(name, name + ".copy");
      }
      group.assertAllHold(group.writeSeries("m0", "lost", 10, 100));
      group.setLinks("m2", Relay.State.CUT);
      for (String name : restored) {
        group.stop(name);
        group.copyDisk(name + ".copy", name);
      }
      for (String name : restored) {
        group.start(name);
      }
      for (String name : restored) {
        await("the forced vote", () -> group.log(name).forceVote() || group.log(name).isCaughtUp());
      }
      group.writeSeries("m0", "later", later, 100);

      group.setLinks("m2", Relay.State.OPEN);
      assertSameLog(group, "m2", "m0");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void soDoesOneWhoseSnapshotOutlivesARollbackInPlaceOfAnother(int later) throws Exception {
    try (Group group = startGroup()) {
      String lagging = group.leader();
      String rolledBack = group.except(lagging).get(0);
      String returning = group.except(lagging).get(1);
      group.assertAllHold(group.writeSeries(lagging, "early", 1, 100));
      // While no sync returns, the mark can't get ahead of the entries.
      synchronized (group.disk(rolledBack)) {
        group.copyDisk(rolledBack, "copy");
      }
      group.setLinks(lagging, Relay.State.CUT);
      for (int snapshot = 0; snapshot < 2; snapshot++) {
        group.writeSeries(returning, "lost", 5, 100);
        awaitSnapshot(group, returning);
      }
      await("the old leader to give up", () -> group.log(lagging).unavailability().isPresent());
      group.stop(returning);
      group.stop(rolledBack);
      rollBackInPlace(rolledBack);
      group.setLinks(lagging, Relay.State.OPEN);
      group.start(rolledBack);
      group.writeSeries(lagging, "later", later, 100);

      group.start(returning);
      assertSameLog(group, returning, lagging);
    }
  }

  /** The lagging voter still takes itself for the leader when the one that was rolled back asks. */
  @Test
  void aRollbackInPlaceJustAfterACutIsNotFollowedByEntriesOfTheOldTerm() throws Exception {
    try (Group group = startGroup()) {
      String lagging = group.leader();
      String rolledBack = group.except(lagging).get(0);
      String returning = group.except(lagging).get(1);
      group.assertAllHold(group.writeSeries(lagging, "early", 1, 100));
      synchronized (group.disk(rolledBack)) {
        group.copyDisk(rolledBack, "copy");
      }
      group.setLinks(lagging, Relay.State.CUT);
      group.write(group.leaderAmong(group.except(lagging)), "lost");
      group.stop(returning);
      group.stop(rolledBack);
      rollBackInPlace(rolledBack);
      group.setLinks(lagging, Relay.State.OPEN);
      group.start(rolledBack);
      List<String> later = group.writeSeries(lagging, "later", 3, 100);

      assertThat(lastEntryOf(group, rolledBack).term())
          .isGreaterThan(lastEntryOfStopped(returning).term());
      group.start(returning);
      group.assertAllHold(later);
    }
  }

  private LogPosition lastEntryOf(Group group, String name) throws Exception {
    group.stop(name);
    LogPosition last = lastEntryOfStopped(name);
    group.start(name);
    return last;
  }

  private LogPosition lastEntryOfStopped(String name) throws Exception {
    LogFolder files = new LogFolder(root.resolve(name));
    try (LogStore store = new LogStore(files, LogPosition.NONE, true, true, failure -> {})) {
      return store.last();
    }
  }

  /** This one has lost nothing, but the leader takes its log to end far before its new snapshot. */
  @Test
  void aVoterThatHasMendedItsSnapshotGoesOnFromThere() throws Exception {
    try (Group group = startGroup()) {
      String leader = group.leader();
      String rotten = group.except(leader).get(0);
      LogFolder files = new LogFolder(root.resolve(rotten));
      group.writeSeries(rotten, "early", 10, 1 << 20);
      while (Files.exists(files.current().resolve("segment-000000000000000001"))) {
        awaitSnapshot(group, rotten);
      }
      group.stop(rotten);
      for (Path snapshot : LogFolder.list(files.snapshots())) {
        Files.writeString(snapshot.resolve("tape"), "rot");
      }
      group.writeSeries(leader, "missed", 3, 100);
      // Each is asked only once, since a second snapshot would trim its log.
      group.except(rotten).forEach(name -> group.log(name).snapshot());

      group.start(rotten);
      assertSameLog(group, rotten, leader);
      assertThat(files.current().resolveSibling("superseded")).doesNotExist();
    }
  }

  private Group startGroup() throws Exception {
    Group group = new Group(root, 3);
    group.gates = members -> new VoteGate(members, true);
    group.startAll();
    return group;
  }

  private static void assertSameLog(Group group, String returning, String other) throws Exception {
    long index = group.write(other, "after the return");
    await(
        "the log of the others",
        () -> "after the return".equals(group.tape(returning).entries.get(index)));
    assertThat(group.tape(returning).entries.headMap(index))
        .isEqualTo(group.tape(other).entries.headMap(index));
  }

  private void awaitSnapshot(Group group, String name) throws Exception {
    LogFolder files = new LogFolder(root.resolve(name));
    List<Path> earlier = LogFolder.list(files.snapshots());
    await(
        "a snapshot",
        () -> {
          group.write(name, "more");
          group.log(name).snapshot();
          return LogFolder.list(files.snapshots()).stream()
              .filter(folder -> !earlier.contains(folder))
              .anyMatch(folder -> folder.getFileName().toString().startsWith("snapshot_"));
        });
  }

  /** A true rollback keeps the change times, so the time in the mark matches that of its file. */
  private void rollBackInPlace(String name) throws Exception {
    Path files = new LogFolder(root.resolve(name)).current();
    for (Path copy : LogFolder.list(new LogFolder(root.resolve("copy")).current())) {
      Path file = files.resolve(copy.getFileName());
      if (Files.isRegularFile(copy) && Files.mismatch(copy, file) >= 0) {
        Files.write(file, Files.readAllBytes(copy));
      }
    }
    // As in a new container. Otherwise this voter would notice the rollback, and wait for the
    // third.
    Files.deleteIfExists(MemoryMark.fileOf(new LogFolder(root.resolve(name))));
    Path mark = files.resolve("mark");
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(mark));
    await(
        "a mark that matches its file",
        () -> {
          long nowMs = System.currentTimeMillis();
          Files.write(mark, bytes.putLong(bytes.limit() - Long.BYTES, nowMs).array());
          return Math.abs(Files.getLastModifiedTime(mark).toMillis() - nowMs) < 15;
        });
  }
}
