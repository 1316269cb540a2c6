package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** With {@code rejects=skip}, a bad row harms no other. */
class SkippedRowsTest {
  private static final Intake STRICT =
      new Intake("s0", Script.parseStream("CREATE STREAM s (n INT, t TEXT NULL)"), 9_000_000, 0)
          .takingIds(true);
  private static final Intake SKIPPING = STRICT.skippingBadRows(true);
  private static final String ID = "0123456789abcdef0123456789ABCDEF";
  private static final String HEADER = "t,@id,time,n\n";

  private static final List<String> CSV_ROWS =
      List.of(
          ",,,1",
          "a," + ID + ",8000000,2",
          "a,,,x",
          "a,,5,3",
          "a,7,,4",
          "a,,,",
          "a",
          "a,,,1,1",
          "\u00e9,,,5",
          "a," + ID + ",8000000,x");

  private static final List<String> JSON_ROWS =
      List.of(
          "{\"n\":1}",
          "{\"t\":\"a\",\"@id\":\"" + ID + "\",\"time\":8000000,\"n\":2}",
          "{\"t\":\"a\",\"@id\":\"" + ID + "\",\"time\":8000000,\"n\":\"x\"}",
          "{\"t\":\"a\",\"n\":",
          "{\"t\":\"a",
          "{",
          "}",
          "[1]",
          "{\"n\":1}{\"n\":2}",
          "{\"n\":1,\"other\":2}",
          "{\"n\":1,\"time\":5}",
          "{\"n\":1,\"@id\":{}}",
          "{\"n\":1,\"t\":\"\u00e9\"}");

  private static byte[] body(BatchFormat format, String rows) {
    return ((format == BatchFormat.CSV ? HEADER : "\n") + rows).getBytes(ISO_8859_1);
  }

  @Test
  void aBadItemOfAnArraySpoilsNoOther() {
    byte[] body =
        "[{\"n\":[1,{}],\"t\":\"a\"},{\"n\":1},[[2]],{\"x\":{},\"n\":2},{},7,{\"n\":3}]"
            .getBytes(ISO_8859_1);
    RowNotes.Builder notes = new RowNotes.Builder(SKIPPING);

    assertThat(BatchFormat.JSON.decode(body, SKIPPING, notes)).hasSize(2);
    assertThat(notes.build().rejected().rows())
        .map(Rejections.Row::line)
        .containsExactly(1L, 3L, 4L, 5L, 6L);
  }

  @ParameterizedTest
  @EnumSource(names = {"NDJSON", "CSV"})
  void eachRowFaresAsItWouldAlone(BatchFormat format) {
    List<String> choices = format == BatchFormat.CSV ? CSV_ROWS : JSON_ROWS;
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    List<String> good = new ArrayList<>();
    List<Long> bad = new ArrayList<>();
    for (long line = 2; line < 3000; line++) {
      String row = random.nextInt(9) == 0 ? "" : choices.get(random.nextInt(choices.size()));
      text.append(row).append(random.nextBoolean() ? "\n" : "\r\n");
      try {
        RowNotes.Builder notes = new RowNotes.Builder(STRICT);
        Event alone = format.decode(body(format, row), STRICT, notes).get(0);
        good.add(describe(line, alone, notes.build(), 0));
      } catch (BadBatch refused) {
        bad.addAll(row.isEmpty() ? List.of() : List.of(line));
      }
    }

    RowNotes.Builder all = new RowNotes.Builder(SKIPPING);
    List<Event> events = format.decode(body(format, text.toString()), SKIPPING, all);
    RowNotes notes = all.build();

    assertThat(IntStream.range(0, events.size()))
        .map(row -> describe(notes.line(row), events.get(row), notes, row))
        .hasSizeGreaterThan(300)
        .isEqualTo(good);
    assertThat(notes.rejected().rows()).map(Rejections.Row::line).isEqualTo(bad);
    assertThat(notes.rejected().rows()).map(Rejections.Row::reason).contains("t is not UTF-8");
  }

  private static String describe(long line, Event event, RowNotes notes, int row) {
    return line + " " + event + " " + notes.marks().id(row) + " " + notes.marks().isTimed(row);
  }

  @Test
  void rejectedRowsCountTowardTheSizeOfABatch() {
    byte[] body = body(BatchFormat.NDJSON, "x\n".repeat(50_001));

    assertThatThrownBy(() -> BatchFormat.NDJSON.decode(body, SKIPPING))
        .isInstanceOfSatisfying(
            BadBatch.class, bad -> assertThat(bad.maxEvents()).isEqualTo(50_000));
  }

  @Test
  void anEmptyIdIsNone() {
    RowNotes.Builder notes = new RowNotes.Builder(STRICT);
    BatchFormat.NDJSON.decode(body(BatchFormat.NDJSON, "{\"n\":1,\"@id\":\"\"}"), STRICT, notes);

    assertThat(notes.build().marks().hasIds()).isFalse();
  }

  @Test
  void aBadHeaderStillRefusesTheBatch() {
    assertThatThrownBy(() -> BatchFormat.CSV.decode("n,u\n1,2\n".getBytes(ISO_8859_1), SKIPPING))
        .hasMessageStartingWith("line 1: unknown column 'u'");
  }
}
