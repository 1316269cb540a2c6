package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.LoggedPush;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What sites say of a few calls, where they are too many to start with allowances. */
class ClaimSizesTest {
  /** A sure call of 1,920 s weighs 1. */
  private static final String RULE =
      """
          CREATE STREAM calls (caller TEXT, duration INT, premium UNCERTAIN BOOLEAN,
            kind INT, callee TEXT);
          CREATE RULE long ON calls PARTITION BY caller WITHIN %d MINUTES
          WHERE premium HAVING SUM(duration) >= 2400 WITH PROBABILITY >= 0.8;""";

  private final List<Event> calls = new ArrayList<>();
  private final List<Object> sent = new ArrayList<>();
  private final List<Object> alerts = new ArrayList<>();
  private final List<Message.Fed.Item> fed = new ArrayList<>();
  private String otherRule = "";

  @Test
  @Tag("slow")
  void aLongCallOfAKnownPhoneIsClaimedAndThatOfAStrangerPushed() {
    call("known", "s0", 10, 0.001);
    call("known", "s0", 400, 0.9);
    call("stranger", "s0", 400, 0.9);
    play();

    assertThat(sent(Statement.Claim.class))
        .extracting(claim -> WeightLevel.weight(claim.level()))
        .containsExactly(0.125, 0.25);
    assertThat(sent(Statement.Push.class))
        .extracting(Statement.Push::key)
        .containsExactly("stranger");
  }

  @Test
  void inAStormLongCallsArePushed() {
    IntStream.range(0, 50).forEach(phone -> call("+" + phone, "s0", 10, 0.001));
    IntStream.range(0, 50).forEach(phone -> call("+" + phone, "s0", 400, 0.9));
    play();

    assertThat(sent(Statement.Push.class)).hasSizeBetween(45, 49);
  }

  @Test
  @Tag("slow")
  void aPhoneThatNearsAHitStepByStepIsPulledOnce() {
    List<String> sites = List.of("s0", "s1", "s2", "s3");
    sites.forEach(site -> call("+1", site, 10, 0.001));
    IntStream.range(0, 4).forEach(turn -> call("+1", "s4", 580, 1));
    play();

    assertThat(sent(Request.Pull.class)).hasSameSizeAs(sites);
    assertThat(sent(Statement.Push.class)).hasSize(4);
  }

  @Test
  void inAStormPhonesHoverWithoutBeingPulled() {
    beginStorm();
    call("+1", "s0", 10, 0.001);
    IntStream.range(0, 4).forEach(site -> call("+1", "s" + site, 700, 0.93));
    call("+1", "s1", 10, 0.001);
    call("+1", "s0", 60, 0.2);

    play();

    assertThat(sent(Request.Pull.class)).isEmpty();
    assertThat(sent(Statement.Push.class)).filteredOn(push -> push.key().equals("+1")).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COUNT(*) >= 100", "COUNT(DISTINCT callee) >= 100"})
  void norAreTheyPulledForTheClaimsOfAnotherRule(String test) {
    otherRule =
        "CREATE RULE many ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE kind = 1 HAVING %s;"
            .formatted(test);
    beginStorm();
    IntStream.range(0, 4).forEach(site -> call("+1", "s" + site, 700, 0.93));

    play();

    assertThat(sent(Request.Pull.class)).isEmpty();
    assertThat(sent(Statement.Claim.class).isEmpty()).isEqualTo(!test.contains("callee"));
  }

  @Test
  void aBusyPhoneThatHoversStillClaimsItsHarmlessCalls() {
    beginStorm();
    call("+1", "s0", 700, 0.9);
    IntStream.range(0, 200).forEach(turn -> call("+1", "s0", 100, 0.01));
    call("+1", "s0", 700, 0.9);

    play();

    assertThat(sent(Request.Pull.class)).isEmpty();
    assertThat(sent(Statement.Push.class))
        .filteredOn(push -> push.key().equals("+1"))
        .hasSizeBetween(2, 4);
  }

  @Test
  void inAStormAFirstClaimHidesNoHeavyCall() {
    beginStorm();
    call("+1", "s0", 250, 0.9);

    play();

    assertThat(sent(Statement.Push.class)).extracting(Statement.Push::key).contains("+1");
    assertThat(sent(Statement.Claim.class)).isEmpty();
  }

  @Test
  void aStandbyIsToldOfACutWithThePushBeforeIt() {
    beginStorm();
    long timeMs = 1_000L * calls.size();
    IntStream.range(0, 40).forEach(phone -> callAt(timeMs, "+" + phone, "s0", 10, 0.001));
    IntStream.range(0, 40).forEach(phone -> callAt(timeMs + 5_000, "+" + phone, "s0", 700, 0.93));

    play();

    assertThat(sent(Statement.Limit.class)).hasSize(40);
    assertThat(fed.stream().flatMap(item -> item.named().stream()))
        .flatMap(LoggedPush::cuts)
        .map(LoggedPush.Cut::level)
        .isEqualTo(sent(Statement.Limit.class).stream().map(Statement.Limit::level).toList());
    assertThat(fed.stream().flatMap(item -> item.stretch().statements().stream()))
        .noneMatch(Statement.Limit.class::isInstance);
  }

  @Test
  void outsideAStormAPushCutsNoClaim() {
    call("+1", "s0", 10, 0.001);
    call("+1", "s0", 700, 0.93);

    play();

    assertThat(sent(Statement.Push.class)).hasSize(1);
    assertThat(sent(Statement.Limit.class)).isEmpty();
  }

  @Test
  void aLightCallThatCompletesAMatchTakesOneRound() {
    call("+1", "s0", 1_199, 1);
    call("+1", "s1", 1_199, 1);
    call("+1", "s2", 2, 1);

    play();

    assertThat(sent(Request.Pull.class)).hasSize(1);
    assertThat(alerts).hasSize(1);
  }

  @Test
  void aBusyPhoneThatMovesOnKeepsItsHarmlessCalls() {
    IntStream.range(0, 600)
        .forEach(turn -> callAt(0, "+1", "s0", 100, turn % 6 == 0 ? 0.08 : 0.001));
    IntStream.range(1, 5).forEach(site -> callAt(1_000L * site, "+1", "s" + site, 10, 0.001));
    play();

    assertThat(sent(Request.Pull.class)).isNotEmpty();
    assertThat(sent(Statement.Push.class)).isEmpty();
  }

  @Test
  void aClaimThatWasCutGrowsBackRatherThanHaveCallsPushed() {
    IntStream.range(0, 4).forEach(site -> call("+1", "s" + site, 10, 0.001));
    call("+1", "s4", 1_300, 1);
    callAt(8_000, "+1", "s0", 100, 0.5);
    play();

    assertThat(sent(Statement.Limit.class)).isNotEmpty();
    assertThat(sent(Statement.Push.class)).hasSize(1);
  }

  @Test
  void ofEqualCallsThatOverflowAClaimTheNewestIsPushed() {
    IntStream.range(0, 3).forEach(turn -> callAt(10_000L * turn, "+1", "s0", 202 - turn, 1));
    play();

    assertThat(sent(Statement.Push.class))
        .extracting(Statement.Push::timeMs)
        .containsExactly(20_000L);
  }

  @Test
  @Tag("slow")
  void aPullForAnAlertDoesNotWalkBackThroughEarlierWindows() {
    int perWindow = 120;
    for (int turn = 0; turn <= 7 * perWindow; turn++) {
      callAt(500L * turn, "+1", "s0", 300, turn % 3 == 0 ? 0.003 : 0.0002);
      if (turn % 30 == 0) {
        callAt(500L * turn, "+1", "s4", 700, turn < 7 * perWindow ? 0.93 : 0.999);
      }
    }
    play(1);

    assertThat(sent(Statement.Push.class)).hasSizeBetween(perWindow, 3 * perWindow);
  }

  private void beginStorm() {
    IntStream.range(0, 40).forEach(phone -> call("other " + phone, "s" + phone % 4, 700, 0.9));
  }

  private void call(String phone, String site, int seconds, double premium) {
    callAt(1_000L * calls.size(), phone, site, seconds, premium);
  }

  private void callAt(long timeMs, String phone, String site, int seconds, double premium) {
    calls.add(new Event(timeMs, site, values(phone, seconds, premium)));
  }

  private static List<Value> values(String phone, int seconds, double premium) {
    return List.of(
        new Value.Text(phone),
        new Value.Int(seconds),
        new Value.Chance(premium),
        new Value.Int(phone.isEmpty() ? 0 : 1),
        new Value.Text("+2"));
  }

  private void play() {
    play(10);
  }

  private void play(int windowMinutes) {
    Script script = Script.parse(RULE.formatted(windowMinutes) + otherRule);
    List<String> sites = IntStream.range(0, 60).mapToObj(site -> "s" + site).toList();
    // A site with no other calls would find that filtering does not pay.
    List<Value> harmless = values("", 0, 0.001);
    List<Event> all = new ArrayList<>();
    IntStream.range(0, 5_000).forEach(turn -> all.add(new Event(0, "s" + turn % 5, harmless)));
    all.addAll(calls);
    new Replay(
            script, script.streams().get(0), sites, Replay.Settings.of(Plan.ADAPTIVE), alerts::add)
        .tap(
            (atMs, from, to, message) -> {
              if (message instanceof Message.Reports reports) {
                reports.statements().stream()
                    .filter(it -> it instanceof Statement.OfKey own && !own.key().isEmpty())
                    .forEach(sent::add);
              } else if (message instanceof Message.Requests requests) {
                sent.addAll(requests.requests());
              } else if (message instanceof Message.Fed feed) {
                fed.addAll(feed.items());
              }
            })
        .play(all.iterator());
  }

  private <T> List<T> sent(Class<T> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
