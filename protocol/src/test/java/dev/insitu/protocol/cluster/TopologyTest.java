package dev.insitu.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TopologyTest {
  @Test
  void onlyLeadsVote() {
    Topology topology = teams("a1 a2 a3", "b1 b2", "c1", "d1 d2");

    assertThat(topology.voters()).containsExactly("a1", "b1", "c1", "d1");
    assertThat(topology.mirrorsOf("a1")).containsExactly("a2", "a3");
    assertThat(topology.mirrorsOf("a2")).isEmpty();
  }

  @Test
  void fewerThanThreeTeamsAreFilledUpToThreeVoters() {
    assertThat(teams("a1 a2 a3", "b1 b2").voters()).containsExactly("a1", "b1", "a2");
    assertThat(teams("a1 a2 a3 a4").mirrorsOf("a1")).containsExactly("a4");
    assertThat(teams("a1").voters()).containsExactly("a1");
  }

  @Test
  void theVotersStayWhoeverIsAddedAndCannotBeRemoved() {
    Topology grown = teams("a1").adding("a2", "a1").adding("a3", "a1");
    assertThat(grown.voters()).containsExactly("a1");
    assertThatThrownBy(() -> grown.removing("a1")).hasMessageContaining("insitu replace");
    assertThatThrownBy(() -> grown.draining("a1")).hasMessageContaining("insitu replace");
  }

  @Test
  void nodesThatDisagreeOnOneMemberShareAGateway() {
    Topology before = teams("a1 a2 a3 a4 a5");
    List<String> known = before.gateways(before.teams().get(0), 0);
    for (Topology after :
        List.of(
            before.adding("a6", "a1 a2 a3 a4 a5"), before.draining("a4"), before.removing("a5"))) {
      assertThat(after.gateways(after.teams().get(0), 0)).containsAnyElementsOf(known);
    }
  }

  @Test
  void aRuleMayNameARemovedSiteBesideAPresentOne() {
    SiteList list =
        new SiteList(List.of(new Topology.Group("s0", List.of("s0a"))), List.of("s0", "s1"));

    assertThat(list.firstUnknown(List.of("s0", "s1"))).isEmpty();
    assertThat(list.firstUnknown(List.of())).isEmpty();
    assertThat(list.firstUnknown(List.of("s1"))).contains("s1");
    assertThat(list.firstUnknown(List.of("s0", "s1", "s2"))).contains("s2");
  }

  private static Topology teams(String... members) {
    return new Topology(
        List.of(new Topology.Group("site", List.of("s1"))),
        Stream.of(members).map(team -> new Topology.Group(team, List.of(team.split(" ")))).toList(),
        Topology.DEFAULT_BEAT_MS);
  }
}
