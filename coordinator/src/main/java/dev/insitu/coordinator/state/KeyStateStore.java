package dev.insitu.coordinator.state;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one lane in one shard. {@link #open} makes a key an object, and {@link #close} packs
 * it again. A packed key lies on the heap or, once it is {@linkplain #spill spilled}, on the disk.
 */
public final class KeyStateStore {
  /**
   * A key with more events and sites than this stays an object, as packing it would take too long.
   */
  private static final int MOST_PACKED = 256;

  /** A smaller one with so many events or rules' terms stays an object while it is busy. */
  private static final int LEAST_WARM = 32;

  private static final int MOST_WARM_KEYS = 1_024;

  /** It is packed after so many calls of {@link #tick} without a use. */
  private static final int WARM_TICKS = 20;

  /** About what an event or a party takes as objects. */
  public static final int OBJECT_BYTES = 256;

  /** The objects that hold one rule's terms take as much memory as so many steps. */
  private static final int STEPS_PER_RULE = 8;

  /** A scan reads about so much of the disk at once. */
  private static final int PAGE_BYTES = 256 << 10;

  /**
   * Asks for so many bytes of the keys whose events were all saved before a beat.
   *
   * @param parts how many of the {@link PackedKeys#PARTS} to look through at most
   */
  public record Spill(long beforeBeat, int parts, long bytes) {}

  /** Selects the keys of a scan without unpacking them. */
  public enum Selection {
    ALL,
    NOTABLE,
    WITH_EVENTS,
    PARKED,
    AWAITS_VERDICT,
    EXPIRABLE;

    boolean admits(int flags) {
      return switch (this) {
        case ALL -> true;
        case NOTABLE -> (flags & KeyStateCodec.NOTABLE) != 0;
        case WITH_EVENTS -> (flags & KeyStateCodec.HAS_EVENTS) != 0;
        case PARKED -> (flags & KeyStateCodec.PARKED) != 0;
        case AWAITS_VERDICT -> (flags & KeyStateCodec.AWAITS_VERDICT) != 0;
        case EXPIRABLE -> (flags & KeyStateCodec.PERMANENT) == 0;
      };
    }
  }

  private SiteIds sites;
  private final SeatBytes held = new SeatBytes();
  private final PackedKeys packed = new PackedKeys(held);
  private final KeyObjects objects = new KeyObjects(held);

  /** Those of the objects that are closed, and too large to pack. */
  private final Set<KeyState> idle = new LinkedHashSet<>();

  /** Those that are closed and busy, with the tick of their last use. The oldest comes first. */
  private final Map<KeyState, Long> warm = new LinkedHashMap<>();

  private long ticks;

  private final SpilledKeys spilled;
  private final ArrayDeque<KeyName> prefetched = new ArrayDeque<>();
  private int nextSpilledPart;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  public KeyStateStore(SiteIds sites) {
    this(sites, new SpillArea(new InMemoryKeyDisk()));
  }

  public KeyStateStore(SiteIds sites, SpillArea spillArea) {
    this.sites = sites;
    this.spilled = new SpilledKeys(spillArea);
  }

  /** A packed key loses what a removed site has said when it is next read. */
  public void relist(SiteIds later) {
    sites = later;
    objects.all().toList().forEach(state -> state.keepOnly(later));
  }

  public int size() {
    return packed.size() + objects.size() + spilled.size();
  }

  /** How many keys a scan of this selection has to pass over. */
  public int sizeFor(Selection selection) {
    return packed.sizeFor(selection::admits) + objects.size() + spilled.size();
  }

  /** The key's state, to be changed and then closed. */
  public KeyState open(String key) {
    KeyState state = objects.get(key);
    if (state == null) {
      KeyName name = nameOf(key);
      byte[] bytes = packed.remove(name);
      state = read(key, name, bytes != null ? bytes : spilled.take(key));
      objects.add(state);
    } else {
      idle.remove(state);
      warm.remove(state);
    }
    return state;
  }

  /** Fetches the slots of keys that are about to be opened, in this order, into the cache. */
  public void prefetch(List<String> keys) {
    prefetched.clear();
    int sum = 0;
    // Each loop is so short that the processor runs ahead, and has many loads under way.
    for (int i = 0; i < keys.size(); i++) {
      sum += keys.get(i).length();
    }
    for (String key : keys) {
      if (prefetched.isEmpty() || !prefetched.getLast().key.equals(key)) {
        prefetched.add(KeyName.of(key));
      }
    }
    for (KeyName name : prefetched) {
      sum += packed.touchSlot(name);
    }
    for (KeyName name : prefetched) {
      sum += packed.touchBytes(name);
    }
    touched = sum;
  }

  private KeyName nameOf(String key) {
    for (KeyName next; (next = prefetched.poll()) != null; ) {
      if (next.key.equals(key)) {
        return next;
      }
    }
    return KeyName.of(key);
  }

  /** The key's state, to be read and not changed. */
  public KeyState peek(String key) {
    KeyState state = objects.get(key);
    if (state != null) {
      return state;
    }
    KeyName name = KeyName.of(key);
    byte[] bytes = packed.get(name);
    return read(key, name, bytes != null ? bytes : spilled.get(key));
  }

  /** Shows a key to a weigher. It is packed anew only if that makes it notable. */
  public <T> T weigh(String key, Function<KeyState, T> weigher) {
    KeyState seen = peek(key);
    boolean wasNotable = seen.notable;
    T result = weigher.apply(seen);
    if (seen.notable != wasNotable && objects.get(key) == null) {
      KeyState state = open(key);
      state.notable = true;
      close(state, Time.MIN_TIME);
    }
    return result;
  }

  /** Puts a key away. Its events before an instant may be evicted. */
  public void close(KeyState state, long evictBeforeMs) {
    if (state.crowdedMs() < evictBeforeMs) {
      state.evictBefore(Time.floor(evictBeforeMs));
    }
    if (isSmall(state)
        && Math.max(state.eventCount(), state.ownTerms()) >= LEAST_WARM
        && state.parked == null
        && !spilled.isTaken(state.key)) {
      // Unpacking it, and weighing it anew under each rule, would cost more than all else.
      warm.put(state, ticks);
      cool(MOST_WARM_KEYS, Long.MIN_VALUE);
    } else {
      putAway(state);
    }
  }

  /** Call it about once a second. */
  public void tick() {
    cool(MOST_WARM_KEYS, ++ticks - WARM_TICKS);
  }

  /** Packs the warm keys beyond so many, and those that were last used before a tick. */
  private void cool(int most, long beforeTick) {
    while (!warm.isEmpty()) {
      Map.Entry<KeyState, Long> oldest = warm.entrySet().iterator().next();
      if (warm.size() <= most && oldest.getValue() >= beforeTick) {
        return;
      }
      warm.remove(oldest.getKey());
      putAway(oldest.getKey());
    }
  }

  private void putAway(KeyState state) {
    boolean isSmall = isSmall(state);
    // A paged key is too large to pack, and is not as it was when it was spilled.
    boolean packs = isSmall || spilled.isTaken(state.key) && !state.isPaged();
    byte[] bytes = packs ? KeyStateCodec.pack(state) : new byte[0];
    if (spilled.putBackIfUnchanged(state.key, bytes)) {
      objects.remove(state);
    } else if (isSmall) {
      objects.remove(state);
      packed.add(state.name, bytes);
    } else {
      idle.add(state);
    }
  }

  /** Drops what has expired of a key that is not open. */
  public void expire(Lane lane, String key, long beforeMs, long evictBeforeMs) {
    boolean wasPacked = objects.get(key) == null;
    KeyState state = open(key);
    state.expireBefore(lane, sites.roster(), beforeMs);
    close(state, evictBeforeMs);
    if (wasPacked && warm.remove(state) != null) {
      putAway(state);
    }
  }

  /**
   * The selected keys of one of {@link PackedKeys#PARTS} parts. A key never changes its part. The
   * store may change meanwhile, and every key that stays in it is found.
   */
  public Iterable<String> keysOf(int part, Selection selection) {
    return () -> new PartScan(part, selection);
  }

  /**
   * Moves idle keys to the disk, and returns about how much heap that has freed. Each call goes on
   * with the parts at which the last one ended.
   *
   * @param stays the keys that are too large to be written at once
   */
  public long spill(Spill wanted, Predicate<KeyState> stays) {
    long freed = 0;
    if (wanted.bytes() > 0 && !warm.isEmpty()) {
      long before = heldBytes();
      cool(0, Long.MIN_VALUE);
      freed = before - heldBytes();
    }
    for (int part = 0; part < wanted.parts() && freed < wanted.bytes(); part++) {
      freed += nextSpilledPart == 0 ? spillObjects(wanted, stays, wanted.bytes() - freed) : 0;
      freed += spillPart(nextSpilledPart, wanted.beforeBeat(), wanted.bytes() - freed);
      nextSpilledPart = (nextSpilledPart + (freed < wanted.bytes() ? 1 : 0)) % PackedKeys.PARTS;
    }
    return freed;
  }

  private long spillPart(int part, long beforeBeat, long bytes) {
    List<byte[]> old = new ArrayList<>();
    packed.forEachIn(
        part,
        any -> true,
        one -> {
          if (KeyStateCodec.lastBeatOf(one) < beforeBeat) {
            old.add(one);
          }
        });
    long freed = 0;
    for (byte[] one : old) {
      if (freed >= bytes || !spilled.add(one)) {
        break;
      }
      packed.remove(KeyName.of(KeyStateCodec.keyOf(one)));
      freed += PackedKeys.heapBytes(one);
    }
    return freed;
  }

  private long spillObjects(Spill wanted, Predicate<KeyState> stays, long bytes) {
    long freed = 0;
    for (KeyState state : List.copyOf(idle)) {
      if (freed < bytes
          && !stays.test(state)
          && state.lastBeat < wanted.beforeBeat()
          && spilled.add(KeyStateCodec.pack(state))) {
        objects.remove(state);
        idle.remove(state);
        freed += state.heapBytes();
      }
    }
    return freed;
  }

  /** Frees its part of the disk. The store is of no use afterwards. */
  public void discard() {
    spilled.discard();
  }

  /** Adds about how much heap each site's statements take to an array that is indexed by seat. */
  public void addHeldBytes(long[] bySeat) {
    objects.countChanged();
    held.addTo(bySeat);
  }

  public long heldBytes() {
    objects.countChanged();
    return held.total();
  }

  /** As how many ordinary events a party with these terms counts in memory. */
  public static long unitsOf(Terms terms) {
    long steps = terms.shared().size();
    for (int i = 0; i < terms.own().size(); i++) {
      Terms.OfRule own = terms.own().get(i);
      steps += STEPS_PER_RULE + own.claimed().size() + own.limit().size();
    }
    return 1 + steps * Long.BYTES / OBJECT_BYTES;
  }

  private static boolean isSmall(KeyState state) {
    return !state.isPaged() && state.eventCount() + state.parties.size() <= MOST_PACKED;
  }

  private KeyState read(String key, KeyName name, byte @Nullable [] bytes) {
    KeyState state = new KeyState(key, name);
    return bytes == null ? state : KeyStateCodec.unpack(state, bytes, sites);
  }

  /** Stores a packed key of another coordinator. Returns its name if it is parked, or else null. */
  @Nullable String addCopied(byte[] bytes) {
    String key = KeyStateCodec.keyOf(bytes);
    packed.add(KeyName.of(key), bytes);
    return !KeyStateCodec.isBlank(bytes) && Selection.PARKED.admits(KeyStateCodec.flagsOf(bytes, 0))
        ? key
        : null;
  }

  SiteIds sites() {
    return sites;
  }

  /** A page of one part's spilled keys, with the heap's keys of the same range. */
  final class Page {
    final List<byte[]> packedKeys = new ArrayList<>();
    final List<KeyState> objectKeys;

    /** The prefix of the last spilled key that was read, or null at the end of the part. */
    byte @Nullable [] reached;

    private long spilledBytes;

    Page(int part, byte[] after, Selection selection) {
      spilled.scan(part, after, one -> addSpilled(one, selection));
      packed.forEachIn(
          part,
          selection::admits,
          one -> {
            if (isOnPage(one, after)) {
              packedKeys.add(one);
            }
          });
      objectKeys =
          objects
              .all()
              .filter(state -> state.name.part == part && isOnPage(state.name.prefix, after))
              .filter(state -> selection.admits(KeyStateCodec.flagsOf(state)))
              .toList();
    }

    Stream<String> keys() {
      return Stream.concat(
          packedKeys.stream().map(KeyStateCodec::keyOf),
          objectKeys.stream().map(state -> state.key));
    }

    private boolean addSpilled(byte[] one, Selection selection) {
      if (selection.admits(KeyStateCodec.flagsOf(one, 0))) {
        packedKeys.add(one);
      }
      spilledBytes += PackedKeys.heapBytes(one);
      reached = spilledBytes < PAGE_BYTES ? null : KeyStateCodec.prefixOf(one);
      return reached == null;
    }

    private boolean isOnPage(byte[] one, byte[] after) {
      return compare(one, after) > 0 && (reached == null || compare(one, reached) <= 0);
    }

    private int compare(byte[] one, byte[] prefix) {
      return Arrays.compareUnsigned(
          one, 0, KeyStateCodec.prefixLength(one), prefix, 0, prefix.length);
    }
  }

  /** Reads a part a page at a time. */
  private final class PartScan implements Iterator<String> {
    private final int part;
    private final Selection selection;
    private final Queue<String> keys = new ArrayDeque<>();
    private byte @Nullable [] reached;

    PartScan(int part, Selection selection) {
      this.part = part;
      this.selection = selection;
      readPage(new byte[0]);
    }

    @Override
    public boolean hasNext() {
      while (keys.isEmpty() && reached != null) {
        readPage(reached);
      }
      return !keys.isEmpty();
    }

    @Override
    public String next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return keys.remove();
    }

    private void readPage(byte[] after) {
      Page page = new Page(part, after, selection);
      page.keys().forEach(keys::add);
      reached = page.reached;
    }
  }
}
