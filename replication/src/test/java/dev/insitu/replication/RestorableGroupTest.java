package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.election.VoteGate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group like the coordinators' needs no command after a restore, and records only real ones. */
class RestorableGroupTest {
  enum Disk {
    OWN,
    /** A power cut has taken the one file that is never synced. */
    UNPOWERED,
    /** A snapshot of the volume is rolled back, which only the new boot id shows. */
    REBOOTED,
    /**
     * A snapshot is mounted in the volume's place without a reboot, which only its device shows.
     */
    SWAPPED,
    COPY,
    /** A copy that is put back with its times, by a tool that skips unchanged files. */
    SYNCED,
    /** The end of the log has rotted. */
    SHORTENED,
    EMPTY
  }

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({
    "OWN, OWN, OWN, false",
    "UNPOWERED, UNPOWERED, UNPOWERED, false",
    "COPY, UNPOWERED, UNPOWERED, false",
    "REBOOTED, OWN, OWN, false",
    "SWAPPED, SWAPPED, SWAPPED, true",
    "COPY, COPY, COPY, true",
    "COPY, EMPTY, OWN, true",
    "SYNCED, SYNCED, SYNCED, true",
    "SHORTENED, SHORTENED, SHORTENED, true"
  })
  void itStartsByItselfAndRecordsWhetherEntriesMayBeLost(Disk m0, Disk m1, Disk m2, boolean lost)
      throws Exception {
    try (Group group = restorableGroup()) {
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "early", 3, 100));
      for (String name : group.names) {
        group.copyDisk(name, name + ".copy");
      }
      List<String> late = group.writeSeries("m0", "late", 3, 100);
      group.assertAllHold(late);
      group.stopAll();
      harm(group, "m0", m0);
      harm(group, "m1", m1);
      harm(group, "m2", m2);

      group.startAll();
      group.assertAllHold(lost ? List.of("early2", Tape.RESTORED) : late);
      assertThat(group.tape("m0").texts().contains(Tape.RESTORED)).isEqualTo(lost);
    }
  }

  @Test
  void aCopyWhoseLogIsOlderThanItsSnapshotUsesNoIndexOfThatAgain() throws Exception {
    try (Group group = restorableGroup()) {
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "early", 3, 100));
      CompletableFuture<?> slowDisk = new CompletableFuture<>();
      for (String name : group.names) {
        group.copyDisk(name, name + ".copy");
        group.tape(name).snapshotsMayBeWritten = slowDisk;
        group.log(name).snapshot();
        await("the snapshot's start", () -> group.tape(name).snapshotsBegun.get() > 0);
      }
      group.assertAllHold(group.writeSeries("m0", "late", 20, 100));
      slowDisk.complete(null);
      for (String name : group.names) {
        await("the snapshot", () -> !snapshotsOf(name).isEmpty());
      }
      group.stopAll();
      for (String name : group.names) {
        Path snapshot = snapshotsOf(name).get(0);
        Path copy = filesOf(name + ".copy").resolve(filesOf(name).relativize(snapshot));
        Files.createDirectories(copy.getParent());
        Files.move(snapshot, copy);
        harm(group, name, Disk.COPY);
      }

      group.startAll();
      group.write("m0", "new");
      group.assertAllHold(List.of("late19", Tape.RESTORED, "new"));
    }
  }

  private List<Path> snapshotsOf(String name) throws IOException {
    return LogFolder.list(new LogFolder(root.resolve(name)).snapshots()).stream()
        .filter(folder -> folder.getFileName().toString().startsWith("snapshot_"))
        .toList();
  }

  /** The replica's own witnesses then decide whether anything is lost. */
  @ParameterizedTest
  @CsvSource({
    "REBOOTED, REBOOTED, REBOOTED, rebooted",
    "REBOOTED, REBOOTED, OWN, rebooted",
    "REBOOTED, REBOOTED, EMPTY, rebooted",
    "REBOOTED, EMPTY, EMPTY, restored",
    "REBOOTED, SWAPPED, SWAPPED, restored"
  })
  void aRebootOfMostIsToldFromALoss(Disk m0, Disk m1, Disk m2, String entry) throws Exception {
    try (Group group = restorableGroup()) {
      group.startAll();
      List<String> early = group.writeSeries("m0", "early", 3, 100);
      group.assertAllHold(early);
      group.stopAll();
      harm(group, "m0", m0);
      harm(group, "m1", m1);
      harm(group, "m2", m2);

      group.startAll();

      group.assertAllHold(List.of("early2", entry));
      assertThat(group.tape("m0").texts())
          .doesNotContain(entry.equals(Tape.RESTORED) ? Tape.REBOOTED : Tape.RESTORED);
    }
  }

  @Test
  void aForcedVoteIsRecordedEvenOnADiskThatLooksIntact() throws Exception {
    try (Group group = restorableGroup()) {
      loseAnEntryToAnOldDisk(group);
      await("the forced vote", () -> group.log("m2").forceVote());

      group.awaitCaughtUp(List.of("m2"));
      assertThat(group.tape("m2").texts()).contains(Tape.RESTORED).doesNotContain("lost");
    }
  }

  @Test
  void aForcedVoteIsRecordedOnceEvenIfItsMemberCrashesRightAfterIt() throws Exception {
    try (Group group = restorableGroup()) {
      loseAnEntryToAnOldDisk(group);
      group.tape("m2").failsToRecordRestores = true;
      await("the forced vote", () -> group.log("m2").forceVote());
      group.write("m1", "after the vote");
      group.stop("m2");
      group.start("m0");
      group.start("m2");

      group.assertAllHold(List.of("after the vote", Tape.RESTORED));
      assertThat(group.tape("m0").texts()).doesNotContain("lost");

      List<String> before = group.tape("m2").texts();
      group.stop("m2");
      group.start("m2");
      group.awaitCaughtUp(List.of("m2"));
      assertThat(group.tape("m2").texts()).isEqualTo(before);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aMemberIsIntactBeforeItServes() throws Exception {
    try (Group group = restorableGroup()) {
      for (String name : group.names) {
        group.start(name);
      }
      Path mark = filesOf("m0").resolve("intact");
      while (!group.log("m0").isCaughtUp()) {
        Thread.onSpinWait();
      }
      assertThat(Files.exists(mark)).isTrue();
    }
  }

  /**
   * Only m0, which is left stopped, then holds the last entry. m2 is back on an intact, old disk.
   */
  private void loseAnEntryToAnOldDisk(Group group) throws Exception {
    group.startAll();
    group.assertAllHold(group.writeSeries("m0", "early", 3, 100));
    group.stop("m2");
    Files.move(root.resolve("m2"), root.resolve("unplugged"));
    group.start("m2");
    group.awaitCaughtUp(group.names);
    group.setLinks("m1", Relay.State.CUT);
    group.write("m0", "lost");
    group.stop("m0");
    group.stop("m2");
    group.wipeDisk("m2");
    Files.move(root.resolve("unplugged"), root.resolve("m2"));
    group.setLinks("m1", Relay.State.OPEN);
    group.start("m2");
  }

  private Group restorableGroup() throws IOException {
    Group group = new Group(root, 3);
    group.gates = members -> new VoteGate(members, true);
    group.recordsRestores = true;
    return group;
  }

  private void harm(Group group, String name, Disk disk) throws IOException {
    Path mark = filesOf(name).resolve("mark");
    Path segment = filesOf(name).resolve("segment-000000000000000001");
    switch (disk) {
      case OWN -> {}
      case UNPOWERED -> Files.write(mark, new byte[0]);
      case REBOOTED -> {
        Path intact = filesOf(name).resolve("intact");
        String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
        Files.writeString(intact, Files.readString(intact).replace(bootId, "an earlier boot"));
        Files.write(mark, new byte[0]);
      }
      case SWAPPED -> {
        Path intact = filesOf(name).resolve("intact");
        String device = "device " + Files.getAttribute(intact, "unix:dev");
        Files.writeString(intact, Files.readString(intact).replace(device, "another device"));
        Files.write(mark, new byte[0]);
      }
      case COPY -> group.copyDisk(name + ".copy", name);
      case SYNCED -> {
        for (Path file : List.of(mark, segment)) {
          Files.delete(file);
          Files.copy(filesOf(name + ".copy").resolve(file.getFileName()), file);
          Files.setLastModifiedTime(file, FileTime.fromMillis(System.currentTimeMillis() - 1000));
        }
      }
      case SHORTENED ->
          Files.writeString(
              segment, Files.readString(segment, ISO_8859_1).replace("late1", "late?"), ISO_8859_1);
      case EMPTY -> group.wipeDisk(name);
    }
  }

  private Path filesOf(String name) {
    return new LogFolder(root.resolve(name)).current();
  }
}
