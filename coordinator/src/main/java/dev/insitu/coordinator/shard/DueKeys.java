package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.KeyState;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one lane and shard that wait to be evaluated, in queues that take turns.
 *
 * <p>A key with news concerns all rules. Any other waits in the name of a rule under which it has
 * ends open, so that a rule with very many such keys delays no other. Either kind falls into four
 * classes: keys of which some site spoke in a short report, the same once they have an urgent pull,
 * keys that came only in bulk from several sites, and those that came in bulk from one. A flood
 * fills one of the last two, and so delays few keys but its own. A takeover fills the first, which
 * an alert then passes only once. A fifth class has the keys that are known to hold a match for an
 * unheard site. Its return makes all keys of a storm due, and those matches must not wait for them.
 *
 * <p>Work that {@link OpenRules#isPostponed} waits for an idle worker, again in one queue for each
 * rule.
 */
public final class DueKeys {
  private static final int SHORT_REPORT = 0;
  private static final int URGENT_PULL = 1;
  private static final int BULK_OF_SEVERAL = 2;
  private static final int BULK_OF_ONE = 3;
  private static final int HELD_HIT = 4;
  private static final int CLASSES = 5;

  /** The first queues are for news. Then come those of each rule, by its id. */
  private final KeyQueues due = new KeyQueues();

  /** By the id of the rule. A key may be due as well. */
  private final KeyQueues postponed = new KeyQueues();

  public int size() {
    return due.size();
  }

  /** Adds the key, or moves it to the queue that it now belongs in. */
  void add(OpenKey key, EvaluationContext context) {
    int kind = classOf(key);
    int queue = key.hasNews() ? kind : shortestQueue(key, kind, context);
    int before = due.queueOf(key);
    if (queue == KeyQueues.NONE) {
      key.rules.ids().forEach(rule -> postpone(key, rule, context.nowMs()));
    } else if (before % CLASSES != kind || before >= CLASSES && queue < CLASSES) {
      due.add(queue, key, context.nowMs());
    }
  }

  /** Among those of the key's rules that are not postponed, or {@link KeyQueues#NONE}. */
  private int shortestQueue(OpenKey key, int kind, EvaluationContext context) {
    int shortest = KeyQueues.NONE;
    for (int id : key.rules.ids()) {
      LaneRule rule = context.lane().member(id);
      int queue = CLASSES * (id + 1) + kind;
      if (rule != null
          && !key.rules.isPostponed(rule, context)
          && (shortest == KeyQueues.NONE || due.sizeOf(queue) < due.sizeOf(shortest))) {
        shortest = queue;
      }
    }
    return shortest;
  }

  private static int classOf(OpenKey key) {
    if (key.rules.holdsHit) {
      return HELD_HIT;
    } else if (key.onlyInBulk) {
      return contributors(key.state) > 1 ? BULK_OF_SEVERAL : BULK_OF_ONE;
    }
    return key.hasUrgentPull() ? URGENT_PULL : SHORT_REPORT;
  }

  /** Some key must be due. */
  OpenKey take() {
    return due.take(due.next(queue -> true));
  }

  /** A key that is postponed for several rules waits in the shortest of their queues. */
  void postpone(OpenKey key, int rule, long nowMs) {
    int before = postponed.queueOf(key);
    if (before == KeyQueues.NONE || postponed.sizeOf(rule) + 1 < postponed.sizeOf(before)) {
      postponed.add(rule, key, nowMs);
    }
  }

  boolean hasPostponed(IntPredicate rules) {
    return postponed.next(rules) != KeyQueues.NONE;
  }

  /** Whether the key waits for a turn of either kind. */
  boolean contains(OpenKey key) {
    return isDue(key) || isPostponed(key);
  }

  public boolean isDue(OpenKey key) {
    return due.queueOf(key) != KeyQueues.NONE;
  }

  public boolean isPostponed(OpenKey key) {
    return postponed.queueOf(key) != KeyQueues.NONE;
  }

  /** The next key that is postponed for one of these rules, if there is any. */
  @Nullable OpenKey takePostponed(IntPredicate rules) {
    int rule = postponed.next(rules);
    if (rule == KeyQueues.NONE) {
      return null;
    }
    OpenKey next = postponed.take(rule);
    due.remove(next);
    return next;
  }

  void forget(OpenKey key) {
    due.remove(key);
    postponed.remove(key);
  }

  int postponedKeys(int rule) {
    return postponed.sizeOf(rule);
  }

  long postponedForMs(int rule, long nowMs) {
    return Math.max(0, nowMs - postponed.sinceMs(queue -> queue == rule));
  }

  /** Since when the first key has waited that did not come in bulk, or {@link Time#MAX_TIME}. */
  long urgentSinceMs() {
    return due.sinceMs(queue -> queue % CLASSES <= URGENT_PULL);
  }

  long delayMs(long nowMs) {
    return Math.max(0, nowMs - due.sinceMs(queue -> true));
  }

  private static int contributors(KeyState state) {
    int contributors = 0;
    for (int i = 0; i < state.parties().size() && contributors < 2; i++) {
      contributors += state.parties().get(i).contributes() ? 1 : 0;
    }
    return contributors;
  }
}
