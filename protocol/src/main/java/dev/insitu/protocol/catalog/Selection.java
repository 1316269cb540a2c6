package dev.insitu.protocol.catalog;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.AllEvents;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.PartitionKey;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What sites archive for a long lane: the events that are relevant to one rule, with the columns
 * that it reads.
 */
public record Selection(Rule rule, Evaluator evaluator) {
  private static final int FEW_COLUMNS = 32;

  public static Selection of(Rule rule) {
    return new Selection(rule, Evaluator.of(isOfAll(rule) ? AllEvents.withoutColumns(rule) : rule));
  }

  /** Whether it is that of a late lane, which keeps {@link AllEvents} for any short rule. */
  public static boolean isOfAll(Rule selection) {
    return AllEvents.isText(selection.text());
  }

  /**
   * The text of a late lane's selection. It keeps what these rules read and what identifies a
   * record, and of a narrow stream all else too, for later rules and for evidence.
   */
  public static String textOfAll(List<Rule> rules) {
    Schema rows = rules.get(0).stream();
    BitSet columns = new BitSet();
    for (Rule rule : rules) {
      columns.or(rule.columns());
      rows = rule.stream().columns().size() > rows.columns().size() ? rule.stream() : rows;
    }
    for (Schema source : rows.sources()) {
      for (int column = 0; column < source.columns().size(); column++) {
        Schema.Column own = source.columns().get(column);
        if (!own.isHidden()
            && (source.version() <= FEW_COLUMNS || source.unique().contains(own.name()))) {
          columns.set(rows.join() == null ? column : rows.join().position(source.name(), column));
        }
      }
    }
    return AllEvents.textOf(rules.get(0), rows, columns);
  }

  /** Whether a rule belongs in a long lane. */
  public static boolean isNeededBy(Rule rule) {
    return rule.fromNow() || rule.withinMs() > Time.SURE_WINDOW_MS;
  }

  /** Whether what is kept for one rule surely has all events and columns that the other needs. */
  public static boolean covers(Rule kept, Rule other) {
    return covers(kept, other, FeatureLevel.NEWEST);
  }

  /** The same, as far as the builds of a feature level can prove it. */
  public static boolean covers(Rule kept, Rule other, FeatureLevel level) {
    return (level.allows(FeatureLevel.V13)
            ? Lane.dealAlike(kept, other)
            : Lane.haveSameKeys(kept, other))
        && new Projection(kept.columns()).covers(new Projection(other.columns()))
        && hasEvents(kept, other, level);
  }

  /** Whether it keeps all that the other rule needs to ask its lists anew, whatever they hold. */
  public boolean coversUnderAnyLists(Rule other) {
    Selection wanted = of(other);
    BitSet needed = other.columns();
    needed.or(wanted.onlyLookedUp());
    wanted.lookups().forEach(lookup -> needed.clear(lookup.answer()));
    boolean dependsOnLists =
        isOfAll(rule)
            ? rule.key().columns().intersects(answersOf(rule.lists(), test -> true))
            : !rule.lists().isEmpty();
    return !dependsOnLists
        && Lane.dealAlike(rule, other)
        && new Projection(rule.columns()).covers(new Projection(needed))
        && hasEvents(rule, other, FeatureLevel.NEWEST);
  }

  private static boolean hasEvents(Rule kept, Rule other, FeatureLevel level) {
    return (Relevance.predicatesOf(other.body())
            .allMatch(test -> Relevance.predicatesOf(kept.body()).anyMatch(it -> implies(test, it)))
        || (level.allows(FeatureLevel.V12) && Overlap.narrows(other, kept)));
  }

  /**
   * What is relevant to it holds every event that these empty lists may make relevant when they are
   * first filled. There is none if their entries can only excuse events.
   */
  public Optional<Selection> widenedByFilling(Collection<String> lists) {
    boolean keysChange = rule.key().columns().intersects(answersOf(lists, test -> true));
    List<Predicate> wider = testsWidenedBy(lists);
    if ((isOfAll(rule) || wider.equals(testsWidenedBy(List.of()))) && !keysChange) {
      return Optional.empty();
    }
    Rule any =
        new Rule(
            rule.name(),
            rule.stream(),
            rule.sites(),
            keysChange ? new PartitionKey(List.of()) : rule.key(),
            rule.withinMs(),
            new Rule.Pattern(wider.stream().map(test -> new Rule.Step("", test)).toList()),
            rule.threshold(),
            0,
            false,
            rule.text());
    return Optional.of(new Selection(any, Evaluator.of(any)));
  }

  /** Whether the list's first entries can only excuse events, as feature level 12 sees it. */
  public boolean outlastsFillingOf(String list) {
    return answersOf(List.of(list), test -> !test.isFlag()).isEmpty()
        && testsWidenedBy(List.of(list)).equals(testsWidenedBy(List.of()));
  }

  private List<Predicate> testsWidenedBy(Collection<String> lists) {
    BitSet answers = answersOf(lists, test -> true);
    BitSet flags = answersOf(lists, ListTest::isFlag);
    return Relevance.predicatesOf(rule.body())
        .map(test -> Narrowing.widened(Narrowing.normalized(test), answers, flags))
        .toList();
  }

  private BitSet answersOf(
      Collection<String> lists, java.util.function.Predicate<ListTest> chosen) {
    BitSet answers = new BitSet();
    lookups().stream()
        .filter(lookup -> lookup.test().readsAny(lists) && chosen.test(lookup.test()))
        .forEach(lookup -> answers.set(lookup.answer()));
    return answers;
  }

  /** Those of a block's rows that it selects. */
  public long among(EventBlock block, long rows) {
    long selected = evaluator.relevant(block, rows);
    for (int row = first(selected); row < MOST_ROWS; row = next(selected, row)) {
      selected &= rule.hasKey(block.event(row)) ? -1L : ~(1L << row);
    }
    return selected;
  }

  /** The columns that the rule looks up in lists, and reads nowhere else. */
  public BitSet onlyLookedUp() {
    BitSet columns = new BitSet();
    for (Lookup lookup : lookups()) {
      lookup
          .test()
          .withInner()
          .flatMapToInt(test -> Expressions.columns(test.operand()).stream())
          .filter(column -> !lookup.source().columns().get(column).isHidden())
          .forEach(column -> columns.set(positionOf(lookup.source(), column)));
    }
    columns.andNot(rule.columns());
    return columns;
  }

  /** The lists and tables that are read to answer anew whatever depends on these. */
  public List<String> readWith(Collection<String> lists) {
    return Stream.concat(
            lists.stream(),
            lookups().stream()
                .map(Lookup::test)
                .filter(test -> test.readsAny(lists))
                .flatMap(test -> test.lists().stream()))
        .distinct()
        .toList();
  }

  /** One of the rule's tests of a list, and the position of its answer in a row. */
  private record Lookup(Schema source, ListTest test, int answer) {}

  private List<Lookup> lookups() {
    BitSet read = rule.columns();
    List<Lookup> lookups = new ArrayList<>();
    for (Schema source : rule.stream().sources()) {
      for (int column = 0; column < source.columns().size(); column++) {
        ListTest test = source.columns().get(column).test();
        if (test != null && read.get(positionOf(source, column))) {
          lookups.add(new Lookup(source, test, positionOf(source, column)));
        }
      }
    }
    return lookups;
  }

  private int positionOf(Schema source, int column) {
    Join join = rule.stream().join();
    return join == null ? column : join.position(source.name(), column);
  }

  /** It compares each pair of simple tests at most once, and so misses some implications. */
  private static boolean implies(Predicate given, Predicate wanted) {
    if (wanted instanceof Predicate.Always || given.equals(wanted)) {
      return true;
    } else if (wanted instanceof Predicate.And both) {
      return implies(given, both.left()) && implies(given, both.right());
    } else if (given instanceof Predicate.Or either) {
      return implies(either.left(), wanted) && implies(either.right(), wanted);
    } else if (wanted instanceof Predicate.Or either) {
      return given.conjuncts().anyMatch(wanted::equals)
          || implies(given, either.left())
          || implies(given, either.right());
    } else if (given instanceof Predicate.And both) {
      return implies(both.left(), wanted) || implies(both.right(), wanted);
    } else if (given instanceof Predicate.In few && wanted instanceof Predicate.In many) {
      return few.operand().equals(many.operand()) && many.values().containsAll(few.values());
    }
    return given instanceof Predicate.Compare tight
        && wanted instanceof Predicate.Compare loose
        && Narrowing.isTighter(tight, loose);
  }
}
