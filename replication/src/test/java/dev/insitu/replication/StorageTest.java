package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.replication.disk.LogFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class StorageTest {
  /** Ten of these more than fill a segment. */
  private static final int MEGABYTE = 1 << 20;

  private static final String FIRST_SEGMENT = "segment-000000000000000001";

  @TempDir Path root;

  @Test
  void aDamagedMemberSetsItsDataAsideAndRebuilds() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      group.write(group.leader(), "early");
      long marker = group.write(group.leader(), "trimmed");
      List<String> acknowledged = group.writeSeries(group.leader(), "entry", 10, MEGABYTE);
      group.assertAllHold(acknowledged);
      LogFolder files = folder(group, "m2");

      Path markerFolder = files.snapshots().resolve("snapshot_" + marker);

      // The marker has two files, of which one is ours and the other the Raft library's.
      for (String victim : List.of("segment-", "term", "log.manifest", "__raft_snapshot_meta")) {
        boolean ofMarker = victim.equals("log.manifest") || victim.startsWith("__raft");
        if (ofMarker) {
          group.log("m2").trimBefore(marker + 1);
          await("the marker", () -> Files.exists(markerFolder));
        }
        group.stop("m2");
        Path file = ofMarker ? markerFolder.resolve(victim) : find(files, victim);
        assertThat(file).exists();
        Files.writeString(file, "rubbish in " + victim);
        group.start("m2");
        group.awaitCaughtUp(group.names);
        assertThat(group.tape("m2").texts()).containsSubsequence(acknowledged);
        assertThat(files.damaged().resolve(files.current().relativize(file)))
            .hasContent("rubbish in " + victim);
      }
    }
  }

  @Test
  void aLastWriteThatIsTornOnEveryMemberCostsNothingBeforeIt() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      List<String> acknowledged = group.writeSeries("m0", "entry", 5, 100);
      group.assertAllHold(acknowledged);
      group.stopAll();
      for (String name : group.names) {
        Path segment = find(folder(group, name), "segment-");
        Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 20), APPEND);
      }
      group.startAll();
      assertThat(group.tape("m1").texts())
          .isEqualTo(Stream.concat(acknowledged.stream(), Stream.of("last")).toList());
    }
  }

  @Test
  void anAcknowledgedEntryThatHasRottedOnEveryMemberStopsTheGroup() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "entry", 5, 100));
      group.stopAll();
      for (String name : group.names) {
        replace(find(folder(group, name), "segment-"), "last", "\0\0\0\0");
        group.start(name);
      }
      group.awaitLostDisks(group.names);
    }
  }

  @Test
  void aReplayDoesNotLeaveTheLogInTheHeap() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      List<String> acknowledged = group.writeSeries(group.leader(), "entry", 120, MEGABYTE);
      group.assertAllHold(acknowledged);
      String follower = group.except(group.leader()).get(0);
      long beforeBytes = liveBytes();

      group.stop(follower);
      group.start(follower);
      group.assertAllHold(acknowledged);
      await("the heap to be as before", () -> liveBytes() < beforeBytes + 60 * MEGABYTE);
    }
  }

  private static long liveBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  @Test
  void aMemberWithoutPeersKeepsItsDamagedDataAndRefusesToStart() throws Exception {
    try (Group group = new Group(root, 1)) {
      group.startAll();
      group.stopAll();
      replace(find(folder(group, "m0"), "term"), "m0", "m?");
      assertThatThrownBy(() -> group.start("m0")).hasMessageContaining("term is damaged");
    }
  }

  @Test
  void aLeaderWhoseDiskFailsGivesWayAndReturnsWithTheDisk() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String leader = group.leader();
      String other = group.except(leader).get(0);
      Path directory = group.settings(leader).directory();
      Files.move(directory, root.resolve("unmounted"));
      Files.createFile(directory);

      List<String> acknowledged = group.writeSeries(other, "entry", 10, 100);
      await("the failure", () -> group.log(leader).failure().isPresent());
      await("the leader to give way", () -> !group.tape(leader).leading);
      assertThat(group.log(leader).isCaughtUp()).isFalse();

      Files.delete(directory);
      Files.move(root.resolve("unmounted"), directory);
      group.assertAllHold(acknowledged);
      assertThat(group.log(leader).failure()).isEmpty();
      assertThat(group.tape(leader).resets).hasValue(0);
    }
  }

  @Test
  void membersThatMissedTrimmedEntriesResumeAtTheMarker() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String leader = group.leader();
      String behind = group.except(leader).get(0);
      group.write(behind, "trimmed");
      group.setLinks(behind, Relay.State.CUT);
      group.writeSeries(leader, "trimmed", 20, MEGABYTE);
      long oldest = group.write(leader, "oldest");
      List<String> kept = new ArrayList<>(List.of("oldest"));
      kept.addAll(group.writeSeries(leader, "kept", 5, 100));
      for (String name : group.except(behind)) {
        group.log(name).barrier().join();
        group.log(name).trimBefore(oldest);
        LogFolder files = folder(group, name);
        await("a trim", () -> list(files, FIRST_SEGMENT).isEmpty());
      }

      group.setLinks(behind, Relay.State.OPEN);
      group.assertAllHold(kept);
      assertThat(group.tape(behind).resets).hasValue(1);
      assertThat(group.tape(behind).entries.firstKey()).isEqualTo(oldest);

      // In the end each holds only what it got from members that had themselves been wiped.
      for (String name : group.names) {
        group.stop(name);
        group.wipeDisk(name);
        group.start(name);
        group.awaitCaughtUp(group.names);
        assertThat(group.tape(name).texts()).containsSubsequence(kept);
      }
      group.stopAll();
      group.startAll();
      assertThat(group.tape(leader).entries.firstKey()).isEqualTo(oldest);
      group.assertAllHold(kept);
    }
  }

  @Test
  void whatIsCarriedOverATrimOutlivesRestartsRotAndTheLossOfEachDisk() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      group.writeSeries(group.leader(), "trimmed", 20, MEGABYTE);
      long oldest = group.write(group.leader(), "oldest");
      List<String> kept = group.writeSeries(group.leader(), "kept", 5, 100);
      for (String name : group.names) {
        group.log(name).barrier().join();
        group.tape(name).carried = "the archive";
        group.log(name).trimBefore(oldest);
        await("a trim", () -> list(folder(group, name), FIRST_SEGMENT).isEmpty());
      }

      group.stop("m0");
      Files.writeString(
          folder(group, "m0").snapshots().resolve("snapshot_" + (oldest - 1)).resolve("carried"),
          "the arcHive");
      group.start("m0");
      group.awaitCaughtUp(group.names);
      await("a sound copy", () -> group.tape("m0").carried.equals("the archive"));
      for (String name : group.names) {
        group.awaitCaughtUp(group.names);
        group.stop(name);
        group.wipeDisk(name);
        group.start(name);
      }
      group.awaitCaughtUp(group.names);
      group.stopAll();
      group.startAll();

      group.assertAllHold(kept);
      assertThat(group.names).allMatch(name -> group.tape(name).carried.equals("the archive"));
    }
  }

  @Test
  void rotInALargeCarriedFileIsFoundAfterTheStart() throws Exception {
    String archive = "a".repeat(5 * MEGABYTE);
    try (Group group = new Group(root, 3)) {
      group.startAll();
      group.write(group.leader(), "early");
      long marker = group.write(group.leader(), "trimmed");
      List<String> kept = group.writeSeries(group.leader(), "kept", 5, 100);
      group.assertAllHold(kept);
      group.tape("m0").carried = archive;
      group.log("m0").trimBefore(marker + 1);
      LogFolder files = folder(group, "m0");
      Path carried = files.snapshots().resolve("snapshot_" + marker).resolve("carried");
      await("the marker", () -> Files.exists(carried));

      group.stop("m0");
      Files.writeString(carried, archive.replaceFirst("a", "b"));
      group.start("m0");

      await("the damage", () -> Files.exists(files.damaged()));
      group.assertAllHold(kept);
    }
  }

  @Test
  void aSnapshotRefillsAnEmptyMemberShortensARestartAndIsChecked() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      List<String> texts = new ArrayList<>(group.writeSeries("m0", "early", 10, MEGABYTE));
      for (String name : group.names) {
        await(
            "a trim",
            () -> {
              group.log(name).barrier().join();
              group.log(name).snapshot();
              return list(folder(group, name), FIRST_SEGMENT).isEmpty();
            });
      }
      texts.addAll(group.writeSeries("m0", "late", 3, 100));

      for (String harm : List.of("none", "wipe", "rot")) {
        group.stop("m2");
        if (harm.equals("wipe")) {
          group.wipeDisk("m2");
        } else if (harm.equals("rot")) {
          Path snapshot = LogFolder.list(folder(group, "m2").snapshots()).get(0);
          replace(snapshot.resolve("tape"), "early3", "early?");
        }
        group.start("m2");
        group.awaitCaughtUp(group.names);
        assertThat(group.tape("m2").texts()).as(harm).isEqualTo(texts);
        assertThat(group.tape("m2").loads).as(harm).hasValue(1);
      }

      group.stop("m2");
      group.wipeDisk("m2");
      group.start("m2");
      group.awaitCaughtUp(group.names);
      Path installed = LogFolder.list(folder(group, "m2").snapshots()).get(0);
      await(
          "a newer snapshot to replace the one that was sent",
          () -> {
            group.log("m2").barrier().join();
            group.log("m2").snapshot();
            return !Files.exists(installed);
          });
    }
  }

  @Test
  void theScrubRepairsARottenEntryFromAPeerWhileTheMemberServes() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String leader = group.leader();
      group.assertAllHold(group.writeSeries(leader, "entry", 5, 100));
      long term = group.log(leader).term();
      Path segment = find(folder(group, leader), FIRST_SEGMENT);
      try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
        file.seek(Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf("entry2"));
        file.write('?');
      }

      await(
          "the repair",
          () -> Files.readString(segment, StandardCharsets.ISO_8859_1).contains("entry2"));
      assertThat(group.log(leader).term()).isEqualTo(term);
    }
  }

  @Test
  void aRestartedSurvivorRefillsTwoEmptyMembersWithMoreThanTheirMemoryHolds() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      List<String> acknowledged = group.writeSeries(group.leader(), "entry", 60, MEGABYTE);
      group.assertAllHold(acknowledged);
      group.stopAll();
      group.wipeDisk("m1");
      group.wipeDisk("m2");
      for (String name : group.names) {
        group.start(name);
      }
      group.awaitLostDisks(List.of("m1", "m2"));
      assertThat(group.log("m1").forceVote()).isTrue();
      group.assertAllHold(acknowledged);
    }
  }

  private static LogFolder folder(Group group, String name) {
    return new LogFolder(group.settings(name).directory());
  }

  private static Path find(LogFolder files, String prefix) throws IOException {
    return list(files, prefix).get(0);
  }

  private static List<Path> list(LogFolder files, String prefix) throws IOException {
    try (Stream<Path> paths = Files.list(files.current())) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  private static void replace(Path file, String text, String damage) throws IOException {
    String content = Files.readString(file, StandardCharsets.ISO_8859_1);
    assertThat(content.contains(text)).isTrue();
    Files.writeString(file, content.replace(text, damage), StandardCharsets.ISO_8859_1);
  }
}
