package dev.insitu.site.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.KeptFields;
import dev.insitu.ingest.RowNotes;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record is saved before its site has heard of one of its columns. */
class KeptFieldsTest {
  private static final Schema KNOWN = Script.parseStream("CREATE STREAM s (n INT)");

  private final EventStore store =
      new EventStore("s0", new PagedLog(new HeapPages()), 0, Time.MIN_TIME, Map.of());
  private final List<String> dropped = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BOOLEAN DEFAULT FALSE  | true
          INT DEFAULT 3          | null
          INT NULL               | -9007199254740993
          DECIMAL(18, 2) NULL    | 1234567890123456.78
          TEXT NULL              | "a \\" } é \\u00e9 😀"
          UNCERTAIN BOOLEAN NULL | 2.5e-1
          UNCERTAIN TEXT NULL    | {"a": 0.25, "b": 0.75}
          """)
  void itIsReadAsIfTheSiteHadKnownTheColumn(String type, String json) {
    Schema later = Script.parseStream("CREATE STREAM s (n INT, x " + type + ", y INT DEFAULT 7)");
    for (String layout :
        List.of(
            "{\"n\":1,\"x\":%s}",
            "{\"x\" :\n %s ,\"?\":[{}],\"a\\\"b\":\"\",\"n\":1}",
            "{\"long\":\"" + "z".repeat(39_980) + "\",\"x\":%s,\"n\":1}")) {
      byte[] record = layout.formatted(json).getBytes(UTF_8);
      long seq = save(record);
      assertThat(store.page("s", seq, 1).stream()).isEqualTo(KNOWN);
      assertThat(store.get(seq).event().values()).containsExactly(new Value.Int(1));

      store.adopt(List.of(later));
      Event right =
          BatchFormat.decodeRecord(
                  record, intake(later), new RowNotes.Builder(intake(later)), fields -> {})
              .get(0);
      assertThat(store.get(seq).event()).isEqualTo(right);
      assertThat(store.page("s", seq, 1))
          .isEqualTo(new EventPage(later, List.of(new SavedEvent(seq, 0, right))));
    }
    assertThat(dropped).containsExactly("long");
  }

  @Test
  void allThatAColumnCouldTakeIsKept() {
    String text = "\"" + "\\u00e9".repeat(512) + "\"";
    String choice = "{\"%s\":0.5,\"%s\":0.5}".formatted("a".repeat(1_024), "b".repeat(1_024));
    StringBuilder fields = new StringBuilder("{\"n\":1,\"z\":" + choice);
    for (int other = 0; other < 150; other++) {
      fields.append(",\"other").append(other).append("\":").append(text);
    }
    byte[] record = (fields + ",\"x\":" + text + ",\"y\":" + text + "}").getBytes(UTF_8);
    save(record);
    Schema later =
        Script.parseStream(
            "CREATE STREAM s (n INT, x TEXT NULL, y TEXT NULL, z UNCERTAIN TEXT NULL)");
    store.adopt(List.of(later));

    assertThat(store.get(0).event())
        .isEqualTo(
            BatchFormat.decodeRecord(
                    record, intake(later), new RowNotes.Builder(intake(later)), extra -> {})
                .get(0));
  }

  @Test
  void aValueOfAnotherTypeSpoilsNoOther() {
    save("{\"n\":1,\"x\":{\"a\":[2]},\"y\":4}".getBytes(UTF_8));
    store.adopt(
        List.of(Script.parseStream("CREATE STREAM s (n INT, x INT DEFAULT 9, y INT NULL)")));

    assertThat(store.get(0).event().values())
        .containsExactly(new Value.Int(1), new Value.Int(9), new Value.Int(4));
  }

  private long save(byte[] record) {
    store.adopt(List.of(KNOWN));
    List<Map<String, CharSequence>> fields = new ArrayList<>();
    Event event =
        BatchFormat.decodeRecord(
                record, intake(KNOWN), new RowNotes.Builder(intake(KNOWN)), fields::add)
            .get(0);
    List<Event> kept = List.of(KeptFields.keep(event, fields.get(0), dropped::add));
    Batch batch = new Batch(KeptFields.addTo(KNOWN), null, 0, kept);
    return store.add(BatchCodec.encode(batch), 0).firstSeq();
  }

  private static Intake intake(Schema stream) {
    return new Intake("s0", stream, 0, 0);
  }
}
