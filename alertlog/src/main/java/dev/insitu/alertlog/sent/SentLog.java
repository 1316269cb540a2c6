package dev.insitu.alertlog.sent;

import static dev.insitu.alertlog.store.KeyValueStore.Table.MARKS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.sites.SettledBeats;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The alert log's record of what the sites have sent. Any thread may read it.
 *
 * <p>A {@link Block} becomes a few rows for each of its sites and {@link Period}s. Writing reads
 * nothing, and a site's rows are read only while it is unheard.
 *
 * <p>A replica may get only the {@link Command.Outline} of a block. It then has {@link
 * UnfetchedEvents}, until {@link SentPages} bring them. So the replicas' rows differ, and no
 * command's outcome depends on those of an abridgeable block.
 */
public final class SentLog implements StateHandler {
  private static final long LONGEST_SHORT_WINDOW_MS = Time.SURE_WINDOW_MS;

  /** It sorts after the rows of {@link Format8Rows}, which share the table. */
  private static final byte[] PREFIX = {(byte) 0xF0};

  /** A row is decoded whole for each of its keys, so a busy site's beat takes several. */
  private static final int EVENTS_PER_ROW = 8;

  private static final byte[] POSITION_ROW = Rows.of("position of blocks");

  /** It is told, on the log's thread, how the {@link #position} moves. */
  public interface Follower {
    void onBlock(long position, Block block);

    /** Other blocks than those that it was shown may lead up to this position. */
    void onLoaded(long position);
  }

  /** What one site has sent of one period. */
  public record Shelf(Period period, String site) {}

  /** A row's key in the store, and what it holds. */
  static final class Row {
    final byte[] key;
    final Block block;

    /** Whether 0.1.0 wrote it, which marked an event only for the rules of its lane and time. */
    final boolean lacksEvents;

    Row(byte[] key, Block block, boolean lacksEvents) {
      this.lacksEvents = lacksEvents;
      this.key = key;
      this.block = block;
    }
  }

  public final SentIndex index = new SentIndex(this);
  public final Overlaps overlaps;
  public final UnfetchedEvents unfetched;
  public final SentPages pages;
  public final RejectionRows rejections;
  public final LeftOutSites leftOut = new LeftOutSites();
  private final UnreadKeys unread = new UnreadKeys(this);
  private final Format8Rows format8;
  private final PushedSlots pushedSlots;
  private final LateKeyings late;
  private final KeyValueStore store;
  private final CatalogState catalog;
  private final SettledBeats settled;
  private final LongSupplier appliedIndex;
  private volatile NavigableSet<Period> periods = new ConcurrentSkipListSet<>();

  /** By site, the position of its last block, unless that is from before the last load. */
  private final Map<String, Long> lastPositions = new ConcurrentHashMap<>();

  /** What the command that is being applied has written. */
  private final List<Map.Entry<Shelf, Row>> written = new ArrayList<>();

  private volatile long loadedPosition;
  private volatile long readablePosition;
  private long position;
  private volatile Consumer<Block> listener = block -> {};
  private volatile Optional<Follower> follower = Optional.empty();

  // The last fence, which holds for the entry after this one.
  private long fence;
  private long fencedAfterIndex;

  public SentLog(
      KeyValueStore store,
      StateMaps maps,
      RecordLog records,
      CatalogState catalog,
      SettledBeats settled,
      LongSupplier appliedIndex) {
    this.settled = settled;
    this.store = store;
    this.catalog = catalog;
    this.appliedIndex = appliedIndex;
    this.pushedSlots = new PushedSlots(catalog);
    this.unfetched = new UnfetchedEvents(maps);
    this.pages = new SentPages(this, store);
    this.rejections = new RejectionRows(store, maps, this::longestWindowMs);
    this.late = new LateKeyings(catalog);
    this.overlaps = new Overlaps(catalog);
    this.format8 = new Format8Rows(store, records, catalog, overlaps, this::noteWritten);
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Block.class, this::add);
    router.on(Command.Outline.class, this::addOutline);
    router.on(Command.Fence.class, this::setFence);
    router.on(Command.Sent.class, format8::add);
    router.on(Command.Known.class, format8::add);
  }

  /** It is told of each block as that is applied, on the log's thread. */
  public void setListener(Consumer<Block> later) {
    listener = later;
  }

  public void setFollower(Follower later) {
    follower = Optional.of(later);
    later.onLoaded(readablePosition);
  }

  /** Whether the log may have taken a block of the site after it had this {@link #position}. */
  public boolean hasBlockAfter(String site, long earlierPosition) {
    return lastPositions.getOrDefault(site, loadedPosition) > earlierPosition;
  }

  /** Whether the events that are sent for a lane belong in the blocks that are kept long. */
  public static boolean keepsLong(Lane lane) {
    return lane.withinMs() > LONGEST_SHORT_WINDOW_MS;
  }

  /** The start of the first period that the windows of new events reach, if those are short. */
  public long liveFromMs(long nowMs) {
    long windowMs = Math.min(longestWindowMs(), LONGEST_SHORT_WINDOW_MS);
    return Period.at(Period.SHORT_BITS, nowMs - windowMs).firstMs();
  }

  private long longestWindowMs() {
    return catalog.ruleSet().held().all().stream()
        .mapToLong(held -> held.rule().withinMs())
        .max()
        .orElse(0);
  }

  public PushedSlots pushedSlots() {
    return pushedSlots;
  }

  /** The number under which an event is logged. */
  public static long loggedSeq(long seq) {
    return seq >= 0 ? seq : Statement.Push.NO_SEQ;
  }

  public Format8Rows format8() {
    return format8;
  }

  /** How many blocks there have been. Whatever is read after this call includes them. */
  public long position() {
    return readablePosition;
  }

  /** The position that the alerts of the entry which is being applied were evaluated at. */
  private long fence() {
    return fencedAfterIndex == appliedIndex.getAsLong() ? fence : 0;
  }

  /**
   * Whether a site that the alert leaves out has an event in its window, of which its owner did not
   * know when it had read up to a position. The owner must then evaluate the window again. In an
   * abridgeable block, any event of the site counts.
   */
  public boolean contradicts(Command.Alert alert, Rule rule, long readPosition) {
    return contradicts(alert, rule, readPosition, keying -> site -> true);
  }

  /** The same for an alert of the entry that is being applied, on the log's thread. */
  public boolean contradictsSinceFence(Command.Alert alert, Rule rule) {
    return contradicts(
        alert, rule, fence(), keying -> unread.mayHave(keying, alert.key(), fence()));
  }

  private boolean contradicts(
      Command.Alert alert,
      Rule rule,
      long readPosition,
      Function<Keying, Predicate<String>> suspects) {
    if (alert.unheard().isEmpty()) {
      return false;
    }
    long firstMs = alert.endMs() - rule.withinMs() + 1;
    Keying keying = new Keying(rule.stream(), rule.key());
    Predicate<String> mayHaveKey = suspects.apply(keying);
    for (String site : alert.unheard()) {
      leftOut.note(site);
      if (unfetched.lastAbridgeable(site) > readPosition) {
        return true;
      } else if (hasBlockAfter(site, readPosition) && mayHaveKey.test(site)) {
        for (Period period : periodsFrom(firstMs)) {
          if (!scan(
              new Shelf(period, site),
              readPosition,
              row -> !keying.isIn(row.block, alert.key(), firstMs, alert.endMs()))) {
            return true;
          }
        }
      }
    }
    return format8.contradicts(alert, rule);
  }

  /** Those that have rows, and are not over before this instant. */
  public Set<Period> periodsFrom(long timeMs) {
    return periods.tailSet(Period.at(0, timeMs));
  }

  /** Those that abridgeable blocks may have rows in. */
  List<Period> periodsInRowOrder() {
    return periods.stream()
        .filter(period -> Period.isOfShortWindows(period.bits()))
        .sorted(Comparator.comparingInt(Period::bits).thenComparingLong(Period::number))
        .toList();
  }

  void forEachRow(Shelf shelf, Consumer<Row> action) {
    format8.forEachRow(shelf, action);
    scan(
        shelf,
        0,
        row -> {
          action.accept(row);
          return true;
        });
  }

  /** Shows each of a site's rows after a position, with its own. */
  void forEachBlockAfter(String site, long afterPosition, ObjLongConsumer<Block> action) {
    for (Period period : periods) {
      Shelf shelf = new Shelf(period, site);
      int firstLength = rowOf(shelf, 0).length;
      scan(
          shelf,
          afterPosition,
          row -> {
            action.accept(row.block, positionOf(row.key, row.key.length == firstLength));
            return true;
          });
    }
  }

  /**
   * What this replica has of a site's events of one key in a span, as the keying's rules read them.
   * An event may come several times.
   */
  public List<SentEvent> eventsOf(String site, Keying keying, String key, Span span) {
    List<SentEvent> found = new ArrayList<>();
    for (Period period : periodsFrom(span.firstMs())) {
      if (period.firstMs() <= span.lastMs()) {
        index.chunkOf(new Shelf(period, site), keying).placesOf(key).stream()
            .flatMap(place -> read(place.row).events().stream())
            .filter(sent -> span.contains(new Span(sent.event().time(), sent.event().time())))
            .filter(sent -> key.equals(keying.keyOf(sent)))
            .forEach(sent -> found.add(keying.asRow(sent)));
      }
    }
    return found;
  }

  /** It is empty if the row has expired. */
  public Block read(byte[] row) {
    byte[] value = store.get(MARKS, row);
    if (value == null) {
      return Block.EMPTY;
    }
    return row[0] == PREFIX[0]
        ? decode(value)
        : format8.unwrap(row, Format8Rows.decode(row, value)).block;
  }

  /** Returns whether the visitor went on through all rows after a position. */
  private boolean scan(Shelf shelf, long afterPosition, Predicate<Row> visitor) {
    boolean[] goesOn = {true};
    store.scan(
        MARKS,
        rowOf(shelf, afterPosition + 1),
        rowOf(shelf, Long.MAX_VALUE),
        (key, value) -> {
          goesOn[0] = visitor.test(new Row(key, decode(value), false));
          return goesOn[0];
        });
    return goesOn[0];
  }

  private void add(Batch batch, Block block) {
    Map<Shelf, Block> parts = new LinkedHashMap<>();
    Function<Shelf, Block> blank =
        unused -> likeWith(block, new ArrayList<>(1), new ArrayList<>(0));
    for (SentEvent sent : block.events()) {
      int bits = bitsOf(block, late.include(sent));
      Shelf shelf = new Shelf(Period.at(bits, sent.event().time()), sent.event().site());
      parts.computeIfAbsent(shelf, blank).events().add(sent);
    }
    for (Mark mark : block.marks()) {
      int bits = bitsOf(block, late.include(mark));
      for (Period period : Period.meeting(bits, mark.firstMs(), mark.lastMs())) {
        parts.computeIfAbsent(new Shelf(period, mark.site()), blank).marks().add(mark);
      }
    }
    pushedSlots.add(block);
    listener.accept(block);
    position++;
    follower.ifPresent(it -> it.onBlock(position, block));
    parts.forEach(
        (shelf, part) -> {
          putRows(batch, shelf, position, part);
          lastPositions.put(shelf.site(), position);
          unread.add(shelf.site(), position, part);
          if (block.isAbridgeable()) {
            unfetched.addWhole(batch, position, shelf.site());
          }
        });
    savePosition(batch);
  }

  private void addOutline(Batch batch, Command.Outline outline) {
    position++;
    follower.ifPresent(it -> it.onBlock(position, Block.EMPTY));
    unfetched.add(batch, position, outline);
    outline.sites().forEach(site -> lastPositions.put(site, position));
    savePosition(batch);
  }

  /** Call {@link #indexWritten} once the store has them. */
  void putRows(Batch batch, Shelf shelf, long itsPosition, Block part) {
    byte[] key = rowOf(shelf, itsPosition);
    int size = Math.max(part.events().size(), part.marks().size());
    for (int first = 0; first < size; first += EVENTS_PER_ROW) {
      Block piece = likeWith(part, rowFrom(first, part.events()), rowFrom(first, part.marks()));
      Row row = new Row(first == 0 ? key : Rows.of(key, first), piece, false);
      batch.put(MARKS, row.key, CommandCodec.encode(List.of(piece)));
      noteWritten(shelf, row);
    }
  }

  private static Block likeWith(Block block, List<SentEvent> events, List<Mark> marks) {
    return new Block(block.beat(), block.keptLong(), events, marks, block.isAbridgeable());
  }

  private static int bitsOf(Block block, boolean isLate) {
    return block.keptLong() ? Period.LONG_BITS : isLate ? Period.LATE_BITS : Period.SHORT_BITS;
  }

  private static <T> List<T> rowFrom(int first, List<T> all) {
    return all.subList(Math.min(first, all.size()), Math.min(first + EVENTS_PER_ROW, all.size()));
  }

  private void noteWritten(Shelf shelf, Row row) {
    written.add(Map.entry(shelf, row));
  }

  private void setFence(Batch batch, Command.Fence given) {
    fence = given.position();
    fencedAfterIndex = appliedIndex.getAsLong();
    savePosition(batch);
  }

  private void savePosition(Batch batch) {
    batch.put(STATE, POSITION_ROW, Rows.of(position, fence, fencedAfterIndex));
  }

  @Override
  public void onCommandWritten() {
    indexWritten();
    readablePosition = position;
    format8.onCommandWritten();
  }

  @Override
  public void onEntryWritten() {
    pages.writeArrived();
  }

  void indexWritten() {
    for (Map.Entry<Shelf, Row> row : written) {
      if (periods.add(row.getKey().period())) {
        index.onNewPeriod();
      }
      index.onWritten(row.getKey(), row.getValue());
    }
    written.clear();
  }

  @Override
  public void load() {
    byte[] saved = Objects.requireNonNullElse(store.get(STATE, POSITION_ROW), Rows.of(0, 0, 0));
    position = Rows.number(saved, 3);
    fence = Rows.number(saved, 2);
    fencedAfterIndex = Rows.number(saved, 1);
    loadedPosition = position;
    lastPositions.clear();
    unread.clear();
    written.clear();
    NavigableSet<Period> found = new ConcurrentSkipListSet<>(format8.load());
    for (Period next = firstPeriodFrom(PREFIX); next != null; next = firstPeriodFrom(endOf(next))) {
      found.add(next);
    }
    periods = found;
    index.clear();
    readablePosition = position;
    pages.onLoaded();
    unfetched.onLoaded();
    follower.ifPresent(it -> it.onLoaded(position));
  }

  private @Nullable Period firstPeriodFrom(byte[] from) {
    List<Period> first = new ArrayList<>(1);
    store.scan(
        MARKS,
        from,
        Rows.END,
        (key, value) -> {
          byte[] start = Arrays.copyOf(key, PREFIX.length + 2 * Long.BYTES);
          return !first.add(new Period((int) Rows.number(start, 2), Rows.number(start, 1)));
        });
    return first.isEmpty() ? null : first.get(0);
  }

  @Override
  public void expire(Batch batch, long horizonMs) {
    long longestMs = longestWindowMs();
    // The horizon is that of the latest stream.
    long usualMs = settled.usualHorizonMs();
    for (Period period : periods) {
      boolean isLong = period.bits() == Period.LONG_BITS;
      long endMs = period.bits() == Period.SHORT_BITS ? usualMs : horizonMs;
      if (period.lastMs()
          < endMs - (isLong ? longestMs : Math.min(longestMs, LONGEST_SHORT_WINDOW_MS))) {
        if (period.equals(firstPeriodFrom(startOf(period)))) {
          batch.deleteRange(MARKS, startOf(period), endOf(period));
        }
        if (!format8.has(period)) {
          periods.remove(period);
        }
      }
    }
    unfetched.expire(batch, horizonMs - Math.min(longestMs, LONGEST_SHORT_WINDOW_MS));
    format8.expire(batch, horizonMs - longestMs);
    index.dropUnused(periods);
    pushedSlots.age(usualMs, Math.min(longestMs, LONGEST_SHORT_WINDOW_MS));
  }

  private static byte[] startOf(Period period) {
    return Rows.of(PREFIX, period.bits(), period.number());
  }

  private static byte[] endOf(Period period) {
    return Rows.of(PREFIX, period.bits(), period.number() + 1);
  }

  static byte[] rowOf(Shelf shelf, long position) {
    ByteWriter row = new ByteWriter();
    byte[] start = startOf(shelf.period());
    row.writeRaw(start, 0, start.length);
    row.writeString(shelf.site());
    return Rows.of(row.toByteArray(), position);
  }

  /** A block's further rows on a shelf have one more number. */
  static long positionOf(byte[] row, boolean isFirstOfBlock) {
    return Rows.number(row, isFirstOfBlock ? 1 : 2);
  }

  static Block decode(byte[] value) {
    return (Block) CommandCodec.decode(value).get(0);
  }
}
