package dev.insitu.lab.worlds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.traffic.RandomJoins;
import dev.insitu.lab.traffic.RandomListRules;
import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.lab.traffic.RandomSettled;
import dev.insitu.lab.traffic.RandomTableRules;
import dev.insitu.reference.Lists;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Judge;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * A rule on two streams means the same as one on a single stream with a column that tells them
 * apart. The worlds are enumerated for that one, so they owe nothing to the rows of a join.
 */
class JoinMeaningTest {
  private static final List<String> SITES = List.of("s0", "s1", "s2");
  private static final Lists LISTS = RandomTableRules.CONTENTS;

  @Property(tries = 600)
  void bothEvaluatorsAgreeWithTheWorldsOfOneStream(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomRules source = new RandomListRules(random, SITES, 1000, seed % 2 == 0);
    compare(RandomJoins.ruleText(source, "r"), source, random);
  }

  @Property(tries = 300)
  void soDoTheyForHavingAndLookups(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomRules source = new RandomTableRules(random, SITES, 1000, seed % 2 == 0);
    compare(RandomJoins.ruleText(source, "r"), source, random);
  }

  @Property(tries = 300)
  void andWithSettle(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomTableRules source = new RandomTableRules(random, SITES, 1000, seed % 2 == 0);
    String text = RandomJoins.ruleText(source, () -> RandomSettled.ruleText(source, "r"));
    Assume.that(text.contains("HAVING"));
    compare(text, source, random);
  }

  private static void compare(String text, RandomRules source, SplittableRandom random) {
    Rule joined = Script.parse(RandomJoins.schemaText(source) + text).rules().get(0);
    String flatText =
        text.replaceAll("ON \\w+, \\w+", "ON things")
            .replaceAll("ON (\\w+) AS ", "AS origin = '$1' AND ")
            .replaceAll("\\(ON (\\w+) WHERE ", "(WHERE origin = '$1' AND ")
            .replaceAll("\\(ON (\\w+)\\)", "(WHERE origin = '$1')");
    Rule flat =
        Script.parse(source.schemaText().replace("\n);", ", origin TEXT);") + flatText)
            .rules()
            .get(0);

    List<Event> rows = new ArrayList<>();
    List<Event> flatEvents = new ArrayList<>();
    for (long timeMs = 0, worlds = 1; timeMs < 12; timeMs += random.nextInt(3)) {
      Event sent =
          new Event(timeMs, SITES.get(random.nextInt(SITES.size())), source.eventValues(7));
      boolean isTwin = random.nextBoolean();
      String stream = isTwin ? RandomJoins.TWINS : "things";
      Event row = LISTS.rowOf(joined.stream(), stream, isTwin ? RandomJoins.twinOf(sent) : sent);
      List<Value> values = new ArrayList<>(sent.values());
      values.add(new Value.Text(stream));
      Event flatEvent = LISTS.answer(flat.stream(), new Event(timeMs, sent.site(), values));
      boolean isRelevant = PossibleWorlds.isRelevant(flat, flatEvent);

      assertThat(Evaluator.of(joined).isRelevant(row))
          .as("%s of %s", sent, text)
          .isEqualTo(isRelevant);
      if (isRelevant && worlds * PossibleWorlds.count(sent) <= 1000) {
        worlds *= PossibleWorlds.count(sent);
        rows.add(row);
        flatEvents.add(flatEvent);
      }
    }

    Assume.that(!rows.isEmpty() || !(joined.body() instanceof Rule.Judged));
    double exact = PossibleWorlds.probability(flat, flatEvents);
    assertThat(new Reference(joined).probability(rows)).as(text).isCloseTo(exact, within(1e-12));
    WorkBudget budget = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
    assertThat(
            joined.body() instanceof Rule.Judged
                ? Judge.of(joined).probability(rows, budget)
                : Evaluator.of(joined).probability(rows, budget))
        .as(text)
        .isCloseTo(exact, within(1e-12));
  }
}
