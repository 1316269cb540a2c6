package dev.insitu.coordinator.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShardDispatcherTest implements Workers {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Group("s0", List.of("s0a")), new Topology.Group("s1", List.of("s1a"))),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);

  private final InMemoryStore store = new InMemoryStore();
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, store);
  private final ShardDispatcher dispatcher =
      new ShardDispatcher(
          TOPOLOGY,
          new ShardEnvironment(
              SITES,
              log,
              new AlertProposer(entry -> new CompletableFuture<>()),
              this,
              new MemoryBudget(Long.MAX_VALUE),
              output -> {}),
          new SiteStreams(SITES));

  @Test
  void aLaneWhoseIdARestoredLogHasUsedAgainCoversItsOwnSites() {
    beginHistoryWithARuleAt("s0");
    beginHistoryWithARuleAt("s1");

    assertThat(dispatcher.contexts(0).get(0).covered())
        .extracting(SiteId::name)
        .containsExactly("s1");
  }

  /** The store is replaced under the running coordinator, as a mirror's is by a snapshot. */
  private void beginHistoryWithARuleAt(String site) {
    KeyValueStore.Batch wipe = new KeyValueStore.Batch();
    for (KeyValueStore.Table table : KeyValueStore.Table.values()) {
      wipe.deleteRange(table, new byte[0], Rows.of(Long.MAX_VALUE));
    }
    store.write(wipe);
    log.load();
    String rule =
        "CREATE RULE r ON s AT SITES (%s) PARTITION BY k WITHIN 1 MINUTE HAVING COUNT(*) > 2;"
            .formatted(site);
    Command found =
        new Command.Found(
            "c0",
            1,
            Plan.ADAPTIVE,
            List.of(Script.parseStream("CREATE STREAM s (k TEXT)")),
            List.of(rule),
            0);
    log.apply(0, CommandCodec.encode(List.of(found)));
    dispatcher.followCatalog();
  }

  @Override
  public void execute(Runnable turn) {
    turn.run();
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    throw new AssertionError("no key is costly");
  }
}
