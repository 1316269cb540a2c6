package dev.insitu.api.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.protocol.proto.NodeBuild;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpgradeCheckTest {
  private static final NodeBuild NEW =
      NodeBuild.newBuilder().setVersion("0.8.0").setNewestLevel(15).setLevel(14).build();

  @Test
  void theLevelCanRiseOnceEveryBuildHasIt() {
    assertThat(check(fresh("c0"), fresh("s0a")).obstacleTo(FeatureLevel.V15, Set.of())).isEmpty();
  }

  @Test
  void anOldBuildIsAnObstacleWhoeverVouchesForIt() {
    assertThat(check(fresh("c0"), old("s0a")).obstacleTo(FeatureLevel.V15, Set.of("s0", "s0a")))
        .contains("upgrade s0a to 0.8.0 or later");
  }

  @Test
  void aSilentNodeIsAnObstacleUnlessItOrItsSiteIsExcused() {
    UpgradeCheck check = check(fresh("c0"), new NodeStatus("s0a", NodeStatus.State.NO_ANSWER, ""));

    assertThat(check.obstacleTo(FeatureLevel.V15, Set.of("c0")).orElseThrow())
        .contains("bring back s0a");
    assertThat(check.obstacleTo(FeatureLevel.V15, Set.of("s0a"))).isEmpty();
    assertThat(check.obstacleTo(FeatureLevel.V15, Set.of("s0"))).isEmpty();
  }

  private static NodeStatus old(String node) {
    return nameless(node).with(NEW.toBuilder().setVersion("0.7.0").setNewestLevel(14).build());
  }

  private static NodeStatus nameless(String node) {
    return new NodeStatus(node, NodeStatus.State.READY, "");
  }

  private static NodeStatus fresh(String node) {
    return nameless(node).with(NEW);
  }

  private static UpgradeCheck check(NodeStatus coordinator, NodeStatus member) {
    return new UpgradeCheck(
        new HealthCollector.Report(
            "c0",
            List.of(
                new HealthCollector.Group("coordinators", "coordinator", List.of(coordinator)),
                new HealthCollector.Group("s0", "site", List.of(member)))));
  }
}
