package dev.insitu.alertlog.owed;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.KeyedHash;
import java.util.ArrayList;
import java.util.List;

/**
 * The events of the windows whose alerts left a site out. A site that took part may be away when a
 * revision is due, and the owner may never have heard it. Any thread may read.
 *
 * <p>The rows are in the order of the windows' ends, and expire with those.
 */
public final class CountedEvents {
  private static final byte[] PREFIX = Rows.of("counted/");

  /** All parts of one {@link Command.Counted}. */
  public record Whole(
      Command.Alert window, List<Command.CountedEvent> events, List<Command.InBlocks> inBlocks) {}

  private final KeyValueStore store;

  public CountedEvents(KeyValueStore store) {
    this.store = store;
  }

  /** What is logged of this alert's window with no part missing, the earliest first. */
  public List<Whole> of(Command.Alert alert) {
    List<Whole> found = new ArrayList<>();
    List<Command.Counted> parts = new ArrayList<>();
    byte[] prefix = prefixOf(alert);
    store.scan(
        STATE,
        prefix,
        Rows.of(prefix, Long.MAX_VALUE),
        (row, value) -> {
          Command.Counted part = (Command.Counted) CommandCodec.decode(value).get(0);
          parts.removeIf(earlier -> !earlier.window().equals(part.window()));
          parts.add(part);
          if (parts.size() == part.parts() && part.window().id().equals(alert.id())) {
            found.add(
                new Whole(
                    part.window(),
                    parts.stream().flatMap(it -> it.events().stream()).toList(),
                    parts.stream().flatMap(it -> it.inBlocks().stream()).toList()));
          }
          return true;
        });
    return found;
  }

  public void add(Batch batch, Command.Counted counted) {
    Command.Alert window = counted.window();
    batch.put(
        STATE,
        Rows.of(prefixOf(window), window.asOfMs(), window.raisedAtMs(), counted.part()),
        CommandCodec.encode(List.of(counted)));
  }

  public void expire(Batch batch, long horizonMs) {
    byte[] until = Rows.of(PREFIX, horizonMs);
    store.scan(
        STATE,
        PREFIX,
        until,
        (row, value) -> {
          batch.deleteRange(STATE, PREFIX, until);
          return false;
        });
  }

  private static byte[] prefixOf(Command.Alert alert) {
    return Rows.of(PREFIX, alert.endMs(), KeyedHash.shared(alert.id()));
  }
}
