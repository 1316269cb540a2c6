package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every hit of a costly key gets its alert, whichever entries fail to reach the alert log. */
class LostProposalsTest {
  private static final int CALLS = 400;
  private static final int WINDOW = 100;

  /** With a call in each millisecond, every full window is a hit. */
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN, seconds INT);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 100 MILLISECONDS
      WHERE premium HAVING SUM(seconds) > 20000 WITH PROBABILITY >= 0.6 %s;""";

  @ParameterizedTest
  @CsvSource({"'', 4", "QUIET 2 MILLISECONDS, 4", "SETTLE 1 SECOND, 1"})
  void anAlertStandsForEveryHit(String clause, int seeds) {
    for (int seed = 0; seed < seeds; seed++) {
      ScriptedShard owner = new ScriptedShard(Script.parse(RULES.formatted(clause)));
      owner.acquire(
          0,
          ShardBatch.Kind.NEWS,
          IntStream.rangeClosed(1, CALLS).mapToObj(LostProposalsTest::call).toList());
      SplittableRandom random = new SplittableRandom(seed);
      for (int step = 0; step < 2_000; step++) {
        switch (random.nextInt(3)) {
          case 0 -> owner.pass(random.nextBoolean() ? 100 : 2_500);
          case 1 -> owner.finishCostlyTask();
          default -> owner.endAppend(step < 100 && random.nextInt(3) == 0);
        }
      }

      assertThat(owner.costlyTasks).isPositive();
      assertThat(IntStream.rangeClosed(WINDOW, CALLS).filter(owner::lacksAlert))
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  private static Statement.OfKey call(int timeMs) {
    List<Value> values =
        List.of(new Value.Text("+1"), new Value.Chance(0.5), new Value.Int(460 + timeMs * 37 % 61));
    return new Statement.Push(0, "+1", timeMs, 1, timeMs, values);
  }
}
