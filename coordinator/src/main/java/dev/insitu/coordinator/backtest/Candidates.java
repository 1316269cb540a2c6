package dev.insitu.coordinator.backtest;

import dev.insitu.protocol.backtest.KeyHashes;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.proto.KeyWeights;
import dev.insitu.rules.Rule;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Adds up the sites' weights, to find the keys that may have a hit. */
final class Candidates {
  /** So many hashes are added up at a time, in an array that stays in the processor's cache. */
  private static final int BLOCK = 1 << 16;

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

  private Candidates() {}

  /** The hashes below a bound that weigh 1 or more under every filter, in order. */
  static IntList among(List<KeyWeights> sites, int filters, int untilHash) {
    double[] unlisted = new double[filters];
    Arrays.setAll(
        unlisted, filter -> sites.stream().mapToDouble(site -> site.getUnlisted(filter)).sum());
    List<Cursor> cursors = sites.stream().map(Cursor::new).toList();
    IntList found = new IntArrayList();
    double[] sums = new double[BLOCK * filters];
    BitSet listed = new BitSet(BLOCK);
    for (int first = 0; first < untilHash; first += BLOCK) {
      for (Cursor cursor : cursors) {
        for (; cursor.hash < Math.min(untilHash, first + BLOCK); cursor.advance()) {
          int cell = (int) (cursor.hash - first);
          listed.set(cell);
          for (int filter = 0; filter < filters; filter++) {
            sums[cell * filters + filter] += WeightLevel.weight(cursor.in.readByte());
          }
        }
      }
      for (int cell = listed.nextSetBit(0); cell >= 0; cell = listed.nextSetBit(cell + 1)) {
        boolean mayHit = true;
        for (int filter = 0; filter < filters; filter++) {
          mayHit &= sums[cell * filters + filter] + unlisted[filter] >= 1 - Rule.TOLERANCE;
          sums[cell * filters + filter] = 0;
        }
        if (mayHit) {
          found.add(first + cell);
        }
      }
      listed.clear();
    }
    return found;
  }
}
