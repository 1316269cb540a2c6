package dev.insitu.cli;

import static dev.insitu.cli.Run.insitu;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code reference} and {@code simulate} read a trace as a cluster would. */
class OfflineAgreementTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void oneOfTheOutcomesHoldsEvenIfTheirChancesWereRounded(String command) throws IOException {
    String rules =
        """
        CREATE STREAM calls (caller TEXT, minutes UNCERTAIN INT);
        CREATE RULE sure ON calls PARTITION BY caller WITHIN 1 MINUTE
        WHERE minutes > 0 HAVING COUNT(*) >= 10 AND SUM(minutes) >= 5 WITH PROBABILITY >= 1;
        """;
    String call = "0,s0,ana,\"{\"\"1\"\":0.4999999996,\"\"2\"\":0.4999999996}\"\n";

    assertThat(alerts(run(command, rules, "time,site,caller,minutes\n" + call.repeat(10))))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void rulesReadTheTimesOfATraceThatIsInEpochTime(String command) throws IOException {
    String rules =
        """
        CREATE STREAM calls (caller TEXT);
        CREATE RULE at_night ON calls PARTITION BY caller WITHIN 1 MINUTE
        WHERE HOUR(time, 'UTC') < 6 HAVING COUNT(*) >= 2;
        CREATE RULE at_noon ON calls PARTITION BY caller WITHIN 1 MINUTE
        WHERE HOUR(time, 'UTC') = 12 HAVING COUNT(*) >= 2;
        CREATE RULE on_another_day_than_1970_began ON calls PARTITION BY caller WITHIN 1 MINUTE
        WHERE DAYOFWEEK(time, 'UTC') <> DAYOFWEEK(0, 'UTC') HAVING COUNT(*) >= 2;
        """;
    long noonMs = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    String trace = "time,site,caller\n%d,s0,a\n%d,s1,a\n".formatted(noonMs, noonMs + 7_000);

    assertThat(alerts(run(command, rules, trace)))
        .extracting(alert -> alert.get("rule").asText() + " " + alert.get("end"))
        .containsExactlyInAnyOrder(
            "at_noon " + (noonMs + 7_000), "on_another_day_than_1970_began " + (noonMs + 7_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void aNegativeValueIsBadInputOnlyIfARuleWouldSumIt(String command) throws IOException {
    String rules =
        """
        CREATE STREAM payments (card TEXT, kind TEXT, amount INT);
        CREATE RULE sales ON payments PARTITION BY card WITHIN 1 MINUTE
        WHERE kind = 'sale' HAVING SUM(amount) > 5;
        CREATE RULE fees ON payments PARTITION BY card WITHIN 1 MINUTE
        HAVING SUM(amount) FILTER (WHERE kind = 'fee') > 5 OR COUNT(*) > 9;
        """;
    String trace = "time,site,card,kind,amount\n1,s0,a,sale,4\n2,s0,a,%s,-3\n3,s1,a,sale,2\n";

    assertThat(alerts(run(command, rules, trace.formatted("refund"))))
        .extracting(alert -> alert.get("rule").asText())
        .containsExactly("sales");
    for (String kind : List.of("sale", "fee")) {
      Run refused = run(command, rules, trace.formatted(kind));
      assertThat(refused.exitCode()).isEqualTo(Failures.BAD_INPUT);
      assertThat(refused.err()).contains("line 3", "amount must not be negative", kind + "s");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void theEvidenceOfAPatternShowsARareStepAmongManyLikelierEvents(String command)
      throws IOException {
    String rules =
        """
        CREATE STREAM calls (caller TEXT, abroad UNCERTAIN BOOLEAN, premium UNCERTAIN BOOLEAN);
        CREATE RULE dial_out ON calls PARTITION BY caller WITHIN 5 MINUTES
        PATTERN (pump pump probe) DEFINE probe AS abroad, pump AS premium
        WITH PROBABILITY >= 0.8;
        """;
    StringBuilder trace = new StringBuilder("time,site,caller,abroad,premium\n");
    for (int call = 0; call < 70; call++) {
      trace.append("%d,s%d,a,0,0.99\n".formatted(100 * call, call % 2));
    }
    trace.append("9000,s1,a,0.9,0\n");

    assertThat(alerts(run(command, rules, trace.toString())))
        .singleElement()
        .satisfies(
            alert ->
                assertThat(alert.get("events").findValuesAsText("abroad"))
                    .endsWith("0.0", "0.0", "0.9"));
  }

  private Run run(String command, String rules, String trace) throws IOException {
    return insitu(
        command,
        "--rules",
        Files.writeString(folder.resolve("rules.sql"), rules),
        Files.writeString(folder.resolve("trace.csv"), trace));
  }

  private static List<JsonNode> alerts(Run run) throws IOException {
    assertThat(run.exitCode()).as(run.err()).isZero();
    return new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(run.out()).readAll();
  }
}
