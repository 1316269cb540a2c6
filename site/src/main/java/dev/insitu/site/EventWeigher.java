package dev.insitu.site;

import dev.insitu.protocol.LaneRule;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the weight of one event under every filter of a lane. Most rules of a large rulebook
 * differ only in their numbers, so each different condition and each different total is worked out
 * once.
 */
final class EventWeigher {
  private final List<LaneRule> conditions = new ArrayList<>();
  private final List<Filter> subjects = new ArrayList<>();

  // By the position of the rule, and by the slot of the filter.
  private final int[] conditionOf;
  private final int[] subjectOf;
  private final double[] scaleOf;

  // Of the event in hand. An amount is negative until it is needed.
  private final boolean[] tested;
  private final boolean[] holds;
  private final double[] amounts;
  private Event event = new Event(0, "", List.of());

  EventWeigher(List<RuleState> rules, int slots) {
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
        int subject = numberOf(filter.subject(), subjectNumbers, subjects, filter);
        // A sum caps each amount at its need, so the highest need errs on the safe side for all.
        if (mostAdded(filter) > mostAdded(subjects.get(subject))) {
          subjects.set(subject, filter);
        }
        subjectOf[state.firstSlot + i] = subject;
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

  void take(Event next) {
    event = next;
    Arrays.fill(tested, false);
    Arrays.fill(amounts, -1);
  }

  /** A retired rule's condition is tested only on the events that it reads. */
  boolean isRelevant(int position, LaneRule rule) {
    if (!rule.reads(event.time())) {
      return false;
    }
    int condition = conditionOf[position];
    if (!tested[condition]) {
      tested[condition] = true;
      holds[condition] = conditions.get(condition).evaluator().isRelevant(event);
    }
    return holds[condition];
  }

  /** No less than the event weighs under the filter in this slot, if it is relevant. */
  double weight(int slot) {
    int subject = subjectOf[slot];
    if (amounts[subject] < 0) {
      amounts[subject] = subjects.get(subject).weight(event) * subjects.get(subject).budget();
    }
    return amounts[subject] * scaleOf[slot] * (1 + 1e-12);
  }

  /** Filters with the same subject have the same number. */
  int subjectOf(int slot) {
    return subjectOf[slot];
  }
}
