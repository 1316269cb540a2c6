package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.election.VoteGate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group goes on from empty or old disks, and then a disk from before comes back. */
class TwoLogsTest {
  @TempDir Path root;

  @Test
  void aLogThatWasNeverUsedGivesWayToTheDisksThatArePutBack() throws Exception {
    try (Group group = new Group(root, 3)) {
      List<String> saved = saveAndStartWithoutVolumes(group);
      group.writeSeries("m0", "no batch", 10, 100);

      putBack(group, "m0");
      group.awaitLostDisks(List.of("m1", "m2"));
      putBack(group, "m1");
      group.assertAllHold(saved);
      assertThat(group.tape("m2").texts()).doesNotContain("no batch9");
    }
  }

  @Test
  void emptyDisksDoNotGoOnUnderTheIdOfAUsedLog() throws Exception {
    try (Group group = new Group(root, 3)) {
      List<String> saved = saveAndStartWithoutVolumes(group);
      putBack(group, "m0");
      group.awaitLostDisks(List.of("m1", "m2"));
      group.stop("m0");
      Files.move(root.resolve("m0"), root.resolve("m0.volume"));
      group.start("m0");
      group.assertAllHold(group.writeSeries("m0", "no batch", 10, 100));

      putBack(group, "m2");
      await(
          "a reason or a rebuild",
          () ->
              group.log("m2").isCaughtUp()
                  || group.log("m2").unavailability().orElse("").startsWith("the disks of"));
      assertThat(group.log("m2").isCaughtUp()).isFalse();
      putBack(group, "m1");
      group.assertAllHold(saved);
    }
  }

  /** The clock was ten years ahead, either before the disks were copied or only afterwards. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historiesStayApartAfterAWallClockIsCorrected(boolean beforeTheCopy) throws Exception {
    try (Group group = new Group(root, 3)) {
      group.gates = members -> new VoteGate(members, true);
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "early", 1, 100));
      group.stopAll();
      for (String name : group.names) {
        group.copyDisk(name, name + ".copy");
        advanceTerm(name);
        if (beforeTheCopy) {
          advanceTerm(name + ".copy");
        }
      }
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "lost", 5, 100));
      unplugAll(group);
      for (String name : group.names) {
        group.copyDisk(name + ".copy", name);
      }
      group.startAll();
      List<String> later = group.writeSeries("m0", "later", 20, 100);

      putBack(group, "m2");
      group.assertAllHold(later);
      assertThat(group.tape("m2").texts()).isEqualTo(group.tape("m0").texts());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskWithTermsFarAheadGivesWayAlsoWhileAllRestart(boolean withSnapshots) throws Exception {
    try (Group group = new Group(root, 3)) {
      group.gates = members -> new VoteGate(members, true);
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "early", 1, 100));
      group.stopAll();
      for (String name : group.names) {
        group.copyDisk(name, name + ".copy");
        advanceTerm(name);
        // This start records a restore, as it would after the reboot that spoils a clock.
        Files.delete(root.resolve(name + "/raft/intact"));
      }
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "lost", 5, 100));
      unplugAll(group);
      for (String name : group.names) {
        group.copyDisk(name + ".copy", name);
      }
      group.startAll();
      List<String> later = group.writeSeries("m0", "later", 20, 100);
      for (String name : withSnapshots ? group.names : List.<String>of()) {
        awaitSnapshot(group, name);
      }

      group.stopAll();
      group.wipeDisk("m2");
      Files.move(root.resolve("m2.volume"), root.resolve("m2"));
      for (String name : List.of("m2", "m0", "m1")) {
        group.start(name);
      }
      group.assertAllHold(later);
    }
  }

  private void advanceTerm(String disk) throws IOException {
    LogFolder files = new LogFolder(root.resolve(disk));
    try (LogStore store = new LogStore(files, LogPosition.NONE, true, true, failure -> {})) {
      store.saveTerm(store.term() + Duration.ofDays(3650).toMillis(), "");
    }
  }

  @Test
  void aUsedLogGivesWayOnlyOnceItsLossIsAccepted() throws Exception {
    try (Group group = new Group(root, 3)) {
      List<String> saved = saveAndStartWithoutVolumes(group);
      use(group, new Message.Incarnation(2, Time.MAX_TIME));
      List<String> later = group.writeSeries("m0", "later", 10, 100);

      putBack(group, "m0");
      await(
          "the reason", () -> group.log("m0").unavailability().orElse("").contains("another log"));
      group.write("m1", "meanwhile");
      assertThat(group.tape("m0").texts()).isEmpty();
      await("the others to know", () -> group.log("m1").knowsOfOtherLog());

      group.tape("m1").incarnation = Optional.of(new Message.Incarnation(3, 0));
      group.assertAllHold(later);
      assertThat(group.tape("m0").texts()).doesNotContainAnyElementsOf(saved);
      assertThat(root.resolve("m0/superseded/1/segment-000000000000000001")).isNotEmptyFile();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterWithADiskFromBeforeARestoreGetsTheLogOfTheOthers(boolean fromCopies) throws Exception {
    try (Group group = new Group(root, 3)) {
      group.gates = members -> new VoteGate(members, true);
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "early", 1, 100));
      group.stopAll();
      for (String name : group.names) {
        group.copyDisk(name, name + ".copy");
      }
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "lost", 5, 100));
      awaitSnapshot(group, "m2");
      unplugAll(group);
      for (String name : fromCopies ? group.names : List.<String>of()) {
        group.copyDisk(name + ".copy", name);
      }
      group.startAll();
      List<String> later = group.writeSeries("m0", "later", 20, 100);

      putBack(group, "m2");
      group.assertAllHold(later);
      assertThat(group.tape("m2").texts()).isEqualTo(group.tape("m0").texts());
    }
  }

  @Test
  void soDoesOneWhoseEntriesTheOnlySurvivorHadMissed() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.gates = members -> new VoteGate(members, true);
      group.startAll();
      String survivor = group.leader();
      group.assertAllHold(group.writeSeries(survivor, "early", 1, 100));
      group.setLinks(survivor, Relay.State.CUT);
      List<String> others = group.except(survivor);
      String returning = group.leaderAmong(others);
      group.writeSeries(returning, "lost", 5, 100);
      awaitSnapshot(group, returning);
      await("the survivor to step down", () -> !group.tape(survivor).leading);
      for (String name : others) {
        group.stop(name);
        Files.move(root.resolve(name), root.resolve(name + ".volume"));
      }
      group.setLinks(survivor, Relay.State.OPEN);
      for (String name : others) {
        group.start(name);
      }
      group.awaitCaughtUp(others);
      List<String> later = group.writeSeries(survivor, "later", 20, 100);

      putBack(group, returning);
      group.assertAllHold(later);
      assertThat(group.tape(returning).texts()).isEqualTo(group.tape(survivor).texts());
    }
  }

  @Test
  void aMemberThatGivesWayDoesNotTrimTheNewLogWhereItTrimmedTheOld() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "early", 1, 100));
      group.stopAll();
      for (String name : group.names) {
        group.copyDisk(name, name + ".copy");
        group.wipeDisk(name);
      }
      group.startAll();
      group.writeSeries("m0", "old", 40, 100);
      long oldTrim = group.write("m0", "kept");
      group.assertAllHold(List.of("kept"));
      trimAndAwaitMarker(group, oldTrim);

      group.setLinks("m2", Relay.State.CUT);
      for (String name : group.except("m2")) {
        group.stop(name);
        group.wipeDisk(name);
        group.copyDisk(name + ".copy", name);
      }
      group.start("m0");
      group.start("m1");
      for (String name : group.except("m2")) {
        await("the forced vote", () -> group.log(name).forceVote() || group.log(name).isCaughtUp());
      }
      group.awaitCaughtUp(group.except("m2"));
      group.setLinks("m2", Relay.State.OPEN);
      await("m2 to give way", () -> group.tape("m2").resets.get() > 0);
      long newTrim = group.write("m0", "first");
      assertThat(newTrim).isLessThan(oldTrim - 1);
      List<String> later = group.writeSeries("m0", "later", (int) oldTrim, 100);
      group.assertAllHold(later);
      trimAndAwaitMarker(group, newTrim);

      group.stop("m2");
      group.start("m2");
      group.assertAllHold(later);
    }
  }

  @Test
  void twoForcedMembersOnEmptyDisksFoundOneLog() throws Exception {
    try (Group group = new Group(root, 3)) {
      List<String> present = group.except("m0");
      for (String name : present) {
        group.start(name);
      }
      for (String name : present) {
        await("the forced vote", () -> group.log(name).forceVote());
      }
      group.awaitCaughtUp(present);

      long index = group.write("m1", "saved");
      await("m2 to hold it", () -> group.tape("m2").entries.containsKey(index));
    }
  }

  private void trimAndAwaitMarker(Group group, long index) throws Exception {
    Path marker = new LogFolder(root.resolve("m2")).snapshots().resolve("snapshot_" + (index - 1));
    group.log("m2").trimBefore(index);
    await("a marker just before " + index, () -> Files.exists(marker));
  }

  private void awaitSnapshot(Group group, String name) throws Exception {
    LogFolder files = new LogFolder(root.resolve(name));
    await(
        "a snapshot",
        () -> {
          group.log(name).snapshot();
          return LogFolder.list(files.snapshots()).stream()
              .anyMatch(folder -> folder.getFileName().toString().startsWith("snapshot_"));
        });
  }

  private List<String> saveAndStartWithoutVolumes(Group group) throws Exception {
    group.startAll();
    use(group, new Message.Incarnation(1, Time.MAX_TIME));
    List<String> saved = group.writeSeries("m0", "saved", 5, 100);
    group.assertAllHold(saved);
    unplugAll(group);
    group.startAll();
    return saved;
  }

  private void use(Group group, Message.Incarnation incarnation) throws Exception {
    for (String name : group.names) {
      Tape tape = group.tape(name);
      tape.incarnation = Optional.of(incarnation);
      int asked = tape.askedForIncarnation.get();
      await(name + " to note it", () -> tape.askedForIncarnation.get() > asked + 1);
    }
  }

  private void unplugAll(Group group) throws IOException {
    group.stopAll();
    for (String name : group.names) {
      Files.move(root.resolve(name), root.resolve(name + ".volume"));
    }
  }

  private void putBack(Group group, String name) throws IOException {
    group.stop(name);
    group.wipeDisk(name);
    Files.move(root.resolve(name + ".volume"), root.resolve(name));
    group.start(name);
  }
}
