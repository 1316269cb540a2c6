package dev.insitu.lab.simulator;

import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A rule that an operator puts or deletes during a {@link RecoveryRun}.
 *
 * @param rule what is put under the name, or null to delete it
 */
public record PlannedChange(long atMs, String name, @Nullable Rule rule) {

  public static PlannedChange put(long atMs, Rule rule) {
    return new PlannedChange(atMs, rule.name(), rule);
  }

  public static PlannedChange delete(long atMs, String name) {
    return new PlannedChange(atMs, name, null);
  }

  /**
   * A fraud desk's day, at one change in each interval. In turn it adds a copy of a rule, replaces
   * the first rule, replaces the copy, replaces another rule, and deletes the copy. Each version
   * has a threshold of its own.
   */
  public static List<PlannedChange> routine(Script script, long intervalMs, long untilMs) {
    List<Rule> rules = script.rules();
    List<PlannedChange> changes = new ArrayList<>();
    for (int step = 0; (step + 1) * intervalMs < untilMs; step++) {
      long atMs = (step + 1) * intervalMs;
      int round = step / 5;
      Rule copied = rules.get(round % rules.size());
      String copy = copied.name() + "_trial";
      Rule other = rules.get(rules.size() - 1 - round % Math.max(1, rules.size() - 1));
      changes.add(
          switch (step % 5) {
            case 0, 2 -> put(atMs, variant(script, copied, copy, step));
            case 1 -> put(atMs, variant(script, rules.get(0), rules.get(0).name(), step));
            case 3 -> put(atMs, variant(script, other, other.name(), step));
            default -> delete(atMs, copy);
          });
    }
    return changes;
  }

  private static Rule variant(Script script, Rule rule, String name, int step) {
    double threshold = rule.threshold() * (0.99 - 0.01 * (step % 7));
    return Script.parseRule(
        rule.text()
            .replaceFirst("RULE " + rule.name(), "RULE " + name)
            .replaceFirst(
                "PROBABILITY >= [0-9.]+",
                String.format(Locale.ROOT, "PROBABILITY >= %.4f", threshold)),
        script.streams(),
        script.tables());
  }
}
