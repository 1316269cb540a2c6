package dev.insitu.casework.backup;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A record has its events' values by position. Another cluster may have the same columns in other
 * places, so this moves the values by their names.
 */
public final class EventLayouts {
  private final List<Schema> saved;
  private final List<Schema> own;
  private final Map<String, Optional<UnaryOperator<Event>>> movers = new HashMap<>();

  EventLayouts(BackupHead head, List<Schema> own) {
    this(streamsOf(head), own);
  }

  private EventLayouts(List<Schema> saved, List<Schema> own) {
    this.saved = saved;
    this.own = own;
  }

  public static List<Schema> streamsOf(BackupHead head) {
    return head.getStreamsList().stream().map(Plain::parseStream).toList();
  }

  /**
   * An alert of this log, with its evidence laid out as its rule reads it. They differ if the
   * rule's version has come from a backup.
   */
  public static Command.Alert asReadBy(Rule rule, Command.Alert alert, List<Schema> streams) {
    List<Schema> read = rule.stream().sources();
    return beginsWith(columnsOf(alert.stream(), streams), columnsOf(alert.stream(), read))
        ? alert
        : new EventLayouts(streams, read).moved(alert).orElse(alert);
  }

  /** Gives the same bytes back unless a value has to move. */
  ByteString encode(Command.Published record, ByteString asSaved) {
    return record instanceof Command.Alert alert
        ? moved(alert)
            .map(it -> ByteString.copyFrom(CommandCodec.encode(List.of(it))))
            .orElse(asSaved)
        : asSaved;
  }

  private Optional<Command.Alert> moved(Command.Alert alert) {
    return movers
        .computeIfAbsent(alert.stream(), this::moverOf)
        .map(
            mover ->
                alert.evidence().stream()
                    .map(it -> new Command.Exhibit(it.seq(), mover.apply(it.event())))
                    .toList())
        .map(alert::withEvidence);
  }

  private Optional<UnaryOperator<Event>> moverOf(String stream) {
    List<String> from = columnsOf(stream, saved);
    List<String> to = columnsOf(stream, own);

    if (to.isEmpty() && !from.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no stream " + stream);
    } else if (beginsWith(to, from)) {
      return Optional.empty();
    }
    int[] sources = to.stream().mapToInt(from::indexOf).toArray();
    return Optional.of(
        event ->
            new Event(
                event.time(),
                event.site(),
                Arrays.stream(sources)
                    .mapToObj(
                        source ->
                            source < 0 || source >= event.values().size()
                                ? Value.ABSENT
                                : event.values().get(source))
                    .toList()));
  }

  private static boolean beginsWith(List<String> columns, List<String> first) {
    return columns.size() >= first.size() && columns.subList(0, first.size()).equals(first);
  }

  private static List<String> columnsOf(String stream, List<Schema> streams) {
    return Join.rowsNamed(stream, streams).stream()
        .flatMap(rows -> rows.columns().stream())
        .map(Schema.Column::name)
        .toList();
  }
}
