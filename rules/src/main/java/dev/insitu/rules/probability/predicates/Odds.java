package dev.insitu.rules.probability.predicates;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Join;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The probability that one event satisfies a predicate, jointly with the values of its sums. */
public final class Odds {
  /** Receives one way in which the event satisfies the predicate. */
  public interface Way {
    /** The summed columns are settled in the world for the length of the call. */
    void accept(double probability, World world);
  }

  private static final int WAY_UNITS = 20;

  private final Schema stream;
  private final Set<String> sites;
  private final int[] summed;
  private final double wayUnits;
  private final Formula formula;
  private final @Nullable BlockFormula byColumns;
  private final List<OutcomeMask.Table> tables;

  /** The text columns that it reads. */
  private final int[] texts;

  /** The cost of every event with short texts, or -1 if it depends on the number of outcomes. */
  private final long fixedCost;

  public Odds(Rule rule, Predicate predicate) {
    this(rule, predicate, List.of());
  }

  public Odds(Rule rule, Predicate predicate, List<Predicate.Operand> values) {
    this(rule.stream(), rule.sites(), predicate, values);
  }

  public Odds(Schema stream, List<String> sites, Predicate predicate) {
    this(stream, sites, predicate, List.of());
  }

  public Odds(
      Schema stream, List<String> sites, Predicate predicate, List<Predicate.Operand> values) {
    this(stream, sites, predicate, values, List.of());
  }

  /** For ways in each of which all these expressions and further tests are evaluated. */
  public Odds(
      Schema stream,
      List<String> sites,
      Predicate predicate,
      List<Predicate.Operand> values,
      List<Predicate> tests) {
    this.stream = stream;
    this.wayUnits =
        WAY_UNITS
            + values.stream().mapToDouble(Expressions::units).sum()
            + Formula.TEST_UNITS
                * tests.stream().mapToDouble(test -> Clause.of(stream, test, true).tests()).sum();
    this.sites = Set.copyOf(sites);
    this.summed =
        Stream.concat(values.stream(), tests.stream().flatMap(Expressions::operands))
            .flatMapToInt(value -> Expressions.columns(value).stream())
            .distinct()
            .filter(column -> Columns.isUncertain(stream, column))
            .toArray();
    BitSet read = Columns.of(predicate);
    tests.forEach(test -> read.or(Columns.of(test)));
    values.forEach(value -> read.or(Expressions.columns(value)));
    this.texts = read.stream().filter(column -> Columns.isText(stream, column)).toArray();
    BitSet settled = new BitSet();
    IntStream.of(this.summed).forEach(settled::set);
    FormulaCompiler compiler = new FormulaCompiler(stream);
    formula = compiler.compile(Clause.of(stream, predicate, true), settled);
    byColumns = summed.length == 0 ? BlockFormula.of(formula) : null;
    tables = compiler.tables();
    double fewest = units(column -> 2);
    fixedCost = fewest == mostUnits(stream) ? (long) fewest : -1;
  }

  /** A summed value; what it adds beyond the need makes no difference. A missing one adds 0. */
  public static int amount(World world, Predicate.Operand summed, int need) {
    return (int) Numbers.amount(Expressions.evaluate(summed, world), need);
  }

  /** A test for the worlds of {@link #forEachWay}, which must settle all that it reads. */
  public Condition condition(Predicate predicate) {
    return Clause.of(stream, predicate, true).condition();
  }

  /** Above 0 whenever the predicate can hold, and 0 at a site that the rule doesn't cover. */
  public double chance(Event event) {
    return forEachWay(event, (probability, settled) -> {});
  }

  public double chance(Event event, WorkBudget work) {
    work.charge(cost(event));
    return chance(event);
  }

  /** Those of the rows whose {@link #chance} is above 0. */
  public long possible(EventBlock block, long rows) {
    if (byColumns != null) {
      return covers(block.site()) ? byColumns.possible(block, rows) : 0;
    }
    long possible = 0;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      possible |= chance(block.event(row)) > 0 ? 1L << row : 0;
    }
    return possible;
  }

  /** The {@link #chance} of each of these rows, but for rounding. */
  public void chances(EventBlock block, long rows, double[] chances) {
    BlockFormula whole = covers(block.site()) ? byColumns : null;
    for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
      chances[row] = whole == null ? chance(block.event(row)) : 1;
    }
    if (whole != null) {
      whole.multiply(block, rows, chances);
    }
  }

  private boolean covers(String site) {
    return sites.isEmpty() || sites.contains(site);
  }

  /** The cost of every event, or -1 if events differ. */
  public long fixedCost() {
    return texts.length == 0 ? fixedCost : -1;
  }

  /** The most work that reading this event takes. */
  public long cost(Event event) {
    int longest = 0;
    for (int column : texts) {
      longest = Math.max(longest, length(event.values().get(column)));
    }
    return costWithShortTexts(event) * (1 + longest / Expressions.PRICED_CHARACTERS);
  }

  private static int length(Value value) {
    if (value instanceof Value.Choice choice) {
      return choice.outcomes().stream().mapToInt(it -> length(it.value())).max().orElse(0);
    }
    return value instanceof Value.Text text ? text.text().length() : 0;
  }

  private long costWithShortTexts(Event event) {
    return fixedCost >= 0
        ? fixedCost
        : (long)
            units(
                column ->
                    event.values().get(column) instanceof Value.Choice choice
                        ? choice.outcomes().size()
                        : 2);
  }

  /** The most work that reading any event with short texts takes. */
  public double mostUnits(Schema stream) {
    IntUnaryOperator outcomes =
        column ->
            stream.columns().get(column).type() == Schema.Type.UNCERTAIN_BOOLEAN
                ? 2
                : Value.Choice.MOST_OUTCOMES;
    Join join = stream.join();
    return join == null
        ? units(outcomes)
        : join.sources().stream()
            .mapToDouble(
                source ->
                    units(
                        column ->
                            join.mayHold(source.name(), column) ? outcomes.applyAsInt(column) : 1))
            .max()
            .orElseThrow();
  }

  private double units(IntUnaryOperator outcomes) {
    double units = wayUnits + formula.units(outcomes);
    for (int column : summed) {
      units *= outcomes.applyAsInt(column);
    }
    for (OutcomeMask.Table table : tables) {
      units += table.units(outcomes);
    }
    return units;
  }

  /** Returns the total probability of the ways. */
  public double forEachWay(Event event, Way way) {
    if (!covers(event.site())) {
      return 0;
    }
    World world = new World(event, tables.size());
    return summed.length == 0 ? visit(world, 1, way) : Math.min(1, settle(world, 0, 1, way));
  }

  private double settle(World world, int next, double weight, Way way) {
    return next == summed.length
        ? visit(world, weight, way)
        : world.sumOver(summed[next], weight, share -> settle(world, next + 1, share, way));
  }

  private double visit(World world, double weight, Way way) {
    double probability = World.times(weight, formula.chance(world));
    if (probability > 0) {
      way.accept(probability, world);
    }
    return probability;
  }
}
