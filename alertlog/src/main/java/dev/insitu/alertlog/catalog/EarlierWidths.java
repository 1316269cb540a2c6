package dev.insitu.alertlog.catalog;

import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.EarlierWidth;
import dev.insitu.rules.Join;
import dev.insitu.rules.Schema;
import java.util.List;

/**
 * Keeps a new column out of the oldest alerts on several streams. Format 11 stored their rows
 * without {@link Join#trimmed}, so an empty place would pass for that column.
 */
public final class EarlierWidths {
  private final StateMap<EarlierWidth> widths;

  public EarlierWidths(StateMaps maps) {
    widths = maps.ofRows("earlier width", EarlierWidth.parser());
  }

  /** Call it before the stream changes. */
  public void note(Batch batch, Command.PutStream put, Message.Catalog catalog) {
    String name = put.stream().name();
    if (catalog.level().allows(FeatureLevel.V15) && widths.get(name) == null) {
      Schema.named(name, catalog.streams())
          .map(old -> EarlierWidth.newBuilder().setColumns(old.columns().size()))
          .ifPresent(width -> widths.put(batch, name, width.setUntilMs(put.atMs()).build()));
    }
  }

  /** Without the empty places of the columns that came after it. */
  public Command.Alert asRaised(Command.Alert alert, List<Schema> streams) {
    if (widths.values().stream().allMatch(width -> width.getUntilMs() <= alert.raisedAtMs())) {
      return alert;
    }
    List<Schema> then = streams.stream().map(it -> asOf(it, alert.raisedAtMs())).toList();
    Join join = Join.rowsNamed(alert.stream(), then).map(Schema::join).orElse(null);
    return join == null
        ? alert
        : alert.withEvidence(
            alert.evidence().stream()
                .map(it -> new Command.Exhibit(it.seq(), join.trimmed(it.event())))
                .toList());
  }

  private Schema asOf(Schema stream, long atMs) {
    EarlierWidth width = widths.get(stream.name());
    return width == null || width.getUntilMs() <= atMs
        ? stream
        : new Schema(stream.name(), stream.columns().subList(0, width.getColumns()));
  }
}
