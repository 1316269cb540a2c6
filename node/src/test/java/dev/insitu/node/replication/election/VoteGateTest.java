package dev.insitu.node.replication.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class VoteGateTest {
  private static final long LONG_AFTER_START_MS = 60_000;
  private static final TermIndex SHORT = TermIndex.valueOf(2, 90);
  private static final TermIndex BEST = TermIndex.valueOf(3, 40);

  private static Standing member(long term, TermIndex lastEntry, boolean caughtUp) {
    return new Standing(term, lastEntry, 0, caughtUp, caughtUp, caughtUp);
  }

  @Test
  void oneOfTwoPeersProvesNothing() {
    VoteGate gate = new VoteGate(3);
    gate.learn(List.of(member(3, BEST, true)), LONG_AFTER_START_MS);
    assertThat(gate.knowsTermFloor()).isFalse();
    assertThat(gate.admitsCandidate(9, BEST)).isFalse();
  }

  @Test
  void withAllInContactOnlyTheBestLogPassesAndOnlyInANewTerm() {
    VoteGate gate = new VoteGate(3);
    gate.learn(List.of(member(4, SHORT, false), member(3, BEST, false)), 0);
    assertThat(gate.termFloor()).isEqualTo(4);
    assertThat(gate.admitsCandidate(5, BEST)).isTrue();
    assertThat(gate.admitsCandidate(5, SHORT)).isFalse();
    assertThat(gate.admitsCandidate(4, BEST)).isFalse();
  }

  @Test
  void enoughWitnessesLetItFollowButNotVote() {
    VoteGate gate = new VoteGate(5);
    Standing witness = member(3, BEST, true);
    gate.learn(List.of(witness, witness, member(3, BEST, false)), LONG_AFTER_START_MS);
    gate.learn(List.of(witness, witness, witness), 0);
    assertThat(gate.knowsTermFloor()).isFalse();

    gate.learn(List.of(witness, witness, witness), LONG_AFTER_START_MS);
    assertThat(gate.termFloor()).isEqualTo(3);
    assertThat(gate.admitsCandidate(4, BEST)).isFalse();

    gate.open();
    assertThat(gate.admitsCandidate(4, BEST)).isTrue();
    assertThat(gate.admitsCandidate(3, BEST)).isFalse();
  }
}
