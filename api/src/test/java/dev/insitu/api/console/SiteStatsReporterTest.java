package dev.insitu.api.console;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.transport.LinkCounters;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteStatsReporterTest {
  private static final int COLUMNS = 2_500;
  private static final Script SCRIPT =
      Script.parse(
          "CREATE STREAM calls ("
              + IntStream.range(0, COLUMNS).mapToObj(i -> "c" + i + " INT").collect(joining(", "))
              + "); CREATE RULE r ON calls PARTITION BY c0 WITHIN 1 MINUTE HAVING COUNT(*) >= 9;");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);

  private final ArrayDeque<byte[]> log = new ArrayDeque<>();
  private final Site site =
      new Site(
          "s0a",
          TOPOLOGY,
          Network.NOWHERE,
          entry -> CompletableFuture.completedFuture(log.add(entry)));
  private int applied;

  @Test
  void aSampleOfAWideStreamIsNotTooLargeToEncode() {
    SiteStatsReporter reporter = new SiteStatsReporter(Network.NOWHERE, new LinkCounters());
    site.onLeadership(true);
    site.poll(1);
    commit();
    LaneSpec lane = LaneSpec.of(0, Plan.ADAPTIVE, SCRIPT.rules());
    site.receive("c0", new Message.Catalog(1, 0, SCRIPT.streams(), List.of(lane)));
    commit();
    reporter.poll(site, true, 1, 0);
    Event event = new Event(1, "s0", Collections.nCopies(COLUMNS, new Value.Int(0)));
    Batch batch = new Batch(SCRIPT.streams().get(0), null, 0, Collections.nCopies(2_000, event));
    log.add(site.entryFor(List.of(BatchCodec.encode(batch)), 1));
    commit();
    assertThat(site.savedEvents()).isEqualTo(2_000);

    assertThatCode(() -> reporter.poll(site, true, 100_000, 0)).doesNotThrowAnyException();
  }

  private void commit() {
    while (!log.isEmpty()) {
      site.apply(applied++, log.remove());
    }
  }
}
