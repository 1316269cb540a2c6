package dev.insitu.lab.worlds;

import dev.insitu.lab.traffic.RandomExtendedRules;
import dev.insitu.lab.traffic.RandomJoins;
import dev.insitu.lab.traffic.RandomListRules;
import dev.insitu.lab.traffic.RandomPairs;
import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.lab.traffic.RandomSettled;
import dev.insitu.lab.traffic.RandomTableRules;
import dev.insitu.rules.Event;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** A random rule and some events of one key, in time order and often at equal times. */
record Trial(Rule rule, List<Event> events, SplittableRandom random) {
  private static final List<String> SITES = List.of("s0", "s1", "s2", "s3");
  private static final int MOST_WORLDS = 5000;

  static Trial of(long seed, int mostEvents) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomRules rules =
        switch (random.nextInt(3)) {
          case 0 -> new RandomRules(random, SITES, 1000, seed % 2 == 0);
          case 1 -> new RandomExtendedRules(random, SITES, 1000, seed % 2 == 0);
          default -> withLists(seed, random, 1000);
        };
    String text =
        Math.floorMod(seed, 5) == 4
            ? RandomJoins.ruleText(rules, "r")
            : Math.floorMod(seed, 7) == 6 ? RandomPairs.ruleText(rules, "r") : rules.ruleText("r");
    return of(text, rules, random, mostEvents);
  }

  /** The same with a rule that has SETTLE, or arithmetic on its aggregates. */
  static Trial judged(long seed, int mostEvents) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomExtendedRules rules =
        random.nextInt(3) > 0
            ? new RandomExtendedRules(random, SITES, 8, seed % 2 == 0)
            : withLists(seed, random, 8);
    Supplier<String> text = () -> RandomSettled.ruleText(rules, "r");
    return of(
        random.nextInt(8) == 0 ? RandomJoins.ruleText(rules, text) : text.get(),
        rules,
        random,
        mostEvents);
  }

  private static RandomListRules withLists(long seed, SplittableRandom random, long withinMs) {
    return (seed & 2) == 0
        ? new RandomListRules(random, SITES, withinMs, seed % 2 == 0)
        : new RandomTableRules(random, SITES, withinMs, seed % 2 == 0);
  }

  private static Trial of(String text, RandomRules rules, SplittableRandom random, int mostEvents) {
    Rule rule = Script.parse(RandomJoins.schemaText(rules) + text).rules().get(0);
    List<Event> events = new ArrayList<>();
    long time = 0;
    for (int left = random.nextInt(mostEvents); left >= 0; left--) {
      time += random.nextInt(3);
      Event sent = new Event(time, SITES.get(random.nextInt(SITES.size())), rules.eventValues(7));
      boolean isTwin = rule.stream().join() != null && random.nextBoolean();
      Schema stream = rule.stream().sources().get(isTwin ? 1 : 0);
      sent = isTwin ? RandomJoins.twinOf(sent) : sent;
      Event answered =
          random.nextBoolean()
              ? RandomTableRules.CONTENTS.answer(stream, sent)
              : answeredAsBySite(stream, sent);
      events.add(rule.stream().rowOf(stream.name(), answered));
    }
    return new Trial(rule, events, random);
  }

  private static Event answeredAsBySite(Schema stream, Event sent) {
    List<Value> values = new ArrayList<>(sent.values());
    for (Schema.Column hidden : stream.columns().subList(values.size(), stream.columns().size())) {
      ListTest test = hidden.test();
      Event known = new Event(sent.time(), sent.site(), values);
      values.add(
          test.table() == null
              ? test.answer(known, text -> PossibleWorlds.passes(test, text))
              : test.lookUp(known, key -> PossibleWorlds.lookUp(test, key)));
    }
    return new Event(sent.time(), sent.site(), values);
  }

  List<Event> relevant() {
    return events.stream().filter(event -> PossibleWorlds.isRelevant(rule, event)).toList();
  }

  /** As many of the relevant events as can be enumerated quickly. */
  List<Event> enumerable() {
    List<Event> window = new ArrayList<>();
    // Expressions and compound bodies take about ten times as long in each world.
    long worlds = rule.stream().sources().get(0).indexOf("price") < 0 ? 1 : 10;
    for (Event event : relevant()) {
      if (worlds * PossibleWorlds.count(event) <= MOST_WORLDS) {
        worlds *= PossibleWorlds.count(event);
        window.add(event);
      }
    }
    return window;
  }

  /** The rule with another threshold, kept within what the language allows. */
  Rule withThreshold(double threshold) {
    return new Rule(
        rule.name(),
        rule.stream(),
        rule.sites(),
        rule.key(),
        rule.withinMs(),
        rule.body(),
        Math.min(1, Math.max(1e-9, threshold)),
        rule.quietMs(),
        rule.waitsForAllSites(),
        rule.text());
  }
}
