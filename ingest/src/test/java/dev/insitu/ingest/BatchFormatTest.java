package dev.insitu.ingest;

import static dev.insitu.ingest.BatchFormat.CSV;
import static dev.insitu.ingest.BatchFormat.NDJSON;
import static dev.insitu.ingest.Samples.NOW_MS;
import static dev.insitu.ingest.Samples.SHIFT_MS;
import static dev.insitu.ingest.Samples.decode;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchFormatTest {
  private static final String HEADER = "time,who,cell,odd,land,cost\n";
  private static final String ROW = ",a,1,0.5,HR,3\n";
  private static final String OBJECT =
      "{\"who\":\"a\",\"cell\":1,\"odd\":0.5,\"land\":\"HR\",\"cost\":3}\n";

  private static final List<Event> EXPECTED =
      List.of(
          new Event(
              9_000_000 + SHIFT_MS,
              "s0",
              List.of(
                  new Value.Text("a,\"ž\"\n😀"),
                  new Value.Int(-5),
                  new Value.Chance(1e-300),
                  choice(new Value.Text("HR"), 0.25, new Value.Text("SI"), 0.75),
                  choice(new Value.Int(600), 0.1, new Value.Int(900), 0.9))),
          new Event(
              NOW_MS,
              "s0",
              List.of(
                  new Value.Text(""),
                  new Value.Int(Long.MAX_VALUE),
                  new Value.Chance(1),
                  new Value.Text("HR"),
                  new Value.Int(0))));

  private static Value choice(Value first, double ofFirst, Value second, double ofSecond) {
    return new Value.Choice(
        List.of(new Value.Outcome(first, ofFirst), new Value.Outcome(second, ofSecond)));
  }

  @Test
  void readsNdjson() {
    String body =
        """
        {"cell":-5,"time":9000000,"who":"a,\\"ž\\"\\n\\ud83d\\ude00","odd":1e-300,\
        "land":{"HR":0.25,"SI":0.75},"cost":{"600":0.1,"900":0.9}}\r

        {"who":"","cell":9223372036854775807,"odd":true,"land":"HR","cost":0}""";
    assertThat(decode(NDJSON, body)).isEqualTo(EXPECTED);
  }

  @Test
  void plainJsonIsLinesOrAnArrayWhoseItemsAreCounted() {
    List<Event> two = decode(NDJSON, OBJECT + OBJECT);
    assertThat(decode(BatchFormat.JSON, OBJECT + OBJECT)).isEqualTo(two);
    assertThat(decode(BatchFormat.JSON, " [" + OBJECT + "," + OBJECT.replace(",", ",\n") + "]\n"))
        .isEqualTo(two);
    assertRefused(BatchFormat.JSON, "[" + OBJECT.strip() + ",5]", 2, "each item");
    assertRefused(BatchFormat.JSON, "[" + OBJECT + "," + OBJECT, 3, "malformed");
    assertRefused(BatchFormat.JSON, "[" + OBJECT + "][]", 2, "nothing may follow");
  }

  @Test
  void readsCsv() {
    String body =
        "\ufeffcell,time,who,odd,land,cost\r\n"
            + "-5,9000000,\"a,\"\"ž\"\"\n😀\",1e-300,"
            + "\"{\"\"HR\"\":0.25,\"\"SI\"\":0.75}\",\"{\"\"600\"\":0.1,\"\"900\"\":0.9}\"\r\n"
            + "\r\n9223372036854775807,,\"\",TRUE,HR,0";
    assertThat(decode(CSV, body)).isEqualTo(EXPECTED);
  }

  @Property
  void roundsAShortFractionAsJavaDoes(@ForAll long digits, @ForAll byte places) {
    String text = "0." + "%019d".formatted(digits >>> 1).substring(1 + Math.floorMod(places, 18));
    assertThat(decode(CSV, HEADER + ROW.replace("0.5", text)).get(0).values())
        .contains(new Value.Chance(Double.parseDouble(text)));
  }

  @Property
  void keepsTheDoubleThatWasSent(@ForAll long bits) {
    double sent = Double.longBitsToDouble(bits >>> 2);
    Assume.that(sent <= 1);
    for (String text : List.of(Double.toString(sent), new BigDecimal(sent).toString())) {
      Value expected = new Value.Chance(sent);
      assertThat(decode(CSV, HEADER + ROW.replace("0.5", text)).get(0).values()).contains(expected);
      assertThat(decode(NDJSON, OBJECT.replace("0.5", text)).get(0).values()).contains(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ,a,1,0.5,HR                       | 5 cells, but the header has 6
          ,a,1,0.5,HR,3,4                   | 7 cells
          ,"a,1,0.5,HR,3                    | malformed CSV
          ,"a"b,1,0.5,HR,3                  | malformed CSV
          ,a,1.0,0.5,HR,3                   | cell must be a whole number
          ,a,١,0.5,HR,3                     | cell must be a whole number
          ,a,9223372036854775808,0.5,HR,3   | at most 64 bits
          ,a,,0.5,HR,3                      | cell is missing
          ,a,"",0.5,HR,3                    | cell must be a whole number
          ,,1,0.5,HR,3                      | who is missing
          ,a,1,NaN,HR,3                     | odd must be a probability
          ,a,1,0.5d,HR,3                    | odd must be a probability
          ,a,1,,HR,3                        | odd is missing
          ,a,1,1.01,HR,3                    | from 0 to 1
          ,a,1,-0.1,HR,3                    | from 0 to 1
          ,a,1,0.5,HR,"{""3"":1"            | cost holds malformed JSON
          ,a,1,0.5,HR,"{""3"":1} 4"         | something after its outcomes
          6400006,a,1,0.5,HR,3              | too old
          10060008,a,1,0.5,HR,3             | in the future
          -9223372036854775808,a,1,0.5,HR,3 | too old
          """)
  void refusesBadRows(String row, String reason) {
    assertRefused(CSV, HEADER + ROW + row + "\n" + ROW, 3, reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "who":"a", | ``                    | who is missing
          "who"      | "site":"s1","who"     | unknown column 'site'
          "who"      | "who":"b","who"       | who is given twice
          "who"      | "time":1.5,"who"      | time must be a whole number
          "a"        | 7                     | who must be text
          "a"        | null                  | who is missing
          "a"        | {"a":1}               | who must be text
          "a"        | "\\ud83d"             | half of a surrogate pair
          :1,        | :"1.0",               | must be a whole number
          :1,        | :9223372036854775808, | at most 64 bits
          0.5        | NaN                   | malformed JSON
          0.5        | 1e999                 | from 0 to 1
          0.5        | "0.5"                 | odd must be a probability
          "HR"       | {"HR":0.5,"SI":0.4}   | sum to 0.9
          "HR"       | {"HR":1.5,"SI":-0.5}  | from 0 to 1
          "HR"       | {}                    | sum to 0.0
          :3         | :{"3":0.5,"03":0.5}   | names an outcome twice
          :3         | :{"x":1}              | cost must be a whole number
          }          | ``                    | malformed JSON
          }          | }{}                   | nothing after it
          {          | [{                    | one JSON object
          """)
  void refusesBadObjects(String part, String replacement, String reason) {
    assertRefused(NDJSON, OBJECT + "\n" + OBJECT.replace(part, replacement) + OBJECT, 3, reason);
  }

  @Test
  void valuesThatAreLeftOutAreMissingOrGetTheirDefault() {
    Schema stream =
        Script.parseStream(
            "CREATE STREAM s (a TEXT, b TEXT NULL, c INT DEFAULT 7, d TEXT DEFAULT '"
                + "x".repeat(99)
                + "')");
    Intake intake = new Intake("s0", stream, NOW_MS, 0);
    for (List<Event> events :
        List.of(
            CSV.decode("a,b\nx,".getBytes(UTF_8), intake),
            NDJSON.decode("{\"a\":\"x\",\"c\":null}".getBytes(UTF_8), intake))) {
      assertThat(events.get(0).values())
          .startsWith(new Value.Text("x"), Value.ABSENT, new Value.Int(7));
    }
    assertThatThrownBy(() -> CSV.decode("a\n".repeat(40_000).getBytes(UTF_8), intake))
        .hasMessageContaining("too large");
  }

  @Test
  void negativeAmountsAreValid() {
    assertThat(decode(CSV, HEADER + ROW.replace(",3", ",-3")).get(0).values())
        .endsWith(new Value.Int(-3));
    assertThat(decode(NDJSON, OBJECT.replace(":3", ":{\"3\":0.5,\"-3\":0.5}"))).hasSize(1);
  }

  @Test
  void decimalsAndBooleansComeBackAsTheyWereSent() {
    Schema stream = Script.parseStream("CREATE STREAM s (sum DECIMAL(18, 2), paid BOOLEAN)");
    Intake intake = new Intake("s0", stream, NOW_MS, 0);
    // No double has this value.
    String fields = "\"sum\":-9007199254740993.10,\"paid\":true}";
    for (List<Event> events :
        List.of(
            CSV.decode("sum,paid\n-9007199254740993.1,TRUE".getBytes(UTF_8), intake),
            NDJSON.decode(("{" + fields).getBytes(UTF_8), intake))) {
      assertThat(Json.object(json -> Json.writeEvent(json, stream, events.get(0))))
          .asString(UTF_8)
          .contains(fields);
    }
    assertThatThrownBy(() -> CSV.decode("sum,paid\n0.001,true".getBytes(UTF_8), intake))
        .hasMessageContaining("2 after it");
    assertThatThrownBy(() -> CSV.decode("sum,paid\n1,0.5".getBytes(UTF_8), intake))
        .hasMessageContaining("true or false");
  }

  @Test
  void aNullTimeIsAMissingOne() {
    assertThat(decode(NDJSON, OBJECT.replace("{", "{\"time\":null,")))
        .isEqualTo(decode(NDJSON, OBJECT));
  }

  @Test
  void refusesBadHeaders() {
    assertRefused(CSV, "who,cell,odd,land\n", 1, "cost is missing from the header");
    assertRefused(CSV, "who," + HEADER, 1, "who is in the header twice");
    assertRefused(CSV, "site," + HEADER, 1, "unknown column 'site'");
    assertRefused(CSV, HEADER, 1, "no events");
    assertRefused(NDJSON, "", 1, "no events");
  }

  @Test
  void takesEventsAtTheEdgesOfTheAllowedTime() {
    assertThat(decode(CSV, HEADER + 6_400_007 + ROW + 10_060_007 + ROW)).hasSize(2);
  }

  @Test
  void boundsTextOutcomesAndEvents() {
    assertThat(decode(CSV, HEADER + ROW.replace("a", "ž".repeat(512)))).hasSize(1);
    assertRefused(CSV, HEADER + ROW.replace("a", "ž".repeat(512) + "a"), 2, "longer than 1024");
    assertThat(decode(NDJSON, withOutcomes(64))).hasSize(1);
    assertRefused(NDJSON, withOutcomes(65), 1, "more than 64 outcomes");
    assertRefused(CSV, HEADER + ROW.repeat(50_001), 50_002, "too large");
  }

  @Test
  void refusesOtherEncodings() {
    byte[] body = (HEADER + ROW + ROW.replace("a", "é")).getBytes(ISO_8859_1);
    assertThatThrownBy(() -> CSV.decode(body, Samples.INTAKE))
        .hasMessage("line 3: the text is not UTF-8");
  }

  private static String withOutcomes(int count) {
    return OBJECT.replace(
        ":3",
        IntStream.range(0, count)
            .mapToObj(outcome -> "\"" + outcome + "\":" + 1.0 / count)
            .collect(Collectors.joining(",", ":{", "}")));
  }

  private static void assertRefused(BatchFormat format, String body, int line, String reason) {
    assertThatThrownBy(() -> decode(format, body))
        .isInstanceOf(BadBatch.class)
        .hasMessageStartingWith("line " + line + ": ")
        .hasMessageContaining(reason);
  }
}
