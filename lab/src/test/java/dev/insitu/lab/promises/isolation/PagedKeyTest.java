package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.coordinator.state.PageStore;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.reference.Match;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.lane.FloodLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone floods s0 with many more calls than a coordinator holds of one key. */
class PagedKeyTest {
  private static final int EVENTS_OF_ONE_KEY = 200;
  private static final String COUNT =
      "WHERE premium HAVING COUNT(*) >= 4 WITH PROBABILITY >= 0.3 QUIET 1 HOUR";

  private final List<Event> saved = new ArrayList<>();
  private PageStore disk = PageStore.SIMULATED;
  private Stage stage;

  @ParameterizedTest
  @ValueSource(
      strings = {
        COUNT,
        "WHERE premium HAVING COUNT(*) >= 4 WITH PROBABILITY >= 0.31",
        "WHERE premium HAVING COUNT(DISTINCT time) >= 4 WITH PROBABILITY >= 0.3 QUIET 1 SECOND",
        "WHERE premium HAVING COUNT(DISTINCT site) >= 2 AND SUM(2) >= 6 WITH PROBABILITY >= 0.25",
        "WHERE premium HAVING COUNT(*) >= 5 OR COUNT(DISTINCT site) >= 2 WITH PROBABILITY >= 0.5 QUIET 1 HOUR",
        "PATTERN (a b c) DEFINE a AS premium, b AS premium, c AS premium WITH PROBABILITY >= 0.55",
        "PATTERN (PERMUTE(a, b)) DEFINE a AS premium AND site = 's0', b AS premium AND site = 's1' WITH PROBABILITY >= 0.4 QUIET 1 HOUR",
        "PATTERN (a b) DEFINE a AS site = 's0', b AS b.site = a.site AND premium WITH PROBABILITY >= 0.8 QUIET 1 HOUR",
        "PATTERN (a b) DEFINE a AS site = 's1', b AS b.site <> a.site AND premium WITH PROBABILITY >= 0.4 QUIET 1 HOUR"
      })
  void everyKindOfRuleGivesTheAlertsOfTheReference(String body) {
    start(body);
    flood(0);
    stage.pass(30_000);

    assertExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150})
  void aNewOwnerFetchesTheFloodAgain(int afterMs) {
    start(COUNT);
    flood(0);
    stage.pass(afterMs);
    assertThat(stage.alerts()).isEmpty();
    stage.restartCoordinators();
    stage.pass(60_000);

    assertExact();
  }

  @Test
  void aFloodThatIsMostOfAnHourLateGetsItsAlertAndNoGap() {
    start(COUNT);
    flood(Time.LATEST_MS - 60_000);
    stage.pass(450_000);

    assertExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150})
  void theVerdictWaitsWhileTheFloodedSiteIsCutOff(int afterMs) {
    start(COUNT);
    flood(0);
    stage.pass(afterMs);
    stage.cut("s0");
    stage.pass(30_000);
    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.pending(stage.active(), 10)).map(PendingWindow::key).contains("+1");
    stage.heal("s0");
    stage.pass(60_000);

    assertExact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAlertIsRevisedWithTheFloodOfASiteThatReturns(boolean diskIsFullAtFirst) {
    disk = diskIsFullAtFirst ? PageStore.FULL : disk;
    start(COUNT);
    stage.cut("s0");
    stage.pass(5_000);
    flood(0);
    call("s2", 4, 0.8, nowMs());
    stage.pass(5_000);
    assertThat(stage.alerts()).singleElement().matches(alert -> alert.unheard().contains("s0"));
    stage.heal("s0");
    stage.pass(60_000);
    if (diskIsFullAtFirst) {
      disk = PageStore.SIMULATED;
      stage.pass(90_000);
    }

    assertThat(stage.alerts()).hasSize(2);
    Command.Alert revision = stage.alerts().get(1);
    assertThat(revision.unheard()).isEmpty();
    assertThat(revision.probability())
        .isCloseTo(reference().probability(inTimeOrder()), within(1e-9));
  }

  @Test
  void anAlertOnAFloodIsRevisedThoughItsEventsAreNotLogged() {
    start(COUNT);
    stage.cut("s2");
    stage.pass(5_000);
    call("s2", 1, 0.5, nowMs() - 20_000);
    flood(0);
    stage.pass(30_000);
    Command.Alert alert = stage.alerts().get(0);
    assertThat(stage.active().coordinator().alertLog().counted().of(alert)).isEmpty();
    stage.restartCoordinators();
    stage.heal("s2");
    stage.pass(60_000);

    List<Event> window =
        inTimeOrder().stream().filter(event -> event.time() <= alert.endMs()).toList();
    assertThat(stage.alerts()).hasSize(2);
    assertThat(stage.alerts().get(1).probability())
        .isCloseTo(reference().probability(window), within(1e-9));
  }

  private void start(String body) {
    stage =
        new Stage(
            """
            CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
            CREATE RULE busy ON calls PARTITION BY caller WITHIN 2 MINUTES %s;
            """
                .formatted(body),
            1,
            world -> {
              world.eventsOfOneKey = EVENTS_OF_ONE_KEY;
              world.pageStore = page -> disk.write(page);
              world.floodLimits = new FloodLimits(16, 256);
            });
  }

  /** So unlikely are its calls that a verdict needs nearly all of them. */
  private void flood(long lateMs) {
    long startMs = nowMs() - lateMs - 10_000;
    for (int instant = 0; instant < 400; instant++) {
      call("s0", 3, 0.002, startMs + 20 * instant);
      if (instant == 300) {
        call("s1", 1, 0.5, startMs + 20 * instant + 1);
      }
      stage.pass(5);
    }
  }

  private void call(String site, int count, double premium, long timeMs) {
    stage.call(site, count, premium, timeMs);
    List<Value> values = List.of(new Value.Text("+1"), new Value.Chance(premium));
    saved.addAll(Collections.nCopies(count, new Event(timeMs, site, values)));
  }

  private void assertExact() {
    List<Command.Alert> expected =
        reference().alerts(inTimeOrder()).stream().map(Match::toAlert).toList();
    assertThat(expected).isNotEmpty();
    assertThat(saved)
        .filteredOn(event -> event.time() <= expected.get(0).endMs())
        .hasSizeGreaterThan(2 * EVENTS_OF_ONE_KEY);
    assertThat(stage.alerts())
        .map(Command.Alert::endMs)
        .containsExactlyElementsOf(expected.stream().map(Command.Alert::endMs).toList());
    for (int i = 0; i < expected.size(); i++) {
      assertThat(stage.alerts().get(i).probability())
          .isCloseTo(expected.get(i).probability(), within(1e-9));
      assertThat(stage.alerts().get(i).evidence()).isNotEmpty();
    }
    assertThat(stage.gaps()).isEmpty();
    assertThat(stage.pending(stage.active(), 10)).isEmpty();
  }

  private Reference reference() {
    return new Reference(stage.world.script.rules().get(0));
  }

  private List<Event> inTimeOrder() {
    return saved.stream().sorted(Comparator.comparingLong(Event::time)).toList();
  }

  private long nowMs() {
    return stage.world.sites.get("s0").get(0).nowMs();
  }
}
