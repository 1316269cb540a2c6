package dev.insitu.analysis.backtest;

import dev.insitu.protocol.backtest.KeyHashes;
import dev.insitu.protocol.backtest.TimeSlots;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.proto.KeyWeights;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Adds up the sites' weights, to find the keys that may have a hit. */
final class Candidates {
  /** So many hashes are added up at a time, in an array that stays in the processor's cache. */
  private static final int BLOCK = 1 << 16;

  private static final double HIT = 1 - Rule.TOLERANCE;

  /** Any hit of the keys with this hash lies within these slots. */
  record Candidate(int hash, int firstSlot, int lastSlot) {}

  /** Outside these runs, a site's events weigh so much less under the first filter. */
  private record Bump(double excess, int firstRun, int lastRun) {}

  /** Reads one site's peaks in order. */
  private static final class Cursor {
    final ByteReader in;
    long hash;

    Cursor(KeyWeights weights) {
      in = new ByteReader(weights.getPeaks().toByteArray());
      advance();
    }

    void advance() {
      hash = in.hasMore() ? hash + Integer.toUnsignedLong(in.readVarInt()) : KeyHashes.END;
    }
  }

  private final int filters;
  private final TimeSlots slots;
  private final List<Cursor> cursors;
  private final double[] unlisted;

  // By a hash's place in the block.
  private final double[] sums;
  private final BitSet listed = new BitSet(BLOCK);
  private final Map<Integer, List<Bump>> bumps = new HashMap<>();

  Candidates(List<KeyWeights> sites, int filters, TimeSlots slots) {
    this.filters = filters;
    this.slots = slots;
    cursors = sites.stream().map(Cursor::new).toList();
    sums = new double[BLOCK * filters];
    unlisted = new double[filters];
    Arrays.setAll(
        unlisted, filter -> sites.stream().mapToDouble(site -> site.getUnlisted(filter)).sum());
  }

  /**
   * The first of the hashes below a bound that weigh 1 or more under every filter. Call it once.
   */
  List<Candidate> first(int count, int untilHash) {
    List<Candidate> found = new ArrayList<>();
    for (int first = 0; first < untilHash && found.size() < count; first += BLOCK) {
      for (Cursor cursor : cursors) {
        for (; cursor.hash < Math.min(untilHash, first + BLOCK); cursor.advance()) {
          add(cursor.in, (int) (cursor.hash - first));
        }
      }
      for (int cell = listed.nextSetBit(0);
          cell >= 0 && found.size() < count;
          cell = listed.nextSetBit(cell + 1)) {
        judge(first + cell, cell).ifPresent(found::add);
      }
      listed.clear();
      bumps.clear();
    }
    return found;
  }

  private void add(ByteReader in, int cell) {
    if (!listed.get(cell)) {
      listed.set(cell);
      System.arraycopy(unlisted, 0, sums, cell * filters, filters);
    }
    int level = in.readByte();
    for (int filter = 0; filter < filters; filter++) {
      sums[cell * filters + filter] += WeightLevel.weight(filter == 0 ? level : in.readByte());
    }
    int outside = level >= TimeSlots.DATED_LEVEL ? in.readByte() : WeightLevel.NONE;
    if (outside != WeightLevel.NONE) {
      double excess =
          level == WeightLevel.UNLIMITED
              ? 0
              : WeightLevel.weight(level) - WeightLevel.weight(outside);
      bumps
          .computeIfAbsent(cell, unused -> new ArrayList<>())
          .add(new Bump(excess, in.readByte(), in.readByte()));
    }
  }

  private Optional<Candidate> judge(int hash, int cell) {
    for (int filter = 0; filter < filters; filter++) {
      if (sums[cell * filters + filter] < HIT) {
        return Optional.empty();
      }
    }
    IntSummaryStatistics runs =
        IntStream.range(0, slots.runs())
            .filter(run -> weightOf(cell, run) >= HIT)
            .summaryStatistics();
    return runs.getCount() == 0
        ? Optional.empty()
        : Optional.of(new Candidate(hash, runs.getMin(), runs.getMax() + slots.perRun() - 1));
  }

  private double weightOf(int cell, int run) {
    double weight = sums[cell * filters];
    for (Bump bump : bumps.getOrDefault(cell, List.of())) {
      weight -= run < bump.firstRun() || run > bump.lastRun() ? bump.excess() : 0;
    }
    return weight;
  }
}
