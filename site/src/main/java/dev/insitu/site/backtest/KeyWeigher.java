package dev.insitu.site.backtest;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.backtest.TimeSlots;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.proto.BacktestResult;
import dev.insitu.protocol.proto.BacktestTask;
import dev.insitu.protocol.proto.KeyWeights;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.Rule;
import dev.insitu.site.store.SavedBlock;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Finds an upper bound on what each key's heaviest window weighs at this site, under each filter.
 *
 * <p>Light keys share the cells of one array, for as long as a cell stays within the allowance. Any
 * other gets a row, with its weight in each slot of time. When the rows outgrow their memory, the
 * highest hashes are left for another pass.
 */
final class KeyWeigher implements Pass.Collector {

  private static final int MOST_CELLS = 1 << 18;

  /** An array's header, and its place in the map. */
  private static final int ROW_OVERHEAD_BYTES = 40;

  private final BacktestTask task;
  private final Evaluator evaluator;
  private final Filter[] filters;
  private final double heavyWeight;

  /** By filter, what an event weighs that counts in full, less its rounding. */
  private final double[] wholeWeights;

  private final double[][] blockWeights;
  private final double allowance;
  private final int cells;
  private final TimeSlots slots;
  private final long mostRows;
  private final Int2ObjectOpenHashMap<float[]> rows = new Int2ObjectOpenHashMap<>();
  private final float[] shared;

  /**
   * Digests of some values that a distinct count has counted in full, each with its key and slot.
   */
  private final long[] counted;

  private final double[] weights;
  private int untilHash;
  private long relevantEvents;
  private long heavyEvents;

  KeyWeigher(Rule rule, BacktestTask task, long mostEvents, long memoryBytes) {

    this.task = task;
    evaluator = Evaluator.of(rule);
    filters = Filter.of(rule).stream().limit(task.getWeigh().getFilters()).toArray(Filter[]::new);
    boolean countsSites = filters[0].mostAtOneSite() < Double.POSITIVE_INFINITY;
    heavyWeight =
        countsSites ? Double.POSITIVE_INFINITY : LaneRule.HEAVY / task.getWeigh().getLiveShare();
    wholeWeights =
        Stream.of(filters).mapToDouble(it -> it.heaviest() * (1 - Rule.TOLERANCE)).toArray();
    blockWeights = new double[filters.length][MOST_ROWS];
    allowance = task.getWeigh().getAllowance();
    cells = (int) Math.min(MOST_CELLS, Long.highestOneBit(mostEvents / 8 + 1));
    counted = new long[cells];
    slots = TimeSlots.of(task, rule.withinMs());
    mostRows =
        Math.max(
            1,
            memoryBytes
                / (ROW_OVERHEAD_BYTES + (long) Float.BYTES * slots.count() * filters.length));
    shared = new float[cells * filters.length];
    weights = new double[filters.length];
    untilHash = task.getUntilHash();
  }

  @Override
  public void add(HeldEvents.Block block, long keyed, int[] hashes) {
    long relevant = evaluator.relevant(block.events(), keyed);
    relevantEvents += Long.bitCount(relevant);
    for (int filter = 0; filter < filters.length; filter++) {
      filters[filter].weigh(block.events(), relevant, blockWeights[filter]);
    }
    for (int event = first(relevant); event < MOST_ROWS; event = next(relevant, event)) {
      heavyEvents += blockWeights[0][event] > heavyWeight ? 1 : 0;
      if (hashes[event] >= task.getFromHash() && hashes[event] < untilHash) {
        addEvent(block.events(), event, hashes[event]);
      }
    }
  }

  private void addEvent(SavedBlock block, int event, int hash) {
    int slot = slots.slotOf(block.timeMs(event));
    for (int filter = 0; filter < filters.length; filter++) {
      double weight = blockWeights[filter][event];
      weights[filter] =
          weight >= wholeWeights[filter] && isRepeat(filter, block.event(event), hash, slot)
              ? 0
              : weight;
    }
    float[] row = rows.get(hash);
    if (row == null && fitsShared(hash & (cells - 1))) {
      addWeights(shared, hash & (cells - 1));
      return;
    } else if (row == null) {
      row = new float[slots.count() * filters.length];
      rows.put(hash, row);
      makeRoom();
    }
    addWeights(row, slot);
  }

  /**
   * Whether an event that counts in full adds nothing to a distinct count. It may miss that, which
   * errs upward.
   */
  private boolean isRepeat(int position, Event event, int hash, int slot) {
    Object group = filters[position].group(event);
    if (group == null) {
      return false;
    }
    long digest =
        KeyedHash.of(
            group.toString(),
            task.getSecret(),
            ((long) hash * slots.count() + slot) * filters.length + position);
    int cell = (int) (digest & (cells - 1));
    boolean isRepeat = counted[cell] == digest;
    counted[cell] = digest;
    return isRepeat;
  }

  private boolean fitsShared(int cell) {
    for (int filter = 0; filter < filters.length; filter++) {
      if (shared[cell * filters.length + filter] + weights[filter] > allowance) {
        return false;
      }
    }
    return true;
  }

  private void addWeights(float[] sums, int cell) {
    for (int filter = 0; filter < filters.length; filter++) {
      int at = cell * filters.length + filter;
      sums[at] = Math.nextUp((float) (sums[at] + weights[filter]));
    }
  }

  private void makeRoom() {
    while (rows.size() > mostRows) {
      untilHash -= Math.max(1, (untilHash - task.getFromHash()) / 8);
      rows.keySet().removeIf((int hash) -> hash >= untilHash);
    }
  }

  @Override
  public void finish(BacktestResult.Builder result) {
    int[] hashes = rows.keySet().toIntArray();
    Arrays.sort(hashes);
    ByteWriter peaks = new ByteWriter();
    int listed = 0;
    long claims = 0;
    for (; listed < hashes.length && peaks.size() < task.getMostBytes(); listed++) {
      float[] row = rows.get(hashes[listed]);
      double[] ofFirst = runs(row, 0);
      claims += claimsFor(max(ofFirst));
      peaks.writeVarLong(hashes[listed] - (listed == 0 ? 0L : hashes[listed - 1]));
      for (int filter = 0; filter < filters.length; filter++) {
        peaks.writeByte(WeightLevel.atLeast(max(filter == 0 ? ofFirst : runs(row, filter))));
      }
      if (WeightLevel.atLeast(max(ofFirst)) >= TimeSlots.DATED_LEVEL) {
        writeHeavyRuns(peaks, ofFirst);
      }
    }
    KeyWeights.Builder found =
        KeyWeights.newBuilder()
            .setPeaks(ByteString.copyFrom(peaks.toByteArray()))
            .setRelevantEvents(relevantEvents)
            .setHeavyEvents(heavyEvents)
            .setClaims(claims);
    for (int filter = 0; filter < filters.length; filter++) {
      float most = 0;
      for (int at = filter; at < shared.length; at += filters.length) {
        most = Math.max(most, shared[at]);
      }
      found.addUnlisted(most);
    }
    result.setWeights(found).setUntilHash(listed < hashes.length ? hashes[listed] : untilHash);
  }

  /** A live rule claims a key once, and again whenever its weight has doubled. */
  private int claimsFor(double peak) {
    double weight = peak * task.getWeigh().getLiveShare();
    if (weight <= task.getWeigh().getLiveAllowance()) {
      return 0;
    }
    double standards = weight / WeightLevel.weight(Lane.STANDARD_CLAIM);
    return standards < 1 ? 1 : 2 + Math.getExponent(standards);
  }

  /** A key is mostly heavy for a short while, and then only that part of its events is fetched. */
  private static void writeHeavyRuns(ByteWriter out, double[] runs) {
    double light = Math.min(max(runs), 1) / 2;
    double outside = 0;
    int first = 0;
    int last = runs.length - 1;
    while (runs[first] <= light) {
      outside = Math.max(outside, runs[first++]);
    }
    while (runs[last] <= light) {
      outside = Math.max(outside, runs[last--]);
    }
    if (2 * (last - first) >= runs.length) {
      out.writeByte(WeightLevel.NONE);
    } else {
      out.writeByte(WeightLevel.atLeast(outside));
      out.writeByte(first);
      out.writeByte(last);
    }
  }

  /** What each run of a key's row weighs. */
  private double[] runs(float[] row, int filter) {
    double[] runs = new double[slots.runs()];
    for (int run = 0; run < runs.length; run++) {
      for (int slot = run; slot < run + slots.perRun(); slot++) {
        runs[run] += row[slot * filters.length + filter];
      }
      runs[run] = Math.min(runs[run], filters[filter].mostAtOneSite());
    }
    return runs;
  }

  private static double max(double[] numbers) {
    return Arrays.stream(numbers).max().orElseThrow();
  }
}
