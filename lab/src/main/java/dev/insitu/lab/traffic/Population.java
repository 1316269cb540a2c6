package dev.insitu.lab.traffic;

import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Who lives where. Phones are indexed home by home, so that a site can list its own; their numbers
 * are a shuffle of the indexes, so that a number gives nothing away.
 */
final class Population {
  static final long FIRST_NUMBER = 385_900_000_000L;
  static final long FIRST_CALLEE = 385_100_000_000L;

  private final long seed;
  private final int phones;
  private final int[] firstPhones;
  private final long shuffle;
  private final long unshuffle;

  Population(TrafficSpec spec) {
    seed = HashCommon.murmurHash3(spec.seed() + 1);
    phones = spec.phones();
    // A power law: of 400 sites, the busiest has about four times the mean.
    double[] sizeBefore = new double[spec.sites() + 1];
    for (int site = 0; site < spec.sites(); site++) {
      sizeBefore[site + 1] = sizeBefore[site] + StrictMath.pow(site + 1, -0.3);
    }
    firstPhones = new int[sizeBefore.length];
    for (int site = 0; site < firstPhones.length; site++) {
      firstPhones[site] = (int) Math.round(phones * sizeBefore[site] / sizeBefore[spec.sites()]);
    }
    BigInteger prime = BigInteger.valueOf((1L << 31) + (seed >>> 34)).nextProbablePrime();
    shuffle = prime.longValue();
    unshuffle = prime.modInverse(BigInteger.valueOf(phones)).longValue();
  }

  /** The first phone that lives at this site or a later one. */
  int firstPhone(int site) {
    return firstPhones[site];
  }

  /** The site at which this phone lives. */
  int homeOf(int phone) {
    int home = Arrays.binarySearch(firstPhones, phone);
    home = home < 0 ? -home - 2 : home;
    while (firstPhones[home + 1] <= phone) {
      home++; // Nobody lives there.
    }
    return home;
  }

  /** The phone's place among the numbers, from 0. */
  int rank(int phone) {
    return (int) (phone * shuffle % phones);
  }

  long number(int phone) {
    return FIRST_NUMBER + rank(phone);
  }

  int phoneWithRank(int rank) {
    return (int) (rank * unshuffle % phones);
  }

  /** The same number in [0, 1) whenever it is asked for the same phone, purpose and occasion. */
  double draw(int phone, Purpose purpose, long occasion) {
    return (hash(phone, purpose, occasion) >>> 11) * 0x1p-53;
  }

  /** As {@link #draw}, for when many numbers are needed. */
  SplittableRandom dice(int phone, Purpose purpose, long occasion) {
    return new SplittableRandom(hash(phone, purpose, occasion));
  }

  private long hash(int phone, Purpose purpose, long occasion) {
    long subject = HashCommon.murmurHash3(seed + 32L * phone + purpose.ordinal());
    return HashCommon.murmurHash3(subject + occasion);
  }

  /** Keeps the draws for different decisions independent. */
  enum Purpose {
    TALKATIVENESS,
    SCHEDULE,
    CALL_COUNT,
    CALLS,
    SCATTER,
    FRAUD,
    STORM,
    HOT,
    FLOOD,
    ROLL_CALL
  }
}
