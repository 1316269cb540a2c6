package dev.insitu.coordinator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.cluster.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first four sites come by a gateway that is far behind, and the first of those is unheard. */
class SiteStreamsTest {
  private final SiteStreams streams =
      new SiteStreams(
          new SiteIds(
              new Topology(
                  IntStream.range(0, 5)
                      .mapToObj(n -> new Topology.Group("s" + n, List.of("s" + n + "a")))
                      .toList(),
                  List.of(new Topology.Group("here", List.of("c0", "c1"))),
                  500)));

  @Test
  void aSiteThatIsOnlyAsLateAsItsGatewayKeepsPace() {
    assertThat(firstKeepsPace(10, 10, 9, 10, 20)).isTrue();
  }

  @Test
  void aSiteThatTrailsAnotherOfItsGatewayDoesNot() {
    assertThat(firstKeepsPace(10, 10, 11, 10, 20)).isFalse();
  }

  @Test
  void twoSitesThatMayBeStalledSetNoPace() {
    streams.setHeard(streams.all().get(1), false, 0);

    assertThat(firstKeepsPace(10, 10, 10, 10, 20)).isFalse();
  }

  private boolean firstKeepsPace(long... closedBeats) {
    for (int position = 0; position < closedBeats.length; position++) {
      streams.all().get(position).closedBeat = closedBeats[position];
    }
    SiteStream first = streams.all().get(0);
    streams.setHeard(first, false, 0);
    return streams.keepsPace(first, position -> position < 4 ? "c1" : "c0");
  }
}
