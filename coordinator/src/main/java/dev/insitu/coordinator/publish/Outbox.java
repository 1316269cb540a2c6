package dev.insitu.coordinator.publish;

import dev.insitu.alertlog.sent.Keying;
import dev.insitu.coordinator.state.KeyStateStore;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.rules.Rule;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the sites have sent to this coordinator, and it has yet to see in the log. That gathers for
 * a beat, and is then sent until the log has it, even if its shard has moved meanwhile, as nobody
 * else may know of it. Safe for concurrent use.
 */
public final class Outbox {
  /**
   * With so many bytes that have missed their beat, the log is too slow for what the sites send.
   */
  private static final int MANY_BYTES = 1 << 20;

  /** An entry stays small enough to be compressed on its way. */
  private static final int BULK_ENTRY_BYTES = 10 << 10;

  /** So much of a key goes along with its alert. */
  private static final int ENTRY_BYTES = 4 << 10;

  /** Waiting for more would save nothing, and make a burst that alerts wait behind. */
  private static final int MOST_GATHERED_BYTES = 6 * ENTRY_BYTES;

  /** About what an ordinary event or a mark takes in an entry. */
  private static final int ITEM_BYTES = 16;

  /** A flood may lie under very many other keys. */
  private static final int MOST_OTHERS = 64;

  private enum State {
    WAITING,
    IN_FLIGHT,
    LOGGED
  }

  /** What one site has sent of one key at once. */
  public static final class Part {
    final int shard;
    final String key;
    private final Keying keying;
    final SiteId site;
    final Block block;
    final long sinceBeat;

    private final int bytes;

    private final long timeMs;
    private State state = State.WAITING;
    private boolean isReleased;
    private @Nullable CompletableFuture<Void> logged;

    /** A replay from the beat would bring it again. */
    public Part(int shard, String key, Keying keying, SiteId site, Block block, long sinceBeat) {
      this.shard = shard;
      this.key = key;
      this.keying = keying;
      this.site = site;
      this.block = block;
      this.sinceBeat = sinceBeat;
      int size = ITEM_BYTES * block.size() + key.length() / 2;
      for (SentEvent sent : block.events()) {
        size += KeyStateStore.OBJECT_BYTES * (PushedEvent.unitsOf(sent.event().values()) - 1);
      }
      this.bytes = size;

      this.timeMs = block.events().isEmpty() ? 0 : block.events().get(0).event().time();
    }

    public long heapBytes() {
      return bytes + (long) KeyStateStore.OBJECT_BYTES * block.size();
    }

    private long heldBytes() {
      return isReleased && state == State.WAITING ? heapBytes() : 0;
    }
  }

  /** The parts that depend on one entry, and the commands that it must begin with. */
  public record Taken(List<Part> parts, List<Command> commands) {}

  /** What a command tells of: the events of some keys, and some parts of others. */
  public record Shown(List<String> keys, List<Part> others) {
    public static Shown of(List<String> keys) {
      return new Shown(keys, List.of());
    }
  }

  private static final Comparator<Part> ORDER =
      Comparator.<Part, String>comparing(part -> part.site.name(), Block.SITE_ORDER)
          .thenComparingLong(part -> part.timeMs);

  /** Sums over one shard's parts, kept as those change, so that a backlog is never walked. */
  private static final class Tally {
    final Long2IntOpenHashMap unloggedByBeat = new Long2IntOpenHashMap(0);

    /** Of those that are released, and wait for room in the log. */
    final Int2LongOpenHashMap heapBytesBySeat = new Int2LongOpenHashMap(0);
  }

  private final List<Tally> byShard = Stream.generate(Tally::new).limit(Shards.COUNT).toList();

  /** By key, and by site, the oldest first. Logged parts leave only from the front. */
  private final Map<String, Deque<Part>> byKey = new HashMap<>();

  private final Map<String, PartsOfSite> bySite = new HashMap<>();

  // Both may also hold parts that have been taken out of their turn.
  private final List<Part> gathering = new ArrayList<>();
  private final Deque<Part> due = new ArrayDeque<>();

  private int leastAbridgeable = Integer.MAX_VALUE;
  private Set<String> leftOutSites = Set.of();
  private long bytes;
  private long bytesInFlight;
  private long bytesGathered;

  /**
   * Lets an entry's events go in an abridgeable block, if there are so many. The log refuses an
   * alert that leaves out a site of such a block, unless its owner had read that. So the sites that
   * alerts may leave out stay in ordinary blocks.
   */
  public synchronized void setAbridgeable(int leastEvents, Set<String> leftOut) {
    leastAbridgeable = leastEvents;
    leftOutSites = leftOut;
  }

  /** A flood is cut up, so that each of its parts fits an entry. */
  public synchronized void add(Part part) {
    List<SentEvent> events = part.block.events();
    if (part.bytes > ENTRY_BYTES / 2 && events.size() > 1) {
      add(piece(part, events.subList(0, events.size() / 2), part.block.marks()));
      add(piece(part, events.subList(events.size() / 2, events.size()), List.of()));
      return;
    }
    byShard.get(part.shard).unloggedByBeat.addTo(part.sinceBeat, 1);
    byKey.computeIfAbsent(part.key, unused -> new ArrayDeque<>(1)).add(part);
    gathering.add(part);
    bySite.computeIfAbsent(part.site.name(), unused -> new PartsOfSite()).add(part);
    bytes += part.bytes;
    bytesGathered += part.bytes;
    if (bytesGathered >= MOST_GATHERED_BYTES) {
      release();
    }
  }

  private static Part piece(Part of, List<SentEvent> events, List<Mark> marks) {
    Block block = new Block(of.block.beat(), of.block.keptLong(), events, marks);
    return new Part(of.shard, of.key, of.keying, of.site, block, of.sinceBeat);
  }

  /** Lets all go that has gathered. It goes site by site, so that each site gets one row of it. */
  public synchronized void release() {
    gathering.sort(ORDER);
    gathering.forEach(part -> change(part, part.state, true));
    due.addAll(gathering);
    gathering.clear();
    bytesGathered = 0;
  }

  /** Completes when the log has all that these keys have here now. That goes first, and at once. */
  public synchronized CompletableFuture<Void> whenLogged(Collection<String> keys) {
    List<CompletableFuture<Void>> awaited = new ArrayList<>();
    for (Part part : keys.stream().flatMap(this::partsOf).toList()) {
      if (part.logged == null) {
        part.logged = new CompletableFuture<>();
        due.addFirst(part);
      }
      awaited.add(part.logged);
    }
    return CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new));
  }

  /** Whether all that the key has here now would go along with its alert. */
  public synchronized boolean goesWithAnAlert(String key) {
    int room = ENTRY_BYTES;
    for (Iterator<Part> own = partsOf(key).iterator(); own.hasNext(); room -= own.next().bytes) {
      if (room <= 0) {
        return false;
      }
    }
    return true;
  }

  public synchronized boolean isLogged(Part part) {
    return part.state == State.LOGGED;
  }

  /** A replay from this beat would bring all again that the shard has here. */
  public synchronized long sinceBeat(int shard) {
    return byShard.get(shard).unloggedByBeat.keySet().longStream().min().orElse(Long.MAX_VALUE);
  }

  /** Its bytes, as a share of those with which it {@link #isBehind}. */
  synchronized double fullness() {
    return (double) bytes / MANY_BYTES;
  }

  public synchronized boolean isBehind() {
    return bytes >= MANY_BYTES && !due.isEmpty();
  }

  /** The heap of all parts that wait for room in the log. */
  public synchronized long heldBytes() {
    return byShard.stream().flatMapToLong(it -> it.heapBytesBySeat.values().longStream()).sum();
  }

  /**
   * Adds the heap of a shard's parts that wait for room in the log, to an array that is indexed by
   * seat.
   */
  public synchronized void addHeldBytes(int shard, long[] bySeat) {
    for (var held : byShard.get(shard).heapBytesBySeat.int2LongEntrySet()) {
      if (held.getIntKey() < bySeat.length) {
        bySeat[held.getIntKey()] += held.getLongValue();
      }
    }
  }

  /**
   * What must reach the log no later than an alert: its key's events, and those of its window that
   * a site which it leaves out has sent under another key.
   */
  public synchronized Shown shownBy(Command.Alert alert, Rule rule) {
    if (alert.unheard().stream().noneMatch(bySite::containsKey)) {
      return Shown.of(List.of(alert.key()));
    }
    Keying keying = new Keying(rule.stream(), rule.key());

    long firstMs = alert.endMs() - rule.withinMs() + 1;
    List<Part> others = new ArrayList<>(0);
    for (String site : alert.unheard()) {
      PartsOfSite own = bySite.get(site);
      for (Part part : own == null ? List.<Part>of() : own.mayTellOf(keying, alert.key())) {
        if (others.size() < MOST_OTHERS
            && part.state != State.LOGGED
            && !part.key.equals(alert.key())
            && keying.isIn(part.block, alert.key(), firstMs, alert.endMs())) {
          others.add(part);
        }
      }
    }
    return new Shown(List.of(alert.key()), others);
  }

  /** The next entry's worth of what is due, unless so many bytes are in flight already. */
  public synchronized Taken takeNext(int mostInFlight) {
    List<Part> taken = new ArrayList<>(0);
    long untilBytes = bytesInFlight < mostInFlight ? bytesInFlight + BULK_ENTRY_BYTES : 0;
    while (!due.isEmpty() && bytesInFlight < untilBytes) {
      take(due.remove(), taken);
    }
    return new Taken(taken, commandsFor(taken));
  }

  /**
   * Takes these keys out of their turn. What is in flight of them comes again, as an earlier entry
   * may be lost while a later one is not. A flood waits for its turn, and marks stand in for it.
   */
  public synchronized Taken takeAll(List<Shown> shown) {
    List<Part> taken = new ArrayList<>();
    List<Part> sent = new ArrayList<>();
    shown.stream()
        .flatMap(one -> one.keys().stream())
        .distinct()
        .forEach(key -> takeKey(key, taken, sent));
    for (Shown one : shown) {
      one.others().forEach(part -> take(part, taken));
      sent.addAll(one.others());
    }
    return new Taken(taken, commandsFor(sent));
  }

  private void takeKey(String key, List<Part> taken, List<Part> sent) {
    List<Part> own = partsOf(key).toList();
    List<Mark> standIns = new ArrayList<>(0);
    int room = ENTRY_BYTES;
    for (Part part : own) {
      if (room > 0) {
        room -= part.bytes;
        take(part, taken);
        sent.add(part);
      } else {
        standIns.addAll(part.block.marks());
        standIns.addAll(part.keying.standInsFor(key, part.block.events()));
      }
    }
    if (!standIns.isEmpty()) {
      sent.add(piece(own.get(own.size() - 1), List.of(), Mark.joined(standIns)));
    }
  }

  /** The entry that took these has been applied here, or else may be lost. */
  public void finish(Taken taken, boolean applied) {
    land(taken.parts(), applied).forEach(waiter -> waiter.complete(null));
  }

  private synchronized List<CompletableFuture<Void>> land(List<Part> parts, boolean applied) {
    List<CompletableFuture<Void>> waiters = new ArrayList<>(0);
    for (int i = parts.size() - 1; i >= 0; i--) {
      Part part = parts.get(i);
      change(part, applied ? State.LOGGED : State.WAITING, part.isReleased);
      bytesInFlight -= part.bytes;
      if (applied) {
        forget(part);
        Optional.ofNullable(part.logged).ifPresent(waiters::add);
      } else {
        due.addFirst(part);
      }
    }
    return waiters;
  }

  private void forget(Part logged) {
    bytes -= logged.bytes;
    bySite.computeIfPresent(logged.site.name(), (site, own) -> own.dropLogged() ? null : own);
    Long2IntOpenHashMap unlogged = byShard.get(logged.shard).unloggedByBeat;
    if (unlogged.addTo(logged.sinceBeat, -1) == 1) {
      unlogged.remove(logged.sinceBeat);
    }
    byKey.computeIfPresent(logged.key, (key, own) -> withoutLogged(own).isEmpty() ? null : own);
  }

  static Deque<Part> withoutLogged(Deque<Part> parts) {
    while (!parts.isEmpty() && parts.element().state == State.LOGGED) {
      parts.remove();
    }
    return parts;
  }

  private void take(Part part, List<Part> taken) {
    if (part.state == State.WAITING) {
      change(part, State.IN_FLIGHT, part.isReleased);
      bytesInFlight += part.bytes;
      taken.add(part);
    }
  }

  private void change(Part part, State state, boolean isReleased) {
    long before = part.heldBytes();
    part.state = state;
    part.isReleased = isReleased;
    byShard.get(part.shard).heapBytesBySeat.addTo(part.site.seat(), part.heldBytes() - before);
  }

  private Stream<Part> partsOf(String key) {
    return Stream.ofNullable(byKey.get(key))
        .flatMap(Deque::stream)
        .filter(part -> part.state != State.LOGGED);
  }

  /** The abridgeable block comes first, then the other short-lived parts, and those kept long. */
  private List<Command> commandsFor(List<Part> parts) {
    long beat = parts.stream().mapToLong(part -> part.block.beat()).max().orElse(0);
    Block abridgeable = Block.abridgeable(beat, new ArrayList<>());
    Block usual = Block.growing(beat, false);
    Block keptLong = Block.growing(beat, true);
    boolean hasEnough =
        parts.stream().filter(this::isAbridgeable).mapToInt(part -> part.block.size()).sum()
            >= leastAbridgeable;
    for (Part part : parts) {
      Block own = part.block.keptLong() ? keptLong : usual;
      (hasEnough && isAbridgeable(part) ? abridgeable : own).events().addAll(part.block.events());
      own.marks().addAll(part.block.marks());
    }
    return Stream.of(abridgeable, usual, keptLong)
        .filter(block -> block.size() > 0)
        .map(Command.class::cast)
        .toList();
  }

  /** Huge events are not, so that a page of them stays small when they are fetched. */
  private boolean isAbridgeable(Part part) {
    return !part.block.keptLong()
        && part.bytes <= ENTRY_BYTES
        && !leftOutSites.contains(part.site.name());
  }
}
