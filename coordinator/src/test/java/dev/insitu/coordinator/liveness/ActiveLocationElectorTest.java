package dev.insitu.coordinator.liveness;

import static dev.insitu.coordinator.liveness.Members.speaker;
import static dev.insitu.protocol.message.MemberStatus.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.MemberStatus;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The elector is that of location 1, and location 0 is active in epoch 5. */
class ActiveLocationElectorTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(),
          Stream.of("a", "b", "c")
              .map(name -> new Topology.Group(name, List.of(name + 0)))
              .toList(),
          500);
  private static final MemberStatus CONTENT = speaker(5, 0, true, false);
  private static final MemberStatus VOTING = speaker(5, 0, false, false);
  private static final MemberStatus DEGRADED = speaker(5, 0, false, true);
  private static final MemberStatus DEAD = MemberStatus.blank("dead");

  private final ActiveLocationElector elector =
      new ActiveLocationElector(TOPOLOGY, 1, new Headway());

  @BeforeEach
  void start() {
    elector.follow(0, CONTENT);
  }

  @Test
  void theNextInLineTakesOverOnlyWithAMajority() {
    assertThat(activeAfter(CONTENT, VOTING, VOTING)).isZero();
    assertThat(activeAfter(DEAD, VOTING, CONTENT)).isZero();
    assertThat(activeAfter(DEAD, VOTING, DEAD)).isZero();
    assertThat(activeAfter(DEAD, VOTING, VOTING)).isEqualTo(1);
  }

  @Test
  void aDegradedLocationYieldsItsPlaceInLineToASoundOne() {
    assertThat(activeAfter(DEAD, DEGRADED, VOTING)).isZero();
    assertThat(activeAfter(DEAD, VOTING, DEGRADED)).isEqualTo(1);
  }

  @Test
  void aDegradedLocationServesOnlyIfNoneIsSound() {
    assertThat(activeAfter(DEGRADED, DEGRADED, DEGRADED)).isZero();
    assertThat(elector.isServing(locations(DEGRADED, DEGRADED, DEAD))).isTrue();
    assertThat(activeAfter(DEGRADED, VOTING, DEGRADED)).isEqualTo(1);
  }

  @Test
  void anEpochRisesEvenIfTheClockHasGoneBack() {
    activeAfter(DEAD, VOTING, VOTING);
    assertThat(elector.epoch()).isEqualTo(6);
  }

  @Test
  void theHighestEpochPrevailsAndThenTheFirstLocation() {
    elector.follow(2, speaker(4, 2, true, false));
    elector.follow(2, speaker(5, 2, true, false));
    assertThat(elector.active()).isZero();
    elector.follow(2, speaker(6, 2, true, false));
    assertThat(elector.active()).isEqualTo(2);
    elector.follow(0, speaker(6, 0, true, false));
    assertThat(elector.active()).isZero();
  }

  @Test
  void onlyItsOwnMembersCanTellALocationThatItIsActive() {
    MemberStatus namesUs = speaker(6, 1, true, false);
    elector.follow(2, namesUs);
    assertThat(elector.active()).isEqualTo(NONE);
    elector.follow(1, namesUs);
    assertThat(elector.active()).isEqualTo(1);
  }

  @Test
  void anActiveLocationThatHasRestartedIsReplaced() {
    MemberStatus restarted = speaker(5, NONE, false, false);
    assertThat(activeAfter(restarted, VOTING, CONTENT)).isEqualTo(1);
  }

  private int activeAfter(MemberStatus... speakers) {
    elector.lead(locations(speakers), false, 0);
    return elector.active();
  }

  private static List<Location> locations(MemberStatus... speakers) {
    return IntStream.range(0, speakers.length)
        .mapToObj(i -> Location.of(i, List.of(speakers[i])))
        .toList();
  }
}
