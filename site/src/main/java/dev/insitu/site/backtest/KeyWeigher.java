package dev.insitu.site.backtest;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.backtest.KeyHashes;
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
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * Finds an upper bound on what each key's heaviest window weighs at this site, under each filter.
 *
 * <p>Light keys share the cells of one array, for as long as a cell stays within the allowance. Any
 * other gets a row, with its weight in each slot of time. When the rows outgrow their memory, the
 * highest hashes are left for another pass.
 */
final class KeyWeigher implements Pass.Collector {
  /** The slots that a window touches are then a quarter longer than it is. */
  private static final int SLOTS_PER_WINDOW = 4;

  private static final int MOST_SLOTS = 32;
  private static final int SHARED_CELLS = 1 << 18;
  private static final int REMEMBERED_GROUPS = 1 << 18;

  /** An array's header, and its place in the map. */
  private static final int ROW_OVERHEAD_BYTES = 40;

  private final Rule rule;
  private final BacktestTask task;
  private final Evaluator evaluator;
  private final Filter[] filters;
  private final boolean countsSites;
  private final long slotMs;
  private final int slots;
  private final long mostRows;
  private final Int2ObjectOpenHashMap<float[]> rows = new Int2ObjectOpenHashMap<>();
  private final float[] shared;

  /**
   * Digests of some values that a distinct count has counted in full, each with its key and slot.
   */
  private final long[] counted = new long[REMEMBERED_GROUPS];

  private final double[] weights;
  private int untilHash;
  private long relevantEvents;
  private long heavyEvents;

  KeyWeigher(Rule rule, BacktestTask task, long memoryBytes) {
    this.rule = rule;
    this.task = task;
    evaluator = Evaluator.of(rule);
    filters = Filter.of(rule).stream().limit(task.getWeigh().getFilters()).toArray(Filter[]::new);
    countsSites = filters[0].mostAtOneSite() < Double.POSITIVE_INFINITY;
    long spanMs = task.getLastMs() - task.getFirstMs();
    slotMs = Math.max((rule.withinMs() - 1) / SLOTS_PER_WINDOW, spanMs / MOST_SLOTS) + 1;
    slots = (int) (spanMs / slotMs) + 1;
    mostRows =
        Math.max(
            1, memoryBytes / (ROW_OVERHEAD_BYTES + (long) Float.BYTES * slots * filters.length));
    shared = new float[SHARED_CELLS * filters.length];
    weights = new double[filters.length];
    untilHash = task.getUntilHash();
  }

  @Override
  public void add(long seq, Event event) {
    if (!evaluator.isRelevant(event)) {
      return;
    }
    relevantEvents++;
    for (int filter = 0; filter < filters.length; filter++) {
      weights[filter] = filters[filter].weight(event);
    }
    heavyEvents +=
        !countsSites && weights[0] * task.getWeigh().getLiveShare() > LaneRule.HEAVY ? 1 : 0;
    int hash = KeyHashes.of(rule.keyOf(event), task.getSecret());
    if (hash < task.getFromHash() || hash >= untilHash) {
      return;
    }
    int slot = (int) ((event.time() - task.getFirstMs()) / slotMs);
    for (int filter = 0; filter < filters.length; filter++) {
      weights[filter] = isRepeat(filter, event, hash, slot) ? 0 : weights[filter];
    }
    float[] row = rows.get(hash);
    if (row == null && fitsShared(hash % SHARED_CELLS)) {
      addWeights(shared, hash % SHARED_CELLS);
      return;
    } else if (row == null) {
      row = new float[slots * filters.length];
      rows.put(hash, row);
      makeRoom();
    }
    addWeights(row, slot);
  }

  /** Whether the event adds nothing to a distinct count. It may miss that, which errs upward. */
  private boolean isRepeat(int position, Event event, int hash, int slot) {
    Filter filter = filters[position];
    Object group = weights[position] >= filter.heaviest() ? filter.group(event) : null;
    if (group == null) {
      return false;
    }
    long digest =
        KeyedHash.of(
            group.toString(),
            task.getSecret(),
            ((long) hash * slots + slot) * filters.length + position);
    int cell = (int) (digest & (REMEMBERED_GROUPS - 1));
    boolean isRepeat = counted[cell] == digest;
    counted[cell] = digest;
    return isRepeat;
  }

  private boolean fitsShared(int cell) {
    for (int filter = 0; filter < filters.length; filter++) {
      if (shared[cell * filters.length + filter] + weights[filter]
          > task.getWeigh().getAllowance()) {
        return false;
      }
    }
    return true;
  }

  private void addWeights(float[] cells, int cell) {
    for (int filter = 0; filter < filters.length; filter++) {
      int at = cell * filters.length + filter;
      cells[at] = Math.nextUp((float) (cells[at] + weights[filter]));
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
      claims += claimsFor(peak(rows.get(hashes[listed]), 0));
      peaks.writeVarLong(hashes[listed] - (listed == 0 ? 0L : hashes[listed - 1]));
      for (int filter = 0; filter < filters.length; filter++) {
        peaks.writeByte(WeightLevel.atLeast(peak(rows.get(hashes[listed]), filter)));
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

  private double peak(float[] row, int filter) {
    int touched = (int) Math.min(slots, (rule.withinMs() + slotMs - 2) / slotMs + 1);
    double peak = 0;
    for (int first = 0; first + touched <= slots; first++) {
      double sum = 0;
      for (int slot = first; slot < first + touched; slot++) {
        sum += row[slot * filters.length + filter];
      }
      peak = Math.max(peak, sum);
    }
    return Math.min(peak, filters[filter].mostAtOneSite());
  }
}
