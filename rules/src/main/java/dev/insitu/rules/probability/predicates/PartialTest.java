package dev.insitu.rules.probability.predicates;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import java.util.BitSet;
import java.util.List;

/** Tests an event of which only some columns are known. Safe for concurrent use. */
public final class PartialTest {
  private record Conjunct(BitSet columns, Odds odds) {}

  private final List<List<Conjunct>> predicates;

  /** For the events that may satisfy one of these predicates of the rule. */
  public PartialTest(Rule rule, List<Predicate> predicates) {
    this.predicates =
        predicates.stream()
            .map(
                predicate ->
                    predicate
                        .conjuncts()
                        .map(one -> new Conjunct(Columns.of(one), new Odds(rule, one)))
                        .toList())
            .toList();
  }

  /** False only if each predicate has a part that reads only known columns, and can't hold. */
  public boolean mayPass(Event event, BitSet known, WorkBudget work) {
    for (List<Conjunct> conjuncts : predicates) {
      if (mayHold(conjuncts, event, known, work)) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayHold(
      List<Conjunct> conjuncts, Event event, BitSet known, WorkBudget work) {
    for (Conjunct conjunct : conjuncts) {
      if (isAmong(conjunct.columns(), known) && conjunct.odds().chance(event, work) == 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAmong(BitSet columns, BitSet known) {
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      if (!known.get(column)) {
        return false;
      }
    }
    return true;
  }
}
