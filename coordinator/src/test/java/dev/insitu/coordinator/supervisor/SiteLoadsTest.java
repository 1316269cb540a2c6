package dev.insitu.coordinator.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteLoadsTest {
  private static final Topology TOPOLOGY =
      new Topology(
          IntStream.range(0, 400)
              .mapToObj(n -> new Topology.Group("s" + n, List.of("s" + n + "a")))
              .toList(),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);

  private final SiteLoads loads = new SiteLoads(TOPOLOGY, SITES);
  private final Delay delay = new Delay(TOPOLOGY.beatMs());
  private long nowMs = 1_000_000;
  private IntUnaryOperator lateMs = site -> 0;
  private int answers;

  @Test
  void aBurstThatIsGoneBeforeTheNextBeatSlowsNoSite() {
    for (int round = 0; round < 10; round++) {
      delay.note(450);
      assertThat(round(site -> site == 0 ? 1_400 : 1, 0)).isEmpty();
    }
  }

  @Test
  void norDoesSuchABurstFromAllSites() {
    for (int round = 0; round < 10; round++) {
      delay.note(450);
      assertThat(round(site -> 1_000, 0)).isEmpty();
    }
  }

  @Test
  void manyLightSitesAreNeverSlowedForADelay() {
    for (int round = 0; round < 100; round++) {
      assertThat(round(site -> site == 0 ? 1_000 : 200, 900)).isEmpty();
    }
  }

  @Test
  void aFloodIsSlowedEverMoreWhileTheDelayLastsAndFreedWhenItEnds() {
    round(site -> 1, 0);
    assertThat(round(site -> site == 0 ? 3_000 : 5, 900)).isEqualTo(Map.of("s0", 500));
    for (int round = 0; round < 9; round++) {
      round(site -> site == 0 ? 400 : 1, 900);
    }

    assertThat(round(site -> site == 0 ? 400 : 1, 900)).isEqualTo(Map.of("s0", 31));
    assertThat(round(site -> site == 0 ? 400 : 1, 0)).isEmpty();
  }

  @Test
  void whatAllSitesHaveSentForAMinuteIsNoFlood() {
    round(site -> 1, 0);
    assertThat(round(site -> 3_000, 900)).hasSize(400);
    for (int round = 0; round < 60; round++) {
      round(site -> 3_000, 900);
    }

    assertThat(round(site -> 3_000, 900)).isEmpty();
  }

  @Test
  void answersToPullsAreNotTheSitesTraffic() {
    answers = 5_000;
    lateMs = site -> 2_000;
    for (int round = 0; round < 10; round++) {
      assertThat(round(site -> 10, 900)).isEmpty();
    }
  }

  @Test
  void slowSitesGetNoOtherSiteSlowedWhileTheCoordinatorIsIdle() {
    lateMs = site -> site == 0 ? 0 : 2_000;
    for (int round = 0; round < 10; round++) {
      assertThat(round(site -> 1_000, 0)).doesNotContainKey("s0");
    }
  }

  /** Returns the least rates that the sites were told. */
  private Map<String, Integer> round(IntUnaryOperator pushes, long delayMs) {
    nowMs += 1_000;
    for (int site = 0; site < SITES.all().size(); site++) {
      long beat = TOPOLOGY.beatOf(nowMs - lateMs.applyAsInt(site));
      int own = pushes.applyAsInt(site);
      loads.onReports(SITES.all().get(site), own + answers, own, beat - 2, beat, nowMs);
    }
    delay.note(delayMs);
    delay.endRound(0, nowMs);
    Map<String, Integer> rates = new TreeMap<>();
    loads.endRound(
        delay,
        Collections.nCopies(Shards.COUNT, ShardStats.NONE),
        1 << 30,
        nowMs,
        (site, message) -> rates.put(site.name(), ((Message.Backpressure) message).leastRate()));
    return rates;
  }
}
