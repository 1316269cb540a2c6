package dev.insitu.coordinator.marks;

import static dev.insitu.coordinator.log.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.coordinator.log.KeyValueStore;
import dev.insitu.coordinator.log.KeyValueStore.Batch;
import dev.insitu.coordinator.log.Rows;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.KeyedHash;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The events of unreachable sites that keep windows pending. They may be as many as all owners hold
 * together, so they stay in the store, by site, shard, lane and key. Any thread may read them.
 */
public final class KnownEvents {
  /** A row with this and its name marks each site that has events. */
  private static final String SITE_PREFIX = "known site/";

  /** Reads the events of one shard, a few at a time. */
  public final class Cursor {
    private final Queue<byte[]> prefixes = new ArrayDeque<>();
    private byte[] from = {};

    public boolean isDone() {
      return prefixes.isEmpty();
    }

    /** It may find none although it is not done. */
    public List<Command.Known> next(int most) {
      List<Command.Known> found = new ArrayList<>();
      byte[] prefix = prefixes.peek();
      if (prefix != null) {
        store.scan(
            STATE,
            from.length == 0 ? prefix : from,
            endOf(prefix),
            (row, value) -> {
              from = Arrays.copyOf(row, row.length + 1);
              return found.add(decode(value)) && found.size() < most;
            });
        if (found.size() < most) {
          prefixes.remove();
          from = new byte[0];
        }
      }
      return found;
    }
  }

  private final KeyValueStore store;
  private volatile Set<String> sites = new ConcurrentSkipListSet<>();

  public KnownEvents(KeyValueStore store) {
    this.store = store;
  }

  public void load() {
    Set<String> loaded = new ConcurrentSkipListSet<>();
    byte[] prefix = Rows.of(SITE_PREFIX);
    store.scan(STATE, prefix, endOf(prefix), (row, value) -> loaded.add(new String(value, UTF_8)));
    sites = loaded;
  }

  /** Whether it has the event, and its proof too if it comes with one. */
  public boolean has(Command.Known known) {
    byte[] stored = sites.contains(known.event().site()) ? store.get(STATE, rowOf(known)) : null;
    return stored != null
        && (known.proof().equals(Command.Known.Proof.NONE) || Arrays.equals(stored, encode(known)));
  }

  public Collection<Command.Known> of(int lane, String key) {
    return of(lane, key, sites);
  }

  /** Those at some sites. Each of them that has any known event costs a scan. */
  Collection<Command.Known> of(int lane, String key, Collection<String> some) {
    List<Command.Known> found = new ArrayList<>(0);
    for (String site : some) {
      if (sites.contains(site)) {
        read(prefixOf(site, lane, key), found);
      }
    }
    return found;
  }

  public Cursor ofShard(int shard) {
    Cursor cursor = new Cursor();
    sites.forEach(site -> cursor.prefixes.add(Rows.of(prefixOf(site, shard))));
    return cursor;
  }

  Cursor ofShard(int shard, String site) {
    Cursor cursor = new Cursor();
    cursor.prefixes.add(Rows.of(prefixOf(site, shard)));
    return cursor;
  }

  /** They may not fit the heap, so this is only for checks. */
  public Collection<Command.Known> all() {
    List<Command.Known> found = new ArrayList<>();
    sites.forEach(site -> read(Rows.of(prefixOf(site)), found));
    return found;
  }

  public void add(Batch batch, Command.Known known) {
    String site = known.event().site();
    if (sites.add(site)) {
      batch.put(STATE, Rows.of(SITE_PREFIX + site), Rows.of(site));
    }
    batch.put(STATE, rowOf(known), encode(known));
  }

  /** Forgets the events of all other sites, which can report for themselves again. */
  public void retainSites(Batch batch, Set<String> kept) {
    for (String site : sites) {
      if (!kept.contains(site)) {
        byte[] prefix = Rows.of(prefixOf(site));
        batch.deleteRange(STATE, prefix, endOf(prefix));
        batch.delete(STATE, Rows.of(SITE_PREFIX + site));
        sites.remove(site);
      }
    }
  }

  private void read(byte[] prefix, List<Command.Known> found) {
    store.scan(STATE, prefix, endOf(prefix), (row, value) -> found.add(decode(value)));
  }

  /** An event has one row, so a later proof replaces an earlier one. */
  private static byte[] rowOf(Command.Known known) {
    return Rows.of(
        prefixOf(known.event().site(), known.lane(), known.key()),
        known.event().time(),
        KeyedHash.shared(new String(encode(known.withoutProof()), ISO_8859_1)));
  }

  private static String prefixOf(String site) {
    return "known/" + site.length() + "/" + site + "/";
  }

  private static String prefixOf(String site, int shard) {
    return prefixOf(site) + shard + "/";
  }

  private static byte[] prefixOf(String site, int lane, String key) {
    return Rows.of(prefixOf(site, Shards.of(key)) + lane + "/" + key.length() + "/" + key + "/");
  }

  /** Sorts just after all rows with this prefix, which ends in a slash. */
  private static byte[] endOf(byte[] prefix) {
    byte[] end = prefix.clone();
    end[end.length - 1]++;
    return end;
  }

  private static byte[] encode(Command.Known known) {
    return CommandCodec.encode(List.of(known));
  }

  private static Command.Known decode(byte[] value) {
    return (Command.Known) CommandCodec.decode(value).get(0);
  }
}
