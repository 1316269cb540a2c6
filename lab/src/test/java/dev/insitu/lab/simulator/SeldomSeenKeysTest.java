package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whether sites take a small allowance, and what they claim beside it. */
class SeldomSeenKeysTest {
  private static final String RULE =
      """
      CREATE STREAM calls (caller TEXT, duration INT, premium UNCERTAIN BOOLEAN);
      CREATE RULE long ON calls PARTITION BY caller WITHIN 1 MINUTE
      WHERE premium HAVING SUM(duration) >= %s;""";

  // A sure call of 1,920 s weighs 1. The low threshold makes a few sites' allowances slivers.
  private int sites = 6;
  private String bound = "19200 WITH PROBABILITY >= 0.1";

  private final List<Event> calls = new ArrayList<>();
  private final List<Object> sent = new ArrayList<>();
  private final List<Command.Published> alerts = new ArrayList<>();

  @Test
  void keysThatComeOnceAreNotClaimedEvenAtFirst() {
    IntStream.range(0, 300).forEach(turn -> call(100L * turn, "+" + turn, 0, 10, 0.001));
    play();

    assertThat(sent(Statement.Claim.class)).hasSizeLessThan(3);
  }

  @Test
  void aSlowSiteGivesTheAllowanceUpOnceItsKeysRecur() {
    IntStream.range(0, 60).forEach(turn -> call(1_000L * turn, "+" + turn % 4, 0, 10, 0.001));
    play();

    assertThat(allowances()).containsExactly(true, false);
    assertThat(sent(Statement.Claim.class)).hasSize(4);
  }

  @Test
  void aBusySiteWhoseKeysRecurNeverTakesIt() {
    SplittableRandom random = new SplittableRandom(1);
    IntStream.range(0, 1_500)
        .forEach(turn -> call(4L * turn, "+" + random.nextInt(1_250), 0, 10, 0.001));
    play();

    assertThat(allowances()).isEmpty();
  }

  @Test
  void aBusySiteOfStrangersTakesItWithinSeconds() {
    IntStream.range(0, 1_000).forEach(turn -> call(20L * turn, "+" + turn, 0, 10, 0.001));
    play();

    assertThat(allowances()).containsExactly(true);
    assertThat(sent(Statement.Claim.class)).hasSizeLessThan(325);
  }

  @Test
  void doubtfulCallsAtADozenSitesCallForNoPullAndAFraudThereIsStillFound() {
    sites = 42;
    bound = "2400 WITH PROBABILITY >= 0.8";
    haveStrangersEverywhere();
    IntStream.range(0, 12).forEach(site -> call(5_000L + 1_000 * site, "+1", site, 100, 0.2));
    call(20_000, "+1", 0, 200, 0.7);
    play();

    assertThat(sent(Request.Pull.class)).isEmpty();
    assertThat(sent(Statement.Push.class)).isEmpty();

    call(30_000, "+1", 1, 2_300, 1);
    play();

    assertThat(alerts).hasSize(1);
  }

  @Test
  void aSweepingStormEndsTheAllowanceBeforeAnyPull() {
    haveStrangersEverywhere();
    IntStream.range(0, 100).forEach(turn -> call(5_000L + 10 * turn, "+" + turn, 0, 700, 0.9));
    play();

    assertThat(allowances()).containsExactly(true, false);
    assertThat(sent(Request.Pull.class)).isEmpty();
  }

  @Test
  void oneKeysFloodDoesNot() {
    IntStream.range(0, 140).forEach(turn -> call(1_000L * turn, "other " + turn, 0, 10, 0.001));
    IntStream.range(0, 100).forEach(turn -> call(125_000L + 100 * turn, "+1", 0, 700, 0.01));
    IntStream.range(0, 100).forEach(turn -> call(125_000L + 100 * turn, "+1", 0, 700, 0.9));
    play();

    assertThat(allowances()).containsExactly(true);
  }

  private void haveStrangersEverywhere() {
    IntStream.range(0, 8 * sites)
        .forEach(turn -> call(1_000L * (turn / sites), "other " + turn, turn % sites, 10, 0.001));
  }

  private void call(long timeMs, String phone, int site, int seconds, double premium) {
    List<Value> values =
        List.of(new Value.Text(phone), new Value.Int(seconds), new Value.Chance(premium));
    calls.add(new Event(timeMs, "s" + site, values));
  }

  /** Whether the first site has an allowance, after each change. */
  private List<Boolean> allowances() {
    return sent(Statement.Allowance.class).stream()
        .map(it -> it.level().last() > WeightLevel.NONE)
        .dropWhile(has -> !has)
        .toList();
  }

  private void play() {
    calls.sort(Comparator.comparingLong(Event::time));
    Script script = Script.parse(RULE.formatted(bound));
    List<String> names = IntStream.range(0, sites).mapToObj(site -> "s" + site).toList();
    new Replay(
            script, script.streams().get(0), names, Replay.Settings.of(Plan.ADAPTIVE), alerts::add)
        .tap(
            (atMs, from, to, message) -> {
              if (message instanceof Message.Reports reports) {
                reports.statements().stream()
                    .filter(it -> it instanceof Statement.OfKey || from.startsWith("s0/"))
                    .forEach(sent::add);
              } else if (message instanceof Message.Requests requests) {
                sent.addAll(requests.requests());
              }
            })
        .play(calls.iterator());
  }

  private <T> List<T> sent(Class<T> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
