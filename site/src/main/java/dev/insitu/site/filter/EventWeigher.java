package dev.insitu.site.filter;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.site.lane.RuleState;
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
  private final List<LaneRule> conditions = new ArrayList<>();
  private final List<Filter> subjects = new ArrayList<>();

  // By the position of the rule, and by the slot of the filter.
  private final int[] conditionOf;
  private final int[] subjectOf;
  private final double[] scaleOf;

  private final int[] nameOf;

  private final IntList conditionOfSubject = new IntArrayList();
  private final Map<Object, Integer> names = new HashMap<>();
  private int nextName;

  // Of the event in hand. An amount is negative until it is needed.
  private final boolean[] tested;
  private final boolean[] holds;
  private final double[] amounts;
  private Event event = new Event(0, "", List.of());

  /** The subjects that an earlier weigher of the lane had keep their {@link #nameOf names}. */
  public EventWeigher(List<RuleState> rules, int slots, @Nullable EventWeigher earlier) {
    nextName = earlier == null ? 0 : earlier.nextName;
    nameOf = new int[slots];
    conditionOf = new int[rules.size()];
    subjectOf = new int[slots];
    scaleOf = new double[slots];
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
      }
    }
    tested = new boolean[conditions.size()];
    holds = new boolean[conditions.size()];
    amounts = new double[subjects.size()];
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

  public void take(Event next) {
    event = next;
    Arrays.fill(tested, false);
    Arrays.fill(amounts, -1);
  }

  /** A retired rule's condition is tested only on the events that it reads. */
  public boolean isRelevant(int position, LaneRule rule) {
    return rule.reads(event.time()) && holds(conditionOf[position]);
  }

  private boolean holds(int condition) {
    if (!tested[condition]) {
      tested[condition] = true;
      holds[condition] = conditions.get(condition).evaluator().isRelevant(event);
    }
    return holds[condition];
  }

  /** No less than the event weighs under the filter in this slot, if it is relevant. */
  public double weight(int slot) {
    return amount(subjectOf[slot]) * scaleOf[slot] * (1 + 1e-12);
  }

  private double amount(int subject) {
    if (amounts[subject] < 0) {
      amounts[subject] = subjects.get(subject).weight(event) * subjects.get(subject).budget();
    }
    return amounts[subject];
  }

  /** The events of one rule that are to be summed: those from an instant on. */
  public record Span(RuleState rule, long fromMs) {}

  /**
   * By slot, no less than the events of these spans weigh together. It keeps one running total for
   * each subject, from the newest event back, and each rule reads it off where its span begins.
   *
   * @param events in time order
   */
  public double[] sum(List<SavedEvent> events, List<Span> spans) {
    spans.sort(Comparator.comparingLong(span -> -span.fromMs()));
    // The subjects that are needed longest come first, so that those which are done fall off the
    // end.
    int[] needed = new int[amounts.length];
    int[] neededFor = new int[spans.size()];
    boolean[] listed = new boolean[amounts.length];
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
    double[] totals = new double[amounts.length];
    double[] sums = new double[subjectOf.length];
    int next = events.size() - 1;
    for (int i = 0; i < spans.size(); i++) {
      Span span = spans.get(i);
      for (; next >= 0 && events.get(next).event().time() >= span.fromMs(); next--) {
        take(events.get(next).event());
        for (int j = 0; j < neededFor[i]; j++) {
          totals[needed[j]] += holds(conditionOfSubject.getInt(needed[j])) ? amount(needed[j]) : 0;
        }
      }
      for (int slot = span.rule().firstSlot; slot < span.rule().endSlot(); slot++) {
        sums[slot] = totals[subjectOf[slot]] * scaleOf[slot] * (1 + 1e-9);
      }
    }
    return sums;
  }

  /** Filters with the same subject have the same number, which no other subject ever gets. */
  public int nameOf(int slot) {
    return nameOf[slot];
  }
}
