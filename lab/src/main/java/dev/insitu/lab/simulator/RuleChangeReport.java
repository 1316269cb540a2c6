package dev.insitu.lab.simulator;

import dev.insitu.lab.history.History;
import dev.insitu.protocol.clock.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What became of the versions that were put in a {@link RecoveryRun}, and which rules lagged. */
public record RuleChangeReport(List<Outcome> outcomes, List<Lag> lags) {
  /** A version's preparation, and why it was refused, if it was. */
  public record Outcome(History.Preparation preparation, @Nullable String refusal) {
    private String row() {
      boolean ended = preparation.untilMs() < Time.MAX_TIME;
      String result =
          refusal != null ? "refused: " + refusal : ended ? "dropped" : "still preparing";
      return String.format(
          Locale.ROOT,
          "%6d  %-24s %7d  %11s  %s",
          Math.round(preparation.putMs() / 1e3),
          preparation.rule(),
          preparation.version(),
          ended ? preparation.untilMs() - preparation.putMs() : "-",
          preparation.activated() ? "live" : result);
    }
  }

  /** When a rule was first and last seen to lag, and by how much at most. */
  public record Lag(String rule, long firstMs, long lastMs, long mostMs) {
    Lag until(Lag later) {
      return new Lag(rule, firstMs, later.lastMs, Math.max(mostMs, later.mostMs));
    }

    private String line() {
      return String.format(
          Locale.ROOT,
          "%s lagged between seconds %d and %d, by up to %,d ms.",
          rule,
          firstMs / 1000,
          lastMs / 1000,
          mostMs);
    }
  }

  List<String> summary() {
    List<String> lines = new ArrayList<>();
    if (!outcomes.isEmpty()) {
      lines.add("second  rule                     version  prepared ms  outcome");
      outcomes.forEach(outcome -> lines.add(outcome.row()));
    }
    lags.forEach(lag -> lines.add(lag.line()));
    if (lags.isEmpty()) {
      lines.add("No rule lagged.");
    }
    return lines;
  }
}
