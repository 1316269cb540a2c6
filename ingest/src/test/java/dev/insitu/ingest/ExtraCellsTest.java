package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.ingest.file.Cells;
import dev.insitu.ingest.file.EventFile;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.StringReader;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file has a column that its sender, and perhaps its site, has not heard of. */
class ExtraCellsTest {
  private static final Schema KNOWN = Script.parseStream("CREATE STREAM s (n INT)");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TEXT NULL              | n,is_x/1,"a,""b"" \\ é 😀"
          TEXT DEFAULT 'd'       | n,is_x/1,""
          TEXT DEFAULT 'd'       | n,is_x,z/1,,2
          TEXT NULL              | n, Is X/1, 007
          INT DEFAULT 3          | n,is_x/1,""
          INT NULL               | n,is_x/1,4.5E+01
          DECIMAL(10, 2) NULL    | n;is_x/1;12,50
          DECIMAL(10, 3) NULL    | n,is_x/1,1.250
          BOOLEAN NULL           | n,is_x/1,true
          UNCERTAIN INT NULL     | n,is_x/1,"{""6"": 0.5, ""9"": 0.5}"
          UNCERTAIN BOOLEAN NULL | {"n":1,"is_x":2.5e-1,"z":[1]}
          UNCERTAIN TEXT NULL    | {"is_x":{"a": 0.25, "b": 0.75},"n":1}
          TEXT DEFAULT 'd'       | {"n":1,"is_x":null,"z":""}
          """)
  void itIsReadAsIfBothHadKnownTheColumn(String type, String lines) {
    Schema later =
        Script.parseStream("CREATE STREAM s (n INT, is_x " + type + ", y INT DEFAULT 7)");
    String file = lines.replace('/', '\n');
    List<Value> right = decode(later, batchOf(later, file), new ExtraCells(later)).values();
    String batch = batchOf(KNOWN, file);

    assertThat(decode(later, batch, new ExtraCells(later)).values()).isEqualTo(right);
    assertThat(keptAndRead(batch, later)).isEqualTo(right);
  }

  @Test
  void aCellThatDoesNotFitIsRefusedByASiteThatKnowsItsColumn() {
    Schema later =
        Script.parseStream("CREATE STREAM s (n INT, x DECIMAL(9, 3) NULL, y INT DEFAULT 7)");
    String batch = batchOf(KNOWN, "n;x;y\n1;1.250;4");

    assertThatThrownBy(() -> decode(later, batch, new ExtraCells(later)))
        .hasMessageContaining("may group thousands");
    assertThat(keptAndRead(batch, later))
        .containsExactly(new Value.Int(1), Value.ABSENT, new Value.Int(4));
  }

  @Test
  void noCellIsSentThatNoColumnCouldTake() {
    String file = "n,,long,half\n1,unnamed," + "z".repeat(1_025) + ",\ud83d";

    assertThat(open(KNOWN, file).extraCells()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "[]", "{\"a\":1}", "{\"a\":\"\"", "{}{}"})
  void anythingButAnObjectOfTextsSpoilsOnlyItsRow(String object) {
    StringBuilder batch = new StringBuilder("n,@extra\n1,");
    Cells.append(batch, object);
    batch.append("\n2,\"{\"\"x\"\":\"\"5\"\"}\"\n");
    Intake intake = new Intake("s0", KNOWN, 0, 0).skippingBadRows(true);
    RowNotes.Builder notes = new RowNotes.Builder(intake);
    ExtraCells extra = new ExtraCells(KNOWN);

    List<Event> events =
        BatchFormat.CSV.decode(batch.toString().getBytes(UTF_8), intake, notes, extra);

    assertThat(notes.build().rejected()).extracting(Rejections.Row::line).containsExactly(2L);
    assertThat(extra.keepWith(events))
        .extracting(Event::values)
        .containsExactly(List.of(new Value.Int(2), new Value.Text("{\"x\":\"5\"}")));
  }

  private static List<Value> keptAndRead(String batch, Schema later) {
    ExtraCells extra = new ExtraCells(KNOWN);
    Event kept = extra.keepWith(List.of(decode(KNOWN, batch, extra))).get(0);
    return KeptFields.reading(KeptFields.addCellsTo(KNOWN), later).apply(kept).values();
  }

  private static EventFile open(Schema stream, String file) {
    EventFile rows =
        new EventFile(
            "f", new StringReader(file), stream, List.of(), new TimeColumn(null), n -> {});
    assertThat(rows.advance()).isTrue();
    return rows;
  }

  private static String batchOf(Schema stream, String file) {
    EventFile rows = open(stream, file);
    StringBuilder batch = new StringBuilder(ExtraCells.FIELD + rows.cellNames());
    Cells.append(batch, Objects.requireNonNullElse(rows.extraCells(), "{}"));
    rows.appendCells(batch, true);
    return batch.toString();
  }

  private static Event decode(Schema stream, String batch, ExtraCells extra) {
    Intake intake = new Intake("s0", stream, 0, 0);
    return BatchFormat.CSV
        .decode(batch.getBytes(UTF_8), intake, new RowNotes.Builder(intake), extra)
        .get(0);
  }
}
