package dev.insitu.site;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.SiteTest.Harness;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.store.HeapPages;
import java.util.List;
import java.util.stream.IntStream;

/** A site with the streams and rules of a script, each rule in a lane of its own. */
final class WideSite {
  /** The lanes' ids begin here. */
  static final int LANE = 1;

  private final HeapPages pages = new HeapPages();
  final Harness harness = new Harness(FloodLimits.USUAL, pages);
  private final Script script;

  WideSite(String text) {
    script = Script.parse(text);
    List<LaneSpec> lanes =
        IntStream.range(0, script.rules().size())
            .mapToObj(i -> LaneSpec.of(LANE + i, Plan.ADAPTIVE, script.rules().subList(i, i + 1)))
            .toList();
    harness.tell(new Message.Catalog(++harness.catalogVersion, 0, script.streams(), lanes));
    harness.pass(1_000);
    harness.pass(10_000);
  }

  static Event event(long timeMs, Value... values) {
    return new Event(timeMs, "s0", List.of(values));
  }

  Batch batch(int stream, List<Event> events) {
    return new Batch(script.streams().get(stream), null, 0, events);
  }

  /** Saves the events, and lets a beat pass. */
  void save(int stream, List<Event> events) {
    harness.append(
        harness.site.entryFor(List.of(BatchCodec.encode(batch(stream, events))), harness.nowMs));
    harness.pass(500);
  }

  /** What would stay in the heap of a member that keeps its pages on disk. */
  long bytesBesidePages() {
    return harness.site.heldBytes() - pages.heldBytes();
  }

  void ask(Request request) {
    harness.tell(new Message.Requests(true, List.of(request)));
    harness.pass(500);
  }
}
