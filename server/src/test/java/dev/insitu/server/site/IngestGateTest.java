package dev.insitu.server.site;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.server.runtime.NodeMetrics;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class IngestGateTest {
  private static final long NOW_MS = 1_000_000_000_000L;
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT, x INT);
          CREATE RULE roots ON calls PARTITION BY caller WITHIN 1 MINUTE
          WHERE SQRT(x) + SQRT(x + 1) + SQRT(x + 2) + SQRT(x + 3) < 1 HAVING COUNT(*) >= 5;
          """);

  @Test
  void aConnectorsBatchIsHeldToTheSameCostAsAnyOther() {
    IngestGate gate =
        new IngestGate(siteWithRules(), Long.MAX_VALUE, () -> false, new NodeMetrics());
    Event event = new Event(NOW_MS, "s0", List.of(new Value.Text("+1"), new Value.Int(7)));
    Batch.Bookmark move = new Batch.Bookmark("calls-0", 0, 40_000);
    Batch batch =
        new Batch(SCRIPT.streams().get(0), null, move, 0, Collections.nCopies(40_000, event));

    assertThatThrownBy(() -> gate.admit(batch, 200_000, "kafka-in:calls"))
        .hasMessageContaining("too much work");
  }

  @Test
  void aHeapThatIsMeasuredAsFullRefusesBatchesWhateverIsCounted() {
    AtomicBoolean heapIsFull = new AtomicBoolean(true);
    Site site = siteWithRules();
    IngestGate gate = new IngestGate(site, 1L << 30, heapIsFull::get, new NodeMetrics());
    Event event = new Event(NOW_MS, "s0", List.of(new Value.Text("+1"), new Value.Int(7)));
    Batch batch = new Batch(SCRIPT.streams().get(0), null, 0, List.of(event));

    gate.poll(0);
    assertThatThrownBy(() -> gate.admit(batch, 10, "switch")).hasMessageContaining("is full");
    assertThat(gate.warning()).isPresent();
    assertThat(site.admission().hasRoomToLead()).isFalse();

    heapIsFull.set(false);
    gate.poll(100);
    gate.admit(batch, 10, "switch");
    assertThat(gate.warning()).isEmpty();
  }

  private static Site siteWithRules() {
    Topology topology =
        new Topology(
            List.of(new Topology.Group("s0", List.of("a"))),
            List.of(new Topology.Group("west", List.of("c0"))),
            Topology.DEFAULT_BEAT_MS);
    Queue<byte[]> log = new ArrayDeque<>();
    Site site = new Site("a", topology, Network.NOWHERE, entry -> completedFuture(log.add(entry)));
    site.onLeadership(true);
    LaneSpec lane = LaneSpec.of(0, Plan.ADAPTIVE, SCRIPT.rules());
    for (long nowMs = NOW_MS, index = 0; nowMs < NOW_MS + 2_000; nowMs += 50) {
      site.poll(nowMs);
      while (!log.isEmpty()) {
        site.apply(index++, log.remove());
      }
      site.receive("c0", new Message.Catalog(1, NOW_MS, SCRIPT.streams(), List.of(lane)));
    }
    return site;
  }
}
