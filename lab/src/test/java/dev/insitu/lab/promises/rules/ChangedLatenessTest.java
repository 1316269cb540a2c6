package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lateness changes while a site is cut off, and hours pass. */
@Tag("slow")
class ChangedLatenessTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final String STREAM = "CREATE STREAM usage (phone TEXT, what TEXT)";
  private static final String RULES =
      """
      CREATE RULE busy ON usage PARTITION BY phone WITHIN %1$d MINUTES
      WHERE what = 'call' HAVING COUNT(*) >= 2;
      CREATE RULE unpaid ON usage PARTITION BY phone WITHIN %1$d MINUTES PATTERN (used NOT paid)
      DEFINE used AS what = 'use', paid AS what = 'pay' SETTLE 1 MINUTE;
      """;

  private record Match(String phone, long endMs) {}

  private final List<Match> matches = new ArrayList<>();
  private Stage stage;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatHasMissedARaiseSaysWhatItLacks(boolean losesCoordinators) {
    begin(HOUR, 70);
    stage.cut("s1");
    skip(10 * MINUTE);
    change(6 * HOUR);
    long raisedMs = nowMs();
    skip(10 * MINUTE);
    spread(nowMs());
    skip(150 * MINUTE);
    Match kept = spread(nowMs());
    if (losesCoordinators) {
      stage.restartCoordinators();
    }
    heal();

    assertNoWrongAnswer();
    assertThat(alerted()).containsExactly(kept.phone());
    assertThat(stage.gaps())
        .filteredOn(gap -> gap.rule().equals("busy"))
        .singleElement()
        .satisfies(gap -> assertThat(gap.fromMs()).isGreaterThan(raisedMs - 20 * MINUTE));
  }

  @Test
  void butItIsNotNamedIfOnlyTheCoordinatorsWereStillAway() {
    begin(HOUR, 70);
    stage.cut("s1");
    change(6 * HOUR);
    stage.world.coordinators.forEach(Machine::kill);
    stage.heal("s1");
    skip(80 * MINUTE);
    save("s0", "+0", nowMs(), "call", "call");

    stage.world.coordinators.forEach(Machine::start);
    stage.pass(10_000);

    assertThat(stage.alerts()).singleElement().matches(alert -> alert.unheard().isEmpty());
  }

  @Test
  void aSiteWhoseStreamWasLateBeforeSaysSoToo() {
    begin(90 * MINUTE, 10);
    stage.cut("s1");
    change(6 * HOUR);
    skip(10 * MINUTE);
    spread(nowMs());
    skip(200 * MINUTE);
    heal();

    assertNoWrongAnswer();
  }

  @Test
  void itsGapsHaveNoWindowsFromBeforeTheRaise() {
    begin(3 * HOUR, 10);
    change(2 * HOUR);
    skip(50 * MINUTE);
    stage.cut("s1");
    long raisedMs = nowMs();
    change(6 * HOUR);
    skip(5 * MINUTE);
    spread(nowMs());
    skip(220 * MINUTE);
    heal();
    stage.restartCoordinators();
    stage.pass(2 * MINUTE);

    assertNoWrongAnswer();
    assertThat(stage.gaps())
        .filteredOn(gap -> gap.rule().equals("busy"))
        .singleElement()
        .satisfies(gap -> assertThat(gap.fromMs()).isGreaterThan(raisedMs - 10 * MINUTE));
  }

  @Test
  void aLoweringThatIsTakenBackGivesNoGap() {
    begin(6 * HOUR, 10);
    change(HOUR);
    skip(5 * MINUTE);
    long betweenMs = nowMs();
    skip(5 * MINUTE);
    change(6 * HOUR);
    skip(80 * MINUTE);

    Match late = spread(betweenMs);
    stage.pass(3 * MINUTE);

    assertThat(alerted()).containsExactly(late.phone());
    assertThat(stage.gaps()).isEmpty();
  }

  /** Hours of windows expire at once, when the last event of the longer lateness does. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 2, 8})
  void aSiteReturnsAsALoweringRunsOut(int minutesAfter) {
    begin(3 * HOUR, 10);
    change(HOUR);
    long runsOutMs = nowMs() + 3 * HOUR;
    skip(20 * MINUTE);
    stage.cut("s1");
    Match held = spread(nowMs());
    skip(runsOutMs + minutesAfter * MINUTE - nowMs());
    heal();

    assertNoWrongAnswer();
    if (minutesAfter < 5) {
      assertThat(alerted()).containsExactly(held.phone());
      assertThat(stage.gaps()).isEmpty();
    }
  }

  @Test
  void aSiteThatHasMissedALoweringGetsAGapForWhatItStillHolds() {
    begin(2 * HOUR, 10);
    stage.cut("s1");
    change(HOUR);
    skip(50 * MINUTE);
    save("s1", "+0", nowMs(), "call", "call");
    matches.add(new Match("+0", nowMs()));
    skip(100 * MINUTE);
    heal();

    assertNoWrongAnswer();
  }

  @Test
  void aLateRecordThatNoRuleReadsGivesNoGap() {
    stage = new Stage("CREATE STREAM idle (phone TEXT, what TEXT) LATE UP TO 6 HOURS;" + usual());
    stage.pass(2 * MINUTE);

    save(stage.world.script.streams().get(0), "s1", "+0", nowMs() - 3 * HOUR, "call");
    stage.pass(2 * MINUTE);

    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void norDoesOneThatIsSavedWhileAUsualRuleLags() {
    stage =
        new Stage(
            usual()
                + "CREATE STREAM late (phone TEXT, what TEXT) LATE UP TO 6 HOURS;"
                + "CREATE RULE other ON late PARTITION BY phone WITHIN 1 MINUTE HAVING COUNT(*) > 5;");
    skip(30 * MINUTE);
    stage.pauseRule("s1", 0, 2_000);

    save(stage.world.script.streams().get(1), "s1", "+0", nowMs() - 3 * HOUR, "call");
    save("s1", "+0", nowMs(), "call");
    stage.pauseRule("s1", 0, 2_000);
    stage.pass(3 * MINUTE);

    assertThat(stage.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noChangesAndCutsGiveAWrongAnswer(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    begin(draw(random), random.nextBoolean() ? 10 : 70);
    for (int round = 0; round < 3; round++) {
      int gaps = stage.gaps().size();
      long cutMs = nowMs();
      boolean isCutOff = random.nextBoolean();
      if (isCutOff) {
        stage.cut("s1");
      }
      long changedMs = 0;
      for (int changes = random.nextInt(1, 3); changes > 0; changes--) {
        change(draw(random));
        skip(random.nextLong(2 * MINUTE, 15 * MINUTE));
        changedMs = changedMs == 0 ? nowMs() : changedMs;
        spread(nowMs());
      }
      skip(random.nextLong(30 * MINUTE, 200 * MINUTE));
      boolean mayHaveGaps = isCutOff && nowMs() - cutMs > HOUR;
      if (isCutOff) {
        heal();
      } else {
        spread(Math.max(changedMs, acceptedFromMs() + MINUTE));
        stage.pass(2 * MINUTE);
      }
      assertThat(mayHaveGaps || stage.gaps().size() == gaps).as("%s", stage.gaps()).isTrue();
    }

    assertNoWrongAnswer();
  }

  private static long draw(SplittableRandom random) {
    return random.nextInt(3) == 0 ? HOUR : MINUTE * random.nextInt(61, 300);
  }

  private void assertNoWrongAnswer() {
    assertThat(stage.alerts()).extracting(Command.Alert::rule).doesNotContain("unpaid");
    assertThat(alerted()).doesNotHaveDuplicates();
    for (Match match : matches) {
      boolean isInAGap =
          stage.gaps().stream()
              .filter(gap -> gap.rule().isEmpty() || gap.rule().equals("busy"))
              .anyMatch(gap -> gap.fromMs() <= match.endMs() && match.endMs() <= gap.untilMs());
      assertThat(isInAGap || alerted().contains(match.phone()))
          .as("%s has an alert, or is in one of %s", match, stage.gaps())
          .isTrue();
    }
  }

  private List<String> alerted() {
    return stage.alerts().stream().filter(it -> !it.revision()).map(Command.Alert::key).toList();
  }

  private static String usual() {
    return STREAM + ";" + RULES.formatted(10);
  }

  private void begin(long lateMs, int windowMinutes) {
    stage = new Stage(declaration(lateMs) + RULES.formatted(windowMinutes));
    stage.pass(3 * MINUTE);
  }

  private static String declaration(long lateMs) {
    return STREAM + " LATE UP TO " + Lateness.text(lateMs) + ";";
  }

  private void change(long lateMs) {
    Command put = new Command.PutStream(Script.parseStream(declaration(lateMs)), nowMs());
    var unused = stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(5_000);
  }

  /** A new phone makes a match and pays for a use, each with one event at s0 and one at s1. */
  private Match spread(long timeMs) {
    Match match = new Match("+" + (matches.size() + 1), timeMs);
    matches.add(match);
    save("s1", match.phone(), timeMs, "call", "pay");
    save("s0", match.phone(), timeMs - 1_000, "call", "use");
    stage.pass(2_000);
    return match;
  }

  private void save(String site, String phone, long timeMs, String... kinds) {
    save(Script.parseStream(STREAM), site, phone, timeMs, kinds);
  }

  private void save(Schema stream, String site, String phone, long timeMs, String... kinds) {
    List<Event> events = new ArrayList<>();
    for (String kind : kinds) {
      events.add(new Event(timeMs, site, List.of(new Value.Text(phone), new Value.Text(kind))));
    }
    stage.world.sites.get(site).get(0).save(BatchCodec.encode(new Batch(stream, null, 0, events)));
    stage.pass(100);
  }

  private long acceptedFromMs() {
    Schema known = stage.world.sites.get("s1").get(0).site().catalog().streams().get(0);
    return known.lateness().acceptedFromMs(nowMs());
  }

  private void heal() {
    stage.heal("s1");
    stage.pass(3 * MINUTE);
  }

  /** All machines stand still for most of this time, but never until something could expire. */
  private void skip(long spanMs) {
    for (long untilMs = nowMs() + spanMs; nowMs() < untilMs; ) {
      stage.pass(Math.min(100_000, untilMs - nowMs()));
      long stillMs = Math.min(30 * MINUTE, untilMs - nowMs() - MINUTE);
      if (stillMs > 0) {
        stage.world.machines().forEach(Machine::pause);
        stage.pass(stillMs);
        stage.world.machines().forEach(Machine::resume);
      }
    }
  }

  private long nowMs() {
    return stage.world.sites.get("s0").get(0).nowMs();
  }
}
