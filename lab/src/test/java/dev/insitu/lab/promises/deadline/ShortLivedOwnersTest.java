package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No owner lives for as long as one pass of its replay takes, since the pages are tiny. */
@Tag("slow")
class ShortLivedOwnersTest {
  private static final int MOST_OWNERS = 50;

  private final Stage stage =
      new Stage(
          Stage.RULES.replace("10 MINUTES", "1 HOUR"),
          1,
          world -> world.pieceLimits = new PieceLimits(2, 16, Long.MAX_VALUE, Long.MAX_VALUE));

  @ParameterizedTest
  @CsvSource({"400, 20000", "120, 10000"})
  void togetherTheyAlertEveryMatchOfAnOutageAndEndItsReplay(int matches, long lifeMs) {
    assertThat(shardsLeftBehind(matches, lifeMs)).isZero();
  }

  @Test
  void soDoTheyIfASiteWasAwayWhenItBegan() {
    stage.cut("s2");
    stage.pass(25_000);
    stage.heal("s2");

    assertThat(shardsLeftBehind(120, 10_000)).isZero();
  }

  /** One owner alone has raised all these alerts after 22 s. */
  @Test
  @ExpectedToFail(
      value = "Each begins the same pass anew, until the checkpoints are three minutes old.",
      withExceptions = KnownBug.class)
  void threeOwnersOf20SecondsDoWhatOneDoesInHalfTheirTime() {
    List<String> phones = saveMatchesInAnOutage(400);
    stage.pass(20_000);
    replaceOwner(20_000);
    replaceOwner(20_000);
    int alerted = stage.alerts().size();
    stage.pass(30_000);

    assertAlerted(phones);
    KnownBug.breaks(() -> assertThat(alerted).isEqualTo(phones.size()));
  }

  private List<String> saveMatchesInAnOutage(int matches) {
    List<String> phones = IntStream.range(0, matches).mapToObj(i -> "+385" + i).toList();
    long savedMs = stage.active().nowMs();
    stage.world.coordinators.forEach(Machine::kill);
    stage.save("s0", phones, 0.9, savedMs);
    stage.save("s1", phones, 0.9, savedMs);
    stage.pass(10_000);
    stage.world.coordinators.forEach(Machine::start);
    return phones;
  }

  private void replaceOwner(long lifeMs) {
    Machine dying = stage.active();
    dying.kill();
    stage.pass(2_000);
    dying.start();
    stage.pass(lifeMs - 2_000);
  }

  private void assertAlerted(List<String> phones) {
    assertThat(stage.alerts()).map(Command.Alert::key).containsExactlyInAnyOrderElementsOf(phones);
    assertThat(stage.gaps()).isEmpty();
  }

  private long shardsLeftBehind(int matches, long lifeMs) {
    long savedMs = stage.active().nowMs();
    List<String> phones = saveMatchesInAnOutage(matches);
    stage.pass(lifeMs);

    for (int owner = 0; owner < MOST_OWNERS && shardsBehind(savedMs + 10_000) > 0; owner++) {
      replaceOwner(lifeMs);
    }

    assertAlerted(phones);
    return shardsBehind(savedMs + 10_000);
  }

  private long shardsBehind(long timeMs) {
    CoordinatorMachine reader = stage.active();
    return IntStream.range(0, Shards.COUNT)
        .mapToObj(reader.coordinator().alertLog()::checkpointOf)
        .filter(checkpoint -> checkpoint.beat() < reader.topology.beatOf(timeMs))
        .count();
  }
}
