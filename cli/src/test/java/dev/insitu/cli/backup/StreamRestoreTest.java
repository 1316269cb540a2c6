package dev.insitu.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamRestoreTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Schema STREAM = Script.parseStream("CREATE STREAM s (a TEXT)");

  /** The backup's stream was raised to six hours at the instant 100. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, false, 6, goes from an hour to the backup's 6 hours",
    "2, 50, false, 6, goes from 2 hours to the backup's 6 hours",
    "2, 200, false, 2, keeps its lateness of 2 hours",
    "2, 200, true, 6, goes from 2 hours to the backup's 6 hours",
    "8, 0, true, 8, ''"
  })
  void aRestoreUndoesNoLaterChangeOfALatenessAndShortensNone(
      int ownHours, long changedMs, boolean overwrite, int hours, String said) {
    Schema saved = STREAM.withLateness(Lateness.USUAL.changed(6 * HOUR_MS, 100, 100));
    Schema own = STREAM.withLateness(Lateness.of(ownHours * HOUR_MS));

    StreamRestore plan =
        StreamRestore.plan(List.of(saved), List.of(own), Map.of("s", changedMs), overwrite);

    assertThat(plan.lacking())
        .extracting(Schema::lateMs)
        .isEqualTo(hours == ownHours ? List.of() : List.of(hours * HOUR_MS));
    assertThat(plan.notes()).hasSize(said.isEmpty() ? 0 : 1).allMatch(it -> it.contains(said));
  }
}
