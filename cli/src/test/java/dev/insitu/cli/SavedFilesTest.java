package dev.insitu.cli;

import static dev.insitu.cli.Run.insitu;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file as people save it gives the clean file's result, or a message that names the cause. */
class SavedFilesTest {
  private static final String RULES =
      """
      CREATE STREAM payments (card TEXT, country TEXT NULL, amount DECIMAL(9, 2), tries INT NULL,
        is_online BOOLEAN DEFAULT FALSE, tip UNCERTAIN INT NULL);
      CREATE RULE two_lands ON payments PARTITION BY card WITHIN 10 MINUTES
      WHERE is_online AND amount > 1 AND tries > 0 HAVING COUNT(DISTINCT country) >= 2;
      """;
  private static final String HEADER = "time,site,card,country,amount,tries,is_online,tip\n";
  private static final String FIRST = "2027-01-04T09:00:00Z,s0,c-1,HR,12.50,3,true,\n";
  private static final String SECOND = "2027-01-04T09:01:00Z,s1,c-1,DE,7.25,3,true,\n";
  private static final String CLEAN = HEADER + FIRST + SECOND;

  @TempDir Path folder;

  static Stream<String> sameContent() {
    return Stream.of(
        CLEAN.replace("country", "Country").replace("is_online", "Is Online"),
        CLEAN.replace("time,site", "TIME,Site"),
        CLEAN.replace(',', ';').replace('.', ','),
        CLEAN.replace(',', '\t'),
        CLEAN.replace(',', '|'),
        CLEAN.replace(",", ", "),
        CLEAN.replace("\n", ",,\n"),
        CLEAN.replace(",3,", ",3.0,"),
        CLEAN.replace(",\n", ",\"\"\n"),
        CLEAN.replace("T09", " 10").replace("Z,", "+01,"),
        CLEAN.replace("T09", " 10").replace("Z,", " +0100,"),
        CLEAN.replace("T09", " 09").replace("Z,", " UTC,"),
        CLEAN.replace("T09", "T10").replace("Z,", "+01:00[Europe/Zagreb],"),
        CLEAN.replace("T09", "T08").replace("Z,", "\u221201:00,"),
        CLEAN.replace("T09", "T08").replace("Z,", " GMT-0100,"),
        CLEAN.replace("2027-01-04T09:0", "20270104T143").replace(":00Z", "00+0530"),
        CLEAN.replace(',', ';').replace("Z;", ",000Z;"),
        HEADER + SECOND + FIRST,
        """
        {"time":1799053260000,"site":"s1","card":"c-1","country":"DE","amount":7.25,"tries":3,"is_online":true}
        {"time":"2027-01-04T09:00Z","site":"s0","card":"c-1","country":"HR","amount":12.50,"tries":3,"is_online":true,"tip":null}
        """,
        "Monthly export,,,\n\n" + CLEAN,
        "sep=;\n" + CLEAN.replace(',', ';'),
        CLEAN + ",,,,,,,\n  \n",
        HEADER + FIRST + HEADER + SECOND);
  }

  @ParameterizedTest
  @MethodSource("sameContent")
  void anotherFormGivesTheSameAlert(String trace) throws IOException {
    Run run = run("reference", trace);

    assertThat(run.err()).contains("2 events, 1 alerts");
    assertThat(run.out()).isEqualTo(run("reference", CLEAN).out());
  }

  @Test
  void simulateAndTestsReadAFileAsReferenceDoes() throws IOException {
    String trace = "Export\n" + CLEAN.replace("country", "Country").replace(',', ';');

    assertThat(run("simulate", trace).err()).contains("2 events, 1 alerts");
    assertThat(test("- {rule: two_lands, alerts: [{key: c-1}], events: %s}", quoted(trace)).err())
        .contains("1 of 1 tests passed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          country,amount,tries | COUNTRY,amount,Country      | 'country' twice
          12.50                | "1,250"                     | may group thousands
          ,3,                  | ,1.000,                     | may group thousands
          ,3,                  | ,٣,                         | tries must be a whole number
          true,                | true,"{""1"":0.5,""01"":0.5}" | names an outcome twice
          true,                | true,"{""1"":1} 2"          | something after its outcomes
          2027-01-04T09:00:00Z | 202701040900                | looks like a date
          2027-01-04T09:00:00Z | 270104090000                | looks like a date
          2027-01-04T09:00:00Z | 20270104090000              | looks like a date
          2027-01-04T09:00:00Z | 20270104                    | looks like a date
          2027-01-04T09:00:00Z | 2701040900                  | if it is a date
          2027-01-04T09:00:00Z | 04/01/2027 09:00            | --time-format
          """)
  void aSlipIsNamed(String part, String replacement, String cause) throws IOException {
    Run run = run("reference", CLEAN.replaceFirst(part, replacement));

    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(run.err()).contains(cause);
  }

  @ParameterizedTest
  @CsvSource({"country,contry", "is_online,is_onlnie"})
  void aColumnThatOnlyLooksLikeAMissingOneIsLeftOutWithAWarning(String column, String other)
      throws IOException {
    Run run = run("reference", CLEAN.replaceFirst(column, other));

    assertThat(run.exitCode()).isZero();
    assertThat(run.err()).contains("warning", "'%s' but no '%s'".formatted(other, column));
  }

  @Test
  void aTextThatSitesRefuseIsRefusedOffline() throws IOException {
    assertThat(run("reference", CLEAN.replace("c-1", "c".repeat(1025))).err())
        .contains("line 2: card is longer than 1024 bytes");
  }

  @ParameterizedTest
  @CsvSource({
    "\"\",an empty text",
    "DE ,spaces around",
    "D\u202aE,invisible U+202A",
    "NULL,only an empty cell",
    "3.85911E+11,rounded",
    "hr,alike"
  })
  void aDoubtfulTextGetsAWarning(String text, String doubt) throws IOException {
    String cell = doubt.startsWith("spaces") ? text + " " : text;

    assertThat(run("reference", CLEAN.replace("DE", cell)).err())
        .contains("warning", "line 3: country", doubt);
  }

  @ParameterizedTest
  @CsvSource({
    "38591000001, true",
    "091 000 001, true",
    "0038591000001, true",
    "+38691000001, false"
  })
  void soDoTwoSpellingsOfAPhoneNumber(String other, boolean isWarnedOf) throws IOException {
    String trace = HEADER + FIRST.replace("c-1", "+38591000001") + FIRST.replace("c-1", other);

    assertThat(run("reference", trace).err().contains("one phone number")).isEqualTo(isWarnedOf);
  }

  @Test
  void equalTimesThatDecideAPatternAreToldOf() throws IOException {
    String rules =
        """
        CREATE STREAM sessions (status TEXT);
        CREATE RULE open ON sessions WITHIN 1 MINUTE PATTERN (start NOT stop)
        DEFINE start AS status = 'start', stop AS status = 'stop' SETTLE 5 SECONDS;
        """;
    Run run =
        insitu(
            "reference",
            "--rules",
            Files.writeString(folder.resolve("rules.sql"), rules),
            Files.writeString(
                folder.resolve("trace.csv"), "time,site,status\n0,s0,start\n0,s0,stop\n"));

    assertThat(run.err()).contains("open: Warning: equal times", "at 1 instant");
    assertThat(run.out()).contains("\"steps\":[\"start\",\"NOT stop (same time)\"]");
  }

  @Test
  void columnsThatAreLeftOutAreNamed() throws IOException {
    assertThat(run("reference", CLEAN.replace("country", "land")).err())
        .contains("no such columns: land");
  }

  @ParameterizedTest
  @CsvSource({
    "yyyyMMddHHmmss, 20270104090000, 20270104090100",
    "yyMMddHHmm, 2701040900, 2701040901",
    "dd.MM.yyyy HH:mm, 04.01.2027 09:00, 04.01.2027 09:01",
    "M/d/yyyy h:mm a, 1/4/2027 9:00 AM, 1/4/2027 9:01 AM"
  })
  void datesAreReadInTheFormatThatIsNamed(String format, String first, String second)
      throws IOException {
    String trace =
        CLEAN.replace("2027-01-04T09:00:00Z", first).replace("2027-01-04T09:01:00Z", second);

    assertThat(run("reference", trace, "--time-format", format).out())
        .isEqualTo(run("reference", CLEAN).out());
  }

  static Stream<Arguments> namedForms() {
    return Stream.of(
        Arguments.of(CLEAN.replace("time,", "Start Stamp,"), "--time-column=start_stamp"),
        Arguments.of(
            CLEAN.replace("time,", "day,clock,").replace("4T", "4,"), "--time-column=day,clock"),
        Arguments.of(CLEAN.replace("T09", " 10").replace("Z,", ","), "--time-zone=Europe/Zagreb"),
        Arguments.of(CLEAN.replace("Z,", " UTC,"), "--time-zone=Europe/Zagreb"),
        Arguments.of(CLEAN.replace(',', '#').replace("c-1", "\"c-1\""), "--separator=#"),
        Arguments.of(CLEAN.replace("card,", "pan,"), "--rename=pan=card"),
        Arguments.of(
            (FIRST + SECOND).replace(',', ';'), "--columns=" + HEADER.replace("tip\n", "")));
  }

  @ParameterizedTest
  @MethodSource("namedForms")
  void aFormThatIsNamedGivesTheSameAlert(String trace, String option) throws IOException {
    assertThat(run("reference", trace, option).out()).isEqualTo(run("reference", CLEAN).out());
  }

  @Test
  void theHourThatComesTwiceIsReadByTheRowBeforeAndTheOneThatIsSkippedIsRefused()
      throws IOException {
    String zone = "--time-zone=Europe/Zagreb";
    String autumn =
        CLEAN
            .replace("01-04T09:00:00Z", "10-31 02:59:00")
            .replace("01-04T09:01:00Z", "10-31 02:01:00");

    assertThat(run("reference", autumn, zone).err()).contains("clocks went back", "1 alerts");
    assertThat(run("reference", autumn.replace("10-31", "03-28"), zone).err()).contains("skipped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void filesAreMergedByTimeAndEachMayBeCompressedOrOfAnotherStream(String command)
      throws IOException {
    Path rules =
        Files.writeString(folder.resolve("two.sql"), "CREATE STREAM logins (who TEXT);" + RULES);
    Path logins =
        Files.writeString(folder.resolve("logins"), "time,site,who\n2027-01-04T08:59Z,s0,c-1\n");
    Path later = Files.writeString(folder.resolve("later.csv"), HEADER + SECOND);
    byte[] packed = SendTest.gzip(HEADER + FIRST);
    Path earlier = Files.write(folder.resolve("earlier.gz"), packed);

    Run run = insitu(command, "--rules", rules, later, "payments=" + earlier, "logins=" + logins);
    assertThat(run.err()).contains("3 events, 1 alerts");
    assertThat(run.json().findValuesAsText("seq")).containsExactlyInAnyOrder("1", "0");

    Files.write(earlier, Arrays.copyOf(packed, packed.length - 3));
    assertThat(insitu(command, "--rules", rules, earlier).err()).contains("gzip data is cut short");
  }

  @Test
  void timesThatASpreadsheetHasRoundedAreRefused() throws IOException {
    String trace = CLEAN.replaceAll("2027[^,]*", "1.79905E+12");

    assertThat(run("reference", trace, "--time-unit", "ms").exitCode())
        .isEqualTo(Failures.BAD_INPUT);
  }

  /** The second test of each has the first one's events, and wrongly expects no alert. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "- {rule: two_lands, alerts: [{key: c-1}], events: &pair %s}\n- {rule: two_lands, events: *pair}",
        "- &one {rule: two_lands, alerts: [{key: c-1}], events: %s}\n- {<<: *one, alerts: []}",
        "- {rule: two_lands, alerts: [{key: c-1}], events: %1$s}\n---\nrules: rules.sql\ntests:\n- {rule: two_lands, events: %1$s}"
      })
  void aliasesMergesAndFurtherDocumentsAreRun(String tests) throws IOException {
    Run run = test(tests, quoted(CLEAN));

    assertThat(run.exitCode()).isEqualTo(Failures.FOUND_WANTING);
    assertThat(run.err()).contains("1 of 2 tests passed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          events: calls.csv                                 | it has no events
          events: !include calls.csv                        | the tag !include
          events: [a, b]                                    | a single value
          events: *none                                     | undefined alias
          events: %1$s, events: %1$s                        | events is given twice
          events: %s, alert: []                             | no setting named alert
          events: %s, alerts: {key: c-1}                    | a list is expected
          events: %s, alerts: [{end: 5}]                    | key is missing
          events: %s, alerts: [{key: c-1, end: 1.5}]        | end must be
          events: %s, alerts: [{key: c-1, probability: 95}] | probability must be
          """)
  void aTestThatCannotBeHonouredIsRefused(String rest, String cause) throws IOException {
    Run run = test("- {rule: two_lands, " + rest + "}", quoted(CLEAN));

    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(run.err()).contains(cause);
  }

  @Test
  void aTestWhoseEventsWouldNotRunIsRefused() throws IOException {
    String copied = HEADER.replace("tip", "copies") + FIRST.replace(",\n", ",0\n");

    assertThat(test("- rule: two_lands\n  events: >\n%s", CLEAN.indent(4)).err())
        .contains("it has no events");
    assertThat(test("- {rule: two_lands, events: %s}", quoted(copied)).err())
        .contains("copies must be");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0012", "+385", "NO", "1e3"})
  void aKeyIsTheTextThatWasWritten(String key) throws IOException {
    String tests = "- {rule: two_lands, alerts: [{key: " + key + "}], events: %s}";

    assertThat(test(tests, quoted(CLEAN.replace("c-1", key))).exitCode()).isZero();
  }

  private static String quoted(String text) {
    return '"' + text.replace("\n", "\\n") + '"';
  }

  private Run test(String tests, String events) throws IOException {
    Files.writeString(folder.resolve("rules.sql"), RULES);
    String yaml = "rules: rules.sql\ntests:\n" + tests.formatted(events);
    return insitu("rules", "test", Files.writeString(folder.resolve("tests.yaml"), yaml));
  }

  private Run run(String command, String trace, String... options) throws IOException {
    List<Object> arguments = new ArrayList<>(List.of(command, "--rules"));
    arguments.add(Files.writeString(folder.resolve("rules.sql"), RULES));
    arguments.add(Files.writeString(folder.resolve("trace.csv"), trace));
    arguments.addAll(List.of(options));
    return insitu(arguments.toArray());
  }
}
