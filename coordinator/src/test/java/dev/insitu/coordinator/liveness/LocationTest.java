package dev.insitu.coordinator.liveness;

import static dev.insitu.coordinator.liveness.Members.member;
import static dev.insitu.protocol.cluster.Shards.ALL;
import static dev.insitu.protocol.cluster.Shards.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Seat;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.MemberStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the shards are dealt among the live members of a location. */
class LocationTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 12, 16})
  void eachShardHasOneOwnerAndTheSharesAreAboutEqual(int size) {
    long all = NONE;
    for (long share : shares(members(size))) {
      assertThat(share & all).isZero();
      assertThat(Math.abs(Long.bitCount(share) - (double) Shards.COUNT / size)).isLessThan(2);
      all |= share;
    }
    assertThat(all).isEqualTo(ALL);
  }

  @Test
  void aDeadMembersShardsAreSpreadOverAllOthersAndNoOtherShardMoves() {
    List<Long> before = shares(members(4));
    List<Long> after = shares(members(3));
    for (int seat = 0; seat < 3; seat++) {
      assertThat(after.get(seat) & ~before.get(3)).isEqualTo(before.get(seat));
      assertThat(Long.bitCount(after.get(seat) & before.get(3))).isBetween(4, 7);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7, 15})
  void aNewMemberTakesOnlyItsOwnShare(int size) {
    List<Long> before = shares(members(size));
    List<Long> after = shares(members(size + 1));
    for (int seat = 0; seat < size; seat++) {
      assertThat(after.get(seat)).isEqualTo(before.get(seat) & ~after.get(size));
    }
  }

  @Test
  void aDrainingMemberIsTheLastResort() {
    MemberStatus draining = member(new Seat(0, true));
    assertThat(shares(List.of(draining, member(new Seat(1, false))))).containsExactly(NONE, ALL);
    assertThat(shares(List.of(draining))).containsExactly(ALL);
  }

  private static List<MemberStatus> members(int size) {
    return IntStream.range(0, size).mapToObj(seat -> member(new Seat(seat, false))).toList();
  }

  private static List<Long> shares(List<MemberStatus> members) {
    Location location = Location.of(0, members);
    return members.stream()
        .map(
            member ->
                IntStream.range(0, Shards.COUNT)
                    .filter(shard -> location.firstFor(shard).equals(member.node()))
                    .mapToLong(Shards::only)
                    .sum())
        .toList();
  }
}
