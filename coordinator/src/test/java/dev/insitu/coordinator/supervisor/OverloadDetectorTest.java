package dev.insitu.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverloadDetectorTest {
  private static final Topology TOPOLOGY =
      new Topology(
          IntStream.range(0, 400)
              .mapToObj(n -> new Topology.Group("s" + n, List.of("s" + n + "a")))
              .toList(),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);

  private final OverloadDetector detector = new OverloadDetector(() -> 1 << 30, TOPOLOGY, SITES);
  private long nowMs;

  @Test
  void aBurstThatIsGoneBeforeTheNextBeatSlowsNoSite() {
    for (int round = 0; round < 10; round++) {
      assertThat(round(1_000, 450, 0)).isEmpty();
    }
  }

  @Test
  void manyLightSitesAreSlowedOnceADelayLastsAndFreedWhenItEnds() {
    assertThat(round(100, 900, 600)).as("a takeover's first second").isEmpty();
    for (int round = 0; round < 9; round++) {
      round(100, 900, 600);
    }

    assertThat(round(5, 900, 600)).hasSize(400).containsOnly(1);
    assertThat(round(100, 200, 0)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "late sites are taken for a queue at the coordinator",
      withExceptions = KnownBug.class)
  void slowSitesGetNoOtherSiteSlowedWhileTheCoordinatorIsIdle() {
    SiteId healthy = SITES.all().iterator().next();
    List<SiteId> slowed = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      nowMs += 1_000;
      for (SiteId site : SITES.all()) {
        detector.onReports(
            site, 200, TOPOLOGY.beatOf(nowMs - (site.equals(healthy) ? 0 : 2_000)), nowMs);
      }
      detector.onDelay(0);
      detector.endRound(
          Collections.nCopies(Shards.COUNT, ShardStats.NONE),
          false,
          nowMs,
          (site, message) -> slowed.add(site));
    }

    KnownBug.breaks(() -> assertThat(slowed.contains(healthy)).isFalse());
  }

  /** Returns the least rates that the sites were told. */
  private List<Integer> round(int statementsOfEach, long longestDelayMs, long shortestDelayMs) {
    nowMs += 1_000;
    SITES
        .all()
        .forEach(site -> detector.onReports(site, statementsOfEach, TOPOLOGY.beatOf(nowMs), nowMs));
    detector.onDelay(shortestDelayMs);
    detector.onDelay(longestDelayMs);
    List<Integer> rates = new ArrayList<>();
    detector.endRound(
        Collections.nCopies(Shards.COUNT, ShardStats.NONE),
        false,
        nowMs,
        (site, message) -> rates.add(((Message.Backpressure) message).leastRate()));
    return rates;
  }
}
