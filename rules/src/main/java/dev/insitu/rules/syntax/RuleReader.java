package dev.insitu.rules.syntax;

import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.syntax.grammar.RulesParser.CreateRuleContext;
import dev.insitu.rules.syntax.grammar.RulesParser.DurationContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NameContext;
import dev.insitu.rules.syntax.grammar.RulesParser.NumberContext;
import dev.insitu.rules.syntax.grammar.RulesParser.SiteContext;
import java.time.Duration;
import java.util.List;
import org.antlr.v4.runtime.misc.Interval;

/** Checks the clauses that every rule has. */
final class RuleReader {
  private static final Duration LONGEST_WINDOW = Duration.ofHours(24);
  private static final Duration LONGEST_QUIET = Duration.ofDays(365);

  /** A thousand times the tolerance, and the precision that an alert's probability is given to. */
  private static final double LOWEST_THRESHOLD = 1e-9;

  private RuleReader() {}

  static Rule read(CreateRuleContext rule, List<Schema> streams) {
    Scope scope = new Scope(stream(rule.streamName, streams));
    BodyReader body = new BodyReader(scope);
    return new Rule(
        rule.ruleName.getText(),
        scope.stream(),
        rule.site().stream().map(RuleReader::site).distinct().toList(),
        key(rule.key, scope),
        withinMs(rule.within),
        rule.having() == null ? body.pattern(rule.pattern()) : body.having(rule.having()),
        threshold(rule.threshold),
        rule.quiet == null ? 1 : quietMs(rule.quiet),
        rule.WAIT() != null,
        text(rule));
  }

  private static Schema stream(NameContext name, List<Schema> streams) {
    for (Schema stream : streams) {
      if (stream.name().equals(name.getText())) {
        return stream;
      }
    }
    throw Mistakes.at(
        name,
        "there is no stream " + name.getText(),
        streams.isEmpty()
            ? "declare it with CREATE STREAM"
            : "use " + Mistakes.anyOf(streams.stream().map(Schema::name).toList()));
  }

  private static String site(SiteContext site) {
    return site.STRING() == null ? site.getText() : Literals.text(site.STRING());
  }

  private static int key(NameContext name, Scope scope) {
    int column = scope.column(name);
    if (column == Predicate.SITE || !scope.type(column).isCertain()) {
      throw Mistakes.at(
          name, name.getText() + " can't be a key", "partition by a declared TEXT or INT column");
    }
    return column;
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
          "use at most " + LONGEST_WINDOW.toHours() + " HOURS");
    }
    return withinMs;
  }

  private static long quietMs(DurationContext duration) {
    long quietMs = Literals.milliseconds(duration);
    if (quietMs > LONGEST_QUIET.toMillis()) {
      throw Mistakes.at(
          duration, "QUIET is over a year", "use at most " + LONGEST_QUIET.toHours() + " HOURS");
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

  private static String text(CreateRuleContext rule) {
    Interval span = Interval.of(rule.getStart().getStartIndex(), rule.getStop().getStopIndex());
    return "CREATE " + rule.getStart().getInputStream().getText(span) + ";";
  }
}
