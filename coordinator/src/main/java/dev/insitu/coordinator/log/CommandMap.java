package dev.insitu.coordinator.log;

import static dev.insitu.coordinator.log.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.coordinator.log.KeyValueStore.Batch;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A piece of state, held as the commands that are still in force. It is read from the heap by any
 * thread, and written through to the store, so that snapshots include it without further code.
 */
final class CommandMap<C extends Command> {
  private final String prefix;
  private final Class<C> type;
  private volatile NavigableMap<String, C> commands = new ConcurrentSkipListMap<>();

  /** The name is part of the stored form. */
  CommandMap(String name, Class<C> type) {
    this.prefix = name + "/";
    this.type = type;
  }

  void load(KeyValueStore store) {
    NavigableMap<String, C> loaded = new ConcurrentSkipListMap<>();
    byte[] from = row("");
    byte[] until = from.clone();
    until[until.length - 1]++;
    store.scan(
        STATE,
        from,
        until,
        (key, value) -> {
          String id = new String(key, from.length, key.length - from.length, UTF_8);
          loaded.put(id, type.cast(CommandCodec.decode(value).get(0)));
          return true;
        });
    commands = loaded;
  }

  @Nullable C get(String id) {
    return commands.get(id);
  }

  /** A live view, in the order of the ids. */
  Collection<C> values() {
    return Collections.unmodifiableCollection(commands.values());
  }

  void put(Batch batch, String id, C command) {
    commands.put(id, command);
    batch.put(STATE, row(id), CommandCodec.encode(List.of(command)));
  }

  void remove(Batch batch, String id) {
    if (commands.remove(id) != null) {
      batch.delete(STATE, row(id));
    }
  }

  void removeIf(Batch batch, Predicate<C> obsolete) {
    commands.forEach(
        (id, command) -> {
          if (obsolete.test(command)) {
            remove(batch, id);
          }
        });
  }

  private byte[] row(String id) {
    return Rows.of(prefix + id);
  }
}
