package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static dev.insitu.replication.Group.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.election.VoteGate;
import dev.insitu.replication.jraft.CompactFrameCodec;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import dev.insitu.transport.LinkCounters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A member comes back with less on its disk than it had acknowledged. */
@Tag("slow")
class ForgetfulMemberTest {
  /** Longer than it takes both our monitor and the library's own timer to call an election. */
  private static final long TIME_TO_GO_WRONG_MS = 3000;

  enum Disk {
    OLD,
    EMPTY,
    /** The old content is written into the same files, which keep their inodes. */
    OVERWRITTEN
  }

  /** Acknowledged entries that only the stopped leader still has. */
  private record Trap(String leader, String laggard, List<String> acknowledged) {}

  @TempDir Path root;

  @ParameterizedTest
  @EnumSource
  void itElectsNoLaggingSurvivor(Disk disk) throws Exception {
    try (Group group = new Group(root, 3)) {
      Trap trap = springTrap(group, disk);
      Thread.sleep(TIME_TO_GO_WRONG_MS);
      assertThat(group.except(trap.leader())).noneMatch(name -> group.tape(name).leading);

      group.start(trap.leader());
      group.assertAllHold(trap.acknowledged());
      assertThat(group.names).allMatch(name -> group.tape(name).beforeGenerations.isEmpty());
    }
  }

  @ParameterizedTest
  @EnumSource
  void losingBothCopiesTakesTheOperatorAndShowsAtOnePlaceInEveryLog(Disk disk) throws Exception {
    try (Group group = new Group(root, 3)) {
      Trap trap = springTrap(group, disk);
      group.wipeDisk(trap.leader());
      group.start(trap.leader());
      Thread.sleep(TIME_TO_GO_WRONG_MS);
      assertThat(group.names).noneMatch(name -> group.tape(name).leading);
      group.awaitLostDisks(group.except(trap.laggard()));

      group.stopAll();
      for (String name : group.names) {
        group.start(name);
      }
      group.awaitLostDisks(group.except(trap.laggard()));

      assertThat(group.log(trap.leader()).forceVote()).isTrue();
      group.assertAllHold(List.of("early4"));
      assertOneLossAfter("early4", group);
      group.stopAll();
      group.startAll();
      assertOneLossAfter("early4", group);
    }
  }

  private static void assertOneLossAfter(String text, Group group) {
    for (String name : group.names) {
      assertThat(group.tape(name).beforeGenerations)
          .singleElement()
          .satisfies(before -> assertThat(before).endsWith(text, "last"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OLD", "EMPTY"})
  void withoutTheGateThatLosesAcknowledgedEntries(Disk disk) throws Exception {
    try (Group group = new Group(root, 3)) {
      group.gates = NoGate::new;
      Trap trap = springTrap(group, disk);
      group.write(trap.laggard(), "overwrites");

      group.start(trap.leader());
      await("the old leader", () -> group.tape(trap.leader()).texts().contains("overwrites"));
      assertThat(group.tape(trap.leader()).texts())
          .doesNotContainAnyElementsOf(trap.acknowledged());
    }
  }

  private static Trap springTrap(Group group, Disk disk) throws Exception {
    group.startAll();
    String leader = group.leader();
    String laggard = group.except(leader).get(0);
    String forgetful = group.except(leader).get(1);
    group.assertAllHold(group.writeSeries(leader, "early", 5, 100));
    group.copyDisk(forgetful, "old copy");

    group.setLinks(laggard, Relay.State.CUT);
    List<String> acknowledged = group.writeSeries(leader, "late", 20, 100);
    group.stop(leader);
    group.stop(forgetful);
    restore(group, forgetful, disk);
    group.setLinks(laggard, Relay.State.OPEN);
    group.start(forgetful);
    return new Trap(leader, laggard, acknowledged);
  }

  private static void restore(Group group, String name, Disk disk) throws IOException {
    switch (disk) {
      case OLD -> group.copyDisk("old copy", name);
      case EMPTY -> group.wipeDisk(name);
      case OVERWRITTEN -> group.overwriteDisk("old copy", name);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OLD", "EMPTY"})
  void aLeaderThatRemembersItsConfirmationsRefillsIt(Disk disk) throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String leader = group.leader();
      String forgetful = group.except(leader).get(0);
      group.copyDisk(forgetful, "old copy");
      List<String> acknowledged = group.writeSeries(leader, "e", 20, 100);
      group.assertAllHold(acknowledged);
      long term = group.log(leader).term();

      group.stop(forgetful);
      restore(group, forgetful, disk);
      group.start(forgetful);
      group.awaitCaughtUp(List.of(forgetful));
      assertThat(group.tape(forgetful).texts()).containsSubsequence(acknowledged);
      assertThat(group.log(forgetful).term()).isEqualTo(term);
    }
  }

  @Test
  void itsVoteInTheHighestKnownTermIsSpent() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String leader = group.leader();
      String forgetful = group.except(leader).get(0);
      String candidate = group.except(leader).get(1);
      group.stop(forgetful);
      group.wipeDisk(forgetful);
      group.start(forgetful);
      group.awaitCaughtUp(group.names);
      long term = group.log(forgetful).term();
      LogSettings impostor = group.settings(candidate);
      group.stop(candidate);

      // Its gate is open, and the candidate's log is the best, so only the term can speak against
      // it.
      assertThat(isVoteGranted(impostor, forgetful, term)).isFalse();
      assertThat(isVoteGranted(impostor, forgetful, term - 1)).isFalse();
      assertThat(isVoteGranted(impostor, forgetful, term + 1)).isTrue();
    }
  }

  private static boolean isVoteGranted(LogSettings candidate, String voter, long term)
      throws Exception {
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId("")
            .setServerId(candidate.self() + ":1")
            .setPeerId(voter + ":1")
            .setTerm(term)
            .setLastLogTerm(Long.MAX_VALUE)
            .setLastLogIndex(Long.MAX_VALUE)
            .setPreVote(false)
            .build();
    try (Peers peers =
        new Peers(candidate, Runnable::run, CompactFrameCodec::new, new LinkCounters())) {
      peers.open((name, call, body) -> Peers.refuse("unused"));
      await("a connection", () -> peers.isConnected(voter));
      byte[] answer = peers.call(voter, Call.REQUEST_VOTE, request.toByteArray()).get();
      return RequestVoteResponse.parseFrom(answer).getGranted();
    }
  }

  @Test
  void itGivesADeposedLeaderNoMajority() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String deposed = group.leader();
      group.setLinks(deposed, Relay.State.CUT);
      String successor = group.leaderAmong(group.except(deposed));
      String forgetful = group.except(deposed, successor).get(0);
      group.write(successor, "acknowledged");

      group.stop(forgetful);
      group.wipeDisk(forgetful);
      group.setLinks(successor, Relay.State.CUT);
      group.setLink(deposed, forgetful, Relay.State.OPEN);
      group.start(forgetful);
      assertThatThrownBy(group.log(deposed).append(bytes("conflicts"))::join)
          .hasCauseInstanceOf(IOException.class);
      Thread.sleep(TIME_TO_GO_WRONG_MS);
      assertThat(group.tape(forgetful).texts()).isEmpty();
      assertThat(group.log(forgetful).isCaughtUp()).isFalse();

      group.setLinks(successor, Relay.State.OPEN);
      group.assertAllHold(List.of("acknowledged"));
    }
  }

  @Test
  void twoComeBackEmptyWhileTheThirdStaysUp() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String survivor = group.except(group.leader()).get(1);
      List<String> acknowledged = group.writeSeries(survivor, "e", 10, 100);
      group.log(survivor).barrier().join();
      for (String name : group.except(survivor)) {
        group.stop(name);
        group.wipeDisk(name);
      }
      for (String name : group.except(survivor)) {
        group.start(name);
      }
      // Nobody can know that the survivor had not been left behind.
      group.awaitLostDisks(group.except(survivor));
      assertThat(group.log(group.except(survivor).get(0)).forceVote()).isTrue();
      group.assertAllHold(acknowledged);
    }
  }

  @Test
  void oneOfFiveRejoinsWhileAnotherIsDown() throws Exception {
    try (Group group = new Group(root, 5)) {
      group.startAll();
      group.write("m0", "acknowledged");
      group.stop("m3");
      group.stop("m4");
      group.wipeDisk("m4");
      group.start("m4");
      group.awaitCaughtUp(List.of("m4"));
      assertThat(group.tape("m4").texts()).contains("acknowledged");
    }
  }

  @Test
  void itsOwnDiskLetsItVoteWhileAnotherIsDown() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String dead = group.leader();
      List<String> acknowledged = group.writeSeries(dead, "e", 5, 100);
      group.stop(dead);
      for (String name : group.except(dead)) {
        group.stop(name);
        group.start(name);
        group.write(name, "after " + name);
        group.awaitCaughtUp(List.of(name));
        assertThat(group.tape(name).texts()).containsSubsequence(acknowledged);
      }
    }
  }

  @Test
  void itsOwnDiskStillLetsItVoteAfterStartsThatEndedBeforeTheProof() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "e", 3, 100));
      group.stop("m0");
      group.stop("m1");
      group.setLinks("m1", Relay.State.CUT);
      for (int start = 0; start < 2; start++) {
        group.start("m1");
        group.stop("m1");
      }
      group.setLinks("m1", Relay.State.OPEN);
      group.start("m1");
      group.awaitCaughtUp(List.of("m1"));
      assertThat(group.tape("m1").texts()).contains("e2");
    }
  }

  @Test
  void itsOwnDiskProvesNothingOnceItHasRunOnAnotherAndOnlyTheOperatorCanHelp() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      group.assertAllHold(group.writeSeries("m0", "e", 3, 100));
      group.stop("m2");
      Files.move(root.resolve("m2"), root.resolve("unplugged"));
      group.start("m2");
      group.awaitCaughtUp(group.names);
      group.stop("m0");
      group.stop("m2");
      group.wipeDisk("m2");
      Files.move(root.resolve("unplugged"), root.resolve("m2"));
      group.start("m2");
      for (String name : List.of("m1", "m2")) {
        await(
            name + " to say why",
            () -> group.log(name).unavailability().orElse("").matches("m2 can't.*from m0.*"));
      }

      assertThat(group.log("m1").forceVote()).isFalse();
      assertThat(group.log("m2").forceVote()).isTrue();
      group.write("m2", "forced");
      group.start("m0");
      group.assertAllHold(List.of("e2", "forced"));
      assertOneLossAfter("e2", group);
    }
  }

  /** Trusts the disk, as Raft does. */
  private static final class NoGate extends VoteGate {
    NoGate(int members) {
      super(members);
    }

    @Override
    public OptionalLong termFloor() {
      return OptionalLong.of(0);
    }

    @Override
    public boolean admitsSomeCandidate() {
      return true;
    }

    @Override
    public boolean admitsCandidate(LogPosition lastEntry) {
      return true;
    }
  }
}
