package dev.insitu.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.replication.LogSettings.Profile;
import dev.insitu.replication.jraft.CompactFrameCodec;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Frame;
import dev.insitu.replication.peers.FrameCodec;
import dev.insitu.replication.peers.Peers;
import dev.insitu.transport.Datagrams;
import dev.insitu.transport.LinkCounters;
import dev.insitu.transport.LinkCounters.Count;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The calls between locations, of which the routine ones go as datagrams. */
class DistantPeersTest {
  @TempDir Path root;

  @Test
  void anIdleLogSendsItsHeartbeatsAsDatagramsOfAByteOrTwo() throws Exception {
    try (Group group = new Group(root, 3, Profile.WIDE, 0)) {
      group.startAll();
      RaftLog leader = group.log(group.leader());
      Group.await("many datagrams", () -> leader.counters().get(Count.SENT_DATAGRAMS) >= 20);

      assertThat(leader.counters().get(Count.SENT_DATAGRAM_BYTES))
          .isLessThan(Datagrams.wireBytes(4) * leader.counters().get(Count.SENT_DATAGRAMS));
      group.write(group.except(group.leader()).get(0), "largest", RaftLog.MAX_ENTRY_BYTES);
      group.assertAllHold(List.of("largest"));
    }
  }

  @Test
  void onlyEveryOtherHeartbeatIsAnswered() throws Exception {
    try (Group group = new Group(root, 3, Profile.WIDE, 0)) {
      group.startAll();
      Group.await(
          "unanswered heartbeats",
          () -> {
            String leader = group.leader();
            long unanswered = group.log(leader).counters().get(Count.SENT_DATAGRAMS);
            for (String follower : group.except(leader)) {
              unanswered -= group.log(follower).counters().get(Count.SENT_DATAGRAMS);
            }
            return unanswered >= 16;
          });
    }
  }

  @Test
  void aLeaderKnowsThatItsNextSnapshotWouldTrimWhatAMemberLacks() throws Exception {
    try (Group group = new Group(root, 3, Profile.WIDE, 0)) {
      group.startAll();
      String absent = group.except(group.leader()).get(0);
      List<String> others = group.except(absent);
      group.stop(absent);
      group.write(others.get(0), "missed");
      group.awaitCaughtUp(others);
      assertThat(group.log(group.leaderAmong(others)).hasLaggard()).isFalse();

      others.forEach(name -> group.log(name).snapshot());
      Group.await("a laggard", () -> group.log(group.leaderAmong(others)).hasLaggard());

      group.start(absent);
      Group.await("no laggard", () -> !group.log(group.leader()).hasLaggard());
      group.assertAllHold(List.of("missed"));
    }
  }

  @Test
  void aFollowerKeepsEntriesForAnAbsentMemberTooSinceItMayComeToLead() throws Exception {
    try (Group group = new Group(root, 3, Profile.WIDE, 0)) {
      group.startAll();
      List<String> followers = group.except(group.leader());
      ReplicatedLog present = group.log(followers.get(0));
      Group.await("no laggard", () -> !present.hasLaggard());

      group.stop(followers.get(1));
      Group.await("a laggard", present::hasLaggard);

      group.start(followers.get(1));
      Group.await("no laggard", () -> !present.hasLaggard());
    }
  }

  /**
   * Without a probe, only a long silence would show the loss, by when a leader has been replaced.
   */
  @ParameterizedTest
  @CsvSource({"m0, m1", "m1, m0"})
  void aLostCallOrAnswerIsProbedForAndSentAgain(String from, String to) throws Exception {
    List<Integer> sentTypes = new CopyOnWriteArrayList<>();
    try (Group group = new Group(root, 2, Profile.WIDE, 0);
        Peers caller = echoing(group.settings("m0"), sentTypes);
        Peers callee = echoing(group.settings("m1"), new CopyOnWriteArrayList<>())) {
      Group.await("connections", () -> caller.isConnected("m1") && callee.isConnected("m0"));
      Relay lossy = group.relays.get(List.of(from, to));
      Group.await("datagrams", () -> echo(caller, "a").equals("a") && lossy.datagrams.get() > 5);

      lossy.datagramsToLose.set(1);
      while (lossy.datagramsToLose.get() > 0) {
        sentTypes.clear();
        assertThat(echo(caller, "b")).isEqualTo("b");
      }

      assertThat(sentTypes).containsSubsequence(Call.FORWARD.ordinal(), Call.HELLO.ordinal());
    }
  }

  @ParameterizedTest
  @CsvSource({"m0", "m1"})
  void whatDecidesWhoLeadsOvertakesAnEntryThatIsBeingCoded(String busy) throws Exception {
    Semaphore mayCode = new Semaphore(0);
    IntFunction<FrameCodec> stuck = format -> new Stuck(new CompactFrameCodec(format), mayCode);
    try (Group group = new Group(root, 2, Profile.WIDE, 0);
        Peers caller =
            echoing(group.settings("m0"), busy.equals("m0") ? stuck : CompactFrameCodec::new);
        Peers callee =
            echoing(group.settings("m1"), busy.equals("m1") ? stuck : CompactFrameCodec::new)) {
      Group.await("connections", () -> caller.hasFastLaneTo("m1") && callee.isConnected("m0"));
      caller.call("m1", Call.READ_ENTRY, new byte[0]).join();
      CompletableFuture<byte[]> entry = caller.call("m1", Call.FORWARD, Group.bytes("entry"));

      for (Call call : List.of(Call.STATUS, Call.REQUEST_VOTE, Call.PULSE)) {
        assertThat(caller.call("m1", call, Group.bytes("a")).get(1, MINUTES))
            .asString()
            .isEqualTo("a");
      }
      assertThat(entry).isNotDone();
      mayCode.release();
      assertThat(entry.join()).asString().isEqualTo("entry");
    }
  }

  /** It stops at a forwarded entry, whichever way that goes. */
  private record Stuck(FrameCodec codec, Semaphore mayCode) implements FrameCodec {
    @Override
    public byte[] encode(Frame frame) {
      return codec.encode(waitIfEntry(frame));
    }

    @Override
    public Frame decode(byte[] bytes) {
      return waitIfEntry(codec.decode(bytes));
    }

    private Frame waitIfEntry(Frame frame) {
      if (frame.type() == Call.FORWARD.ordinal()) {
        mayCode.acquireUninterruptibly();
      }
      return frame;
    }
  }

  private static String echo(Peers caller, String text) {
    return new String(caller.call("m1", Call.FORWARD, Group.bytes(text)).join(), UTF_8);
  }

  private static Peers echoing(LogSettings settings, List<Integer> sentTypes) throws IOException {
    return echoing(settings, format -> new Recorder(new CompactFrameCodec(format), sentTypes));
  }

  private static Peers echoing(LogSettings settings, IntFunction<FrameCodec> codecs)
      throws IOException {
    Peers peers = new Peers(settings, Runnable::run, codecs, new LinkCounters());
    peers.open((name, call, body) -> CompletableFuture.completedFuture(body));
    return peers;
  }

  private record Recorder(FrameCodec codec, List<Integer> sentTypes) implements FrameCodec {
    @Override
    public byte[] encode(Frame frame) {
      sentTypes.add(frame.type());
      return codec.encode(frame);
    }

    @Override
    public Frame decode(byte[] bytes) {
      return codec.decode(bytes);
    }
  }
}
