package dev.insitu.reference;

import dev.insitu.reference.Model.Bounds;
import java.util.Arrays;

/** The chance that independent coins, each with its own bias, show enough heads. */
public final class Coins {
  /** Each coin adds one count to the band, so at most this much is lost per coin. */
  private static final double NEGLIGIBLE = 1e-24;

  private Coins() {}

  public static double atLeast(long heads, double[] coins) {
    if (heads <= 0 || heads > coins.length) {
      return heads <= 0 ? 1 : 0;
    }
    return Math.min(1, distribution((int) heads, coins)[(int) heads]);
  }

  /** The chance of each number of heads up to a goal, which stands for all higher ones too. */
  static double[] distribution(int goal, double[] coins) {
    double[] exactly = new double[goal + 1];
    exactly[0] = 1;
    double reached = 0;
    int low = 0;
    int high = 0;
    for (int i = 0; i < coins.length && low <= high; i++) {
      double coin = coins[i];
      exactly[++high] = 0;
      for (int count = high; count > low; count--) {
        exactly[count] = exactly[count] * (1 - coin) + exactly[count - 1] * coin;
      }
      exactly[low] *= 1 - coin;
      if (high == goal) {
        reached += exactly[high--];
      }
      while (low <= high && exactly[low] < NEGLIGIBLE) {
        low++;
      }
      while (low <= high && exactly[high] < NEGLIGIBLE) {
        high--;
      }
    }
    Arrays.fill(exactly, 0, low, 0);
    Arrays.fill(exactly, high + 1, goal, 0);
    exactly[goal] = reached;
    return exactly;
  }

  /**
   * Bounds {@link #atLeast} in one pass. By the Berry-Esseen theorem with Shevtsova's constant
   * (2010), the count's distribution function is within 0.56 ρ / σ³ of the normal one, where σ² is
   * its variance and ρ the sum of the coins' absolute third central moments.
   */
  public static Bounds estimate(long heads, double[] coins) {
    double mean = 0;
    double variance = 0;
    double moments = 0;
    for (double coin : coins) {
      mean += coin;
      variance += coin * (1 - coin);
      moments += coin * (1 - coin) * (coin * coin + (1 - coin) * (1 - coin));
    }
    return estimate(heads, mean, variance, moments);
  }

  static Bounds estimate(long heads, double mean, double variance, double moments) {
    if (variance < 1) {
      return new Bounds(0, 1);
    }
    double deviation = Math.sqrt(variance);
    double normal = normalBelow((mean - heads + 0.5) / deviation);
    double error = 0.56 * moments / (variance * deviation) + 1e-6;
    return new Bounds(normal - error, normal + error);
  }

  /** The standard normal distribution function, from its Taylor series; good to 1e-8. */
  private static double normalBelow(double z) {
    if (Math.abs(z) > 6) {
      return z > 0 ? 1 : 0;
    }
    double sum = 0;
    double term = z;
    for (int odd = 3; sum + term != sum; odd += 2) {
      sum += term;
      term *= z * z / odd;
    }
    return 0.5 + sum * Math.exp(-z * z / 2) / Math.sqrt(2 * Math.PI);
  }
}
