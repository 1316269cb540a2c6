package dev.insitu.alertlog.sent;

import static dev.insitu.alertlog.store.KeyValueStore.Table.MARKS;
import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.catalog.Relevance;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.Mark;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How data format 8 stores what the sites have sent. Its entries must give the very same rows and
 * refusals as they do in 0.1.0, so none of this may change. The {@link SentLog} shows these rows as
 * blocks until they expire.
 *
 * <p>A row has the marks of one site, key and relevance in one period. The known events of a site
 * that was cut off have a row each.
 */
public final class Format8Rows {
  private static final int PERIOD_BITS = 20;

  /** Builds from 0.2.0 to 0.7.0 spelled out a block's items in the keys of marks that have this. */
  private static final Relevance WRAPPED = new Relevance(1, 0);

  /** With this gap they wrote the same once more, for owners that ran 0.1.0. */
  private static final int COPY_GAP_MS = 997;

  private static final byte[] PERIODS_ROW = Rows.of("periods of marks");
  private static final byte[] GAPS_ROW = Rows.of("gaps of marks");
  private static final String KNOWN_SITE = "known site/";
  private static final Comparator<Relevance> ORDER =
      Comparator.comparingLong(Relevance::digest).thenComparingInt(Relevance::gapMs);

  private final KeyValueStore store;
  private final CatalogState catalog;
  private final Overlaps overlaps;
  private final RecentEvidence evidence;
  private final BiConsumer<SentLog.Shelf, SentLog.Row> onWritten;
  private final NavigableSet<Long> periods = new ConcurrentSkipListSet<>();
  private final NavigableMap<Relevance, Long> lastPeriods = new ConcurrentSkipListMap<>(ORDER);
  private final Set<String> knownSites = new ConcurrentSkipListSet<>();

  Format8Rows(
      KeyValueStore store,
      RecordLog records,
      CatalogState catalog,
      Overlaps overlaps,
      BiConsumer<SentLog.Shelf, SentLog.Row> onWritten) {
    this.store = store;
    this.catalog = catalog;
    this.overlaps = overlaps;
    this.evidence = new RecentEvidence(records);
    this.onWritten = onWritten;
  }

  /** Returns the periods of the {@link SentLog} that it has rows for. */
  List<Period> load() {
    periods.clear();
    byte[] numbers = stored(PERIODS_ROW);
    IntStream.rangeClosed(1, numbers.length / Long.BYTES)
        .forEach(i -> periods.add(Rows.number(numbers, i)));
    lastPeriods.clear();
    for (ByteReader in = new ByteReader(stored(GAPS_ROW)); in.hasMore(); ) {
      lastPeriods.put(new Relevance(in.readLong(), in.readVarInt()), in.readSignedLong());
    }
    knownSites.clear();
    scan(STATE, Rows.of(KNOWN_SITE), (row, name) -> knownSites.add(new String(name, UTF_8)));
    if (isInForce()) {
      evidence.load();
    }
    return periods.stream()
        .map(number -> new Period(PERIOD_BITS, number))
        .flatMap(own -> Period.meeting(Period.SHORT_BITS, own.firstMs(), own.lastMs()).stream())
        .toList();
  }

  boolean has(Period period) {
    return period.bits() == Period.SHORT_BITS && periods.contains(period.firstMs() >> PERIOD_BITS);
  }

  void forEachRow(SentLog.Shelf shelf, Consumer<SentLog.Row> action) {
    Period wanted = shelf.period();
    if (has(wanted)) {
      scan(
          MARKS,
          prefixOf(Period.at(PERIOD_BITS, wanted.firstMs()), shelf.site()).toByteArray(),
          (row, value) -> {
            Block block = decode(row, value);
            if (block.marks().stream()
                .anyMatch(it -> it.meets(wanted.firstMs(), wanted.lastMs()))) {
              action.accept(unwrap(row, block));
            }
          });
    }
  }

  /**
   * The marks of one row, as this build reads them. Those of a rule whose own window is as short as
   * a copy's gap may be from any build, so they count as 0.1.0's, which holds more.
   */
  SentLog.Row unwrap(byte[] row, Block stored) {
    Mark first = stored.marks().get(0);
    if (first.relevance().equals(WRAPPED)) {
      Block item = (Block) CommandCodec.decode(Base64.getDecoder().decode(first.key())).get(0);
      return new SentLog.Row(
          row, new Block(stored.beat(), false, item.events(), item.marks()), false);
    }
    boolean isCopy =
        first.relevance().gapMs() == COPY_GAP_MS && !overlaps.isOfHeldRule(first.relevance());
    return new SentLog.Row(row, isCopy ? Block.EMPTY : stored, !isCopy);
  }

  public void forEachKnown(int lane, String key, Consumer<Command.Known> action) {
    for (String site : knownSites) {
      scan(
          STATE,
          knownPrefix(site, lane, key),
          (row, value) -> action.accept((Command.Known) CommandCodec.decode(value).get(0)));
    }
  }

  /** Whether a site that the alert leaves out is marked in its window, or shown there. */
  boolean contradicts(Command.Alert alert, Rule rule) {
    if (alert.unheard().isEmpty() || (periods.isEmpty() && !isInForce())) {
      return false;
    }
    Relevance own = overlaps.relevanceOf(rule);
    long firstMs = alert.endMs() - rule.withinMs() + 1;
    List<Mark> marks = new ArrayList<>();
    for (Relevance sibling :
        lastPeriods
            .subMap(new Relevance(own.digest(), 0), new Relevance(own.digest(), Integer.MAX_VALUE))
            .keySet()) {
      for (long number :
          periods.subSet(firstMs >> PERIOD_BITS, (alert.endMs() >> PERIOD_BITS) + 1)) {
        for (String site : alert.unheard()) {
          Mark any = new Mark(sibling, alert.key(), site, 0, 0);
          marks.addAll(read(rowOf(new Period(PERIOD_BITS, number), any)).marks());
        }
      }
    }
    return (isInForce() && evidence.contradicts(alert, rule.withinMs()))
        || marks.stream()
            .flatMap(mark -> provenBy(mark, own.gapMs()))
            .anyMatch(mark -> mark.meets(firstMs, alert.endMs()));
  }

  /**
   * What a mark proves to a rule with this gap. Its windows may fit between the events of a mark
   * with a longer one, so only the ends of that count, unless a period has cut it there.
   */
  public static Stream<Mark> provenBy(Mark mark, int gapMs) {
    if (mark.relevance().gapMs() <= gapMs || mark.firstMs() == mark.lastMs()) {
      return Stream.of(mark);
    }
    return LongStream.concat(
            LongStream.of(mark.firstMs()).filter(it -> it > Period.at(PERIOD_BITS, it).firstMs()),
            LongStream.of(mark.lastMs()).filter(it -> it < Period.at(PERIOD_BITS, it).lastMs()))
        .mapToObj(endMs -> mark.within(endMs, endMs));
  }

  public void onPublished(long offset, Command.Alert alert) {
    if (isInForce()) {
      evidence.add(offset, alert);
    }
  }

  void onCommandWritten() {
    evidence.expire();
  }

  void add(Batch batch, Command.Sent sent) {
    Map<byte[], List<Mark>> byRow = new TreeMap<>(Arrays::compareUnsigned);
    boolean hasNewPeriod = false;
    for (Mark mark : sent.marks()) {
      for (Period period : Period.meeting(PERIOD_BITS, mark.firstMs(), mark.lastMs())) {
        hasNewPeriod |= periods.add(period.number());
        if (lastPeriods.getOrDefault(mark.relevance(), Long.MIN_VALUE) < period.number()) {
          lastPeriods.put(mark.relevance(), period.number());
          hasNewPeriod = true;
        }
        byRow
            .computeIfAbsent(rowOf(period, mark), unused -> new ArrayList<>())
            .add(mark.within(period.firstMs(), period.lastMs()));
      }
    }
    byRow.forEach(
        (row, marks) -> addToRow(batch, row, new Block(sent.beat(), false, List.of(), marks)));
    if (hasNewPeriod) {
      savePeriods(batch);
    }
  }

  /** A value has the latest beat, and then each mark's distance from the last and its length. */
  private void addToRow(Batch batch, byte[] row, Block more) {
    Block before = read(row);
    ByteWriter value = new ByteWriter();
    value.writeSignedLong(before.size() == 0 ? more.beat() : Math.max(before.beat(), more.beat()));
    long lastMs = Period.at(PERIOD_BITS, more.marks().get(0).firstMs()).firstMs();
    for (Mark mark :
        Mark.joined(Stream.concat(before.marks().stream(), more.marks().stream()).toList())) {
      value.writeVarLong(mark.firstMs() - lastMs);
      value.writeVarLong(mark.lastMs() - mark.firstMs());
      lastMs = mark.lastMs();
    }
    batch.put(MARKS, row, value.toByteArray());
    for (Mark mark : more.marks()) {
      for (Period period : Period.meeting(Period.SHORT_BITS, mark.firstMs(), mark.lastMs())) {
        onWritten.accept(new SentLog.Shelf(period, mark.site()), unwrap(row, more));
      }
    }
  }

  private Block read(byte[] row) {
    byte[] value = store.get(MARKS, row);
    return value == null ? Block.EMPTY : decode(row, value);
  }

  static Block decode(byte[] row, byte[] value) {
    long lastMs = Rows.number(Arrays.copyOf(row, Long.BYTES), 1) << PERIOD_BITS;
    ByteReader name = new ByteReader(row, Long.BYTES);
    String site = name.readString();
    name.readByte();
    String key = name.readKey();
    Relevance relevance = new Relevance(name.readLong(), name.readVarInt());
    ByteReader in = new ByteReader(value);
    Block block = Block.growing(in.readSignedLong(), false);
    while (in.hasMore()) {
      long firstMs = lastMs + in.readVarLong();
      lastMs = firstMs + in.readVarLong();
      block.marks().add(new Mark(relevance, key, site, firstMs, lastMs));
    }
    return block;
  }

  void expire(Batch batch, long beforeMs) {
    long firstKept = beforeMs >> PERIOD_BITS;
    if (!periods.headSet(firstKept).isEmpty()) {
      batch.deleteRange(MARKS, Rows.of(periods.first()), Rows.of(firstKept));
      periods.headSet(firstKept).clear();
      lastPeriods.values().removeIf(period -> period < firstKept);
      savePeriods(batch);
    }
  }

  private void savePeriods(Batch batch) {
    batch.put(STATE, PERIODS_ROW, Rows.of(periods.stream().mapToLong(it -> it).toArray()));
    ByteWriter row = new ByteWriter();
    lastPeriods.forEach(
        (relevance, period) -> {
          row.writeLong(relevance.digest());
          row.writeVarLong(relevance.gapMs());
          row.writeSignedLong(period);
        });
    batch.put(STATE, GAPS_ROW, row.toByteArray());
  }

  void add(Batch batch, Command.Known known) {
    String site = known.event().site();
    if (knownSites.add(site)) {
      batch.put(STATE, Rows.of(KNOWN_SITE + site), Rows.of(site));
    }
    String identity = new String(CommandCodec.encode(List.of(known.withoutProof())), ISO_8859_1);
    byte[] prefix = knownPrefix(site, known.lane(), known.key());
    batch.put(
        STATE,
        Rows.of(prefix, known.event().time(), KeyedHash.shared(identity)),
        CommandCodec.encode(List.of(known)));
  }

  /** Forgets the known events of all other sites, which can report for themselves again. */
  public void retainKnownOf(Batch batch, Set<String> kept) {
    for (String site : knownSites) {
      if (!kept.contains(site)) {
        byte[] prefix = Rows.of(knownPrefix(site));
        batch.deleteRange(STATE, prefix, endOf(prefix));
        batch.delete(STATE, Rows.of(KNOWN_SITE + site));
        knownSites.remove(site);
      }
    }
  }

  private boolean isInForce() {
    return !catalog.ruleSet().catalog().level().allows(FeatureLevel.V9);
  }

  private byte[] stored(byte[] row) {
    return Objects.requireNonNullElse(store.get(STATE, row), new byte[0]);
  }

  private void scan(KeyValueStore.Table table, byte[] prefix, BiConsumer<byte[], byte[]> action) {
    store.scan(
        table,
        prefix,
        endOf(prefix),
        (row, value) -> {
          action.accept(row, value);
          return true;
        });
  }

  private static byte[] endOf(byte[] prefix) {
    byte[] end = prefix.clone();
    end[end.length - 1]++;
    return end;
  }

  private static ByteWriter prefixOf(Period period, String site) {
    ByteWriter prefix = new ByteWriter();
    prefix.writeRaw(Rows.of(period.number()), 0, Long.BYTES);
    prefix.writeString(site);
    return prefix;
  }

  private static byte[] rowOf(Period period, Mark mark) {
    ByteWriter row = prefixOf(period, mark.site());
    row.writeByte(Shards.of(mark.key()));
    row.writeKey(mark.key());
    row.writeLong(mark.relevance().digest());
    row.writeVarLong(mark.relevance().gapMs());
    return row.toByteArray();
  }

  private static String knownPrefix(String site) {
    return "known/" + site.length() + "/" + site + "/";
  }

  private static byte[] knownPrefix(String site, int lane, String key) {
    return Rows.of(
        knownPrefix(site) + Shards.of(key) + "/" + lane + "/" + key.length() + "/" + key + "/");
  }
}
