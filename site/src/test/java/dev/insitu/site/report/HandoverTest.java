package dev.insitu.site.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.site.Site;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader is "a", and its follower "b" passes on the answers of the coordinator "c". */
class HandoverTest {
  private static final Message ANSWER = new Message.ProbeAck(Message.ProbeAck.State.WORKING);

  private final Site leader =
      new Site(
          "a",
          new Topology(
              List.of(new Topology.Group("site", List.of("a", "b"))),
              List.of(new Topology.Group("location", List.of("c"))),
              Topology.DEFAULT_BEAT_MS),
          new Network() {
            @Override
            public void send(String to, Message message) {}

            @Override
            public boolean isCongested(String to) {
              return false;
            }
          },
          entry -> new CompletableFuture<>());
  private long nowMs = 1_000_000_000_000L;

  @BeforeEach
  void lead() {
    leader.onLeadership(true);
    leader.poll(nowMs);
  }

  @Test
  void aLeaderWhoseAnswersWaitBehindItsOwnWorkKeepsItsPlace() {
    for (int round = 0; round < 10; round++) {
      assertThat(onAnswerOfFollower()).isEmpty();
      pass(800, 800);
      assertThat(onAnswerOfFollower()).isEmpty();
      leader.receive("c", ANSWER);
      pass(400, 10);
    }
  }

  @Test
  void anIdleLeaderThatGetsNoAnswersHandsOver() {
    onAnswerOfFollower();
    pass(800, 10);

    assertThat(onAnswerOfFollower()).contains("b");
  }

  @Test
  void soDoesABusyOneInTheEnd() {
    for (int round = 0; round < 7; round++) {
      onAnswerOfFollower();
      pass(400, 200);
    }
    pass(400, 200);

    assertThat(onAnswerOfFollower()).contains("b");
  }

  private Optional<String> onAnswerOfFollower() {
    leader.receive("b", ANSWER);
    return leader.takeSuccessor();
  }

  private void pass(long spanMs, long betweenPollsMs) {
    for (long ms = 0; ms < spanMs; ms += betweenPollsMs) {
      nowMs += betweenPollsMs;
      leader.poll(nowMs);
    }
  }
}
