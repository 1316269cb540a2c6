package dev.insitu.site.filter;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.rules.probability.patterns.PatternEvidence;
import dev.insitu.site.index.KeyEvents;
import dev.insitu.site.lane.KeyHistory;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.log.Note;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The events of one key that one report pushes, and the columns that each of them takes along. */
public final class Pushes {
  /**
   * An event that weighs this much to a rule is pushed with that rule's columns, asked for or not.
   */
  private static final double NOTABLE = 1.0 / 32;

  /** A site sends no more of one window again, as an alert shows only a few. */
  private static final int MOST_EXHIBITS = 8;

  /**
   * So many events go as exhibits for each step of a pattern. The site can't know which of them fit
   * in with those of other sites.
   */
  private static final int EXHIBITS_PER_STEP = 8;

  private static final int FEW_NUMBERS = 2;

  /** Three events of this weight may be a hit, and be alerted without a pull. */
  private static final double DECISIVE = 1.0 / 3;

  /**
   * @param evidence whether an alert may follow without another pull, and need it as an exhibit
   */
  private record Push(SavedEvent saved, Projection columns, boolean evidence, int cause) {}

  private final LaneCache cache;
  private final KeyHistory history;
  private final KeyEvents events;
  private final Map<Long, Push> pushes = new TreeMap<>();

  /** The events that may show the steps of each pattern that is watched or pulled. */
  private final Map<PatternEvidence, List<SavedEvent>> stepCandidates = new HashMap<>();

  /** The numbers of the events that go as exhibits, whatever they weigh. */
  private final Set<Long> shown = new HashSet<>();

  private @Nullable LaneRule pulled;

  Pushes(LaneCache cache, KeyHistory history, KeyEvents events) {
    this.cache = cache;
    this.history = history;
    this.events = events;
  }

  /** A watched event is one under a limit of nothing. */
  public void add(RuleFilter rule, SavedEvent saved, boolean watched) {
    rule.chargePush();
    addUncharged(rule, saved, watched);
  }

  /** What one key's backlog costs says nothing of the strategy that suits the other keys. */
  void addUncharged(RuleFilter rule, SavedEvent saved, boolean watched) {
    Projection columns = rule.rule().columns();
    boolean evidence =
        rule.pushesAll() && Exhibits.isChosen(saved.seq(), rule.rule().weight(saved.event()))
            || watched;
    pushes.merge(
        saved.seq(),
        new Push(saved, columns, evidence, rule.cause()),
        (before, more) ->
            new Push(
                saved,
                before.columns().and(columns),
                evidence || before.evidence(),
                before.cause()));
    PatternEvidence pattern = rule.rule().patternEvidence();
    if (watched && pattern != null) {
      stepCandidates.computeIfAbsent(pattern, unused -> new ArrayList<>()).add(saved);
    }
  }

  /** Whether the rule has the event once this report has arrived. */
  boolean isKnownTo(LaneRule rule, long seq) {
    Push push = pushes.isEmpty() ? null : pushes.get(seq);
    return push != null && push.columns().covers(rule.columns()) || history.isKnownTo(rule, seq);
  }

  boolean hasHeavy(LaneRule rule) {
    return pushes.values().stream()
        .anyMatch(push -> push.saved().countsFor(rule) && rule.isHeavy(push.saved().event()));
  }

  /** Whether the event is pushed, with all that the rule reads but for a few numbers. */
  boolean lacksLittle(LaneRule rule, SavedEvent saved) {
    Push push = pushes.get(saved.seq());
    if (push == null) {
      return false;
    }
    List<Value> lacking =
        rule.columns().columns().stream()
            .filter(column -> !push.columns().columns().get(column))
            .mapToObj(saved.event().values()::get)
            .toList();
    return lacking.size() <= FEW_NUMBERS
        && lacking.stream().allMatch(it -> it instanceof Value.Int || it instanceof Value.Chance);
  }

  boolean isEmpty() {
    return pushes.isEmpty();
  }

  boolean has(long seq) {
    return pushes.containsKey(seq);
  }

  public void markPulled(LaneRule rule) {
    pulled = rule;
  }

  /**
   * Sends again, as exhibits, the pushed events of a span that are heavy or are the likeliest for a
   * step, unless they were sent as such.
   */
  public void exhibit(LaneRule rule, long fromMs, long untilMs) {
    if (history.newestSentMs < fromMs) {
      return;
    }
    Stream<SavedEvent> sent =
        events.from(fromMs).stream()
            .filter(
                saved ->
                    saved.event().time() >= fromMs
                        && saved.event().time() < untilMs
                        && history.isKnownTo(rule, saved.seq())
                        && rule.isRelevant(saved.event()));
    if (rule.patternEvidence() == null) {
      sent.filter(saved -> rule.isHeavy(saved.event()))
          .limit(MOST_EXHIBITS)
          .forEach(saved -> exhibit(rule, saved));
    } else {
      exhibitSteps(rule, sent.toList());
    }
  }

  /**
   * Of these pushed events, sends again those that are the likeliest for each step of a pattern.
   */
  void exhibitSteps(LaneRule rule, List<SavedEvent> sent) {
    PatternEvidence pattern = rule.patternEvidence();
    if (pattern != null) {
      pattern
          .likeliest(sent, SavedEvent::event, EXHIBITS_PER_STEP)
          .forEach(saved -> exhibit(rule, saved));
    }
  }

  /** Sends a pushed event again as an exhibit, unless it was sent as one. */
  void exhibit(LaneRule rule, SavedEvent saved) {
    if (!Objects.requireNonNull(history.sent(saved.seq())).exhibit()) {
      pushes.putIfAbsent(saved.seq(), new Push(saved, rule.columns(), true, rule.id()));
      shown.add(saved.seq());
    }
  }

  void addTo(List<Note> notes, List<RuleFilter> rules) {
    Push specimen = specimen();
    if (specimen != null) {
      shown.add(specimen.saved().seq());
    }
    stepCandidates.forEach(
        (pattern, candidates) ->
            pattern
                .likeliest(candidates, SavedEvent::event, EXHIBITS_PER_STEP)
                .forEach(saved -> shown.add(saved.seq())));
    pushes.values().forEach(push -> notes.add(note(push, rules)));
  }

  /**
   * The heaviest event of an answer is an exhibit, so that an alert has evidence from each site.
   */
  private @Nullable Push specimen() {
    LaneRule rule = pulled;
    return rule == null
        ? null
        : pushes.values().stream()
            .filter(push -> rule.isRelevant(push.saved().event()))
            .max(Comparator.comparingDouble(push -> rule.weight(push.saved().event())))
            .filter(push -> rule.weight(push.saved().event()) > rule.heaviest() / 64)
            .orElse(null);
  }

  /**
   * An event that goes a second time takes the columns of all rules, so that it won't go a third.
   */
  private Note note(Push push, List<RuleFilter> rules) {
    long seq = push.saved().seq();
    KeyHistory.Sent before = history.sent(seq);
    Projection columns = before == null ? push.columns() : before.columns().and(push.columns());
    double weight = 0;
    Event event = push.saved().event();
    EventWeigher.Weights weights = cache.weightsOf(seq);
    for (RuleFilter other : rules) {
      LaneRule rule = other.rule();
      if (other.state().postpones(event) || !weights.isRelevant(other.state(), event)) {
        continue;
      }
      // Few rules need more than a bound, which they share.
      double bound = weights.bound(other.state(), event);
      if (!columns.covers(rule.columns())
          && (before != null || bound >= NOTABLE && ownWeight(rule, event) >= NOTABLE)) {
        columns = columns.and(rule.columns());
      }
      if (bound > weight && push.columns().covers(rule.columns())) {
        weight = Math.max(weight, ownWeight(rule, event));
      }
    }
    // A key's first heavy events are often a fraud's. Later ones are asked for again if they
    // matter.
    boolean exhibit =
        shown.contains(seq)
            || push.evidence() && history.sentCount() == 0 && pushes.size() == 1
            || before != null && before.exhibit()
            || (weight <= LaneRule.HEAVY
                ? Exhibits.isChosen(seq, weight)
                : push.evidence() || history.sentCount() == 0 && weight >= DECISIVE);
    return new Note.Pushed(
        cache.lane().id(),
        seq,
        exhibit,
        cache.withRejecting(
            exhibit ? cache.lane().allColumns().and(columns) : columns, push.saved()),
        before == null ? null : before.columns(),
        push.cause());
  }

  private static double ownWeight(LaneRule rule, Event event) {
    return rule.countsSites() ? 0 : rule.weight(event);
  }
}
