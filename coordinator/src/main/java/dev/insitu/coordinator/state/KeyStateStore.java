package dev.insitu.coordinator.state;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one lane in one shard. {@link #open} makes a key an object, and {@link #close} packs
 * it again.
 */
public final class KeyStateStore {
  /**
   * A key with more events and sites than this stays an object, as packing it would take too long.
   */
  private static final int MOST_PACKED = 256;

  /** A key keeps its old events until it has so many, since evicting a few saves nothing. */
  private static final int LEAST_EVICTED = 8;

  /** About what an event or a party takes as objects. */
  public static final int OBJECT_BYTES = 256;

  /** Selects the keys of a scan without unpacking them. */
  public enum Selection {
    ALL,
    NOTABLE,
    WITH_EVENTS,
    EXPIRABLE;

    boolean admits(int flags) {
      return switch (this) {
        case ALL -> true;
        case NOTABLE -> (flags & KeyStateCodec.NOTABLE) != 0;
        case WITH_EVENTS -> (flags & KeyStateCodec.HAS_EVENTS) != 0;
        case EXPIRABLE -> (flags & KeyStateCodec.PERMANENT) == 0;
      };
    }
  }

  private final SiteIds sites;
  private final PackedKeys packed = new PackedKeys();
  private final Map<String, KeyState> objects = new HashMap<>();

  public KeyStateStore(SiteIds sites) {
    this.sites = sites;
  }

  public int size() {
    return packed.size() + objects.size();
  }

  /** The key's state, to be changed and then closed. */
  public KeyState open(String key) {
    return objects.computeIfAbsent(
        key, unused -> read(key, packed.remove(KeyStateCodec.prefix(key))));
  }

  /** The key's state, to be read and not changed. */
  public KeyState peek(String key) {
    KeyState state = objects.get(key);
    return state != null ? state : read(key, packed.get(KeyStateCodec.prefix(key)));
  }

  /** Puts a key away. Its events before an instant may be evicted. */
  public void close(KeyState state, long evictBeforeMs) {
    if (PushedEvent.indexOf(state.events(), evictBeforeMs) >= LEAST_EVICTED) {
      state.evictBefore(Time.floor(evictBeforeMs));
    }
    if (isSmall(state)) {
      objects.remove(state.key);
      packed.put(KeyStateCodec.pack(state));
    }
  }

  /** Drops what has expired of a key that is not open. */
  public void expire(Lane lane, String key, long beforeMs, long evictBeforeMs) {
    KeyState state = open(key);
    state.expireBefore(lane, beforeMs);
    close(state, evictBeforeMs);
  }

  /** The selected keys of one of {@link PackedKeys#PARTS} parts. A key never changes its part. */
  public List<String> keysOf(int part, Selection selection) {
    List<String> keys = new ArrayList<>();
    for (byte[] one : packed.part(part)) {
      if (selection.admits(KeyStateCodec.flagsOf(one))) {
        keys.add(KeyStateCodec.keyOf(one));
      }
    }
    for (KeyState state : objects.values()) {
      if (PackedKeys.partOf(KeyStateCodec.prefix(state.key)) == part
          && selection.admits(KeyStateCodec.flagsOf(state))) {
        keys.add(state.key);
      }
    }
    return keys;
  }

  /** Adds about how much heap each site's statements take to an array that is indexed by seat. */
  public void addHeldBytes(long[] bySeat) {
    packed
        .bytesBySeat()
        .forEach(
            (seat, bytes) -> {
              if (seat < bySeat.length) {
                bySeat[seat] += bytes;
              }
            });
    for (KeyState state : objects.values()) {
      if (!state.parties.isEmpty()) {
        bySeat[state.parties.get(0).site.seat()] +=
            (long) OBJECT_BYTES * (state.heldEvents() + state.parties.size());
      }
    }
  }

  private static boolean isSmall(KeyState state) {
    return state.events.size() + state.parties.size() <= MOST_PACKED;
  }

  private KeyState read(String key, byte @Nullable [] bytes) {
    return bytes == null ? new KeyState(key) : KeyStateCodec.unpack(key, bytes, sites);
  }
}
