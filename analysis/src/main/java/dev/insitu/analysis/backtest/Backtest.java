package dev.insitu.analysis.backtest;

import com.google.protobuf.ByteString;
import dev.insitu.analysis.backtest.Candidates.Candidate;
import dev.insitu.protocol.backtest.FetchedEvents;
import dev.insitu.protocol.backtest.KeyHashes;
import dev.insitu.protocol.backtest.TimeSlots;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.protocol.proto.FetchKeys;
import dev.insitu.protocol.proto.FetchedKey;
import dev.insitu.protocol.proto.KeyWeights;
import dev.insitu.protocol.proto.WeighKeys;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.syntax.Variants;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/**
 * Finds the alerts that a rule would have raised, in two steps. Each site first says what each key
 * weighs there at most. The events are then fetched of only those keys whose weights add up to a
 * hit, and are judged exactly.
 *
 * <p>Both steps go through the keys in the order of their hashes, and end where some site runs out
 * of room. They are repeated from there. So memory is bounded whatever the rule, and a backtest
 * that is stopped has the exact alerts of a random share of the keys.
 */
public final class Backtest {
  /** Beyond this, a larger sample would tell nothing new. */
  public static final int MOST_ALERTS = 100_000;

  private static final int MOST_FILTERS = 3;
  private static final int MOST_CANDIDATES = 1 << 20;

  /** What all sites together may leave unlisted of a key's weight. */
  private static final double ALLOWANCES = 0.1;

  /** The first fetch is small, so that a rule which matches too much shows that early. */
  private static final int FIRST_FETCH_BYTES = 256 << 10;

  private static final int MOST_RESULT_BYTES = 2 << 20;

  /** A fetch names one key for so many bytes that its result may have. */
  private static final int BYTES_PER_CANDIDATE = 12;

  /** What an event takes while its key is judged, over what the results may take. */
  private static final int BYTES_PER_EVENT = 64;

  /** The same for a byte of its values as they were sent. */
  private static final int BYTES_PER_SENT_BYTE = 4;

  /** The way to the sites. */
  public interface Sites {
    /**
     * Waits for the results of those that answer, and tells what share of the work is done.
     *
     * @throws CancellationException if the backtest is stopped meanwhile
     */
    Map<String, BacktestResult> ask(BacktestTask task, List<String> sites, DoubleConsumer progress);
  }

  private record Part(String site, FetchedKey fetched) {}

  private final BacktestSpec spec;
  private final Sites courier;
  private final List<String> sites;
  private final long secret;
  private final long memoryBytes;
  private final BooleanSupplier isStopped;
  private final Rule loosest;
  private final int[] columns;
  private final KeyJudge judge;
  private final int mostResultBytes;
  private final Consumer<BacktestReport> onReport;

  private List<String> heard;
  private int fetchBytes;
  private int weighedUntil;
  private int judgedUntil;
  private long oldestMs = Time.MAX_TIME;
  private long keptFromMs;
  private long events;
  private long relevantEvents;
  private long heavyEvents;
  private double claims;
  private long sentBytes;
  private volatile double progress;

  /**
   * It compiles the rule's variants, which may take seconds.
   *
   * @param secret for the {@link KeyHashes}
   * @param memoryBytes what the results of one step may take. Judging a key takes up to three times
   *     as much.
   */
  public Backtest(
      BacktestSpec spec,
      List<String> allSites,
      Sites courier,
      long secret,
      long memoryBytes,
      TableMemory tables,
      BooleanSupplier isStopped,
      ListedAlerts listed,
      Consumer<BacktestReport> onReport) {
    this.spec = spec;
    this.courier = courier;
    this.secret = secret;
    this.memoryBytes = memoryBytes;
    this.isStopped = isStopped;
    this.onReport = onReport;
    sites = allSites.stream().filter(spec.rule()::covers).toList();
    heard = sites;
    keptFromMs = spec.lost().wholeFromMs(spec.rule()::covers);
    Variants variants = Variants.of(spec.rule());
    loosest = variants.loosest();
    BitSet read = spec.columns();
    variants.dials().forEach(dial -> dial.settings().forEach(it -> read.or(it.rule().columns())));
    columns = spec.rule().key().toSend(read).stream().toArray();
    judge = new KeyJudge(spec, variants, listed, tables, isStopped);
    mostResultBytes = (int) Math.min(MOST_RESULT_BYTES, memoryBytes / Math.max(1, sites.size()));
    fetchBytes = Math.min(FIRST_FETCH_BYTES, mostResultBytes);
  }

  /** Works until all keys are judged, it has {@link #MOST_ALERTS}, or it is stopped. */
  public void run() {
    try {
      while (goesOnTo(KeyHashes.END)) {
        List<Candidate> candidates = weigh();
        while (goesOnTo(weighedUntil)) {
          onReport.accept(report());
          fetch(candidates);
          candidates.removeIf(it -> it.hash() < judgedUntil);
        }
      }
    } catch (CancellationException stopped) {
      // What was found so far stands.
    }
    onReport.accept(report());
  }

  /** From 0 to 1. Any thread may ask. */
  public double progress() {
    return progress;
  }

  private boolean goesOnTo(int untilHash) {
    return judgedUntil < untilHash && judge.alerts() < MOST_ALERTS;
  }

  /** Weighs the next keys, and returns those that may have a hit. */
  private List<Candidate> weigh() {
    int filters = Math.min(MOST_FILTERS, Filter.of(loosest).size());
    WeighKeys.Builder weigh =
        WeighKeys.newBuilder()
            .setFilters(filters)
            .setLiveAllowance(Lane.ALLOWANCES / Math.max(1, sites.size()))
            .setLiveShare(
                Math.min(
                    1, Filter.of(loosest).get(0).budget() / Filter.of(spec.rule()).get(0).budget()))
            .setAllowance(ALLOWANCES / Math.max(1, sites.size()));
    BacktestTask task = task(KeyHashes.END, mostResultBytes).setWeigh(weigh).build();
    Collection<BacktestResult> results = ask(task).values();
    weighedUntil = reachedBy(results, task);
    List<KeyWeights> weights = results.stream().map(BacktestResult::getWeights).toList();
    events = results.stream().mapToLong(BacktestResult::getEvents).sum();
    relevantEvents = weights.stream().mapToLong(KeyWeights::getRelevantEvents).sum();
    heavyEvents = weights.stream().mapToLong(KeyWeights::getHeavyEvents).sum();
    if (judgedUntil == 0) {
      claims =
          results.stream()
              .mapToDouble(
                  it -> (double) it.getWeights().getClaims() * KeyHashes.END / it.getUntilHash())
              .sum();
    }
    int most = (int) Math.min(MOST_CANDIDATES, memoryBytes / BYTES_PER_EVENT + 2);
    List<Candidate> found =
        new Candidates(weights, filters, TimeSlots.of(task, loosest.withinMs()))
            .first(most, weighedUntil);
    weighedUntil = found.size() < most ? weighedUntil : found.remove(most - 1).hash();
    return found;
  }

  /** Fetches and judges the first of these keys. */
  private void fetch(List<Candidate> candidates) {
    if (candidates.isEmpty()) {
      judgedUntil = weighedUntil;
      return;
    }
    int count = Math.min(candidates.size(), Math.max(1, fetchBytes / BYTES_PER_CANDIDATE));
    FetchKeys.Builder fetch = FetchKeys.newBuilder().setMostKeyBytes(mostResultBytes);
    ByteWriter slots = new ByteWriter();
    int lastHash = 0;
    for (Candidate candidate : candidates.subList(0, count)) {
      fetch.addHashSteps(candidate.hash() - lastHash);
      lastHash = candidate.hash();
      slots.writeByte(candidate.firstSlot());
      slots.writeByte(candidate.lastSlot());
    }
    fetch.setSlots(ByteString.copyFrom(slots.toByteArray()));
    Arrays.stream(columns)
        .forEach(column -> fetch.addColumns(spec.rule().stream().columns().get(column).name()));
    int untilHash = count < candidates.size() ? candidates.get(count).hash() : weighedUntil;
    BacktestTask task = task(untilHash, fetchBytes).setFetch(fetch).build();
    fetchBytes = Math.min(mostResultBytes, 4 * fetchBytes);
    Map<String, BacktestResult> results = ask(task);
    judgeAll(results, reachedBy(results.values(), task));
  }

  private void judgeAll(Map<String, BacktestResult> results, int untilHash) {
    NavigableMap<Integer, Map<String, List<Part>>> byHash = new TreeMap<>();
    results.forEach(
        (site, result) -> {
          for (FetchedKey fetched : result.getKeysList()) {
            String key = FetchedEvents.keyOf(fetched);
            int hash = KeyHashes.of(key, secret);
            byHash
                .computeIfAbsent(hash, unused -> new TreeMap<>())
                .computeIfAbsent(key, unused -> new ArrayList<>())
                .add(new Part(site, fetched));
          }
        });
    List<String> unheard = unheard();
    while (!byHash.isEmpty() && byHash.firstKey() < untilHash) {
      judgedUntil = byHash.firstKey();
      if (isStopped.getAsBoolean() || !goesOnTo(untilHash)) {
        throw new CancellationException();
      }
      byHash.pollFirstEntry().getValue().forEach((key, parts) -> judge(key, parts, unheard));
    }
    judgedUntil = untilHash;
  }

  private void judge(String key, List<Part> parts, List<String> unheard) {
    LongSummaryStatistics sizes =
        parts.stream().mapToLong(part -> part.fetched().getEvents().size()).summaryStatistics();
    long mostBytes = Math.max(FIRST_FETCH_BYTES, memoryBytes / BYTES_PER_SENT_BYTE);
    // A site sends a key without events if they are too many.
    if (sizes.getMin() == 0 || sizes.getSum() > mostBytes) {
      judge.skip(key);
      return;
    }
    long mostEvents = memoryBytes / BYTES_PER_EVENT;
    List<Command.Exhibit> all = new ArrayList<>();
    for (Part part : parts) {
      all.addAll(
          FetchedEvents.unpack(
              part.fetched(), part.site(), spec.rule(), columns, mostEvents + 1 - all.size()));
    }
    if (all.size() > mostEvents) {
      judge.skip(key);
      return;
    }
    all.sort(Comparator.comparingLong(exhibit -> exhibit.event().time()));
    judge.judge(key, all, unheard);
  }

  private BacktestTask.Builder task(int untilHash, int mostBytes) {
    return BacktestTask.newBuilder()
        .setRule(loosest.text())
        .setSecret(secret)
        .setFromHash(judgedUntil)
        .setUntilHash(untilHash)
        .setFirstMs(spec.firstMs())
        .setLastMs(spec.untilMs())
        .setSavedByMs(spec.asOfMs())
        .putAllLists(spec.lists())
        .setMostBytes(mostBytes);
  }

  /** A site that fails to answer once is not asked again. */
  private Map<String, BacktestResult> ask(BacktestTask task) {
    double before = ((double) weighedUntil + judgedUntil) / 2 / KeyHashes.END;
    // A step may get through fewer keys than it is given, so only half of it is shown in advance.
    double step = (task.getUntilHash() - judgedUntil) / 4.0 / KeyHashes.END;
    Map<String, BacktestResult> results =
        courier.ask(task, heard, done -> progress = before + step * done);
    heard = heard.stream().filter(results::containsKey).toList();
    for (BacktestResult result : results.values()) {
      sentBytes += task.getSerializedSize() + result.getSerializedSize();
      oldestMs = Math.min(oldestMs, result.getOldestMs());
      keptFromMs = Math.max(keptFromMs, result.getKeptFromMs());
    }
    return results;
  }

  private static int reachedBy(Collection<BacktestResult> results, BacktestTask task) {
    return results.stream()
        .mapToInt(BacktestResult::getUntilHash)
        .reduce(task.getUntilHash(), Math::min);
  }

  private List<String> unheard() {
    Set<String> answering = Set.copyOf(heard);
    List<String> silent = sites.stream().filter(site -> !answering.contains(site)).toList();
    return spec.lost().unheard(silent, spec.rule()::covers, spec.firstMs());
  }

  private BacktestReport report() {
    double share = (double) judgedUntil / KeyHashes.END;
    int removedSites = spec.lost().unheard(List.of(), spec.rule()::covers, spec.firstMs()).size();
    return new BacktestReport(
        share,
        oldestMs == Time.MAX_TIME ? spec.sinceMs() : Math.max(spec.sinceMs(), oldestMs),
        keptFromMs > spec.firstMs() ? OptionalLong.of(keptFromMs) : OptionalLong.empty(),
        sites.size() + removedSites,
        unheard(),
        events,
        judge.counts(),
        LiveCost.of(
            relevantEvents,
            claims,
            heavyEvents,
            judge.nearEvents() / share,
            judge.alerts() / share),
        sentBytes);
  }
}
