package dev.insitu.coordinator.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.cluster.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the backlog of an outage is a reason to leave a site out for want of heap. */
class RefusedReportsTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);

  private final SiteStreams streams = new SiteStreams(new SiteIds(TOPOLOGY));
  private final SiteStream stream = streams.all().get(0);
  private final RefusedReports refused = new RefusedReports();

  @Test
  void aSiteThatHasJustReturnedIsLeftOutAfterHalfASecond() {
    streams.setHeard(stream, true, 10_000);
    refused.note(stream, 11_000);

    assertThat(refused.poll(11_400)).isEmpty();
    assertThat(refused.poll(11_500)).containsExactly(stream);
  }

  @Test
  void aSiteThatReturnedLongAgoIsNot() {
    streams.setHeard(stream, true, 10_000);
    refused.note(stream, 60_000);

    assertThat(refused.poll(62_000)).isEmpty();
  }

  @Test
  void aReportMayWaitHoweverLongItsSiteHasBeenRestating() {
    refused.note(stream, 1_000);
    assertThat(refused.mayWait(stream, 1_000)).isTrue();
    assertThat(refused.mayWait(stream, 4_000)).isFalse();
    refused.onUnblocked(stream);

    assertThat(refused.mayWait(stream, 20_000)).isTrue();
  }

  @Test
  void aSiteThatWasNeverAwayIsNot() {
    refused.note(stream, 1_000);

    assertThat(refused.poll(3_000)).isEmpty();
  }
}
