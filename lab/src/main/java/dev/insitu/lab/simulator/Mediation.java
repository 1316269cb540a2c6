package dev.insitu.lab.simulator;

import dev.insitu.ingest.Intake;
import dev.insitu.ingest.Rejections;
import dev.insitu.ingest.RowId;
import dev.insitu.ingest.RowMarks;
import dev.insitu.ingest.RowNotes;
import dev.insitu.lab.history.History;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.Site;
import dev.insitu.site.ids.IdLimits;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each event of an {@link Ordeal} an id, and delivers many of them twice: within a batch, in
 * batches that are in flight together, and much later. A row brings its id as a file's does. Once
 * its stream has UNIQUE, many rely on that alone, and some of those come again with other values.
 */
final class Mediation {
  /**
   * A record that is so near its expiry would get its whole batch refused, if a loss had taken it.
   */
  private static final long SPARE_MS = 10 * 60_000;

  private record Source(String stream, String site) {}

  /**
   * One record, with all columns that its stream will ever have.
   *
   * @param madeMs no later than when it was saved
   * @param losses how many its site had had when it was made
   * @param conflicts whether its id belongs to another record, which is saved
   */
  private record Row(
      long id, Event event, long madeMs, boolean bringsId, int losses, boolean conflicts) {}

  private final World world;
  private final SplittableRandom random;
  private final StreamChanges streamChanges;
  private final History history;
  private final LongSupplier clock;
  private final long oldestMs;
  private final Map<Source, List<Row>> made = new HashMap<>();

  /** By the time of a raise, when a receipt first showed that the site had heard of it. */
  private final Map<Source, Map<Long, Long>> shownMs = new HashMap<>();

  private final BitSet acknowledged = new BitSet();
  private int ids;

  /** The clock is the history's. In most runs it gives the sites tiny tables and short hashes. */
  Mediation(
      World world,
      SplittableRandom random,
      StreamChanges streamChanges,
      History history,
      LongSupplier clock,
      long mostLateMs) {
    this.oldestMs = mostLateMs - SPARE_MS;
    this.world = world;
    this.random = random;
    this.streamChanges = streamChanges;
    this.history = history;
    this.clock = clock;
    if (random.nextInt(4) > 0) {
      world.idLimits = new IdLimits(16 << random.nextInt(6), random.nextInt(10, 20));
    }
  }

  /** The deliveries that bring one site's new events, and repeats. */
  List<Delivery> deliver(Schema stream, List<Event> events, Supplier<Batch.Identity> keys) {
    Source source = new Source(stream.name(), events.get(0).site());
    List<Row> earlier = made.computeIfAbsent(source, unused -> new ArrayList<>());
    int losses = history.lossesAt(source.site);
    boolean needsIds = !isUnique(source) || random.nextBoolean();
    List<Row> rows = new ArrayList<>();
    for (Event event : events) {
      Event whole = streamChanges.whole(stream, event, ++ids);
      Row row = new Row(ids, whole, clock.getAsLong(), needsIds, losses, false);
      history.ids().made(stream.name(), row.id, event);
      rows.add(row);
      earlier.add(row);
    }
    List<Delivery> deliveries = new ArrayList<>();
    do {
      List<Row> some = new ArrayList<>(rows);
      for (int left = random.nextInt(3); left > 0; left--) {
        some.addAll(random.nextInt(some.size() + 1), drawRepeats(stream, earlier, losses));
      }
      deliveries.add(new Parcel(source, some, keys.get()));
    } while (random.nextInt(4) == 0);
    return deliveries;
  }

  private boolean isUnique(Source source) {
    return Objects.requireNonNull(world.sites.get(source.site)).stream()
        .filter(SiteMachine::isReady)
        .flatMap(member -> member.site().catalog().streams().stream())
        .anyMatch(stream -> stream.name().equals(source.stream) && !stream.unique().isEmpty());
  }

  /** A loss may have taken UNIQUE along, so only rows that bring their ids come again after one. */
  private List<Row> drawRepeats(Schema stream, List<Row> earlier, int losses) {
    int back = random.nextInt(random.nextBoolean() ? earlier.size() : Math.min(8, earlier.size()));
    int from = earlier.size() - 1 - back;
    return earlier.subList(from, Math.min(earlier.size(), from + random.nextInt(1, 4))).stream()
        .filter(row -> row.event.time() > clock.getAsLong() - oldestMs)
        .filter(row -> row.bringsId || row.losses == losses)
        .map(
            row ->
                !row.bringsId && acknowledged.get((int) row.id) && random.nextInt(4) == 0
                    ? withOtherValues(stream, row)
                    : row)
        .toList();
  }

  private Row withOtherValues(Schema stream, Row row) {
    List<Value> values = new ArrayList<>(row.event.values());
    boolean movesTime = random.nextBoolean();
    if (!movesTime) {
      values.set(stream.indexOf("seconds"), new Value.Int(Integer.MIN_VALUE));
    }
    Event other = new Event(row.event.time() + (movesTime ? 1 : 0), row.event.site(), values);
    return new Row(row.id, other, row.madeMs, false, row.losses, true);
  }

  private final class Parcel implements Delivery {
    private final Source source;
    private final List<Row> rows;
    private final Batch.Identity key;

    Parcel(Source source, List<Row> rows, Batch.Identity key) {
      this.source = source;
      this.rows = rows;
      this.key = key;
    }

    @Override
    public String site() {
      return source.site;
    }

    @Override
    public String stream() {
      return source.stream;
    }

    @Override
    public Batch batchAt(Site member) {
      Schema stream = streamChanges.knownTo(member, source.stream);
      @Nullable RowId[] brought = new RowId[rows.size()];
      for (int i = 0; i < brought.length; i++) {
        brought[i] = rows.get(i).bringsId ? new RowId(0, rows.get(i).id) : null;
      }
      RowNotes plain = RowNotes.NONE;
      // Where latenesses differ, a repeat may be too old, and its member tests that as a node does.
      Optional<Intake.Times> accepted =
          Schema.named(source.stream, member.catalog().streams())
              .filter(unused -> oldestMs > Time.LATEST_MS)
              .map(known -> Intake.Times.around(clock.getAsLong(), known));
      return new Batch(
              stream, key, 0, rows.stream().map(row -> cut(row, stream.version())).toList())
          .withNotes(
              new RowNotes(
                  plain.lines(),
                  RowMarks.of(rows.size(), new BitSet(), brought),
                  accepted.orElse(plain.accepted()),
                  0,
                  accepted.isPresent(),
                  true,
                  Rejections.NONE));
    }

    /** A receipt does not say which rows were new, so they are read back and found among these. */
    @Override
    public List<Event> onSaved(Site member, Receipt.Saved receipt) {
      List<Long> conflicts = new ArrayList<>();
      Set<Long> refused = refusedAsTooOld(member, receipt);
      for (int i = 0; i < rows.size(); i++) {
        if (rows.get(i).conflicts || refused.contains(i + 1L)) {
          conflicts.add(i + 1L);
        } else {
          acknowledged.set((int) rows.get(i).id);
          history.ids().acknowledged(rows.get(i).id, clock.getAsLong());
        }
      }
      Receipt.Skipped skipped = receipt.skipped();
      if (!skipped.rejected().rows().stream().map(Rejections.Row::line).toList().equals(conflicts)
          || receipt.count() + skipped.repeats() + conflicts.size() != rows.size()) {
        history.breached(
            "%s answered %s %s to %s"
                .formatted(source.site, receipt, skipped.rejected().rows(), rows));
      }
      List<Event> saved = readBack(member, receipt);
      int found = 0;
      for (Row row : rows) {
        Event next = found < saved.size() ? saved.get(found) : null;
        found += next != null && next.equals(cut(row, next.values().size())) ? 1 : 0;
      }
      if (found < receipt.count()) {
        history.breached("%s saved %s of %s".formatted(source.site, saved, rows));
      }
      return saved;
    }

    /** The lines of the rows that the site has rightly refused for their age. */
    private Set<Long> refusedAsTooOld(Site member, Receipt.Saved receipt) {
      Lateness lateness =
          Schema.named(source.stream, member.catalog().streams())
              .map(Schema::lateness)
              .orElse(Lateness.USUAL);
      Map<Long, Long> shown = shownMs.computeIfAbsent(source, unused -> new HashMap<>());
      lateness.eras().forEach(era -> shown.putIfAbsent(era.fromMs(), clock.getAsLong()));
      return receipt.skipped().rejected().rows().stream()
          .filter(row -> !row.isConflict())
          .filter(row -> isTooOld(rows.get((int) row.line() - 1), lateness, receipt.savedAtMs()))
          .map(Rejections.Row::line)
          .collect(Collectors.toSet());
    }

    /** A repeat is recognised before its age is tested, for as long as its id must be known. */
    private boolean isTooOld(Row row, Lateness lateness, long atMs) {
      boolean hasChanged = lateness.changedMs() > 0;
      long leastMs = hasChanged ? Lateness.USUAL_MS : lateness.declaredMs();
      long fromMs = hasChanged ? lateness.acceptedFromMs(atMs) : atMs - leastMs;
      boolean mustBeKnown =
          acknowledged.get((int) row.id)
              && row.losses == history.lossesAt(source.site)
              && atMs < row.madeMs + leastMs - SPARE_MS;
      long expiredMs = forgottenBeforeMs(lateness, atMs);
      return !mustBeKnown
          && row.event.time()
              < Math.max(expiredMs, Math.min(fromMs, atMs - leastMs)) + Time.CLOCKS_DIFFER_MS;
    }

    /**
     * A site that can have missed the stream's first raise has let the ids of earlier events
     * expire. It keeps those of a stream that has been late.
     */
    private long forgottenBeforeMs(Lateness lateness, long atMs) {
      List<Lateness.Era> eras = lateness.eras();
      if (eras.size() == 1 || eras.get(0).lateMs() > Lateness.USUAL_MS) {
        return Time.MIN_TIME;
      }
      long raisedMs = eras.get(1).fromMs();
      long knownMs = shownMs.getOrDefault(source, Map.of()).getOrDefault(raisedMs, atMs);
      long heardMs =
          Math.min(Math.min(atMs, knownMs), history.lateness().heardByMs(source.site, raisedMs));
      return heardMs - Lateness.USUAL_MS > raisedMs ? heardMs - Lateness.USUAL_MS : Time.MIN_TIME;
    }

    private List<Event> readBack(Site member, Receipt.Saved receipt) {
      List<Event> saved = new ArrayList<>();
      for (int before = -1; before < saved.size() && saved.size() < receipt.count(); ) {
        before = saved.size();
        member
            .read(source.stream, receipt.firstSeq() + before, receipt.count() - before)
            .events()
            .stream()
            .map(SavedEvent::event)
            .forEach(saved::add);
      }
      return saved;
    }
  }

  private static Event cut(Row row, int columns) {
    return new Event(row.event.time(), row.event.site(), row.event.values().subList(0, columns));
  }
}
