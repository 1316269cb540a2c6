package dev.insitu.rules.syntax;

import dev.insitu.rules.Action;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Severity;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Total;
import dev.insitu.rules.syntax.grammar.RulesParser.ActionContext;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateRuleContext;
import dev.insitu.rules.syntax.grammar.RulesParser.DurationContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NumberContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SiteContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SumContext;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Checks the clauses that every rule has. */
final class RuleReader {
  private static final Duration LONGEST_WINDOW = Duration.ofDays(31);

  /** A thousand times the tolerance, and the precision that an alert's probability is given to. */
  private static final double LOWEST_THRESHOLD = 1e-9;

  private static final Duration SHORTEST_LIFE = Duration.ofSeconds(1);
  private static final Duration LONGEST_LIFE = Duration.ofDays(3650);

  private static final int MOST_KEY_PARTS = 4;

  /** A site works out an event's key several times, so that has to be cheap. */
  private static final int MOST_UNITS_A_KEY_PART = 5_000;

  private RuleReader() {}

  static Rule read(
      CreateRuleContext rule,
      List<Schema> streams,
      @Nullable Collection<String> lists,
      List<TableSchema> tables) {
    Scope scope = new Scope(JoinReader.read(rule, streams, tables), lists, tables);
    PartitionKey key = key(rule.sum(), scope);
    long withinMs = withinMs(rule.within);
    // A rule that is stored keeps its SETTLE when the lateness of its stream is lowered.
    long lateMs = lists == null ? Lateness.LONGEST_MS : scope.stream().lateMs();
    OptionalLong settleMs =
        rule.settle == null ? OptionalLong.empty() : OptionalLong.of(settleMs(rule.settle, lateMs));
    List<Total> totals = new ArrayList<>();
    Rule.Body body =
        rule.having() == null
            ? PatternReader.read(rule.pattern(), scope, settleMs)
            : HavingReader.read(rule.having(), scope, settleMs, totals::add);
    Rule read =
        new Rule(
            rule.ruleName.getText(),
            scope.stream(),
            rule.site().stream().map(RuleReader::site).distinct().toList(),
            key,
            withinMs,
            body,
            rule.threshold == null ? 1 : threshold(rule.threshold),
            rule.quiet == null ? 1 : quietMs(rule.quiet),
            rule.WAIT() != null || settleMs.isPresent(),
            "CREATE " + Mistakes.source(rule) + ";",
            List.copyOf(totals),
            rule.FROM() != null,
            Optional.ofNullable(rule.severity).map(RuleReader::severity),
            Optional.ofNullable(rule.action()).map(action -> action(action, key, scope)));

    if (rule.threshold == null) {
      requireCertain(rule, read);
    }
    return read;
  }

  private static void requireCertain(CreateRuleContext text, Rule rule) {
    for (int position : Evaluator.of(rule).columns().stream().toArray()) {
      Schema.Column column = rule.stream().columns().get(position);
      if (!column.type().isCertain()) {
        throw Mistakes.at(
            (text.having() == null ? text.pattern() : text.having()).getStop(),
            "the rule reads the uncertain " + column.name() + ", so it needs a threshold",
            "add WITH PROBABILITY >= 0.8, or another number, after this");
      }
    }
  }

  private static Severity severity(NameContext name) {
    return Severity.named(name.getText())
        .orElseThrow(
            () ->
                Mistakes.at(
                    name,
                    "there is no severity " + name.getText(),
                    "use LOW, MEDIUM, HIGH or CRITICAL"));
  }

  private static Action action(ActionContext action, PartitionKey key, Scope scope) {
    if (key.parts().size() != 1) {
      throw Mistakes.at(
          action,
          "only a key of one value can be added to a list",
          "give PARTITION BY one column or expression");
    }
    if (scope.isTable(action.name())) {
      throw Mistakes.at(action.name(), "a table's row needs values", "add the key to a list");
    }
    long most =
        action.most == null ? Action.USUAL_MOST_PER_HOUR : Literals.wholeNumber(action.most);
    if (most < 1 || most > Action.HIGHEST_MOST_PER_HOUR) {
      throw Mistakes.at(
          action.most,
          "AT MOST takes a number from 1 to " + Action.HIGHEST_MOST_PER_HOUR,
          "for a rule that adds nothing, leave THEN out");
    }
    return new Action(
        scope.list(action.name()),
        action.life == null ? OptionalLong.empty() : OptionalLong.of(lifeMs(action.life)),
        (int) most);
  }

  private static long lifeMs(DurationContext duration) {
    long lifeMs = Literals.milliseconds(duration);
    if (lifeMs < SHORTEST_LIFE.toMillis() || lifeMs > LONGEST_LIFE.toMillis()) {
      throw Mistakes.at(
          duration,
          "FOR is from 1 SECOND to " + LONGEST_LIFE.toDays() + " DAYS",
          "for an entry that never expires, leave FOR out");
    }
    return lifeMs;
  }

  private static String site(SiteContext site) {
    return site.STRING() == null ? site.getText() : Literals.text(site.STRING());
  }

  private static PartitionKey key(List<SumContext> texts, Scope scope) {
    if (texts.size() > MOST_KEY_PARTS) {
      throw Mistakes.at(
          texts.get(MOST_KEY_PARTS),
          "a key has at most " + MOST_KEY_PARTS + " parts",
          "remove some");
    }
    ExpressionReader expressions = new ExpressionReader(scope);
    return new PartitionKey(
        texts.stream().map(text -> keyPart(expressions.read(text), scope)).toList());
  }

  private static PartitionKey.Part keyPart(Typed part, Scope scope) {
    String reason = Mistakes.quote(part.place()) + " can't be a key";
    if (!scope.isCertain(part.operand())) {
      throw Mistakes.at(part.place(), reason, "partition by certain columns, such as TEXT or INT");
    } else if (Expressions.units(part.operand()) > mostUnitsOf(part)) {
      throw Mistakes.at(part.place(), reason, "use a simpler expression");
    } else if (part.kind() != Typed.Kind.NUMBER) {
      Schema.Type type = part.kind() == Typed.Kind.TEXT ? Schema.Type.TEXT : Schema.Type.BOOLEAN;
      return new PartitionKey.Part(part.operand(), type, 0);
    }
    for (int scale = 0; scale <= Schema.Column.MOST_DIGITS; scale++) {
      BigInteger unit = BigInteger.TEN.pow(scale);
      if (part.denominator().signum() > 0 && unit.mod(part.denominator()).signum() == 0) {
        Schema.Type type = scale == 0 ? Schema.Type.INT : Schema.Type.DECIMAL;
        return new PartitionKey.Part(Expressions.times(part.operand(), unit), type, scale);
      }
    }
    throw Mistakes.at(part.place(), reason, "its decimals may never end, so don't divide");
  }

  /** E164 is dear, but remembers its last results. */
  private static int mostUnitsOf(Typed part) {
    boolean readsNumber =
        ExpressionReader.termsOf(part.place())
            .map(ExpressionReader::function)
            .anyMatch("E164"::equals);
    return MOST_UNITS_A_KEY_PART * (readsNumber ? 5 : 1);
  }

  private static long withinMs(DurationContext duration) {
    long withinMs = Literals.milliseconds(duration);
    if (withinMs == 0) {
      throw Mistakes.at(duration, "a window of no length holds no event", "use a longer WITHIN");
    }
    if (withinMs > LONGEST_WINDOW.toMillis()) {
      throw Mistakes.at(
          duration,
          "the window is too long for sites to keep its events",
          "use at most " + LONGEST_WINDOW.toDays() + " DAYS");
    }
    return withinMs;
  }

  private static long settleMs(DurationContext duration, long lateMs) {
    long settleMs = Literals.milliseconds(duration);
    if (settleMs > lateMs) {
      throw Mistakes.at(
          duration,
          "no event is saved more than %s late, so there is nothing to wait longer for"
              .formatted(Lateness.words(lateMs)),
          "use at most " + Lateness.text(lateMs));
    }
    return settleMs;
  }

  private static long quietMs(DurationContext duration) {
    long quietMs = Literals.milliseconds(duration);
    if (quietMs > Rule.LONGEST_QUIET.toMillis()) {
      throw Mistakes.at(
          duration,
          "QUIET is over a year",
          "use at most " + Rule.LONGEST_QUIET.toHours() + " HOURS");
    }
    return Math.max(1, quietMs);
  }

  private static double threshold(NumberContext number) {
    double threshold = Double.parseDouble(number.getText());
    if (threshold <= 0 || threshold > 1) {
      throw Mistakes.at(
          number, "the threshold must be above 0 and at most 1", "for 80%, write 0.8");
    }
    if (threshold < LOWEST_THRESHOLD) {
      throw Mistakes.at(number, "the threshold is too small to tell from 0", "use at least 1e-9");
    }
    return threshold;
  }
}
