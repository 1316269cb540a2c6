package dev.insitu.lab.promises.pending;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One phone's calls take their site's line for longer than a question lasts. */
class WideKeyStatusTest {
  private final Stage stage = new Stage(Files.readString(Path.of("../examples/rules.sql")));
  private final Random random = new Random(1);

  WideKeyStatusTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(ints = {1_000, 5_000})
  void itsStatusIsEvaluatingUntilItIsKnown(int calls) {
    long timeMs = stage.active().nowMs();
    for (int saved = 0; saved < calls; saved += 200) {
      save(Stream.generate(() -> call(timeMs, 900, 0.99, 0)).limit(200).toList());
      stage.pass(50);
    }
    save(List.of(call(timeMs - 1_000, 2, 0, 0.9)));
    stage.pass(50);

    KeyStatus status = status();
    for (int tries = 0; tries < 30 && status.evaluating(); tries++) {
      status = status();
    }
    // The rule needs calls at three sites.
    assertThat(status.verdict()).isEqualTo(KeyStatus.Verdict.CLEAR);
  }

  private KeyStatus status() {
    CompletableFuture<KeyStatus> answer =
        stage.active().coordinator().keyStatus("premium_roaming", "+1", stage.active().nowMs());
    stage.pass(3_500);
    assertThat(answer).isCompleted();
    return answer.join();
  }

  private Event call(long timeMs, int duration, double premium, double abroad) {
    return new Event(
        timeMs,
        "s0",
        List.of(
            new Value.Text("+1"),
            new Value.Text(new BigInteger(5_000, random).toString(36)),
            new Value.Int(duration),
            new Value.Chance(premium),
            new Value.Chance(abroad)));
  }

  private void save(List<Event> calls) {
    Batch batch = new Batch(stage.world.script.streams().get(0), null, 0, calls);
    stage.world.sites.get("s0").get(0).save(BatchCodec.encode(batch));
  }
}
