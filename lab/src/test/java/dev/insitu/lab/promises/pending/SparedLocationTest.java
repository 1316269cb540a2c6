package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.alertlog.owed.CountedEvents;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The third location gets no events in the log, and must still hold their windows one day. */
class SparedLocationTest {
  private static final List<String> PHONES =
      IntStream.range(0, 120).mapToObj(i -> "+7" + i).toList();
  private static final String ELSEWHERE = "+8";

  private final Stage stage = new Stage(Stage.RULES, 3);
  private List<CoordinatorMachine> first = List.of();
  private List<CoordinatorMachine> second = List.of();
  private List<CoordinatorMachine> third = List.of();

  @BeforeEach
  void sendEvents() {
    stage.pass(15_000);
    first = team(it -> it.coordinator().isActive());
    second = team(it -> it.coordinator().liveness().view().isStandby());
    third = team(it -> !first.contains(it) && !second.contains(it));
    stage.world.alertLog.handOver(stage.world.alertLog.leader(), first.get(0));
    stage.pass(1_000);
    stage.save("s0", PHONES, 1, nowMs());
    // The checkpoints pass them, so no replay mentions their keys.
    stage.pass(30_000);
  }

  @Test
  void onlyTheThirdLocationLacksThemAndNobodyAsksForThem() {
    assertThat(team(SparedLocationTest::lacksEvents)).isEqualTo(third);
  }

  @Test
  void aNewStandbyFetchesThemFromAnotherLocationOnce() {
    List<String> askers = new ArrayList<>();
    stage.world.fabric.tap(
        (atMs, from, to, message) -> {
          if (isOfKind("SENT_QUESTION", message) && !third.contains(stage.world.machine(to))) {
            askers.add(from);
          }
        });
    first.forEach(Machine::kill);
    stage.pass(20_000);

    assertThat(third).noneMatch(SparedLocationTest::lacksEvents);
    // It asks for the live windows' events, and then for any older ones.
    assertThat(askers).containsExactly(third.get(0).name, third.get(0).name);
  }

  @Test
  void nothingIsAbridgedWhileTheStandbysVoterIsAway() {
    second.get(0).kill();
    stage.save("s1", PHONES.stream().map(it -> it + "000").toList(), 1, nowMs());
    stage.pass(1_500);

    assertThat(third)
        .allMatch(it -> it.coordinator().alertLog().sent().unfetched.rangesOf("s1").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColdOwnerWithoutThemHoldsTheirWindowsAndNoOthers(boolean answersAreLate) {
    makeThirdActive();
    List<String> callers = new ArrayList<>(PHONES);
    callers.add(ELSEWHERE);
    if (!answersAreLate) {
      lose("COPY");
    }
    stage.pass(2_000);
    long completedMs = nowMs();
    stage.save("s1", callers, 1, completedMs);
    stage.save("s2", callers, 1, completedMs);
    if (answersAreLate) {
      stage.pass(10_000);
      assertThat(stage.alerts()).isEmpty();
      lose("COPY");
      stage.pass(8_000);
    }
    stage.pass(2_000);

    assertThat(stage.alerts()).map(Command.Alert::key).containsExactly(ELSEWHERE);
    assertThat(stage.pending(stage.active(), 1_000))
        .map(PendingWindow::key)
        .hasSameElementsAs(PHONES);
    stage.heal("s0");
    stage.pass(5_000);
    assertThat(stage.alerts()).map(Command.Alert::key).hasSameElementsAs(callers);
  }

  /** Only the cut-off site's event makes each of these windows a hit. */
  @Test
  void aKeyThatWasWeighedWithoutThemIsListedOnceTheyAreHere() {
    makeThirdActive();
    stage.save("s1", PHONES, 1, nowMs());
    stage.pass(5_000);
    lose("COPY");
    stage.pass(15_000);

    assertThat(stage.pending(stage.active(), 1_000))
        .filteredOn(window -> window.atLeast() == 1)
        .map(PendingWindow::key)
        .hasSameElementsAs(PHONES);
    assertThat(stage.alerts()).isEmpty();
  }

  @Test
  void aRevisionWaitsForTheBlocksThatItsAlertRefersTo() {
    stage.cut("s2");
    stage.call("s2", 1, 0.9);
    stage.pass(3_000);
    stage.call("s1", 200, 0.02);
    stage.pass(30_000);
    CountedEvents.Whole logged =
        stage.active().coordinator().alertLog().counted().of(stage.alerts().get(0)).get(0);
    assertThat(logged.events()).hasSizeLessThan(20).allMatch(event -> event.seq() >= 0);
    stage.cut("s1");
    makeThirdActive();
    stage.heal("s0");
    stage.heal("s2");
    stage.pass(20_000);
    assertThat(stage.alerts()).hasSize(1);

    lose("COPY");
    stage.pass(10_000);
    assertThat(stage.alerts())
        .extracting(Command.Alert::unheard)
        .containsExactly(List.of("s2"), List.of());
    double justOne = 200 * 0.02 * Math.pow(0.98, 199);
    assertThat(stage.alerts().get(1).probability())
        .isCloseTo(1 - Math.pow(0.98, 200) - 0.1 * justOne, within(1e-9));
  }

  @Test
  void aVoterThatIsRebuiltFromTheThirdKnowsWhatItLacks() {
    second.forEach(Machine::kill);
    stage.world.alertLog.rebuild(second.get(0), third.get(0));
    lose("SENT_ANSWER");
    second.forEach(Machine::start);
    stage.pass(5_000);
    assertThat(second).allMatch(SparedLocationTest::lacksEvents);

    lose("NOTHING");
    stage.pass(30_000);
    assertThat(team(it -> it.coordinator().liveness().view().work().active()))
        .hasSize(6)
        .noneMatch(SparedLocationTest::lacksEvents);
  }

  /** It has neither the keys nor the events, and their site is cut off. */
  private void makeThirdActive() {
    lose("COPY|SENT_ANSWER");
    stage.cut("s0");
    first.forEach(Machine::kill);
    stage.pass(5_000);
    first.forEach(Machine::start);
    stage.pass(5_000);
    second.forEach(Machine::kill);
    stage.pass(3_000);
    assertThat(team(it -> it.coordinator().isActive())).isEqualTo(third);
    assertThat(third).allMatch(SparedLocationTest::lacksEvents);
  }

  private void lose(String kinds) {
    stage.world.fabric.lose((to, message) -> isOfKind(kinds, message));
  }

  private static boolean isOfKind(String kinds, Message message) {
    return message instanceof Message.Envelope it
        && it.body().getKindCase().name().matches("(" + kinds + ").*");
  }

  private static boolean lacksEvents(CoordinatorMachine machine) {
    return !machine.coordinator().alertLog().sent().unfetched.sites().isEmpty();
  }

  private long nowMs() {
    return stage.world.sites.get("s1").get(0).nowMs();
  }

  private List<CoordinatorMachine> team(Predicate<CoordinatorMachine> test) {
    return stage.world.coordinators.stream().filter(Machine::isRunning).filter(test).toList();
  }
}
