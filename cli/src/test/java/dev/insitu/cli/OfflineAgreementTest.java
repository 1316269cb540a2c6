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
import java.util.Random;
import org.junit.jupiter.api.Test;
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
  void aSumAddsUpThePositiveAmounts(String command) throws IOException {
    String rules =
        """
        CREATE STREAM payments (card TEXT, amount INT, tip UNCERTAIN INT, stolen UNCERTAIN BOOLEAN);
        CREATE RULE certain ON payments PARTITION BY card WITHIN 10 SECONDS HAVING SUM(amount) > 60;
        CREATE RULE likely ON payments PARTITION BY card WITHIN 10 SECONDS
        WHERE stolen HAVING SUM(amount) > 40 WITH PROBABILITY >= 0.6;
        CREATE RULE tips ON payments PARTITION BY card WITHIN 10 SECONDS
        HAVING SUM(tip) > 12 AND COUNT(*) > 3 WITH PROBABILITY >= 0.55;
        CREATE RULE either ON payments PARTITION BY card WITHIN 10 SECONDS
        HAVING SUM(2 * amount) FILTER (WHERE stolen) > 90 OR COUNT(*) > 50 WITH PROBABILITY >= 0.6;
        """;
    Random random = new Random(1);
    StringBuilder refunds = new StringBuilder("time,site,card,amount,tip,stolen\n");
    StringBuilder zeros = new StringBuilder(refunds);
    for (int i = 0; i < 400; i++) {
      String row = "%d,s%d,c%d,".formatted(150 * i, random.nextInt(3), random.nextInt(12));
      int amount = random.nextInt(-40, 40);
      String rest = ",\"{\"\"4\"\":0.7,\"\"%d\"\":0.3}\",0.8\n";
      refunds.append(row).append(amount).append(rest.formatted(-9));
      zeros.append(row).append(Math.max(0, amount)).append(rest.formatted(0));
    }
    List<String> expected = summaries(run("reference", rules, zeros.toString()));

    assertThat(summaries(run(command, rules, refunds.toString())))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(expected.stream().map(alert -> alert.split(" ", 2)[0]))
        .contains("certain", "likely", "tips", "either");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void listsComeFromFilesAndUncertainValuesAreTestedInEachWorld(String command) throws IOException {
    Path rules =
        Files.writeString(
            folder.resolve("lists.sql"),
            """
    CREATE STREAM calls (caller TEXT, callee UNCERTAIN TEXT); CREATE LIST hot; CREATE LIST trusted;
    CREATE RULE r ON calls PARTITION BY caller WITHIN 1 MINUTE
    WHERE callee STARTS WITH LIST hot AND callee <> '+883' AND caller NOT IN LIST trusted
    HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.4;
    """);
    Path trace =
        Files.writeString(
            folder.resolve("lists.csv"),
            """
    time,site,caller,callee
    0,s0,ana,"{""+8821"":0.5,""+883"":0.3,""+49"":0.2}"
    0,s0,bo,+881
    10,s1,ana,+88
    10,s1,bo,+8
    """);
    Path hot = Files.writeString(folder.resolve("hot.txt"), "+88\n");

    Run run = Run.insitu(command, "--rules", rules, "--list", "hot=" + hot, trace);

    assertThat(alerts(run))
        .extracting(alert -> alert.get("key").asText() + " " + alert.get("probability"))
        .containsExactly("ana 0.5");
    assertThat(run.err()).contains("the list trusted is empty");
    assertThat(Run.insitu(command, "--rules", rules, "--list", "hott=" + hot, trace).err())
        .contains("no list named hott");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "simulate"})
  void tablesComeFromFilesAndTheEvidenceShowsWhatWasLookedUp(String command) throws IOException {
    Path rules =
        Files.writeString(
            folder.resolve("tables.sql"),
            """
    CREATE STREAM calls (caller TEXT, callee UNCERTAIN TEXT);
    CREATE TABLE rates (prefix TEXT PRIMARY KEY, price DECIMAL(4, 2)); CREATE TABLE subs (phone TEXT PRIMARY KEY, cap INT);
    CREATE RULE never ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE LOOKUP(subs.phone, caller) = '' HAVING COUNT(*) > 1;
    CREATE RULE r ON calls PARTITION BY caller WITHIN 1 MINUTE
    HAVING SUM(LOOKUP_PREFIX(rates.price, callee)) > 2 AND COUNT(*) >= MAX(LOOKUP(subs.cap, caller)) WITH PROBABILITY >= 0.4 SETTLE 1 SECOND;
    """);
    Path trace =
        Files.writeString(
            folder.resolve("tables.csv"),
            """
    time,site,caller,callee
    0,s0,ana,"{""+881"": 0.5, ""+89"": 0.5}"
    0,s0,bo,+881
    10,s1,ana,+88
    10,s1,bo,+88
    """);
    Path rates =
        Files.writeString(folder.resolve("rates.csv"), "prefix;price\n+8;0,10\n+88;1,25\n");
    Path subs = Files.writeString(folder.resolve("subs.csv"), "phone,cap\nana,2\nbo,3\n");

    Run run =
        Run.insitu(
            command,
            "--rules",
            rules,
            "--table",
            "rates=" + rates,
            "--table",
            "subs=" + subs,
            trace);

    assertThat(alerts(run))
        .extracting(alert -> alert.get("key").asText() + " " + alert.get("probability"))
        .containsExactly("ana 0.5");
    assertThat(run.out())
        .contains("\"LOOKUP(subs.cap, caller)\":2", "{\"+881\":1.25,\"+89\":0.10}");
    Files.writeString(subs, "phone,cap\nana,2\nana,3\n");
    assertThat(Run.insitu(command, "--rules", rules, "--table", "subs=" + subs, trace).err())
        .contains("line 3: an earlier row has the key");
  }

  /** Probabilities are moved off the ties of rounding, which short decimals give. */
  private static List<String> summaries(Run run) throws IOException {
    return alerts(run).stream()
        .map(
            alert ->
                "%s %s %s %.7f"
                    .formatted(
                        alert.get("rule").asText(),
                        alert.get("key"),
                        alert.get("end"),
                        alert.get("probability").asDouble() + 1e-10))
        .toList();
  }

  @Test
  void checkAndExplainSayWhatASumAddsUp() throws IOException {
    assertThat(insitu("rules", "check", TestCluster.RULES).err())
        .contains("premium_roaming: SUM adds up the positive amounts");
    assertThat(insitu("explain", "premium_roaming").out()).contains("SUM adds up the positive");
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
