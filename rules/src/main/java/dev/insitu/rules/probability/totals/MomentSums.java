package dev.insitu.rules.probability.totals;

import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Accumulator;
import dev.insitu.rules.probability.numbers.Moments;
import dev.insitu.rules.probability.numbers.Outcomes;

/** Adds up the {@link Moments} of one total, term by term. */
final class MomentSums implements Accumulator<MomentSums> {
  private static final int CELLS = 8;

  static final CheckpointCache.Kind<MomentSums> KIND =
      new CheckpointCache.Kind<>(MomentSums.class, CELLS, MomentSums::new);

  private final Amounts events;
  private double mean;
  private double variance;
  private double skew;
  private int largest;
  private long most;
  private int terms;

  private MomentSums(Amounts events) {
    this.events = events;
  }

  Moments moments() {
    return new Moments(mean, variance, skew, largest, most, terms);
  }

  @Override
  public void addEvent(int event, WorkBudget work) {
    Outcomes term = events.outcomes(event, work);
    double termMean = 0;
    int termMost = 0;
    for (int i = 0; i < term.size(); i++) {
      termMean += term.chance(i) * term.amount(i, 0);
      termMost = Math.max(termMost, term.amount(i, 0));
    }
    for (int i = 0; i < term.size(); i++) {
      addDeviation(Math.abs(term.amount(i, 0) - termMean), term.chance(i));
    }
    addTerm(termMean, termMost, 1 - term.chance());
  }

  @Override
  public void addGroup(Group group, WorkBudget work) {
    addDeviation(1 - group.chance(), group.chance());
    addTerm(group.chance(), 1, 1 - group.chance());
  }

  private void addTerm(double termMean, int termMost, double chanceOfNothing) {
    addDeviation(termMean, chanceOfNothing);
    mean += termMean;
    most += termMost;
    terms += termMean > 0 ? 1 : 0;
    largest = Math.max(largest, termMost);
  }

  private void addDeviation(double distance, double chance) {
    variance += chance * distance * distance;
    skew += chance * distance * distance * distance;
  }

  @Override
  public MomentSums copy(WorkBudget work) {
    MomentSums copy = new MomentSums(events);
    copy.mean = mean;
    copy.variance = variance;
    copy.skew = skew;
    copy.largest = largest;
    copy.most = most;
    copy.terms = terms;
    return copy;
  }

  @Override
  public long cells() {
    return CELLS;
  }
}
