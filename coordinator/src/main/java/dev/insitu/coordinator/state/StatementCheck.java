package dev.insitu.coordinator.state;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.util.List;

/**
 * Finds the statements that no sound site can make. The link's codec knows nothing of streams, and
 * the shards rely on every event having passed a site's ingest.
 */
public final class StatementCheck {
  /** Steps keep an instant in 58 bits, and spans are added to it. */
  private static final long FARTHEST_MS = 1L << 55;

  /** Far more than ingest allows, so that no rounding can make a sound event fail. */
  private static final double SUM_TOLERANCE = 1e-6;

  private StatementCheck() {}

  /**
   * @param lastBeat no event can have been saved after this beat
   */
  public static boolean isSound(Statement statement, Lane lane, String site, long lastBeat) {
    if (!lane.covers(site) && statement.ofKey() != null) {
      return false;
    } else if (statement instanceof Statement.Push push) {
      return isInstant(push.timeMs())
          && push.savedBeat() <= lastBeat
          && push.savedBeat() > -FARTHEST_MS / Time.LATEST_MS
          && fitsStream(push, lane)
          && hasKey(push, lane, site);
    } else if (statement instanceof Statement.Claim claim) {
      return isBound(claim.fromMs());
    } else if (statement instanceof Statement.Limit limit) {
      return isBound(limit.fromMs()) && isBound(limit.untilMs());
    } else if (statement instanceof Statement.Lift lift) {
      return isBound(lift.fromMs()) && isBound(lift.untilMs());
    } else if (statement instanceof Statement.Release release) {
      return isBound(release.fromMs());
    } else if (statement instanceof Statement.Resend resend) {
      return isBound(resend.fromMs())
          && isBound(resend.untilMs())
          && isBound(resend.changedFromMs());
    } else if (statement instanceof Statement.Restate restate) {
      return hasInstants(restate.terms().shared())
          && restate.terms().own().stream()
              .allMatch(terms -> hasInstants(terms.claimed()) && hasInstants(terms.limit()));
    } else if (statement instanceof Statement.Allowance allowance) {
      return hasInstants(allowance.level()) && isBound(allowance.keptFromMs());
    }
    return true;
  }

  private static boolean hasInstants(Steps steps) {
    return steps.size() == 1
        || isInstant(steps.start(1)) && isInstant(steps.start(steps.size() - 1));
  }

  private static boolean isInstant(long timeMs) {
    return timeMs > -FARTHEST_MS && timeMs < FARTHEST_MS;
  }

  private static boolean isBound(long timeMs) {
    return isInstant(timeMs) || timeMs == Time.MIN_TIME || timeMs == Time.MAX_TIME;
  }

  /** A site may not yet know the stream's latest columns, so a push can have fewer. */
  private static boolean fitsStream(Statement.Push push, Lane lane) {
    List<Schema.Column> columns = lane.stream().columns();
    List<Value> values = push.values();
    if (values.size() > columns.size()
        || values.size() < push.columns().columns().length()
        || push.replaces() != null && values.size() < push.replaces().columns().length()) {
      return false;
    }
    for (int i = 0; i < values.size(); i++) {
      if (!fits(values.get(i), columns.get(i).type())) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasKey(Statement.Push push, Lane lane, String site) {
    try {
      return lane.hasKey(lane.restore(site, push.key(), push));
    } catch (IndexOutOfBoundsException | NumberFormatException unfit) {
      return false;
    }
  }

  private static boolean fits(Value value, Schema.Type type) {
    if (value instanceof Value.Choice choice) {
      return !type.isCertain() && fits(choice, type);
    }
    return value instanceof Value.Absent || isOf(value, type);
  }

  private static boolean fits(Value.Choice choice, Schema.Type type) {
    double sum = 0;
    for (Value.Outcome outcome : choice.outcomes()) {
      if (!isOf(outcome.value(), type) || !isProbability(outcome.probability())) {
        return false;
      }
      sum += outcome.probability();
    }
    return choice.outcomes().size() <= Value.Choice.MOST_OUTCOMES
        && Math.abs(sum - 1) <= SUM_TOLERANCE;
  }

  private static boolean isOf(Value value, Schema.Type type) {
    return switch (type) {
      case TEXT, UNCERTAIN_TEXT -> value instanceof Value.Text;
      case INT, UNCERTAIN_INT, BOOLEAN, DECIMAL -> value instanceof Value.Int;
      case UNCERTAIN_BOOLEAN ->
          value instanceof Value.Chance chance && isProbability(chance.probability());
    };
  }

  private static boolean isProbability(double value) {
    return value >= 0 && value <= 1 + SUM_TOLERANCE;
  }
}
