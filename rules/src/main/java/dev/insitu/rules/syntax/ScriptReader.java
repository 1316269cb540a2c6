package dev.insitu.rules.syntax;

import dev.insitu.rules.Lateness;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.Rule;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import dev.insitu.rules.syntax.grammar.RulesParser;
import dev.insitu.rules.syntax.grammar.RulesParser.ActionContext;
import dev.insitu.rules.syntax.grammar.RulesParser.ArgumentsContext;
import dev.insitu.rules.syntax.grammar.RulesParser.ColumnContext;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateListContext;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateRuleContext;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateStreamContext;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateTableContext;
import dev.insitu.rules.syntax.grammar.RulesParser.DurationContext;
import dev.insitu.rules.syntax.grammar.RulesParser.HavingContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import dev.insitu.rules.syntax.grammar.RulesParser.ScriptContext;
import dev.insitu.rules.syntax.grammar.RulesParser.TestContext;
import dev.insitu.rules.syntax.grammar.RulesParser.UniqueContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Turns text into streams and checked rules. */
public final class ScriptReader {
  private static final int DEEPEST_NESTING = 50;
  private static final List<String> BUILT_IN_COLUMNS = List.of("time", "site", "seq", "saved_at");

  private ScriptReader() {}

  public static Script script(String text) {
    ScriptContext script = parser(text).script();
    Set<String> lists = new LinkedHashSet<>();
    for (CreateListContext list : script.createList()) {
      requireNew(lists, list.name(), "list");
      requireListName(list.name(), "list");
    }
    List<TableSchema> tables = new ArrayList<>();
    Set<String> taken = new HashSet<>(lists);
    for (CreateTableContext table : script.createTable()) {
      requireNew(taken, table.name(), "list or table");
      tables.add(TableReader.read(table));
    }
    List<Schema> streams = new ArrayList<>();
    Set<String> streamNames = new HashSet<>();
    for (CreateStreamContext stream : script.createStream()) {
      requireNew(streamNames, stream.name(), "stream");
      streams.add(stream(stream));
    }
    List<Rule> rules = new ArrayList<>();
    Set<String> ruleNames = new HashSet<>();
    for (CreateRuleContext rule : script.createRule()) {
      requireNew(ruleNames, rule.ruleName, "rule");
      rules.add(RuleReader.read(rule, streams, lists, tables));
    }
    return new Script(
        List.copyOf(streams), List.copyOf(rules), List.copyOf(lists), List.copyOf(tables));
  }

  static void requireListName(NameContext name, String kind) {
    if (!isListName(name.getText())) {
      throw Mistakes.at(
          name,
          "the name of a %s has at most %d characters"
              .formatted(kind, ListEntries.MOST_NAME_CHARACTERS),
          "shorten it");
    }
  }

  public static TableSchema table(String text) {
    return TableReader.read(parser(text).singleTable().createTable());
  }

  public static Schema stream(String text) {
    return stream(parser(text).singleStream().createStream());
  }

  public static Rule rule(
      String text,
      List<Schema> streams,
      @Nullable Collection<String> lists,
      List<TableSchema> tables) {
    return RuleReader.read(parser(text).singleRule().createRule(), streams, lists, tables);
  }

  /** The hidden columns are put back in their places, each after the columns that it reads. */
  public static Schema storedStream(String text) {
    List<String> lines = List.of(text.split("\n", -1));
    Schema declared = stream(lines.get(0));
    List<Schema.Column> columns = new ArrayList<>(declared.columns());
    List<TableSchema> tables = List.of();
    for (String line : lines.subList(1, lines.size())) {
      if (TableSchema.isText(line)) {
        tables = List.of(table(line));
        continue;
      }
      if (line.startsWith(Lateness.STORED)) {
        declared = declared.withLateness(storedLateness(line));
        continue;
      }
      String[] parts = line.split(" ", 2);
      TestContext test = parser(parts[parts.length - 1]).singleTest().test();
      PrimaryContext term = test.LIST() == null ? ExpressionReader.sole(test.left) : null;
      PrimaryContext lookup = term != null && LookupReader.isLookup(term) ? term : null;
      if (!parts[0].matches("[0-9]{1,9}")
          || Integer.parseInt(parts[0]) > columns.size()
          || (test.LIST() == null && lookup == null)) {
        throw Mistakes.at(test, "this is not a hidden column", "give its position and its test");
      }
      int position = Integer.parseInt(parts[0]);
      Schema before = new Schema(declared.name(), List.copyOf(columns.subList(0, position)));
      Scope scope = new Scope(before, null, tables);
      columns.add(
          position,
          lookup == null ? ListTestReader.column(test, scope) : LookupReader.column(lookup, scope));
    }
    return declared.withColumns(List.copyOf(columns));
  }

  private static Lateness storedLateness(String line) {
    try {
      return Lateness.ofStoredLine(line);
    } catch (IllegalArgumentException malformed) {
      throw Mistakes.at(parser(line).name(), "this is no lateness", "give its instants and spans");
    }
  }

  public static void checkWritten(String text) {
    ExpressionReader.termsOf(parser(text).script()).forEach(CallReader::refuseNegativeLeft);
  }

  public static List<String> functionsOfLevel15(String text) {
    CreateRuleContext rule = parser(text).singleRule().createRule();
    return Stream.of(
            ExpressionReader.termsOf(rule)
                .map(ExpressionReader::function)
                .filter(CallReader.OF_LEVEL_15::contains),
            Trees.getDescendants(rule).stream()
                .filter(it -> it instanceof TestContext test && test.ESCAPE() != null)
                .map(it -> "ESCAPE"),
            Stream.of(rule).filter(it -> it.action() != null).map(it -> "THEN"),
            Trees.getDescendants(rule).stream()
                .filter(
                    it ->
                        it instanceof ArgumentsContext call
                            ? call.stream != null
                            : it instanceof HavingContext && !rule.joined.isEmpty())
                .map(it -> "FILTER (ON ...)"))
        .flatMap(words -> words)
        .distinct()
        .toList();
  }

  public static String withoutAction(String text) {
    ActionContext action = parser(text).singleRule().createRule().action();
    return action == null
        ? text
        : text.substring(0, text.offsetByCodePoints(0, action.getStart().getStartIndex())) + ";";
  }

  public static boolean isListName(String name) {
    try {
      return name.length() <= ListEntries.MOST_NAME_CHARACTERS
          && parser(name).name().getText().equals(name);
    } catch (RuleException unfit) {
      return false;
    }
  }

  static void requireNew(Set<String> seen, NameContext name, String kind) {
    if (!seen.add(name.getText())) {
      throw Mistakes.at(
          name, "there is already a " + kind + " " + name.getText(), "rename or remove one");
    }
  }

  static RulesParser parser(String text) {
    return new BoundedParser(text);
  }

  private static Schema stream(CreateStreamContext stream) {
    List<Schema.Column> columns = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (ColumnContext column : stream.column()) {
      String name = column.name().getText();
      if (BUILT_IN_COLUMNS.contains(name.toLowerCase(Locale.ROOT))) {
        throw Mistakes.at(
            column,
            "the column name " + name + " is reserved",
            "every event already has " + String.join(", ", BUILT_IN_COLUMNS));
      }
      requireNew(names, column.name(), "column");
      columns.add(column(column));
    }
    Schema plain =
        new Schema(stream.name().getText(), List.copyOf(columns))
            .withLateness(lateness(stream.late));
    return stream.unique() == null ? plain : plain.withUnique(unique(stream.unique(), plain));
  }

  static Schema.Column column(ColumnContext column) {
    Schema.Column typed =
        column.DECIMAL() == null
            ? new Schema.Column(column.name().getText(), type(column))
            : decimal(column);
    return typed.withFallback(fallback(column, typed));
  }

  private static Lateness lateness(@Nullable DurationContext duration) {
    if (duration == null) {
      return Lateness.USUAL;
    }
    long lateMs = Literals.milliseconds(duration);
    if (lateMs < Lateness.USUAL_MS) {
      throw Mistakes.at(
          duration, "every stream takes events that are an hour late", "use at least 1 HOUR");
    } else if (lateMs > Lateness.LONGEST_MS) {
      throw Mistakes.at(
          duration,
          "sites can't wait that long for an event",
          "use at most " + Lateness.text(Lateness.LONGEST_MS));
    }
    return Lateness.of(lateMs);
  }

  private static List<String> unique(UniqueContext clause, Schema stream) {
    Set<String> names = new LinkedHashSet<>();
    for (NameContext name : clause.name()) {
      String text = name.getText();
      if (stream.indexOf(text) < 0) {
        throw Mistakes.at(
            name,
            "the stream declares no column " + text,
            "UNIQUE names declared columns, and times are compared without it");
      } else if (!stream.columns().get(stream.indexOf(text)).canIdentify()) {
        throw Mistakes.at(
            name,
            "the column " + text + " can't identify a record",
            "name columns that are neither UNCERTAIN nor NULL");
      } else if (!names.add(text)) {
        throw Mistakes.at(name, "UNIQUE names " + text + " twice", "remove one");
      }
    }
    return List.copyOf(names);
  }

  private static Schema.Column decimal(ColumnContext column) {
    long precision = Literals.wholeNumber(column.precision);
    long scale = column.scale == null ? 0 : Literals.wholeNumber(column.scale);
    if (precision < 1 || precision > Schema.Column.MOST_DIGITS || scale < 0 || scale > precision) {
      throw Mistakes.at(
          column.precision,
          "a DECIMAL has 1 to " + Schema.Column.MOST_DIGITS + " digits",
          "give all digits, and then those after the point: DECIMAL(5, 2) holds up to 999.99");
    }
    return new Schema.Column(
        column.name().getText(), Schema.Type.DECIMAL, null, (int) precision, (int) scale);
  }

  private static @Nullable Value fallback(ColumnContext column, Schema.Column typed) {
    if (column.DEFAULT() == null) {
      return column.NULL() != null && column.NOT() == null ? Value.ABSENT : null;
    }
    if (typed.type() == Schema.Type.UNCERTAIN_BOOLEAN) {
      return new Value.Chance(defaultChance(column));
    }
    if (typed.type() == Schema.Type.BOOLEAN || typed.type() == Schema.Type.DECIMAL) {
      String text = column.getChild(column.getChildCount() - 1).getText();
      return typed.parse(text).orElseThrow(() -> wrongDefault(column, "use " + typed.expected()));
    }
    boolean wantsText = column.TEXT() != null;
    if (column.literal() == null || wantsText != (column.literal().STRING() != null)) {
      throw wrongDefault(
          column, wantsText ? "use text, in single quotes" : "use a whole number, without quotes");
    }
    return wantsText
        ? Literals.value(column.literal())
        : new Value.Int(Literals.wholeNumber(column.literal()));
  }

  private static RuleException wrongDefault(ColumnContext column, String hint) {
    return Mistakes.at(column.getStop(), "the default is not of the column's type", hint);
  }

  private static double defaultChance(ColumnContext column) {
    if (column.literal() == null) {
      return column.TRUE() == null ? 0 : 1;
    }
    double chance =
        column.literal().STRING() == null ? Double.parseDouble(column.literal().getText()) : -1;
    if (chance < 0 || chance > 1) {
      throw Mistakes.at(
          column.literal(),
          "the default is not a probability",
          "use TRUE, FALSE or a number from 0 to 1");
    }
    return Math.abs(chance); // -0.0 passes the test above
  }

  private static Schema.Type type(ColumnContext column) {
    boolean certain = column.UNCERTAIN() == null;
    if (column.TEXT() != null) {
      return certain ? Schema.Type.TEXT : Schema.Type.UNCERTAIN_TEXT;
    }
    if (column.INT() != null) {
      return certain ? Schema.Type.INT : Schema.Type.UNCERTAIN_INT;
    }
    return certain ? Schema.Type.BOOLEAN : Schema.Type.UNCERTAIN_BOOLEAN;
  }
}
