package dev.insitu.node.replication;

import static dev.insitu.node.replication.Group.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.node.replication.disk.LogFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageTest {
  /** Ten of these more than fill a segment. */
  private static final int MEGABYTE = 1 << 20;

  @TempDir Path root;

  @Test
  void aDamagedMemberSetsItsDataAsideAndRebuilds() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      List<String> acknowledged = group.writeSeries(group.leader(), "entry", 10, MEGABYTE);
      group.assertAllHold(acknowledged);
      LogFiles files = new LogFiles(group.settings("m2"));

      for (String victim : List.of("log_0-", "raft-meta", "marker")) {
        group.stop("m2");
        Path file = victim.equals("marker") ? files.markerFile() : find(files, victim);
        Files.writeString(file, "rubbish in " + victim);
        group.start("m2");
        group.awaitCaughtUp(group.names);
        assertThat(group.tape("m2").texts()).containsSubsequence(acknowledged);
        assertThat(files.damaged().resolve(files.storage().relativize(file)))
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
        replace(find(new LogFiles(group.settings(name)), "log_inprogress"), "last", "\0\0\0\0");
      }
      group.startAll();
      assertThat(group.tape("m1").texts()).isEqualTo(acknowledged);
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
      replace(find(new LogFiles(group.settings("m0")), "raft-meta"), "term=", "t?rm=");
      assertThatThrownBy(() -> group.start("m0")).hasMessageContaining("raft-meta is damaged");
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
        LogFiles files = new LogFiles(group.settings(name));
        await("a trim", () -> list(files, "log_0-").isEmpty());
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

  private static Path find(LogFiles files, String prefix) throws IOException {
    return list(files, prefix).get(0);
  }

  private static List<Path> list(LogFiles files, String prefix) throws IOException {
    try (Stream<Path> paths = Files.list(files.segments())) {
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
