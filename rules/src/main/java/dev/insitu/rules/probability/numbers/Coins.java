package dev.insitu.rules.probability.numbers;

import dev.insitu.rules.WorkBudget;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * The number of heads among many unequal coins. The counts of two halves are found apart and then
 * convolved. A count of n coins has its mass within some √n values, so each level of halving costs
 * O(n), against O(n√n) for adding the coins one by one.
 */
public final class Coins {
  private static final int FEW = 64;

  /** The probability of {@code low + i} heads is {@code mass[i]}. */
  public record Heads(int low, double[] mass) {}

  private Coins() {}

  /** The probability of either of two independent things, accurate however small they are. */
  public static double either(double first, double second) {
    return first + (1 - first) * second;
  }

  public static Heads toss(double[] chances, WorkBudget work) {
    return toss(coin -> chances[coin], 0, chances.length, work);
  }

  /** It asks for each chance once, in order. */
  static Heads toss(IntToDoubleFunction chances, int from, int until, WorkBudget work) {
    if (until - from <= FEW) {
      work.charge((long) (until - from) * (until - from));
      return oneByOne(chances, from, until);
    }
    int middle = (from + until) >>> 1;
    return convolve(toss(chances, from, middle, work), toss(chances, middle, until, work), work);
  }

  private static Heads oneByOne(IntToDoubleFunction chances, int from, int until) {
    double[] mass = new double[until - from + 1];
    mass[0] = 1;
    for (int coin = from; coin < until; coin++) {
      double heads = chances.applyAsDouble(coin);
      double tails = 1 - heads;
      for (int count = coin - from + 1; count > 0; count--) {
        mass[count] = tails * mass[count] + heads * mass[count - 1];
      }
      mass[0] *= tails;
    }
    return trimmed(0, mass);
  }

  private static Heads convolve(Heads left, Heads right, WorkBudget work) {
    work.charge((long) left.mass().length * right.mass().length);
    double[] inner = right.mass();
    double[] mass = new double[left.mass().length + inner.length - 1];
    for (int i = 0; i < left.mass().length; i++) {
      double scale = left.mass()[i];
      for (int j = 0; j < inner.length; j++) {
        mass[i + j] += scale * inner[j];
      }
    }
    return trimmed(left.low() + right.low(), mass);
  }

  private static Heads trimmed(int low, double[] mass) {
    int start = 0;
    int stop = mass.length;
    while (mass[start] < Band.NEGLIGIBLE) {
      start++;
    }
    while (mass[stop - 1] < Band.NEGLIGIBLE) {
      stop--;
    }
    return new Heads(low + start, Arrays.copyOfRange(mass, start, stop));
  }
}
