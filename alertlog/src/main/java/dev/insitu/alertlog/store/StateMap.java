package dev.insitu.alertlog.store;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.store.KeyValueStore.Batch;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A small piece of state. It is read from the heap by any thread, and written through to the store,
 * so that snapshots include it without further code. {@link StateMaps} makes and loads it.
 */
public final class StateMap<T> {
  /** The id in a map that holds only one value. */
  public static final String LATEST = "";

  private final String prefix;
  private final Function<T, byte[]> encoder;
  private final Function<byte[], T> decoder;
  private volatile NavigableMap<String, T> values = new ConcurrentSkipListMap<>();

  /** The same, since a site's entry is looked up for each of its reports and for many alerts. */
  private volatile Map<String, T> byId = new ConcurrentHashMap<>();

  StateMap(String name, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
    this.prefix = name + "/";
    this.encoder = encoder;
    this.decoder = decoder;
  }

  void load(KeyValueStore store) {
    NavigableMap<String, T> loaded = new ConcurrentSkipListMap<>();
    byte[] from = row("");
    byte[] until = from.clone();
    until[until.length - 1]++;
    store.scan(
        STATE,
        from,
        until,
        (key, value) -> {
          loaded.put(
              new String(key, from.length, key.length - from.length, UTF_8), decoder.apply(value));
          return true;
        });
    byId = new ConcurrentHashMap<>(loaded);
    values = loaded;
  }

  public @Nullable T get(String id) {
    return byId.get(id);
  }

  /** A live view, in the order of the ids. */
  public Collection<T> values() {
    return Collections.unmodifiableCollection(values.values());
  }

  public void put(Batch batch, String id, T value) {
    byId.put(id, value);
    values.put(id, value);
    batch.put(STATE, row(id), encoder.apply(value));
  }

  public void remove(Batch batch, String id) {
    if (values.remove(id) != null) {
      byId.remove(id);
      batch.delete(STATE, row(id));
    }
  }

  public void removeIf(Batch batch, Predicate<T> obsolete) {
    values.forEach(
        (id, value) -> {
          if (obsolete.test(value)) {
            remove(batch, id);
          }
        });
  }

  private byte[] row(String id) {
    return Rows.of(prefix + id);
  }
}
