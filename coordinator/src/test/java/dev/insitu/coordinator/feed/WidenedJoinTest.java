package dev.insitu.coordinator.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.sent.Keying;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream of a join gains a column while an exhibit's name is on its way to the standby. */
class WidenedJoinTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))), List.of(), Topology.DEFAULT_BEAT_MS);
  private static final SiteId SITE = new SiteIds(TOPOLOGY).all().get(0);

  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final RecentBlocks blocks = new RecentBlocks(1 << 20);

  @Test
  void theStandbyNoticesThatItIsNoLongerTheSamePush() {
    Lane lane = lane("");
    List<Value> call = List.of(new Value.Text("+1"), new Value.Int(5));
    Event row = lane.stream().rowOf("calls", new Event(100, SITE.name(), call));
    Projection columns = Projection.of(row.values());
    Push push =
        new Push(
            0,
            "+1",
            100,
            1,
            7,
            true,
            columns.apply(row.values()),
            columns,
            null,
            Statement.ALL_RULES);
    Block block = Block.growing(0, false);
    block.events().add(new Keying(lane.stream(), lane.key()).sent(row, columns).withSeq(7));
    log.sent().setFollower(blocks);
    assertThat(log.apply(0, CommandCodec.encode(List.of(block)))).isEmpty();
    blocks.poll(0);

    PushNames.Named named =
        namesUnder(lane)
            .name(SITE, new Reports(Shards.ALL, false, 0, 1, 1, 0, 1, false, List.of(push)), false);
    PushNames wider = namesUnder(lane(", cell INT NULL"));
    Statement restored = wider.restore(SITE, 1, named.names()).get(0);

    assertThat(restored).isNotEqualTo(push);
    assertThat(wider.checksumOf(restored)).isNotEqualTo(named.checksum());
  }

  private PushNames namesUnder(Lane lane) {
    return new PushNames(
        blocks, 0, blocks.position(), TOPOLOGY.beatMs(), id -> lane, () -> FeatureLevel.NEWEST);
  }

  private static Lane lane(String furtherColumn) {
    Script script =
        Script.parse(
            """
            CREATE STREAM calls (caller TEXT, seconds INT%s);
            CREATE STREAM texts (caller TEXT);
            CREATE RULE both ON calls, texts PARTITION BY caller WITHIN 1 MINUTE
            PATTERN (a b) DEFINE a ON calls AS seconds > 1, b ON texts AS caller <> '';"""
                .formatted(furtherColumn));
    return new Lane(LaneSpec.of(0, Plan.ADAPTIVE, script.rules()), script.streams());
  }
}
