package dev.insitu.rules;

import dev.insitu.rules.syntax.ScriptReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The streams, rules and lists of one rules file. The streams have no hidden columns. */
public record Script(List<Schema> streams, List<Rule> rules, List<String> lists) {
  /** A script that declares the lists that its rules name. */
  public Script(List<Schema> streams, List<Rule> rules) {
    this(
        streams,
        rules,
        rules.stream().flatMap(rule -> rule.namedLists().stream()).distinct().toList());
  }

  /**
   * Parses CREATE STREAM, CREATE LIST and CREATE RULE statements, or throws a {@link
   * RuleException}.
   */
  public static Script parse(String text) {
    return ScriptReader.script(text);
  }

  /**
   * The streams as a cluster that is founded on this script has them, with their hidden columns.
   */
  public List<Schema> catalogStreams() {
    List<Schema> widened = new ArrayList<>(streams);
    for (Rule rule : rules.stream().filter(it -> !it.lists().isEmpty()).toList()) {
      List<Schema> sources = parseRule(rule.text(), widened).stream().sources();
      widened.replaceAll(old -> Schema.named(old.name(), sources).orElse(old));
    }
    return List.copyOf(widened);
  }

  /** Parses one CREATE STREAM, or throws a {@link RuleException}. */
  public static Schema parseStream(String text) {
    return ScriptReader.stream(text);
  }

  /**
   * Parses one CREATE RULE, or the text of a {@link Shadow} or of {@link AllEvents}, on one of the
   * given streams, or throws a {@link RuleException}.
   */
  public static Rule parseRule(String text, List<Schema> streams) {
    if (AllEvents.isText(text)) {
      return AllEvents.parse(text, rest -> parseRule(rest, streams));
    }
    String plain = Shadow.plainText(text);
    Rule rule = ScriptReader.rule(plain, streams, null);
    return plain.length() == text.length() ? rule : Shadow.of(rule);
  }

  /** The same for a text from a user, which is no shadow and may test only these lists. */
  public static Rule parseRule(String text, List<Schema> streams, Collection<String> lists) {
    return ScriptReader.rule(text, streams, lists);
  }

  /** Reads a {@link Schema#storedText}, or throws a {@link RuleException}. */
  public static Schema parseStoredStream(String text) {
    return ScriptReader.storedStream(text);
  }

  /**
   * Throws a {@link RuleException} if statements that parse have what only stored rules may. Call
   * it for each text that a user has just written.
   */
  public static void checkWritten(String text) {
    ScriptReader.checkWritten(text);
  }

  /** The functions of a rule that nodes below feature level 15 lack. */
  public static List<String> functionsOfLevel15(Rule rule) {
    return ScriptReader.functionsOfLevel15(Shadow.plainText(rule.text()));
  }

  /** Whether a rule could name a list so. */
  public static boolean isListName(String name) {
    return ScriptReader.isListName(name);
  }
}
