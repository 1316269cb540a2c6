package dev.insitu.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.LostEvents;
import dev.insitu.analysis.investigation.EventCursor;
import dev.insitu.analysis.investigation.EventSearch;
import dev.insitu.analysis.investigation.KeyStanding;
import dev.insitu.analysis.investigation.KeyStanding.Status;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What an investigation says of a key, where it has less than all of a window's events. */
class KeyStandingTest {
  private static final long MINUTE_MS = 60_000;
  private static final String RULE = "CREATE RULE %s ON calls PARTITION BY caller WITHIN %s;";

  @Test
  void aWindowWhoseArchivedEventsHaveExpiredIsUnknown() {
    InvestigatedSites sites =
        new InvestigatedSites(1, RULE.formatted("r", "2 HOURS HAVING COUNT(*) >= 3"));
    call(sites, 2, 9);
    pass(sites, 90);
    long endMs = call(sites, 1, 9);
    pass(sites, 30);
    assertThat(standing(sites, endMs, LostEvents.NONE).status()).isEqualTo(Status.MATCH);

    pass(sites, 120);
    assertThat(standing(sites, endMs, LostEvents.NONE).status()).isEqualTo(Status.UNKNOWN);
    assertThat(standing(sites, sites.nowMs, LostEvents.NONE).status()).isEqualTo(Status.CLEAR);
  }

  @Test
  void aColumnThatAnotherArchiveHasDroppedIsNotMissing() {
    InvestigatedSites sites =
        new InvestigatedSites(
            1,
            RULE.formatted("r", "1 DAY WHERE duration IS NULL HAVING COUNT(*) >= 3")
                + RULE.formatted("other", "1 DAY HAVING COUNT(*) >= 99"));
    call(sites, 3, 9);
    sites.save(
        0, List.of(new Event(sites.nowMs, "s0", List.of(new Value.Text("k"), Value.ABSENT))));
    pass(sites, 180);
    KeyStanding standing = standing(sites, sites.nowMs, LostEvents.NONE);

    assertThat(standing.status()).isEqualTo(Status.CLEAR);
    assertThat(standing.summary().eventCount()).isOne();
  }

  @Test
  void aWindowThatMayLackLostEventsIsNeverClear() {
    InvestigatedSites sites =
        new InvestigatedSites(1, RULE.formatted("r", "1 MINUTE HAVING COUNT(*) >= 3"));
    long endMs = call(sites, 1, 9);
    Map<String, Long> within = Map.of("s7", endMs - MINUTE_MS + 2);
    Map<String, Long> before = Map.of("s7", endMs - MINUTE_MS + 1);

    assertThat(standing(sites, endMs, new LostEvents(within, Map.of())))
        .extracting(KeyStanding::status, KeyStanding::unheard)
        .containsExactly(Status.PENDING, List.of("s7"));
    assertThat(standing(sites, endMs, new LostEvents(Map.of(), within)).status())
        .isEqualTo(Status.UNKNOWN);
    assertThat(standing(sites, endMs, new LostEvents(before, before)).status())
        .isEqualTo(Status.CLEAR);
  }

  @Test
  void anAbsenceIsPendingOnlyUntilItsWindowFallsDue() {
    InvestigatedSites sites =
        new InvestigatedSites(
            1,
            RULE.formatted(
                "r",
                "2 SECONDS PATTERN (used NOT billed) DEFINE used AS duration = 1, billed AS duration = 2 SETTLE 5 SECONDS"));
    long lastMs = call(sites, 1, 1) + 1_999;
    sites.pass(3_000);
    assertThat(standing(sites, lastMs, LostEvents.NONE).status()).isEqualTo(Status.PENDING);

    sites.pass(5_000);
    assertThat(standing(sites, lastMs, LostEvents.NONE).status()).isEqualTo(Status.MATCH);
    assertThat(standing(sites, lastMs - 1, LostEvents.NONE).status()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void aMatchOfAnAbsenceHasTheProbabilityOfItsOwnWindow() {
    InvestigatedSites sites =
        new InvestigatedSites(
            1,
            "caller TEXT, used UNCERTAIN BOOLEAN",
            RULE.formatted(
                "r",
                "2 SECONDS PATTERN (a NOT b) DEFINE a AS used, b AS caller = 'other' WITH PROBABILITY >= 0.5 SETTLE 1 SECOND"));
    long lastMs = sites.nowMs + 1_999;
    for (double chance : List.of(0.7, 1.0)) {
      List<Value> values = List.of(new Value.Text("k"), new Value.Chance(chance));
      sites.save(0, List.of(new Event(sites.nowMs, "s0", values)));
      sites.pass(1_000);
    }
    sites.pass(1_500);

    KeyStanding standing = standing(sites, lastMs, LostEvents.NONE);

    assertThat(standing.status()).isEqualTo(Status.MATCH);
    assertThat(standing.probability()).isBetween(0.699, 0.701);
  }

  /** Returns the time of the calls. */
  private static long call(InvestigatedSites sites, int count, int duration) {
    long timeMs = sites.nowMs;
    List<Value> values = List.of(new Value.Text("k"), new Value.Int(duration));
    sites.save(0, Collections.nCopies(count, new Event(timeMs, "s0", values)));
    return timeMs;
  }

  private static void pass(InvestigatedSites sites, int minutes) {
    sites.pass(minutes * MINUTE_MS);
  }

  private static KeyStanding standing(InvestigatedSites sites, long untilMs, LostEvents lost) {
    EventSearch search =
        new EventSearch("calls", "caller", "k", Time.MIN_TIME, untilMs, EventCursor.END, 100);
    return KeyStanding.of(
        sites.firstLane,
        sites.firstLane.members().get(0),
        search,
        sites.find(search),
        lost,
        sites.nowMs,
        WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE));
  }
}
