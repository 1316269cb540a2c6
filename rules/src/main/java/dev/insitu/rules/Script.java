package dev.insitu.rules;

import dev.insitu.rules.syntax.ScriptReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** What one rules file declares. The streams have no hidden columns. */
public record Script(
    List<Schema> streams, List<Rule> rules, List<String> lists, List<TableSchema> tables) {
  /** A script that declares the lists that its rules name, and what they need of their tables. */
  public Script(List<Schema> streams, List<Rule> rules) {
    this(streams, rules, listsOf(rules), tablesOf(rules));
  }

  private static List<String> listsOf(List<Rule> rules) {
    List<TableSchema> tables = tablesOf(rules);
    return rules.stream()
        .flatMap(rule -> rule.namedLists().stream())
        .distinct()
        .filter(list -> TableSchema.named(list, tables).isEmpty())
        .toList();
  }

  private static List<TableSchema> tablesOf(List<Rule> rules) {
    return TableSchema.merged(rules.stream().flatMap(rule -> rule.tables().stream()));
  }

  /** The same declarations, with other rules. */
  public Script with(List<Rule> others) {
    return new Script(streams, others, lists, tables);
  }

  /** The same script, whose rules have no THEN. */
  public Script withoutActions() {
    return with(
        rules.stream()
            .map(
                rule ->
                    rule.action().isEmpty()
                        ? rule
                        : rule.withoutAction(ScriptReader.withoutAction(rule.text())))
            .toList());
  }

  /** The statements that a cluster is founded on, besides the streams. */
  public List<String> foundingTexts() {
    return Stream.concat(tables.stream().map(TableSchema::text), rules.stream().map(Rule::text))
        .toList();
  }

  /**
   * Parses CREATE STREAM, CREATE LIST, CREATE TABLE and CREATE RULE statements, or throws a {@link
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
      List<Schema> sources = parseRule(rule.text(), widened, tables).stream().sources();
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
   * given streams, or throws a {@link RuleException}. The streams must have the hidden columns of
   * its lookups.
   */
  public static Rule parseRule(String text, List<Schema> streams) {
    return parseRule(text, streams, List.of());
  }

  /** The same for a rule whose lookups may be new to its streams. */
  public static Rule parseRule(String text, List<Schema> streams, List<TableSchema> tables) {
    if (AllEvents.isText(text)) {
      return AllEvents.parse(text, rest -> parseRule(rest, streams, tables));
    }
    String plain = Shadow.plainText(text);
    Rule rule = ScriptReader.rule(plain, streams, null, tables);
    return plain.length() == text.length() ? rule : Shadow.of(rule);
  }

  /** The same for a text from a user, which is no shadow and may test only these lists. */
  public static Rule parseWritten(
      String text, List<Schema> streams, Collection<String> lists, List<TableSchema> tables) {
    return ScriptReader.rule(text, streams, lists, tables);
  }

  /** Parses one CREATE TABLE, or throws a {@link RuleException}. */
  public static TableSchema parseTable(String text) {
    return ScriptReader.table(text);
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
    return functionsOfLevel15(Shadow.plainText(rule.text()));
  }

  /** The same for one CREATE RULE that has yet to be checked. */
  public static List<String> functionsOfLevel15(String text) {
    return ScriptReader.functionsOfLevel15(text);
  }

  /** Whether a rule could name a list so. */
  public static boolean isListName(String name) {
    return ScriptReader.isListName(name);
  }
}
