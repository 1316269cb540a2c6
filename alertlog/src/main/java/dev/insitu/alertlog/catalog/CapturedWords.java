package dev.insitu.alertlog.catalog;

import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a new column from changing what a rule means. Nodes read a rule's text against the latest
 * streams, and few words are reserved, so a column named NULL would capture an {@code ELSE NULL}.
 */
public final class CapturedWords {
  private CapturedWords() {}

  /** Why the stream can't gain the wanted columns while these rules are held, unless it can. */
  public static Optional<String> refusal(HeldRules held, List<Schema> streams, Schema wanted) {
    Schema old = Schema.named(wanted.name(), streams).orElse(wanted);
    List<String> added =
        wanted.columns().stream()
            .map(Schema.Column::name)
            .filter(name -> old.indexOf(name) < 0)
            .toList();
    List<Schema> wider =
        streams.stream()
            .map(it -> it.equals(old) ? SchemaEvolution.widen(old, wanted) : it)
            .toList();
    return held.all().stream()
        .flatMap(
            it ->
                Stream.concat(
                    Stream.of(it.rule()),
                    Stream.ofNullable(it.kept()).map(HeldRules.Kept::selection)))
        .filter(
            rule ->
                rule.stream().reads(old.name()) && added.stream().anyMatch(rule.text()::contains))
        .filter(rule -> !meansTheSame(rule.text(), streams, wider))
        .findFirst()
        .map(
            rule ->
                "the name of a new column (%s) would change the meaning of rule %s"
                    .formatted(String.join(", ", added), Shadow.plainName(rule.name())));
  }

  private static boolean meansTheSame(String text, List<Schema> streams, List<Schema> wider) {
    Rule before = Script.parseRule(text, streams);
    try {
      Rule after = Script.parseRule(text, wider);
      return before.body().equals(after.body()) && before.key().equals(after.key());
    } catch (RuleException unreadable) {
      return false;
    }
  }
}
