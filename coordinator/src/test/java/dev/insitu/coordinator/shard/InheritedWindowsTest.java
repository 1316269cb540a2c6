package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InheritedWindowsTest {
  /** A checkpoint that has no room for a window's key is held back to that window's own beat. */
  @ParameterizedTest
  @ValueSource(ints = {39_501, 39_999, 40_000})
  void aNewOwnerJudgesTheWindowsThatFallDueInItsCheckpointsBeat(int endMs) {
    ScriptedShard owner =
        new ScriptedShard(
            Script.parse(
                """
                CREATE STREAM calls (caller TEXT);
                CREATE RULE lone ON calls PARTITION BY caller WITHIN 1 SECOND
                HAVING COUNT(*) = 1 SETTLE 10 SECONDS;"""));
    Statement.OfKey call = new Statement.Push(0, "+1", endMs, 80, 0, List.of(new Value.Text("+1")));

    owner.acquire(100, ShardBatch.Kind.LOADED, List.of(call));
    for (int beat = 0; beat < 10; beat++) {
      owner.pass(500);
      owner.endAppend(false);
    }

    assertThat(owner.lacksAlert(endMs)).isFalse();
  }
}
