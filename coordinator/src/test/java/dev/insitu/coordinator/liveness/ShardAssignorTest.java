package dev.insitu.coordinator.liveness;

import static dev.insitu.coordinator.liveness.Members.member;
import static dev.insitu.protocol.Shards.ALL;
import static dev.insitu.protocol.Shards.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.MemberStatus;
import dev.insitu.protocol.Seat;
import dev.insitu.protocol.Shards;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardAssignorTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 12, 16})
  void eachShardHasOneOwnerAndTheSharesAreAboutEqual(int size) {
    long all = NONE;
    for (long share : shares(cold(size))) {
      assertThat(share & all).isZero();
      assertThat(Math.abs(Long.bitCount(share) - (double) Shards.COUNT / size)).isLessThan(2);
      all |= share;
    }
    assertThat(all).isEqualTo(ALL);
  }

  @Test
  void aDeadMembersShardsAreSpreadOverAllOthersAndNoOtherShardMoves() {
    List<Long> before = shares(cold(4));
    List<Long> after =
        shares(
            IntStream.range(0, 3).mapToObj(seat -> member(seat, before.get(seat), NONE)).toList());
    for (int seat = 0; seat < 3; seat++) {
      assertThat(after.get(seat) & ~before.get(3)).isEqualTo(before.get(seat));
      assertThat(Long.bitCount(after.get(seat) & before.get(3))).isBetween(4, 7);
    }
  }

  @Test
  void aNewMemberTakesOnlyItsOwnShareAndOnlyOnceItIsWarm() {
    assertThat(shares(List.of(member(0, ALL, NONE), member(1, NONE, NONE))))
        .containsExactly(ALL, NONE);
    long share = shares(cold(2)).get(1);
    assertThat(shares(List.of(member(0, ALL, NONE), member(1, NONE, ALL))))
        .containsExactly(ALL, share);
  }

  @Test
  void ofTwoOwnersTheLaterKeepsTheShard() {
    long share = shares(cold(2)).get(1);
    assertThat(shares(List.of(member(0, ALL, NONE), member(new Seat(1, false), share, 1, NONE))))
        .containsExactly(~share, share);
  }

  @Test
  void aShardWithoutAnOwnerGoesToAWarmMemberBeforeAPreferredOne() {
    assertThat(shares(List.of(member(0, NONE, NONE), member(1, NONE, ALL))))
        .containsExactly(NONE, ALL);
  }

  @Test
  void aDrainingMemberKeepsItsShardsUntilAnotherIsWarmAndIsItsLastResort() {
    Seat draining = new Seat(0, true);
    MemberStatus owner = member(draining, ALL, 0, NONE);
    assertThat(shares(List.of(owner, member(1, NONE, NONE)))).containsExactly(ALL, NONE);
    assertThat(shares(List.of(owner, member(1, NONE, ALL))).get(1)).isEqualTo(ALL);
    MemberStatus drained = member(draining, NONE, 0, ALL);
    assertThat(shares(List.of(drained, member(1, ALL, NONE)))).containsExactly(NONE, ALL);
    assertThat(shares(List.of(drained))).containsExactly(ALL);
  }

  private static List<MemberStatus> cold(int size) {
    return IntStream.range(0, size).mapToObj(seat -> member(seat, NONE, NONE)).toList();
  }

  private static List<Long> shares(List<MemberStatus> members) {
    Location location = Location.of(0, members);
    return members.stream().map(member -> ShardAssignor.shardsOf(member.node(), location)).toList();
  }
}
