package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;

/**
 * Any body is either refused with a line that it has, or gives only valid events. A normal build
 * replays the kept inputs; with JAZZER_FUZZ=1 one method searches for new ones. That search is off
 * because it takes minutes and differs from run to run, so turn it on after a change to the code
 * that reads this input. It has found nothing in 24.8 million inputs; see journal/ingest.md.
 */
class BatchFuzzTest {
  @FuzzTest(maxDuration = "10m")
  void csv(byte[] body) {
    check(BatchFormat.CSV, body);
  }

  @FuzzTest(maxDuration = "10m")
  void ndjson(byte[] body) {
    check(BatchFormat.NDJSON, body);
  }

  private static void check(BatchFormat format, byte[] body) {
    if (body == null) {
      return;
    }
    try {
      format.decode(body, Samples.INTAKE).forEach(BatchFuzzTest::checkEvent);
    } catch (BadBatch refused) {
      assertThat(refused.line()).isBetween(1L, new String(body, UTF_8).lines().count() + 1);
      assertThat(refused.reason()).hasSizeBetween(1, 500);
    }
  }

  private static void checkEvent(Event event) {
    assertThat(event.time() - Samples.NOW_MS).isBetween(-Time.LATEST_MS, Time.EARLIEST_MS);
    assertThat(event.values()).hasSameSizeAs(Samples.STREAM.columns());
    for (int column = 0; column < event.values().size(); column++) {
      checkValue(column, event.values().get(column));
    }
  }

  private static void checkValue(int column, Value value) {
    if (value instanceof Value.Text text) {
      assertThat(new String(text.text().getBytes(UTF_8), UTF_8)).isEqualTo(text.text());
    } else if (value instanceof Value.Chance chance) {
      assertThat(chance.probability()).isBetween(0.0, 1.0);
    } else if (value instanceof Value.Choice choice) {
      assertThat(Samples.STREAM.columns().get(column).type().isCertain()).isFalse();
      assertThat(choice.outcomes().stream().mapToDouble(Value.Outcome::probability).sum())
          .isBetween(1 - 2e-9, 1 + 2e-9);
      choice.outcomes().forEach(outcome -> checkValue(column, outcome.value()));
    }
  }
}
