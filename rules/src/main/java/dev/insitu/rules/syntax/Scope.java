package dev.insitu.rules.syntax;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.PrimaryContext;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * What a rule may name: its stream's columns, the site, the time, the lists and the tables. The
 * stream gains a hidden column for each new test of a list, and each new lookup. In a rule on
 * several streams, a step or an aggregate may name the columns of its own.
 */
final class Scope {

  private Schema stream;
  private final @Nullable Collection<String> lists;
  private final List<TableSchema> tables;

  /** The name of the stream of each step that names one. */
  private final Map<String, String> stepStreams = new HashMap<>();

  private String currentStep = "";

  /** Without any collection of lists, every name is taken for one. */
  Scope(Schema stream, @Nullable Collection<String> lists, List<TableSchema> tables) {
    this.tables = tables;
    this.stream = stream;
    this.lists = lists;
  }

  Schema stream() {
    return stream;
  }

  /** Takes the stream that a step's definition names, if it names one. */
  void bind(NameContext step, @Nullable NameContext source) {
    String choices = Mistakes.anyOf(stream.sources().stream().map(Schema::name).toList());
    if (source == null && stream.join() != null) {
      throw Mistakes.at(
          step,
          "step " + step.getText() + " does not name its stream",
          "write '%s ON stream AS', with %s".formatted(step.getText(), choices));
    } else if (source != null && !stream.reads(source.getText())) {
      throw Mistakes.at(
          source,
          "the rule does not read a stream " + source.getText(),
          "use " + choices + ", or add it after the rule's ON");
    } else if (source != null) {
      stepStreams.put(step.getText(), source.getText());
    }
  }

  /** From now on, a column that names no step is this one's. */
  void enter(String step) {
    currentStep = step;
  }

  /**
   * Reads an aggregate with the columns of the stream that it names. Gives that reader the test
   * that a row is of that stream.
   */
  <T> T inAggregate(PrimaryContext call, Function<Predicate, T> reader) {
    NameContext source = call.arguments().stream;
    String choices = Mistakes.anyOf(stream.sources().stream().map(Schema::name).toList());
    if (source == null && stream.join() != null) {
      throw Mistakes.at(
          call,
          Mistakes.quote(call) + " does not name its stream",
          "write FILTER (ON stream) or FILTER (ON stream WHERE ...) after it, with " + choices);
    } else if (source == null) {
      return reader.apply(new Predicate.Always());
    }
    bind(source, source);
    enter(source.getText());
    T read = reader.apply(isOf(source.getText()));
    enter("");
    return read;
  }

  /** The test that a row is of this stream. */
  Predicate isOf(String source) {
    Join join = stream.join();
    return join == null ? new Predicate.Always() : join.isOf(source);
  }

  /** The stream of a step's events. Without a step, it is that of the definition in hand. */
  private Schema sourceOf(@Nullable NameContext step, ParserRuleContext place) {
    if (stream.join() == null) {
      return stream;
    }
    String name = step == null ? currentStep : step.getText();
    if (name.isEmpty()) {
      throw Mistakes.at(
          place,
          Mistakes.quote(place) + " is no column of the key, so its stream is unknown",
          "test it in an aggregate's FILTER (ON stream WHERE ...)");
    }
    return Schema.named(stepStreams.getOrDefault(name, ""), stream.sources())
        .orElseThrow(
            () ->
                Mistakes.at(
                    place,
                    "step " + name + " is not defined, so its stream is unknown",
                    "define it, as in '%s ON %s AS TRUE'"
                        .formatted(name, stream.sources().get(0).name())));
  }

  /**
   * What one event of a step may name, with the positions that its own stream has. Outside any step
   * or aggregate, it may be of each stream.
   */
  List<Scope> ofOneEvent(@Nullable NameContext step, ParserRuleContext place) {
    return (step == null && currentStep.isEmpty()
            ? stream.sources()
            : List.of(sourceOf(step, place)))
        .stream().map(source -> new Scope(source, lists, tables)).toList();
  }

  /** Takes over the stream of {@link #ofOneEvent}, and returns where a column of it lies here. */
  int adopt(Scope one, int column) {
    Join join = stream.join();
    if (join == null) {
      stream = one.stream;
      return column;
    }
    Join wider = join.with(one.stream);
    stream = wider.rows();
    return wider.position(one.stream.name(), column);
  }

  /** Only in what a user has just written, since a stored rule must go on parsing. */
  boolean isTable(NameContext name) {
    return lists != null && TableSchema.named(name.getText(), tables).isPresent();
  }

  String list(NameContext name) {
    if (lists != null && !lists.contains(name.getText()) && !isTable(name)) {
      throw Mistakes.at(
          name,
          "there is no list " + name.getText(),
          (lists.isEmpty() ? "" : "use " + Mistakes.anyOf(lists) + ", or ")
              + "declare it: with CREATE LIST in a file, or with 'insitu lists put' on a cluster");
    }
    return name.getText();
  }

  /**
   * The table, narrowed to this column. What the stream has of it comes first, so that a rule means
   * the same where no table is known.
   */
  TableSchema field(NameContext table, NameContext column) {
    for (Schema.Column hidden : stream.columns()) {
      ListTest test = hidden.test();
      if (test != null
          && test.table() != null
          && test.list().equals(table.getText())
          && test.field().name().equals(column.getText())) {
        return test.table();
      }
    }
    TableSchema whole = TableSchema.named(table.getText(), tables).orElse(null);
    if (whole == null) {
      List<String> names = tables.stream().map(TableSchema::name).toList();
      throw Mistakes.at(
          table,
          "there is no table " + table.getText(),
          (names.isEmpty() ? "" : "use " + Mistakes.anyOf(names) + ", or ")
              + "declare it: with CREATE TABLE in a file, or with 'insitu tables create' on a cluster");
    }
    return whole
        .column(column.getText())
        .map(whole::narrowedTo)
        .orElseThrow(
            () ->
                Mistakes.at(
                    column,
                    "table " + whole.name() + " has no column " + column.getText(),
                    "use "
                        + Mistakes.anyOf(
                            whole.columns().stream().map(Schema.Column::name).toList())));
  }

  /** Those of the hidden columns that an expression reads. */
  List<ListTest> testsIn(Predicate.Operand operand) {
    return Expressions.columns(operand).stream()
        .mapToObj(column -> declaration(column).test())
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * The position of the hidden column that answers the same test, which is added if there is none.
   */
  int hiddenColumn(ParserRuleContext place, Schema.Column wanted) {
    for (int position = 0; position < stream.columns().size(); position++) {
      if (Objects.equals(wanted.test(), stream.columns().get(position).test())) {
        return position;
      }
    }
    if (stream.columns().size() - stream.version() >= Schema.MOST_HIDDEN_COLUMNS) {
      throw Mistakes.at(
              place,
              "the rules on a stream can have "
                  + Schema.MOST_HIDDEN_COLUMNS
                  + " different tests of lists and lookups",
              "test an expression and a list that another rule has tested")
          .asTooCostly();
    }
    stream = stream.with(wanted);
    return stream.columns().size() - 1;
  }

  /** The position of the named column, {@link Predicate#SITE} or {@link Predicate#TIME}. */
  int column(@Nullable NameContext step, NameContext name) {
    if (name.getText().equalsIgnoreCase("site")) {
      return Predicate.SITE;
    } else if (name.getText().equalsIgnoreCase("time")) {
      return Predicate.TIME;
    }
    Join join = stream.join();
    if (join != null && join.keyColumns().contains(name.getText())) {
      Schema any = join.sources().get(0);
      return join.position(any.name(), any.indexOf(name.getText()));
    }
    Schema source = sourceOf(step, step == null ? name : step);
    int column = source.indexOf(name.getText());
    if (column < 0 && name.NULL() != null) {
      throw Mistakes.at(
          name,
          "NULL is no value that could be compared or computed with",
          "test for a missing value with IS NULL or IS NOT NULL");
    } else if (column < 0) {
      Stream<String> declared = source.declared().columns().stream().map(Schema.Column::name);
      throw Mistakes.at(
          name,
          "stream " + source.name() + " has no column " + name.getText(),
          "use " + Mistakes.anyOf(Stream.concat(declared, Stream.of("time", "site")).toList()));
    }
    return join == null ? column : join.position(source.name(), column);
  }

  Schema.Column declaration(int column) {
    if (column >= 0) {
      return stream.columns().get(column);
    }
    return column == Predicate.SITE
        ? new Schema.Column("site", Schema.Type.TEXT)
        : new Schema.Column("time", Schema.Type.INT);
  }

  boolean isCertain(Predicate.Operand operand) {
    return Expressions.columns(operand).stream()
        .allMatch(column -> declaration(column).type().isCertain());
  }

  boolean isCertain(Predicate predicate) {
    return Expressions.operands(predicate).allMatch(this::isCertain);
  }
}
