package dev.insitu.node.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.insitu.node.config.NodeConfig;
import dev.insitu.node.ingest.BatchFormat;
import dev.insitu.node.ingest.Intake;
import dev.insitu.protocol.Network;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.site.Batch;
import dev.insitu.site.Saves;
import dev.insitu.site.Site;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Saves made-up batches in a site that is thrown away, so that the first real ones find their code
 * loaded and compiled.
 */
final class Rehearsal {
  private static final int BATCHES = 100;
  private static final int EVENTS = 50;
  private static final long NOW_MS = 1_000_000_000_000L;

  private final Queue<byte[]> log = new ArrayDeque<>();
  private final Site site;
  private long index;

  private Rehearsal(NodeConfig config, List<Schema> streams) {
    site =
        new Site(
            config.name(),
            config.topology(),
            streams,
            Network.NOWHERE,
            entry -> CompletableFuture.completedFuture(log.add(entry)));
    site.onLeadership(true);
  }

  static void ofSite(NodeConfig config, List<Schema> streams) {
    Rehearsal rehearsal = new Rehearsal(config, streams);
    streams.forEach(rehearsal::save);
  }

  private void save(Schema stream) {
    Intake intake = new Intake("", stream, new BitSet(), NOW_MS, 0);
    for (int batch = 0; batch < BATCHES; batch++) {
      site.poll(NOW_MS + 10 * index);
      while (!log.isEmpty()) {
        site.apply(index++, log.remove());
      }
      BatchFormat format = BatchFormat.values()[batch % BatchFormat.values().length];
      List<Event> events = format.decode(body(format, stream).getBytes(UTF_8), intake);
      Batch.Identity identity = new Batch.Identity(index, index, index);
      byte[] encoded = Saves.encode(new Batch(stream.name(), identity, 0, events));
      Saves.receipts(site.apply(index++, site.entryFor(List.of(encoded), NOW_MS)));
    }
  }

  private static String body(BatchFormat format, Schema stream) {
    List<Schema.Column> columns = stream.columns();
    return switch (format) {
      case CSV ->
          columns.stream().map(Schema.Column::name).collect(joining(",", "", "\n"))
              + columns.stream()
                  .map(Rehearsal::value)
                  .collect(joining(",", "", "\n"))
                  .repeat(EVENTS);
      case NDJSON ->
          columns.stream()
              .map(column -> "\"" + column.name() + "\":" + value(column))
              .collect(joining(",", "{", "}\n"))
              .repeat(EVENTS);
    };
  }

  private static String value(Schema.Column column) {
    return switch (column.type()) {
      case TEXT, UNCERTAIN_TEXT -> "\"+10000000000\"";
      case INT, UNCERTAIN_INT -> "60";
      case UNCERTAIN_BOOLEAN -> "0.0125";
    };
  }
}
