package dev.insitu.lab.field;

import dev.insitu.lab.history.History;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of a run's changes of rules. One machine writes it, and all check by it.
 *
 * @param edits in the order in which they took effect
 * @param preparations with times that count from the start
 */
record RuleEditLog(List<Edit> edits, List<History.Preparation> preparations) {
  static final RuleEditLog NONE = new RuleEditLog(List.of(), List.of());

  /** From this cluster time on a version is in force under the name, or none without a text. */
  record Edit(String name, @Nullable String text, int version, long fromMs) {}

  /** Tells the history of the versions that are partitioned by this column. */
  void enter(History history, Script script, int keyColumn) {
    for (Edit edit : edits) {
      Rule rule = edit.text() == null ? null : Script.parseRule(edit.text(), script.streams());
      if (rule != null && rule.keyColumn() == keyColumn) {
        history.ruleActivated(rule, edit.version(), edit.fromMs());
      } else {
        history.ruleDeleted(edit.name(), edit.fromMs());
      }
    }
  }
}
