package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static dev.insitu.replication.Group.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDiskTest {
  private static final long TIME_TO_ARRIVE_MS = 100;

  @TempDir Path root;

  @Test
  void aLeaderWhoseDiskHangsGivesWay() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String leader = group.leader();
      synchronized (group.disk(leader)) {
        group.write(group.except(leader).get(0), "meanwhile");
        assertThat(group.leaderAmong(group.except(leader))).isNotEqualTo(leader);
        await("it to say why", () -> group.log(leader).failure().isPresent());
      }
      group.assertAllHold(List.of("meanwhile"));
    }
  }

  @Test
  void aLeaderOfDistantMembersServesForAWhileWithoutItsDisk() throws Exception {
    try (Group group = new Group(root, 3, LogSettings.Profile.WIDE, 0)) {
      group.startAll();
      String leader = group.leader();
      List<String> texts = new ArrayList<>(group.writeSeries(leader, "first", 1, 100));
      group.assertAllHold(texts);

      synchronized (group.disk(leader)) {
        for (int i = 0; i < 10; i++) {
          texts.add("meanwhile " + i);
          group.log(leader).append(bytes("meanwhile " + i)).join();
          Thread.sleep(TIME_TO_ARRIVE_MS);
          assertThat(group.log(leader).failure()).isEmpty();
        }
        await("it to give way", () -> group.log(leader).failure().isPresent());
        assertThat(group.leaderAmong(group.except(leader))).isNotEqualTo(leader);
      }
      group.assertAllHold(texts);
    }
  }

  @Test
  void distantMembersStayInServiceWhileAllTheirDisksStallForUnderASecond() throws Exception {
    try (Group group = new Group(root, 3, LogSettings.Profile.WIDE, 0)) {
      group.startAll();
      String leader = group.leader();
      group.assertAllHold(group.writeSeries(leader, "first", 1, 100));

      Uptime stall = new Uptime();
      synchronized (group.disk("m0")) {
        synchronized (group.disk("m1")) {
          synchronized (group.disk("m2")) {
            group.log(leader).append(bytes("waits"));
            // A look counts only if it has ended in time, however slow this thread is.
            for (boolean serve = true; stall.nowMs() < 950; ) {
              assertThat(serve).as("all are in service").isTrue();
              Thread.sleep(20);
              serve = group.names.stream().allMatch(name -> group.log(name).failure().isEmpty());
            }
          }
        }
      }
      group.assertAllHold(group.writeSeries(leader, "afterwards", 1, 100));
    }
  }

  @Test
  void aMemberThatForgotWhatTheLeaderHasYetToWriteElectsNobodyWithoutIt() throws Exception {
    try (Group group = new Group(root, 3, LogSettings.Profile.WIDE, 0)) {
      group.startAll();
      String leader = group.leader();
      String laggard = group.except(leader).get(0);
      String forgetful = group.except(leader).get(1);
      group.assertAllHold(group.writeSeries(leader, "first", 1, 100));
      Thread.sleep(TIME_TO_ARRIVE_MS);

      synchronized (group.disk(leader)) {
        group.setLinks(laggard, Relay.State.CUT);
        group.log(leader).append(bytes("half confirmed"));
        await("the leader to stall", () -> group.log(leader).failure().isPresent());
        group.stop(forgetful);
        group.wipeDisk(forgetful);
        group.setLinks(laggard, Relay.State.OPEN);
        group.start(forgetful);
        Thread.sleep(LogSettings.ELECTION_TIMEOUT_MS);
        // The leader may still commit the entry, on its own disk and the forgotten confirmation.
        assertThat(group.except(leader)).noneMatch(name -> group.tape(name).leading);
      }
      group.assertAllHold(List.of("half confirmed"));
    }
  }

  @Test
  void anEntryThatWaitsForTheDiskIsNotBothOutvotedAndConfirmed() throws Exception {
    try (Group group = new Group(root, 3)) {
      group.startAll();
      String leader = group.leader();
      String laggard = group.except(leader).get(0);
      String slow = group.except(leader).get(1);
      group.write(leader, "first");
      group.assertAllHold(List.of("first"));
      long term = group.log(leader).term();

      CompletableFuture<byte[]> answer;
      synchronized (group.disk(slow)) {
        group.write(leader, "blocks the disk");
        group.setLinks(laggard, Relay.State.CUT);
        answer = group.log(leader).append(bytes("waits"));
        Thread.sleep(TIME_TO_ARRIVE_MS);
        group.setLink(leader, slow, Relay.State.FROZEN);
        group.setLink(laggard, slow, Relay.State.OPEN);
        await("an election", () -> group.log(slow).term() > term);
      }
      Thread.sleep(TIME_TO_ARRIVE_MS);
      group.setLink(leader, slow, Relay.State.OPEN);
      boolean acknowledged = answer.handle((index, failure) -> failure == null).join();

      group.setLinks(leader, Relay.State.OPEN);
      group.write(laggard, "afterwards");
      await("the laggard", () -> group.tape(laggard).texts().contains("afterwards"));
      assertThat(acknowledged && !group.tape(laggard).texts().contains("waits"))
          .as("acknowledged and lost")
          .isFalse();
      group.assertAllHold(List.of("afterwards"));
    }
  }
}
