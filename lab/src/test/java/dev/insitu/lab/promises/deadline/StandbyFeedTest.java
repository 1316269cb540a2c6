package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the standby does with its feed, and what a promotion makes of that. */
class StandbyFeedTest {
  private record Sent(String from, String to, Message message) {}

  private final Stage stage = new Stage(Stage.RULES, 3);
  private final List<Sent> sent = new ArrayList<>();
  private int callers = 100;

  @BeforeEach
  void warmUp() {
    stage.pass(15_000);
    assertThat(isWarm()).isTrue();
    stage.world.fabric.tap((atMs, from, to, message) -> sent.add(new Sent(from, to, message)));
  }

  @Test
  void aStandbyAsksNoSiteAndProposesNothing() {
    long firstMs = stage.active().nowMs();
    List<String> standby = standbyTeam().stream().map(it -> it.name).toList();
    stage.call("s0", 1, 1);
    stage.call("s1", 8, 0.2);
    makeCalls(25_000);

    assertThat(logged(Command.Alert.class)).hasSize(1);
    // An alert takes its own events along once more.
    assertThat(loggedEvents())
        .filteredOn(it -> it.event().time() > firstMs + 1_000)
        .isNotEmpty()
        .doesNotHaveDuplicates();
    assertThat(sent)
        .filteredOn(it -> standby.contains(it.from()) && it.to().contains("/"))
        .noneMatch(it -> it.message() instanceof Message.Requests)
        .noneMatch(it -> it.message() instanceof Message.Subscribe)
        .noneMatch(it -> it.message() instanceof Message.Scan);
  }

  @Test
  void aPromotedGatewayKnowsWhoIsHeardBeforeAnySiteHasAnswered() {
    makeCalls(3_000);
    List<CoordinatorMachine> promoted = standbyTeam();
    stage.world.topology.sites().forEach(site -> stage.cut(site.name()));
    activeTeam().forEach(Machine::kill);
    stage.pass(450);

    assertThat(promoted)
        .allMatch(it -> it.coordinator().isActive())
        .allMatch(it -> it.coordinator().ruleStatuses(it.nowMs()).isPresent());
    stage.pass(1_550);
    assertThat(promoted)
        .flatMap(it -> it.coordinator().ruleStatuses(it.nowMs()).orElse(List.of()))
        .allMatch(status -> !status.unreachable().isEmpty());
  }

  /** The second call is saved at each point of the way that its report and its alert take. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 500, 600, 700, 800, 1_000})
  void aMatchJustBeforeTheLossOfALocationIsAlertedOnTimeWithoutAScan(int beforeMs) {
    stage.call("s0", 1, 1);
    makeCalls(3_000);
    long completedMs = stage.active().nowMs();
    stage.call("s1", 8, 0.2);
    stage.pass(beforeMs);
    activeTeam().forEach(Machine::kill);
    makeCalls(5_000);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.alerts().get(0).unheard()).isEmpty();
    assertThat(stage.servedMs(stage.alerts().get(0)) - completedMs).isLessThanOrEqualTo(2_000);
    assertThat(sent).noneMatch(it -> it.message() instanceof Message.Scan);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 700, 800, 900, 1_000})
  void aStormsPushesAreOnlyNamedAndCountAfterAPromotion(int beforeMs) {
    List<String> phones = IntStream.range(0, 120).mapToObj(i -> "+7" + i).toList();
    stage.save("s0", phones, 1, stage.active().nowMs());
    stage.pass(2_000);
    List<Message.Fed.Item> fed =
        sent.stream()
            .flatMap(it -> it.message() instanceof Message.Fed one ? one.items().stream() : null)
            .toList();
    assertThat(fed.stream().mapToInt(item -> item.named().size()).sum()).isEqualTo(phones.size());

    long completedMs = stage.active().nowMs();
    stage.save("s1", phones, 1, completedMs);
    stage.pass(beforeMs);
    activeTeam().forEach(Machine::kill);
    stage.pass(5_000);

    assertThat(stage.alerts())
        .hasSameSizeAs(phones)
        .allMatch(alert -> stage.servedMs(alert) - completedMs <= 2_000);
    assertThat(sent).noneMatch(it -> it.message() instanceof Message.Scan);
  }

  @Test
  void aHoleIsFilledFromTheGatewaysBuffer() {
    loseFeed();
    stage.call("s0", 1, 1);
    makeCalls(10_000);
    assertThat(isWarm()).isFalse();
    loseNothing();
    makeCalls(3_000);
    assertThat(isWarm()).isTrue();
    assertThat(sent).noneMatch(isCopy());

    activeTeam().forEach(Machine::kill);
    stage.call("s1", 1, 1);
    stage.pass(2_000);
    assertThat(stage.alerts()).hasSize(1);
    assertThat(sent).noneMatch(it -> it.message() instanceof Message.Scan);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_000, 20_000})
  void aHoleBeyondTheBufferLosesNoMatch(int afterMs) {
    loseFeed();
    stage.call("s0", 1, 1);
    makeCalls(45_000);
    loseNothing();
    makeCalls(afterMs);
    activeTeam().forEach(Machine::kill);
    stage.call("s1", 1, 1);
    stage.pass(8_000);

    assertThat(stage.alerts()).singleElement().matches(alert -> alert.unheard().isEmpty());
  }

  /** Only s1 has its gateway to itself. The active team fails during the repair, or after it. */
  @ParameterizedTest
  @ValueSource(ints = {750, 1_500, 20_000})
  void aHoleInOneSitesReportsCostsNoCopy(int beforeFailureMs) {
    stage.world.fabric.lose(
        (to, message) ->
            message instanceof Message.Fed fed
                && fed.items().stream().anyMatch(item -> item.seat() == 1));
    List<String> phones = IntStream.range(0, 2_000).mapToObj(i -> "+49000" + i).toList();
    stage.save("s1", phones, 0.9, stage.active().nowMs());
    makeCalls(45_000);
    loseNothing();
    makeCalls(beforeFailureMs);
    assertThat(sent.stream().filter(isCopy()).count()).isZero();
    if (beforeFailureMs > Timeouts.PATIENCE_MS) {
      assertThat(isWarm()).isTrue();
      assertThat(sent)
          .filteredOn(it -> it.message() instanceof Message.Scan)
          .allMatch(it -> it.to().startsWith("s1") && !((Message.Scan) it.message()).isUrgent());
    }

    activeTeam().forEach(Machine::kill);
    stage.save("s0", phones.subList(0, 200), 0.9, stage.world.sites.get("s0").get(0).nowMs());
    stage.pass(beforeFailureMs > Timeouts.PATIENCE_MS ? Timeouts.ALERT_DEADLINE_MS : 8_000);

    assertThat(stage.alerts()).hasSize(200).allMatch(alert -> alert.unheard().isEmpty());
  }

  @Test
  void anAlertThatTheLastOwnerCouldNotCommitIsRaised() {
    activeTeam().forEach(member -> member.losesEntries = true);
    stage.call("s0", 1, 1);
    stage.call("s1", 1, 1);
    stage.pass(30_000);
    assertThat(stage.alerts()).isEmpty();

    activeTeam().forEach(Machine::kill);
    stage.pass(2_000);
    assertThat(stage.alerts()).hasSize(1);
  }

  @Test
  void anEventThatTheLastOwnerCouldNotLogHoldsItsWindowForLaterOwners() {
    activeTeam().forEach(member -> member.losesEntries = true);
    stage.call("s0", 1, 1);
    stage.pass(30_000);
    stage.cut("s0");
    stage.pass(3_000);
    assertThat(loggedEvents()).isEmpty();
    activeTeam().forEach(Machine::kill);
    stage.pass(3_000);

    stage.world.coordinators.forEach(member -> member.losesEntries = false);
    stage.restartCoordinators();
    stage.pass(5_000);
    stage.call("s1", 2, 1);
    stage.pass(5_000);
    assertThat(stage.alerts()).isEmpty();
    assertThat(pendingKeys()).contains("+1");
  }

  @Test
  void aPromotionLogsAgainOnlyTheEventsOfTheLastMoment() {
    makeCalls(9_000);
    stage.pass(1_000);
    int before = loggedEvents().size();
    activeTeam().forEach(Machine::kill);
    stage.pass(5_000);

    assertThat(before).isGreaterThan(50);
    assertThat(loggedEvents()).hasSize(before);
  }

  /** The other sites' reports are lost meanwhile, so the last owner gives no verdict on it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMatchThatWasLoggedButNeverFedIsPendingWhileItsSiteIsCutOff(boolean isPromotedTwice) {
    stage.world.fabric.lose(
        (to, message) ->
            message instanceof Message.Fed
                || ((message instanceof Message.Relay relay ? relay.message() : message)
                        instanceof Message.Reports it
                    && it.statements().isEmpty()));
    stage.call("s0", 2, 1);
    stage.pass(1_300);
    assertThat(loggedEvents()).isNotEmpty();
    stage.cut("s0");
    List<CoordinatorMachine> first = activeTeam();
    first.forEach(Machine::kill);
    loseNothing();
    stage.pass(5_000);
    if (isPromotedTwice) {
      first.forEach(Machine::start);
      stage.pass(20_000);
      assertThat(isWarm()).isTrue();
      activeTeam().forEach(Machine::kill);
      stage.pass(5_000);
    }
    assertThat(stage.alerts()).isEmpty();
    assertThat(pendingKeys()).containsExactly("+1");

    stage.heal("s0");
    stage.pass(5_000);
    assertThat(stage.alerts()).hasSize(1);
    assertThat(pendingKeys()).isEmpty();
    assertThat(sent).noneMatch(it -> it.message() instanceof Message.Scan);
  }

  /** Among many sites, some are always late at a promotion, and one is always returning. */
  @Test
  void sitesThatAreCutOffAtAPromotionCostNoScanAndNoCopyWhenTheyReturn() {
    makeCalls(3_000);
    stage.cut("s0");
    stage.cut("s1");
    activeTeam().forEach(Machine::kill);
    makeCalls(20_000);
    assertThat(isWarm()).isTrue();
    assertThat(sent).anyMatch(isCopy());
    sent.removeIf(isCopy());

    stage.heal("s1");
    for (int step = 0; step < 40; step++) {
      makeCalls(250);
      assertThat(isWarm()).isTrue();
    }

    assertThat(sent).noneMatch(isCopy()).noneMatch(it -> it.message() instanceof Message.Scan);
  }

  /** The promoted team may lack the site's last reports, but none from before a checkpoint. */
  @ParameterizedTest
  @ValueSource(ints = {0, 600, 3_000})
  void aSiteThatIsCutOffAtAPromotionMakesNoOldWindowPending(int backMs) {
    stage.call("s0", 1, 0.76);
    stage.call("s1", 1, 0.76);
    stage.pass(40_000);
    if (backMs > 0) {
      stage.cut("s0");
      stage.pass(10_000);
      stage.heal("s0");
      stage.pass(backMs);
    }

    stage.cut("s0");
    activeTeam().forEach(Machine::kill);
    stage.pass(5_000);

    assertThat(pendingKeys()).isEmpty();
  }

  @Test
  void aSiteThatWasCutOffLongBeforeAPromotionIsNotScannedWhenItReturns() {
    stage.call("s0", 1, 1);
    stage.pass(1_000);
    stage.cut("s0");
    stage.call("s1", 1, 1);
    stage.pass(5_000);
    activeTeam().forEach(Machine::kill);
    stage.pass(5_000);
    assertThat(pendingKeys()).containsExactly("+1");

    stage.heal("s0");
    stage.pass(5_000);
    assertThat(stage.alerts()).hasSize(1);
    assertThat(sent).noneMatch(it -> it.message() instanceof Message.Scan);
  }

  @Test
  void aStandbyThatIsStuckDelaysNoAlert() {
    standbyTeam().forEach(member -> member.workersStuckUntilMs = Long.MAX_VALUE);
    makeCalls(20_000);
    stage.call("s0", 1, 1);
    stage.call("s1", 1, 1);
    stage.pass(1_200);

    assertThat(stage.alerts()).singleElement().matches(alert -> alert.unheard().isEmpty());
    assertThat(sent).noneMatch(it -> it.message() instanceof Message.Backpressure);
  }

  /** Each site pushes a call of a new phone every 250 ms. */
  private void makeCalls(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += 250) {
      IntStream.range(0, 3)
          .forEach(
              site ->
                  stage.save(
                      "s" + site,
                      List.of("+" + callers++),
                      1,
                      stage.world.sites.get("s0").get(0).nowMs()));
      stage.pass(250);
    }
  }

  private boolean isWarm() {
    return stage.active().coordinator().liveness().standby().isWarm();
  }

  private List<CoordinatorMachine> activeTeam() {
    return running(it -> it.coordinator().isActive());
  }

  private List<CoordinatorMachine> standbyTeam() {
    return running(it -> it.coordinator().liveness().view().isStandby());
  }

  private List<CoordinatorMachine> running(Predicate<CoordinatorMachine> test) {
    return stage.world.coordinators.stream().filter(Machine::isRunning).filter(test).toList();
  }

  private void loseFeed() {
    stage.world.fabric.lose((to, message) -> message instanceof Message.Fed);
  }

  private void loseNothing() {
    stage.world.fabric.lose((to, message) -> false);
  }

  private static Predicate<Sent> isCopy() {
    return it ->
        it.message() instanceof Message.Envelope envelope
            && envelope.body().getKindCase().name().startsWith("COPY");
  }

  private List<String> pendingKeys() {
    return stage.pending(stage.active(), 100).stream().map(PendingWindow::key).distinct().toList();
  }

  private List<SentEvent> loggedEvents() {
    return logged(Block.class).stream().flatMap(it -> it.events().stream()).toList();
  }

  private <T> List<T> logged(Class<T> kind) {
    return stage.world.alertLog.entries().stream()
        .flatMap(entry -> CommandCodec.decode(entry).stream())
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }
}
