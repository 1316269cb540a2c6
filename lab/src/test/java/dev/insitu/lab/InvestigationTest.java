package dev.insitu.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.analysis.investigation.EventCursor;
import dev.insitu.analysis.investigation.EventSearch;
import dev.insitu.analysis.investigation.Findings;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Investigations against real sites' cores, with round trips of 150 ms. */
class InvestigationTest {
  private static final String RULE =
      "CREATE RULE r ON calls %s PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) > 1000000000;";

  @Test
  void thePagesHaveEachEventOnceWhateverTheirSizeAndSpan() {
    InvestigatedSites sites = new InvestigatedSites(5, RULE.formatted(""));
    Random random = new Random(1);
    for (int batch = 0; batch < 300; batch++) {
      List<Event> calls =
          IntStream.range(0, random.nextInt(40))
              .mapToObj(i -> call(sites.nowMs - random.nextInt(50_000), "k" + random.nextInt(4)))
              .toList();
      sites.save(Math.min(4, random.nextInt(8)), calls);
      sites.pass(random.nextBoolean() ? 0 : 300);
    }

    for (int limit : List.of(7, 100, 10_000)) {
      long sinceMs = limit == 100 ? Time.MIN_TIME : sites.nowMs - 60_000;
      long untilMs = limit == 7 ? sites.nowMs - 50_000 : Time.MAX_TIME;
      List<FoundEvent> found = new ArrayList<>();
      for (EventCursor next = EventCursor.END; next != null; ) {
        Findings page = sites.find(search("k1", sinceMs, untilMs, next, limit));
        assertThat(page.events()).hasSizeLessThanOrEqualTo(limit);
        assertThat(page.unheard()).isEmpty();
        found.addAll(page.events());
        next = page.next();
      }
      assertThat(found).containsExactlyInAnyOrderElementsOf(sites.saved("k1", sinceMs, untilMs));
      assertThat(found).hasSizeGreaterThan(limit == 7 ? 50 : 500);
    }
  }

  @Test
  void fourHundredSitesAnswerWithinASecondThroughDeadMembersAndADeadTeammate() {
    InvestigatedSites sites = new InvestigatedSites(400, RULE.formatted(""));
    IntStream.range(0, 20).forEach(site -> sites.save(site * 19, List.of(call(sites.nowMs, "k"))));
    sites.dead.addAll(List.of("s19c", "s38c", "s38a", "c1", "s57a", "s57b", "s57c"));
    sites.away.add("s57");

    for (long mostMs : List.of(1000L, 400L)) {
      long startMs = sites.nowMs;
      Findings found = sites.find(search("k"));
      assertThat(found.events()).hasSize(19);
      assertThat(found.unheard()).containsExactly("s57");
      assertThat(sites.nowMs - startMs).isLessThan(mostMs);
    }
  }

  @Test
  void thePagesGoOnIntoTheArchiveOfALongRule() {
    InvestigatedSites sites =
        new InvestigatedSites(
            2,
            "CREATE RULE r ON calls PARTITION BY caller WITHIN 3 DAYS HAVING SUM(duration) > 1000000000;");
    for (int hour = 0; hour < 12; hour++) {
      sites.nowMs += 3_600_000;
      sites.pass(1_000);
      for (int batch = 0; batch < 3; batch++) {
        sites.save(
            batch % 2,
            IntStream.range(0, 900).mapToObj(i -> call(sites.nowMs - i, "k" + i % 3)).toList());
      }
    }

    for (int limit : List.of(250, 10_000)) {
      List<FoundEvent> found = new ArrayList<>();
      for (EventCursor next = EventCursor.END; next != null; ) {
        Findings page = sites.find(search("k1", Time.MIN_TIME, Time.MAX_TIME, next, limit));
        found.addAll(page.events());
        next = page.next();
        assertThat(page.keptFromMs()).hasSize(2);
      }
      assertThat(found).hasSize(10_800);
      assertThat(new HashSet<>(found))
          .isEqualTo(new HashSet<>(sites.saved("k1", Time.MIN_TIME, Time.MAX_TIME)));
    }
  }

  @Test
  void aBusySiteGivesAllRecentEventsOfAKeyThatOnlyALongRuleHas() {
    InvestigatedSites sites =
        new InvestigatedSites(
            1,
            "CREATE RULE r ON calls PARTITION BY caller WITHIN 3 DAYS WHERE duration < 0 HAVING COUNT(*) > 1000;");
    for (int batch = 0; batch < 5; batch++) {
      sites.save(
          0, IntStream.range(0, 10_000).mapToObj(i -> call(sites.nowMs, "k" + i % 1_000)).toList());
      sites.pass(1_000);
    }

    Findings found = sites.find(search("k1"));

    assertThat(found.events())
        .hasSize(50)
        .hasSameElementsAs(sites.saved("k1", Time.MIN_TIME, Time.MAX_TIME));
    assertThat(found.keptFromMs()).isEmpty();
  }

  @Test
  void aSiteThatHasJustBeenCutOffIsNamed() {
    InvestigatedSites sites = new InvestigatedSites(3, RULE.formatted(""));
    sites.dead.addAll(List.of("s1a", "s1b", "s1c"));

    assertThat(sites.find(search("k")).unheard()).containsExactly("s1");
  }

  @Test
  void aSilentSiteIsSentNoMoreThanOneThatAnswers() {
    InvestigatedSites sites = new InvestigatedSites(3, RULE.formatted(""));
    sites.dead.addAll(List.of("s1a", "s1b", "s1c"));

    for (int tenth = 0; tenth < 100; tenth++) {
      var unused = sites.ask(search("k" + tenth));
      sites.pass(100);
    }

    assertThat(sites.messagesToDead).isLessThan(50);
  }

  @Test
  void aFloodFillsNoLineAndHoldsUpNoOrdinaryKey() {
    InvestigatedSites sites = new InvestigatedSites(3, RULE.formatted(""));
    sites.save(0, List.of(call(sites.nowMs, "k")));
    long earlyMs = sites.nowMs;
    for (int beat = 0; beat < 20; beat++) {
      sites.save(0, IntStream.range(0, 10_000).mapToObj(i -> call(sites.nowMs, "flood")).toList());
      sites.pass(500);
    }
    long startMs = sites.nowMs;
    List<CompletableFuture<Findings>> floods =
        IntStream.range(0, 30).mapToObj(i -> sites.ask(search("flood"))).toList();
    sites.pass(1_000);

    assertThat(sites.find(search("k")).events()).hasSize(1);
    assertThat(sites.nowMs - startMs).isLessThan(1_500);
    sites.pass(3_000);
    assertThat(floods)
        .allMatch(it -> it.isDone() && it.join().next() != null && it.join().unheard().isEmpty());
    assertThat(sites.answerBytes).isLessThan(32_768 + 40 * (sites.nowMs - startMs));

    // The first of twenty beats is reached without going through the others.
    assertThat(sites.find(search("flood", earlyMs, earlyMs, EventCursor.END, 50)).events())
        .hasSize(50);
  }

  @Test
  void aSiteWithoutAnIndexGivesItsFewEventsOrElseSaysThatItCannot() {
    InvestigatedSites sites = new InvestigatedSites(3, RULE.formatted("AT SITES (s0)"));
    sites.save(1, List.of(call(sites.nowMs, "k")));
    assertThat(sites.find(search("k")).events()).hasSize(1);

    sites.save(1, IntStream.range(0, 20_000).mapToObj(i -> call(sites.nowMs, "+" + i)).toList());
    assertThat(sites.find(search("k")).keptFromMs()).containsOnlyKeys("s1");
  }

  @Test
  void aNumeralIsToldFromItsOtherSpellingsWithoutAnIndex() {
    InvestigatedSites sites = new InvestigatedSites(2, RULE.formatted("AT SITES (s0)"));
    List<String> keys = List.of("385", "+385", "0385", "386", "385x", "9".repeat(30));
    sites.save(
        1, IntStream.range(0, 300).mapToObj(i -> call(sites.nowMs - i, keys.get(i % 6))).toList());

    for (String key : keys) {
      assertThat(sites.find(search(key)).events())
          .hasSize(50)
          .containsExactlyInAnyOrderElementsOf(sites.saved(key, Time.MIN_TIME, Time.MAX_TIME));
    }
  }

  private static Event call(long timeMs, String caller) {
    return new Event(timeMs, "", List.of(new Value.Text(caller), new Value.Int(timeMs % 977)));
  }

  private static EventSearch search(String key) {
    return search(key, Time.MIN_TIME, Time.MAX_TIME, EventCursor.END, 10_000);
  }

  private static EventSearch search(
      String key, long sinceMs, long untilMs, EventCursor before, int limit) {
    return new EventSearch("calls", "caller", key, sinceMs, untilMs, before, limit);
  }
}
