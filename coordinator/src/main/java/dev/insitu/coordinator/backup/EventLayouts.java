package dev.insitu.coordinator.backup;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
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
    this.saved = streamsOf(head);
    this.own = own;
  }

  public static List<Schema> streamsOf(BackupHead head) {
    return head.getStreamsList().stream().map(Plain::parseStream).toList();
  }

  /** Gives the same bytes back unless a value has to move. */
  ByteString encode(Command.Published record, ByteString asSaved) {
    if (!(record instanceof Command.Alert alert)) {
      return asSaved;
    }
    return movers
        .computeIfAbsent(alert.stream(), this::moverOf)
        .map(
            mover ->
                alert.evidence().stream()
                    .map(it -> new Command.Exhibit(it.seq(), mover.apply(it.event())))
                    .toList())
        .map(
            evidence ->
                ByteString.copyFrom(CommandCodec.encode(List.of(alert.withEvidence(evidence)))))
        .orElse(asSaved);
  }

  private Optional<UnaryOperator<Event>> moverOf(String stream) {
    List<String> from = columnsOf(stream, saved);
    List<String> to = columnsOf(stream, own);
    if (to.isEmpty() && !from.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no stream " + stream);
    } else if (to.size() >= from.size() && to.subList(0, from.size()).equals(from)) {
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

  private static List<String> columnsOf(String stream, List<Schema> streams) {
    return Join.rowsNamed(stream, streams).stream()
        .flatMap(rows -> rows.columns().stream())
        .map(Schema.Column::name)
        .toList();
  }
}
