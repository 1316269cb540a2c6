package dev.insitu.coordinator.marks;

import static dev.insitu.coordinator.log.KeyValueStore.Table.MARKS;
import static dev.insitu.coordinator.log.KeyValueStore.Table.STATE;

import dev.insitu.coordinator.log.KeyValueStore;
import dev.insitu.coordinator.log.KeyValueStore.Batch;
import dev.insitu.coordinator.log.Rows;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Command.Mark;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * When the events happened that each site has sent, by key. A window that meets a mark holds such
 * an event, and must wait while the site is unheard. Any thread may read them.
 *
 * <p>They stay in the store. A row has the marks of one site, key and relevance in one
 * <em>period</em> of event time, joined wherever no window fits between two. So a row stays small
 * however many events it stands for, and a whole period expires with one write. The marks of a key
 * that is not busy are only appended, and joined when they are read.
 */
public final class SentMarks {
  /** A period is about 17 minutes long. */
  private static final int PERIOD_BITS = 20;

  private static final byte[] PERIODS_ROW = Rows.of("periods of marks");
  private static final byte[] GAPS_ROW = Rows.of("gaps of marks");
  private static final int MOST_CACHED_RULES = 256;
  private static final int RECENT_ROWS = 1 << 15;

  /** Reads the marks of one shard that were noted since some beat, a few rows at a time. */
  public final class Cursor {
    private record Range(long period, String site, byte[] prefix, long sinceBeat) {}

    private final Queue<Range> ranges = new ArrayDeque<>();
    private byte[] from = {};

    public boolean isDone() {
      return ranges.isEmpty();
    }

    /**
     * Looks at so many further rows at most, and stops once it has found enough marks. It must not
     * be done. Older marks that share a row with a recent one come too.
     */
    public List<Mark> next(int mostRows, int enough) {
      Range range = ranges.element();
      List<Mark> found = new ArrayList<>();
      int[] rowsLeft = {mostRows};
      byte[] end = range.prefix().clone();
      end[end.length - 1]++;
      store.scan(
          MARKS,
          from.length == 0 ? range.prefix() : from,
          end,
          (row, value) -> {
            from = Arrays.copyOf(row, row.length + 1);
            ByteReader in = new ByteReader(row, range.prefix().length);
            String key = in.readKey();
            Relevance relevance = new Relevance(in.readLong(), in.readVarInt());
            MarkRow read =
                MarkRow.decode(value, startOf(range.period()), relevance, key, range.site());
            if (read.beat() >= range.sinceBeat()) {
              found.addAll(read.marks());
            }
            return --rowsLeft[0] > 0 && found.size() < enough;
          });
      if (rowsLeft[0] > 0 && found.size() < enough) {
        ranges.remove();
        from = new byte[0];
      }
      return found;
    }
  }

  /** Tells whether one event after another is marked, and keeps the row that it has read last. */
  final class Probe {
    private final Runnable onRead;
    private @Nullable Mark last;
    private List<Mark> row = List.of();

    private Probe(Runnable onRead) {
      this.onRead = onRead;
    }

    boolean isLogged(Mark event) {
      long timeMs = event.firstMs();
      if (last == null || !sharesRow(last, event)) {
        onRead.run();
        long period = periodOf(timeMs);
        last = event;
        row =
            of(
                event.relevance(),
                event.key(),
                event.site(),
                startOf(period),
                startOf(period + 1) - 1);
      }
      return row.stream().anyMatch(mark -> mark.meets(timeMs, timeMs));
    }

    private static boolean sharesRow(Mark one, Mark other) {
      return periodOf(one.firstMs()) == periodOf(other.firstMs())
          && one.relevance().equals(other.relevance())
          && one.key().equals(other.key())
          && one.site().equals(other.site());
    }
  }

  private final KeyValueStore store;

  /** By the texts of a stream and a rule, as a flood of alerts must not digest a rule for each. */
  private final Map<List<String>, Relevance> relevances = new ConcurrentHashMap<>();

  /** The hashes of some rows that were written lately. They change no answer. */
  private final int[] recentRows = new int[RECENT_ROWS];

  /** The periods that have rows. It is replaced, and never changed. */
  private volatile NavigableSet<Long> periods = new TreeSet<>();

  /** By digest and gap, the last period that has such marks. It is replaced too. */
  private volatile Map<Long, Map<Integer, Long>> gaps = Map.of();

  public SentMarks(KeyValueStore store) {
    this.store = store;
  }

  public void load() {
    byte[] row = store.get(STATE, PERIODS_ROW);
    NavigableSet<Long> loaded = new TreeSet<>();
    for (int i = 1; row != null && i <= row.length / Long.BYTES; i++) {
      loaded.add(Rows.number(row, i));
    }
    periods = loaded;
    byte[] stored = store.get(STATE, GAPS_ROW);
    Map<Long, Map<Integer, Long>> known = new TreeMap<>();
    for (ByteReader in = new ByteReader(stored == null ? new byte[0] : stored); in.hasMore(); ) {
      known
          .computeIfAbsent(in.readLong(), unused -> new TreeMap<>())
          .put(in.readVarInt(), in.readSignedLong());
    }
    gaps = known;
  }

  /** As {@link #of}, with what the marks for other lengths of windows tell of the same events. */
  public List<Mark> bearingOn(
      Relevance relevance, String key, String site, long firstMs, long lastMs) {
    List<Mark> found = new ArrayList<>(0);
    for (int gapMs : gaps.getOrDefault(relevance.digest(), Map.of()).keySet()) {
      found.addAll(of(new Relevance(relevance.digest(), gapMs), key, site, firstMs, lastMs));
    }
    return bearingOn(relevance, found, firstMs, lastMs);
  }

  /**
   * What these marks prove in a span, to the rules of a relevance. Their windows may fit between
   * the events of a mark with a longer gap, so only its ends count, unless a period has cut it
   * there.
   */
  public static List<Mark> bearingOn(
      Relevance relevance, List<Mark> marks, long firstMs, long lastMs) {
    List<Mark> proven = new ArrayList<>(0);
    for (Mark mark : marks) {
      if (mark.relevance().digest() != relevance.digest()) {
        continue;
      }
      if (mark.relevance().gapMs() <= relevance.gapMs() || mark.firstMs() == mark.lastMs()) {
        proven.add(mark);
        continue;
      }
      if (periodOf(mark.firstMs() - 1) == periodOf(mark.firstMs())) {
        proven.add(mark.within(mark.firstMs(), mark.firstMs()));
      }
      if (periodOf(mark.lastMs() + 1) == periodOf(mark.lastMs())) {
        proven.add(mark.within(mark.lastMs(), mark.lastMs()));
      }
    }
    proven.removeIf(mark -> !mark.meets(firstMs, lastMs));
    return proven;
  }

  /** The site's marks on the key that meet a span of time, in time order. */
  public List<Mark> of(Relevance relevance, String key, String site, long firstMs, long lastMs) {
    List<Mark> found = new ArrayList<>(0);
    if (firstMs <= lastMs) {
      for (long period : periods.subSet(periodOf(firstMs), true, periodOf(lastMs), true)) {
        byte[] value = store.get(MARKS, rowOf(period, relevance, key, site));
        if (value != null) {
          found.addAll(MarkRow.decode(value, startOf(period), relevance, key, site).marks());
        }
      }
    }
    found.removeIf(mark -> !mark.meets(firstMs, lastMs));
    return found;
  }

  Probe newProbe(Runnable onRead) {
    return new Probe(onRead);
  }

  /** The digests under which the site may have marks on the key in a span of time. */
  public Set<Long> digestsOf(String key, String site, long firstMs, long lastMs) {
    Set<Long> found = new TreeSet<>();
    if (firstMs <= lastMs) {
      for (long period : periods.subSet(periodOf(firstMs), true, periodOf(lastMs), true)) {
        ByteWriter start = prefixOf(period, site, Shards.of(key));
        start.writeKey(key);
        byte[] prefix = start.toByteArray();
        // No row goes on with so many of the highest byte.
        start.writeLong(-1);
        start.writeLong(-1);
        store.scan(
            MARKS,
            prefix,
            start.toByteArray(),
            (row, value) -> {
              found.add(new ByteReader(row, prefix.length).readLong());
              return true;
            });
      }
    }
    return found;
  }

  /** Whether a mark may have been cut at this instant, where it then has no event. */
  public static boolean isEdgeOfPeriod(long timeMs) {
    return periodOf(timeMs - 1) != periodOf(timeMs + 1);
  }

  /** For each of some sites, the marks that were noted since its beat. */
  public Cursor ofShard(int shard, Map<String, Long> sinceBeats) {
    Cursor cursor = new Cursor();
    sinceBeats.forEach(
        (site, sinceBeat) -> {
          for (long period : periods) {
            byte[] prefix = prefixOf(period, site, shard).toByteArray();
            cursor.ranges.add(new Cursor.Range(period, site, prefix, sinceBeat));
          }
        });
    return cursor;
  }

  /** Whether a site that the alert leaves out has sent an event of its window. */
  public boolean contradicts(Command.Alert alert, Rule rule) {
    long firstMs = alert.endMs() - rule.withinMs() + 1;
    return alert.unheard().stream()
        .anyMatch(
            site ->
                !bearingOn(relevanceOf(rule), alert.key(), site, firstMs, alert.endMs()).isEmpty());
  }

  /**
   * Below data format 9 each row must be read and written whole, which takes four times as long.
   */
  public void add(Batch batch, Command.Sent sent, FeatureLevel level) {
    Map<byte[], List<Mark>> byRow = new TreeMap<>(Arrays::compareUnsigned);
    NavigableSet<Long> later = new TreeSet<>(periods);
    for (Mark mark : sent.marks()) {
      noteGap(batch, mark.relevance(), periodOf(mark.lastMs()));
      for (long period = periodOf(mark.firstMs()); period <= periodOf(mark.lastMs()); period++) {
        later.add(period);
        byRow
            .computeIfAbsent(
                rowOf(period, mark.relevance(), mark.key(), mark.site()),
                unused -> new ArrayList<>())
            .add(mark.within(startOf(period), startOf(period + 1) - 1));
      }
    }
    byRow.forEach(
        (row, marks) -> addToRow(batch, row, new MarkRow(sent.beat(), Mark.joined(marks)), level));
    setPeriods(batch, later);
  }

  /** Forgets the periods that were over before this instant, and returns whether there were any. */
  public boolean expire(Batch batch, long beforeMs) {
    long firstKept = periodOf(beforeMs);
    boolean any = !periods.headSet(firstKept, false).isEmpty();
    if (any) {
      batch.deleteRange(MARKS, Rows.of(periods.first()), Rows.of(firstKept));
      setPeriods(batch, new TreeSet<>(periods.tailSet(firstKept, true)));
      Map<Long, Map<Integer, Long>> kept = copyOfGaps();
      kept.values().forEach(own -> own.values().removeIf(period -> period < firstKept));
      kept.values().removeIf(Map::isEmpty);
      setGaps(batch, kept);
    }
    return any;
  }

  private void noteGap(Batch batch, Relevance relevance, long period) {
    Long last = gaps.getOrDefault(relevance.digest(), Map.of()).get(relevance.gapMs());
    if (last == null || last < period) {
      Map<Long, Map<Integer, Long>> later = copyOfGaps();
      later
          .computeIfAbsent(relevance.digest(), unused -> new TreeMap<>())
          .put(relevance.gapMs(), period);
      setGaps(batch, later);
    }
  }

  private Map<Long, Map<Integer, Long>> copyOfGaps() {
    Map<Long, Map<Integer, Long>> copy = new TreeMap<>();
    gaps.forEach((digest, own) -> copy.put(digest, new TreeMap<>(own)));
    return copy;
  }

  private void setGaps(Batch batch, Map<Long, Map<Integer, Long>> later) {
    ByteWriter row = new ByteWriter();
    later.forEach(
        (digest, own) ->
            own.forEach(
                (gapMs, period) -> {
                  row.writeLong(digest);
                  row.writeVarLong(gapMs);
                  row.writeSignedLong(period);
                }));
    batch.put(STATE, GAPS_ROW, row.toByteArray());
    gaps = later;
  }

  private void addToRow(Batch batch, byte[] row, MarkRow more, FeatureLevel level) {
    Mark any = more.marks().get(0);
    long startMs = startOf(periodOf(any.firstMs()));
    if (level.allows(FeatureLevel.V9) && !isBusy(row)) {
      batch.appendToMarks(row, more.encode(startMs, true));
      return;
    }
    byte[] before = store.get(MARKS, row);
    MarkRow all =
        before == null
            ? more
            : more.with(MarkRow.decode(before, startMs, any.relevance(), any.key(), any.site()));
    batch.put(MARKS, row, all.encode(startMs, false));
  }

  /** Whether the row was written lately. It is then quick to read, and would soon grow long. */
  private boolean isBusy(byte[] row) {
    long hash = KeyedHash.of(row, row.length);
    int place = (int) hash & recentRows.length - 1;
    int tag = (int) (hash >>> Integer.SIZE);
    boolean busy = recentRows[place] == tag;
    recentRows[place] = tag;
    return busy;
  }

  private void setPeriods(Batch batch, NavigableSet<Long> later) {
    if (!later.equals(periods)) {
      batch.put(STATE, PERIODS_ROW, Rows.of(later.stream().mapToLong(it -> it).toArray()));
      periods = later;
    }
  }

  private Relevance relevanceOf(Rule rule) {
    if (relevances.size() > MOST_CACHED_RULES) {
      relevances.clear();
    }
    return relevances.computeIfAbsent(
        List.of(rule.stream().storedText(), rule.text()), unused -> Relevance.of(rule));
  }

  private static byte[] rowOf(long period, Relevance relevance, String key, String site) {
    ByteWriter row = prefixOf(period, site, Shards.of(key));
    row.writeKey(key);
    row.writeLong(relevance.digest());
    row.writeVarLong(relevance.gapMs());
    return row.toByteArray();
  }

  private static ByteWriter prefixOf(long period, String site, int shard) {
    ByteWriter prefix = new ByteWriter();
    byte[] start = Rows.of(period);
    prefix.writeRaw(start, 0, start.length);
    prefix.writeString(site);
    prefix.writeByte(shard);
    return prefix;
  }

  private static long periodOf(long timeMs) {
    return timeMs >> PERIOD_BITS;
  }

  private static long startOf(long period) {
    return period << PERIOD_BITS;
  }
}
