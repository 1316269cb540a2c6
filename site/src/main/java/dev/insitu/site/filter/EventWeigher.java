package dev.insitu.site.filter;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.store.SavedBlock;
import dev.insitu.site.store.SavedEvent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the weight of one event under every filter of a lane. Most rules of a large rulebook
 * differ only in their numbers, so each different condition and each different total is worked out
 * once.
 */
public final class EventWeigher {
  /** What a relevant event adds to a sum besides its weight, which may be 0. */
  private static final double PRESENCE = 1e-30;

  private final List<LaneRule> conditions = new ArrayList<>();
  private final List<Filter> subjects = new ArrayList<>();

  // By the position of the rule, and by the slot of the filter.
  private final int[] conditionOf;
  private final int[] subjectOf;
  private final double[] scaleOf;
  private final double[] mostOf;

  private final int[] nameOf;

  private final IntList conditionOfSubject = new IntArrayList();
  private final Map<Object, Integer> names = new HashMap<>();
  private int nextName;

  // Of the block in hand. By condition, the rows that were tested and those that passed. By
  // subject,
  // the rows that were weighed and their weights under its filter.
  private final long[] tested;
  private final long[] passed;
  private final long[] weighed;
  private final double[][] weights;
  private final double[] heaviest = new double[MOST_ROWS];

  // By subject, what has yet to be counted toward that.
  private final long[] raisedRows;
  private final double[] raisedScale;

  private SavedBlock block = new SavedBlock("");

  /** The subjects that an earlier weigher of the lane had keep their {@link #nameOf names}. */
  public EventWeigher(List<RuleState> rules, int slots, @Nullable EventWeigher earlier) {
    nextName = earlier == null ? 0 : earlier.nextName;
    nameOf = new int[slots];
    conditionOf = new int[rules.size()];
    subjectOf = new int[slots];
    scaleOf = new double[slots];
    mostOf = new double[slots];
    Map<Object, Integer> conditionNumbers = new HashMap<>();
    Map<Object, Integer> subjectNumbers = new HashMap<>();
    for (int position = 0; position < rules.size(); position++) {
      RuleState state = rules.get(position);
      Rule.Body body = state.rule.rule().body();
      conditionOf[position] =
          numberOf(
              body instanceof Rule.Having having ? having.where() : body,
              conditionNumbers,
              conditions,
              state.rule);
      for (int i = 0; i < state.rule.filters().size(); i++) {
        Filter filter = state.rule.filters().get(i);
        int subject =
            numberOf(
                List.of(conditionOf[position], filter.subject()), subjectNumbers, subjects, filter);
        if (subject == conditionOfSubject.size()) {
          conditionOfSubject.add(conditionOf[position]);
        }
        // A sum caps each amount at its need, so the highest need errs on the safe side for all.
        if (mostAdded(filter) > mostAdded(subjects.get(subject))) {
          subjects.set(subject, filter);
        }
        subjectOf[state.firstSlot + i] = subject;
        Integer known = earlier == null ? null : earlier.names.get(filter.subject());
        nameOf[state.firstSlot + i] =
            names.computeIfAbsent(filter.subject(), unused -> known == null ? nextName++ : known);
        scaleOf[state.firstSlot + i] = state.rule.share(i) / filter.budget();
        mostOf[state.firstSlot + i] = state.mostWeight[i];
      }
    }
    tested = new long[conditions.size()];
    passed = new long[conditions.size()];
    weighed = new long[subjects.size()];
    weights = new double[subjects.size()][MOST_ROWS];
    raisedRows = new long[subjects.size()];
    raisedScale = new double[subjects.size()];
    for (RuleState state : rules) {
      for (int slot = state.firstSlot; slot < state.endSlot(); slot++) {
        scaleOf[slot] *= subjects.get(subjectOf[slot]).budget() * (1 + 1e-12);
      }
    }
  }

  private static <T> int numberOf(
      Object name, Map<Object, Integer> numbers, List<T> firsts, T item) {
    if (numbers.putIfAbsent(name, firsts.size()) == null) {
      firsts.add(item);
    }
    return Objects.requireNonNull(numbers.get(name));
  }

  private static double mostAdded(Filter filter) {
    return filter.heaviest() * filter.budget();
  }

  /** Only rows that have a key may be asked about. */
  public void take(SavedBlock next) {
    block = next;
    Arrays.fill(tested, 0);
    Arrays.fill(passed, 0);
    Arrays.fill(weighed, 0);
    Arrays.fill(raisedRows, 0);
    Arrays.fill(heaviest, 0);
  }

  /** The relevant ones among these rows. A retired rule is tested only on those that it reads. */
  public long relevant(int position, LaneRule rule, long rows) {
    long read = block.datedBefore(rule.readsUntilMs()) & ~block.datedBefore(rule.readsFromMs());
    return passing(conditionOf[position], rows & read);
  }

  private long passing(int condition, long rows) {
    long open = rows & ~tested[condition];
    if (open != 0) {
      tested[condition] |= open;
      passed[condition] |= conditions.get(condition).evaluator().relevant(block, open);
    }
    return passed[condition] & rows;
  }

  /** Works out the {@link #weight} of these relevant rows under each filter of a rule. */
  public void weigh(RuleState rule, long rows) {
    for (int slot = rule.firstSlot; slot < rule.endSlot(); slot++) {
      weigh(subjectOf[slot], rows);
    }
  }

  private void weigh(int subject, long rows) {
    long open = rows & ~weighed[subject];
    if (open != 0) {
      weighed[subject] |= open;
      subjects.get(subject).weigh(block, open, weights[subject]);
    }
  }

  /** No less than a row that has been weighed does under the filter in this slot. */
  double weight(int slot, int row) {
    return weights[subjectOf[slot]][row] * scaleOf[slot];
  }

  /**
   * Has each of these rows count toward the {@link #heaviest} with what it weighs to the rule. Of
   * the filters that share a subject and rows, only the one with the largest scale needs a pass.
   */
  public void raise(RuleState rule, long rows) {
    for (int slot = rule.firstSlot; slot < rule.endSlot() && rows != 0; slot++) {
      int subject = subjectOf[slot];
      if (raisedRows[subject] != rows) {
        raise(subject);
        raisedRows[subject] = rows;
        raisedScale[subject] = scaleOf[slot];
      } else if (raisedScale[subject] < scaleOf[slot]) {
        raisedScale[subject] = scaleOf[slot];
      }
    }
  }

  private void raise(int subject) {
    double[] own = weights[subject];
    double scale = raisedScale[subject];
    for (long left = raisedRows[subject]; left != 0; left &= left - 1) {
      int row = Long.numberOfTrailingZeros(left);
      // Weights are never negative, so their bits are in their order, and need no branch.
      long bits = Double.doubleToRawLongBits(heaviest[row]);
      long more = Double.doubleToRawLongBits(Math.abs(own[row] * scale)) - bits;
      heaviest[row] = Double.longBitsToDouble(bits + (more & ~(more >> 63)));
    }
    raisedRows[subject] = 0;
  }

  /** By row, the most that it weighs to the rules that it was raised for, until the next block. */
  public double[] heaviest() {
    for (int subject = 0; subject < raisedRows.length; subject++) {
      raise(subject);
    }
    return heaviest;
  }

  Event event(int row) {
    return block.event(row);
  }

  /** The events of one rule that are to be summed: those from an instant on. */
  public record Span(RuleState rule, long fromMs) {}

  /**
   * By slot, no less than the events of these spans weigh together. It is 0 only if none is
   * relevant, and so fits a ceiling of nothing only then. It keeps one running total for each
   * subject, from the newest event back, and each rule reads it off where its span begins.
   *
   * @param events in time order
   */
  public double[] sum(List<SavedEvent> events, List<Span> spans) {
    spans.sort(Comparator.comparingLong(span -> -span.fromMs()));
    // The subjects that are needed longest come first, so that those which are done fall off the
    // end.
    int[] needed = new int[weights.length];
    int[] neededFor = new int[spans.size()];
    boolean[] listed = new boolean[weights.length];
    for (int i = spans.size() - 1, count = 0; i >= 0; i--) {
      RuleState rule = spans.get(i).rule();
      for (int slot = rule.firstSlot; slot < rule.endSlot(); slot++) {
        if (!listed[subjectOf[slot]]) {
          listed[subjectOf[slot]] = true;
          needed[count++] = subjectOf[slot];
        }
      }
      neededFor[i] = count;
    }
    double[] totals = new double[weights.length];
    double[] sums = new double[subjectOf.length];
    Boolean[] holds = new Boolean[tested.length];
    int next = events.size() - 1;
    for (int i = 0; i < spans.size(); i++) {
      Span span = spans.get(i);
      for (; next >= 0 && events.get(next).event().time() >= span.fromMs(); next--) {
        Event event = events.get(next).event();
        Arrays.fill(holds, null);
        for (int j = 0; j < neededFor[i]; j++) {
          int condition = conditionOfSubject.getInt(needed[j]);
          if (holds[condition] == null) {
            holds[condition] = conditions.get(condition).evaluator().isRelevant(event);
          }
          totals[needed[j]] +=
              holds[condition] ? subjects.get(needed[j]).weight(event) + PRESENCE : 0;
        }
      }
      for (int slot = span.rule().firstSlot; slot < span.rule().endSlot(); slot++) {
        sums[slot] = totals[subjectOf[slot]] * scaleOf[slot] * (1 + 1e-9);
      }
    }
    return sums;
  }

  /** Nothing is worked out until it is asked for. */
  public Weights weightsOfOne() {
    return new Weights();
  }

  /** Begins with all that has been worked out for a row of the block in hand. */
  public Weights weightsOf(int row) {
    Weights known = new Weights();
    for (int condition = 0; condition < tested.length; condition++) {
      known.outcomes[condition] =
          (byte) ((tested[condition] >>> row & 1) + (passed[condition] >>> row & 1));
    }
    for (int subject = 0; subject < weighed.length; subject++) {
      if ((weighed[subject] >>> row & 1) != 0) {
        known.bySubject[subject] = weights[subject][row];
      }
    }
    return known;
  }

  /** Rules with the same number have the same tests. All are under {@link #conditions}. */
  public int conditionOf(RuleState rule) {
    return conditionOfSubject.getInt(subjectOf[rule.firstSlot]);
  }

  public int conditions() {
    return tested.length;
  }

  /**
   * The tests and weights of one event that has a key, each worked out when the first rule asks for
   * it. Every call must be given that event.
   */
  public final class Weights {
    private static final byte UNTESTED = 0;
    private static final byte FAILS = 1;
    private static final byte PASSES = 2;

    private final byte[] outcomes = new byte[tested.length];

    /** Negative until it is known. */
    private final double[] bySubject = new double[weights.length];

    private Weights() {
      Arrays.fill(bySubject, -1);
    }

    /** Whether the event passes these tests, whenever it is dated. */
    public boolean passes(int condition, Event event) {
      if (outcomes[condition] == UNTESTED) {
        outcomes[condition] =
            conditions.get(condition).evaluator().isRelevant(event) ? PASSES : FAILS;
      }
      return outcomes[condition] == PASSES;
    }

    /** The event must pass the subject's tests. */
    private double of(int subject, Event event) {
      if (bySubject[subject] < 0) {
        bySubject[subject] = subjects.get(subject).weight(event);
      }
      return bySubject[subject];
    }

    /** As {@link LaneRule#isRelevant}. */
    public boolean isRelevant(RuleState rule, Event event) {
      return rule.rule.reads(event.time()) && passes(conditionOf(rule), event);
    }

    /** No less than {@link LaneRule#weight(Event)}, for a relevant event. */
    public double bound(RuleState rule, Event event) {
      double most = 0;
      for (int slot = rule.firstSlot; slot < rule.endSlot(); slot++) {
        double own = of(subjectOf[slot], event) * scaleOf[slot] * (1 + 1e-9);
        most = own > most ? own : most;
      }
      return most;
    }
  }

  /** The weights of a few events together. Rules that ask for the same ones share their sums. */
  final class Few {
    private final Event[] events;
    private final Weights[] each;

    // Sets of the events, by condition and by subject.
    private final int[] tried = new int[tested.length];
    private final int[] holding = new int[tested.length];
    private final int[] summed = new int[weights.length];

    private final double[] sums = new double[weights.length];

    Few(Event[] events, Weights[] each) {
      this.events = events;
      this.each = each;
    }

    /** Those of a set of the events that pass these tests, whenever they are dated. */
    int passing(int condition, int some) {
      if ((some & ~tried[condition]) != 0) {
        test(condition, some);
      }
      return holding[condition] & some;
    }

    private void test(int condition, int some) {
      for (int left = some & ~tried[condition]; left != 0; left &= left - 1) {
        int place = Integer.numberOfTrailingZeros(left);
        holding[condition] |= each[place].passes(condition, events[place]) ? 1 << place : 0;
      }
      tried[condition] |= some;
    }

    /** No less than a set of {@link #passing} events weigh together under a slot's filter. */
    double weight(int slot, int some) {
      int subject = subjectOf[slot];
      if (summed[subject] != some) {
        sum(subject, some);
      }
      double sum = sums[subject] * scaleOf[slot];
      // Math.min and Math.max are several times slower on doubles, as they mind NaN and -0.0.
      return sum < mostOf[slot] ? sum : mostOf[slot];
    }

    private void sum(int subject, int some) {
      double sum = 0;
      for (int left = some; left != 0; left &= left - 1) {
        int place = Integer.numberOfTrailingZeros(left);
        sum += each[place].of(subject, events[place]);
      }
      sums[subject] = sum * (1 + 1e-9);
      summed[subject] = some;
    }
  }

  /** Filters with the same subject have the same number, which no other subject ever gets. */
  public int nameOf(int slot) {
    return nameOf[slot];
  }
}
