package dev.insitu.rules;

import dev.insitu.rules.syntax.ScriptReader;
import java.util.List;

/** The streams and rules of one rules file. */
public record Script(List<Schema> streams, List<Rule> rules) {
  /** Parses CREATE STREAM and CREATE RULE statements, or throws a {@link RuleException}. */
  public static Script parse(String text) {
    return ScriptReader.script(text);
  }

  /** Parses one CREATE STREAM, or throws a {@link RuleException}. */
  public static Schema parseStream(String text) {
    return ScriptReader.stream(text);
  }

  /** Parses one CREATE RULE on one of the given streams, or throws a {@link RuleException}. */
  public static Rule parseRule(String text, List<Schema> streams) {
    return ScriptReader.rule(text, streams);
  }
}
