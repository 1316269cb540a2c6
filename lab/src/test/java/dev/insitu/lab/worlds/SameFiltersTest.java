package dev.insitu.lab.worlds;

import static dev.insitu.lab.worlds.FilterSoundnessTest.filtersOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.traffic.RandomJoins;
import dev.insitu.lab.traffic.RandomSettled;
import dev.insitu.lab.traffic.RandomTableRules;
import dev.insitu.lab.traffic.RuleMutations;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/**
 * Filters that share weights or ceilings must mean the same. Each case is a rule, and a version of
 * it with one part changed.
 */
@PropertyDefaults(tries = 700, shrinking = ShrinkingMode.OFF)
class SameFiltersTest {
  private static final List<String> SITES = List.of("s0", "s1", "s2");
  private static final double ROUNDING = 1e-9;

  /** The events are those that count for both in some possible world. */
  private record Versions(Rule old, Rule edited, List<Event> events, List<Event> all) {
    List<Filter> filters() {
      return Stream.concat(filtersOf(old).stream(), filtersOf(edited).stream()).toList();
    }

    @Override
    public String toString() {
      return old.text() + " and " + edited.text();
    }
  }

  /** A sum caps each amount at its need, so filters with different needs are only ordered. */
  @Property
  void everyEventAddsTheSameToFiltersWithOneSubject(@ForAll long seed) {
    Versions versions = draw(seed);
    List<Filter> filters = versions.filters();
    for (Filter one : filters) {
      for (Filter other : filters) {
        double moreRoom = other.heaviest() * other.budget() - one.heaviest() * one.budget();
        if (!one.subject().equals(other.subject()) || moreRoom < -ROUNDING) {
          continue;
        }
        for (Event event : versions.events()) {
          double added = one.weight(event) * one.budget();
          assertThat(other.weight(event) * other.budget() - added)
              .as("%s on %s", versions, event)
              .isCloseTo(moreRoom / 2, within(moreRoom / 2 + ROUNDING * (1 + added)));
          assertThat(other.group(event)).isEqualTo(one.group(event));
        }
      }
    }
  }

  @Property
  void noEventsWeighMoreUnderAFilterThatClaimsToWeighAtMostAsMuch(@ForAll long seed) {
    Versions versions = draw(seed);
    List<Filter> filters = versions.filters();
    for (Filter one : filters) {
      for (Filter other : filters.stream().filter(one::weighsAtMost).toList()) {
        for (String site : SITES) {
          List<Event> events = atSite(site, versions.events());
          assertThat(one.weight(events))
              .as("%s on %s", versions, events)
              .isLessThanOrEqualTo(other.weight(events) * (1 + ROUNDING));
        }
      }
    }
  }

  @Property
  void aVersionInheritsOnlyCeilingsThatHoldForIt(@ForAll long seed) {
    Versions versions = draw(seed);
    LaneRule old = LaneRule.alone(versions.old());
    LaneRule edited = LaneRule.alone(versions.edited());
    for (LaneRule heir : List.of(old, edited)) {
      LaneRule giver = heir.equals(old) ? edited : old;
      for (String site : heir.fitsCeilingsOf(giver) ? SITES : List.<String>of()) {
        List<Event> events = atSite(site, versions.all());
        assertThat(weight(heir, events))
            .as("%s on %s", versions, events)
            .isLessThanOrEqualTo(weight(giver, events) * (1 + ROUNDING));
      }
    }
  }

  private static double weight(LaneRule rule, List<Event> events) {
    List<Event> relevant = relevant(rule.rule(), events);
    return IntStream.range(0, rule.filters().size())
        .mapToDouble(it -> rule.filters().get(it).weight(relevant) * rule.share(it))
        .max()
        .orElseThrow();
  }

  private static List<Event> atSite(String site, List<Event> events) {
    return events.stream().filter(event -> event.site().equals(site)).toList();
  }

  private static List<Event> relevant(Rule rule, List<Event> events) {
    return events.stream().filter(event -> PossibleWorlds.isRelevant(rule, event)).toList();
  }

  private static Versions draw(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomTableRules rules = new RandomTableRules(random, SITES, 1000, seed % 2 == 0);
    String schema = RandomJoins.schemaText(rules);
    String text = random.nextBoolean() ? rules.ruleText("r") : RandomSettled.ruleText(rules, "r");
    String edited = RuleMutations.of(text, random, it -> Script.parse(schema + it)).orElse(null);
    Assume.that(edited != null);
    Script script = Script.parse(schema + text + edited.replaceFirst("RULE r\\b", "RULE edited"));
    List<Schema> placed = script.catalogStreams();
    List<Rule> both =
        script.rules().stream().map(it -> Script.parseRule(it.text(), placed)).toList();
    Schema stream = placed.get(0);
    List<Event> events =
        IntStream.range(0, 12)
            .mapToObj(time -> new Event(time, SITES.get(time % 3), rules.eventValues(7)))
            .map(event -> RandomTableRules.CONTENTS.answer(stream, event))
            .toList();
    return new Versions(
        both.get(0), both.get(1), relevant(both.get(0), relevant(both.get(1), events)), events);
  }
}
