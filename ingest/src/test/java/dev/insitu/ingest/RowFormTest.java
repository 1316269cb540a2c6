package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowFormTest {
  /** The second 02:30 of that night in Zagreb. */
  private static final long NOW_MS = Instant.parse("2026-10-25T01:30:00Z").toEpochMilli();

  private static final Intake PLAIN =
      new Intake(
          "s0", Script.parse("CREATE STREAM calls (seconds INT);").streams().get(0), NOW_MS, 0);
  private static final Map<String, String> RENAMED =
      Map.of("at", "time", "n", "seconds", "a", "", "b", "");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1792891800000             |    |                     |
          2026-10-25T03:30:00+02:00 |    |                     |
          1792891800.000            | s  |                     |
          1792891800000000          | us |                     |
          2026-10-25 02:30:00       |    |                     | Europe/Zagreb
          20261025013000            |    | yyyyMMddHHmmss      |
          25.10.2026 02:30          |    | dd.MM.yyyy HH:mm    | Europe/Zagreb
          """)
  void allThreeReadersTakeTheSameForms(String time, String unit, String format, String zone) {
    Intake intake = PLAIN.inForm(form(unit, format, zone));
    byte[] csv = "a,at,n,b\nx,%s,2000,y\n".formatted(time).getBytes(UTF_8);
    byte[] json =
        "{\"a\":{\"x\":[1]},\"at\":\"%s\",\"n\":\"2000\",\"b\":\"y\"}"
            .formatted(time)
            .getBytes(UTF_8);
    Event expected = new Event(NOW_MS, "s0", List.of(new Value.Int(2000)));

    assertThat(BatchFormat.CSV.decode(csv, intake)).containsExactly(expected);
    assertThat(BatchFormat.NDJSON.decode(json, intake)).containsExactly(expected);
    assertThat(BatchFormat.decodeRecord(json, intake, new RowNotes.Builder(intake), extra -> {}))
        .containsExactly(expected);
  }

  @Test
  void aTimeThatCannotBeReadCostsOnlyItsRow() {
    Intake intake = PLAIN.inForm(form("s", null, null));
    byte[] csv = "at,n\nnoon,1\n1792891800,2\n".getBytes(UTF_8);

    assertThat(BatchFormat.CSV.decode(csv, intake.skippingBadRows(true))).hasSize(1);
    assertThatThrownBy(() -> BatchFormat.CSV.decode(csv, intake))
        .hasMessageContainingAll("line 2", "'noon'", "its time format");
  }

  @Test
  void onlyATimeThatMayBeInSecondsIsRefusedWithAWordOnThem() {
    byte[] seconds = "{\"time\":1792891800,\"seconds\":1}".getBytes(UTF_8);
    byte[] old = "{\"time\":1692891800000,\"seconds\":1}".getBytes(UTF_8);

    assertThatThrownBy(() -> BatchFormat.NDJSON.decode(seconds, PLAIN))
        .hasMessageContainingAll("too old", "if it is in seconds");
    assertThatThrownBy(() -> BatchFormat.NDJSON.decode(old, PLAIN))
        .hasMessageEndingWith("in epoch milliseconds");
  }

  @Test
  void aLocalTimeNeedsItsZone() {
    byte[] csv = "time,seconds\n2026-10-25 01:30:00,1\n".getBytes(UTF_8);

    assertThatThrownBy(() -> BatchFormat.CSV.decode(csv, PLAIN)).hasMessageContaining("offset");
  }

  @ParameterizedTest
  @CsvSource({"days,,,time unit", "s,yyyy,,not both", ",bb,,time format", ",,Mars,time zone"})
  void aWrongFormIsRefused(String unit, String format, String zone, String complaint) {
    assertThatThrownBy(() -> form(unit, format, zone)).hasMessageContaining(complaint);
  }

  private static RowForm form(String unit, String format, String zone) {
    return RowForm.of(
        RENAMED, Optional.ofNullable(unit), Optional.ofNullable(format), Optional.ofNullable(zone));
  }
}
