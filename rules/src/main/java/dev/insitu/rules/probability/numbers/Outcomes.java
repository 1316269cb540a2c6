package dev.insitu.rules.probability.numbers;

import java.util.Arrays;

/**
 * A reusable list of the outcomes of one random step. Each has a chance, and an amount for each of
 * some totals. They exclude each other, and with the remaining chance nothing is added.
 */
public final class Outcomes {
  private final int totals;
  private double[] chances = new double[4];
  private int[] amounts;
  private int size;

  public Outcomes(int totals) {
    this.totals = totals;
    this.amounts = new int[chances.length * totals];
  }

  public Outcomes clear() {
    size = 0;
    return this;
  }

  /** Appends an outcome whose amounts are all 0, and returns its position. */
  public int add(double chance) {
    if (size == chances.length) {
      chances = Arrays.copyOf(chances, 2 * size);
      amounts = Arrays.copyOf(amounts, 2 * size * totals);
    }
    for (int total = 0; total < totals; total++) {
      setAmount(size, total, 0);
    }
    chances[size] = chance;
    return size++;
  }

  /** Appends an outcome that adds to only one of the totals. */
  public Outcomes add(double chance, int total, int amount) {
    setAmount(add(chance), total, amount);
    return this;
  }

  public void setAmount(int outcome, int total, int amount) {
    amounts[outcome * totals + total] = amount;
  }

  public void mergeLastIfRepeated() {
    int last = (size - 1) * totals;
    if (size > 1 && Arrays.equals(amounts, last - totals, last, amounts, last, last + totals)) {
      size--;
      chances[size - 1] += chances[size];
    }
  }

  public int size() {
    return size;
  }

  public double chance(int outcome) {
    return chances[outcome];
  }

  public int amount(int outcome, int total) {
    return amounts[outcome * totals + total];
  }

  /** The chance that one of the outcomes happens. */
  public double chance() {
    double sum = 0;
    for (int outcome = 0; outcome < size; outcome++) {
      sum += chances[outcome];
    }
    return sum < 1 ? sum : 1;
  }
}
