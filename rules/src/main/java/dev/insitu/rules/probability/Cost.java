package dev.insitu.rules.probability;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.List;

/** What exact evaluation costs for each event, known before any event is seen. */
public final class Cost {
  /** The most cells that the table of one window may have. */
  public static final long MOST_STATES = 1 << 24;

  private Cost() {}

  /** The number of combinations of partial totals that may have to be told apart. */
  public static double states(List<Demand> demands) {
    double states = 1;
    for (Demand demand : Demands.binding(demands)) {
      states *= demand.atLeast() + 1.0;
    }
    return states;
  }

  /** The most times that the predicate is evaluated for one event. */
  public static double worldsAnEvent(Schema stream, Predicate predicate, List<Demand> demands) {
    int[] summed = Demands.summedColumns(Demands.binding(demands));
    return Odds.settledFirst(stream, Formula.of(stream, predicate), summed).stream()
        .mapToObj(column -> stream.columns().get(column).type())
        .mapToDouble(type -> type == Schema.Type.UNCERTAIN_BOOLEAN ? 2 : Value.Choice.MOST_OUTCOMES)
        .reduce(1, (left, right) -> left * right);
  }
}
