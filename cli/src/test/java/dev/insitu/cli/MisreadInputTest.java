package dev.insitu.cli;

import static dev.insitu.cli.Run.insitu;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files with a slip in them, which must be refused and not answered wrongly. */
class MisreadInputTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT);
      CREATE RULE twice ON calls %s PARTITION BY caller WITHIN 15 MINUTES
      HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.5;
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "reference, 1799000000, 1799007200, s",
    "simulate, 1799000000, 1799007200, s",
    "reference, 1799000000000000, 1799007200000000, us",
    "reference, 1799000000.25, 1799007200.5, s"
  })
  void timesInAnotherUnitAreRefusedUnlessItIsNamed(
      String command, String first, String twoHoursLater, String unit) throws IOException {
    Path trace =
        file("t.csv", "time,site,caller\n%s,s0,a\n%s,s0,a\n".formatted(first, twoHoursLater));

    Run refused = insitu(command, "--rules", rules(""), trace);
    assertThat(refused.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(refused.err()).contains("line 2", "--time-unit");

    Run named = insitu(command, "--rules", rules(""), "--time-unit", unit, trace);
    assertThat(named.err()).contains("2 events, 0 alerts");
  }

  @Test
  void aTraceInEpochTimeIsSimulatedWithItsOwnTimes() throws IOException {
    Path trace = file("t.csv", "time,site,caller\n1799000000,s0,a\n1799000007,s1,a\n");
    JsonNode alert = insitu("simulate", "--rules", rules(""), "--time-unit", "s", trace).json();
    assertThat(alert.get("end").asLong()).isEqualTo(1799000007000L);
    assertThat(alert.get("events").findValuesAsText("time"))
        .containsExactlyInAnyOrder("1799000000000", "1799000007000");
  }

  @Test
  void aLongTraceThatGoesBackOnlyInItsLastRowGetsEachAlertOnce() throws IOException {
    StringBuilder rows = new StringBuilder("time,site,caller,note\n1,s0,a,\n2,s0,a,\n");
    for (int time = 3; time < 50_000; time++) {
      rows.append("%d,s0,%d,\n".formatted(time, time));
    }

    Run run = insitu("reference", "--rules", rules(""), file("t.csv", rows + "4,s1,3,\n"));

    assertThat(run.lines())
        .extracting(alert -> alert.get("offset") + " " + alert.get("key").asText())
        .containsExactly("0 a", "1 3");
    assertThat(run.err()).containsOnlyOnce("note").contains("50,000 events, 2 alerts");
  }

  @Test
  void aLongTraceFromZeroPassesThroughTheNumbersOfEpochSeconds() throws IOException {
    Path trace = file("t.csv", "time,site,caller\n0,s0,a\n1799000000,s0,a\n1799007200,s0,a\n");
    assertThat(insitu("reference", "--rules", rules(""), trace).err()).contains("1 alerts");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "time,site,caller/1,,a | is empty",
        "time,site,caller/1, s0,a | spaces",
        "time,site,caller,caller/1,s0,a,b | twice"
      })
  void anAmbiguousTraceIsRefused(String lines, String reason) throws IOException {
    Run run = insitu("reference", "--rules", rules(""), file("t.csv", lines.replace('/', '\n')));
    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(run.err()).contains(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void emptyKeyCellsAreMissingAndDoNotMerge(String command) throws IOException {
    Path trace = file("t.csv", "time,site,caller\n0,s0,\n1,s0,\n2,s0,\"\"\n");
    Run refused = insitu(command, "--rules", rules(""), trace);
    assertThat(refused.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(refused.err()).contains("line 2", "caller", "missing");

    Path nullable =
        file("null.sql", RULES.formatted("").replace("TEXT", "TEXT NULL, cell INT NULL"));
    Run run = insitu(command, "--rules", nullable, trace);
    assertThat(run.exitCode()).isZero();
    assertThat(run.out()).isEmpty();
  }

  @Test
  void aRuleForASiteThatTheTraceLacksIsPointedOut() throws IOException {
    Path trace = file("t.csv", "time,site,caller\n0,s0,a\n");
    assertThat(insitu("reference", "--rules", rules("AT SITES (so)"), trace).err())
        .contains("twice is AT SITES [so]");
  }

  @Test
  void noClusterStartsWithARuleForASiteThatItLacks() throws IOException {
    Path dir = folder.resolve("cluster");
    Run run =
        insitu("cluster", "up", "--dir", dir, "--sites", 1, "--rules", rules("AT SITES (so)"));
    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(run.err()).contains("twice is AT SITES [so]");
  }

  @Test
  void noClusterStartsWithSitesThatCannotBeNamedSo() throws IOException {
    Path dir = folder.resolve("cluster");
    for (String sites : List.of("0", "eu,Asia", "eu,", "eu,eu", "eu,west")) {
      Run run = insitu("cluster", "up", "--dir", dir, "--sites", sites, "--rules", rules(""));
      assertThat(run.exitCode()).as(sites).isEqualTo(Failures.BAD_INPUT);
      assertThat(dir).doesNotExist();
    }
  }

  @Test
  void aFileWithoutTestsDoesNotPass() throws IOException {
    Path tests = file("none.yaml", "rules: " + rules("") + "\ntests: []\n");
    assertThat(insitu("rules", "test", tests).exitCode()).isEqualTo(Failures.BAD_INPUT);
  }

  private Path rules(String sites) throws IOException {
    return file("rules.sql", RULES.formatted(sites));
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }
}
