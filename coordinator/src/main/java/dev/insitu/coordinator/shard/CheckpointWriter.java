package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.shard.ShardReplica.LaneKey;
import dev.insitu.coordinator.state.KeyDirectory;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.ShardUpdate;
import dev.insitu.protocol.Time;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one standby's {@link ShardReplica} up to date. A near standby gets a copy of each key that
 * has changed. A distant one gets a directory entry when a site first contributes to a key, which
 * is a few bytes however much the site goes on to say. A new standby is told of the older keys a
 * few at a time.
 */
final class CheckpointWriter implements LaneState.Listener {
  /** A new distant standby gets at least so many keys of the shard with each checkpoint. */
  private static final int LEAST_DISTANT_KEYS = 128;

  private static final int LEAST_NEAR_KEYS = 32 * LEAST_DISTANT_KEYS;

  /**
   * A directory of at most so many keys is small, and is sent at the near pace to be of use sooner.
   */
  private static final int FEW_KEYS = 4 * LEAST_NEAR_KEYS;

  /** More are sent if it would otherwise take longer than so many checkpoints. */
  private static final int MOST_ROUNDS = 300;

  /** The directory is listed again when it has so many times the entries that it began with. */
  private static final int COMPACT_AT = 4;

  final Shard.Standby standby;

  private final int shard;
  private final KeyDirectory inherited;
  private final Set<LaneKey> changed = new LinkedHashSet<>();
  private final LongList entries = new LongArrayList();

  private Map<LaneKey, Long> toldOpen = Map.of();
  private long toldRescanFromMs = Time.MAX_TIME;
  private ShardUpdate.Kind kind = ShardUpdate.Kind.RESET;
  private @Nullable KeyScan listing = new KeyScan(KeyStateStore.Selection.ALL);
  private int inheritedPosition;
  private long keys;
  private long entriesTold;

  CheckpointWriter(int shard, Shard.Standby standby, KeyDirectory inherited) {
    this.shard = shard;
    this.standby = standby;
    this.inherited = inherited;
  }

  @Override
  public void onChange(int lane, String key) {
    if (standby.near()) {
      changed.add(new LaneKey(lane, key));
    }
  }

  @Override
  public void onContributor(int lane, String key, SiteId site) {
    if (!standby.near()) {
      entries.add(KeyDirectory.entry(lane, key, site, Math.max(++entriesTold, keys)));
    }
  }

  /** What the standby has yet to hear, or null if there is nothing. */
  @Nullable ShardUpdate next(
      Map<Integer, LaneState> lanes, Map<LaneKey, Long> open, long rescanFromMs) {
    keys = inherited.isEmpty() ? 0 : inherited.size();
    lanes.values().forEach(lane -> keys += lane.size());
    if (listing == null && entriesTold > COMPACT_AT * Math.max(2 * keys, LEAST_NEAR_KEYS / 2)) {
      kind = ShardUpdate.Kind.COMPACTION;
      listing = new KeyScan(KeyStateStore.Selection.ALL);
      inheritedPosition = 0;
      entriesTold = 0;
    }
    boolean wasListing = listing != null;
    if (listing != null && listSome(listing, lanes)) {
      listing = null;
    }
    List<ShardUpdate.OpenKey> openKeys = changesOf(open);
    if (!wasListing
        && entries.isEmpty()
        && changed.isEmpty()
        && openKeys.isEmpty()
        && rescanFromMs == toldRescanFromMs) {
      return null;
    }
    ShardUpdate update =
        new ShardUpdate(
            shard,
            kind,
            listing == null,
            rescanFromMs,
            KeyDirectory.encode(entries),
            copies(lanes),
            openKeys);
    kind = ShardUpdate.Kind.DELTA;
    toldRescanFromMs = rescanFromMs;
    entries.clear();
    changed.clear();
    return update;
  }

  /** Tells of the next few of the older keys, and returns whether none are left. */
  private boolean listSome(KeyScan scan, Map<Integer, LaneState> lanes) {
    long quota =
        Math.max(
            standby.near() || keys <= FEW_KEYS ? LEAST_NEAR_KEYS : LEAST_DISTANT_KEYS,
            keys / MOST_ROUNDS);
    inheritedPosition = inherited.copy(inheritedPosition, quota, entries);
    return inheritedPosition == KeyDirectory.END && scan.advance(lanes, quota, this::list);
  }

  private void list(LaneState lane, String key) {
    onChange(lane.id(), key);
    if (!standby.near()) {
      for (KeyState.Party party : lane.peek(key).parties()) {
        if (party.contributes()) {
          onContributor(lane.id(), key, party.site);
        }
      }
    }
  }

  private List<ShardUpdate.KeyCopy> copies(Map<Integer, LaneState> lanes) {
    List<ShardUpdate.KeyCopy> copies = new ArrayList<>();
    for (LaneKey key : changed) {
      LaneState lane = lanes.get(key.lane());
      if (lane != null) {
        copies.add(new ShardUpdate.KeyCopy(key.lane(), ByteBuffer.wrap(lane.copyOf(key.key()))));
      }
    }
    return copies;
  }

  /** A key that is open from a later instant than the standby knows is left as it is. */
  private List<ShardUpdate.OpenKey> changesOf(Map<LaneKey, Long> open) {
    List<ShardUpdate.OpenKey> changes = new ArrayList<>();
    Map<LaneKey, Long> told = new LinkedHashMap<>();
    open.forEach(
        (key, fromMs) -> {
          long toldMs = toldOpen.getOrDefault(key, Time.MAX_TIME);
          told.put(key, Math.min(toldMs, fromMs));
          if (fromMs < toldMs) {
            changes.add(new ShardUpdate.OpenKey(key.lane(), key.key(), fromMs));
          }
        });
    for (LaneKey key : toldOpen.keySet()) {
      if (!open.containsKey(key)) {
        changes.add(new ShardUpdate.OpenKey(key.lane(), key.key(), Time.MAX_TIME));
      }
    }
    toldOpen = told;
    return changes;
  }
}
