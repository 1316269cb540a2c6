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
import org.junit.jupiter.params.provider.ValueSource;

class OfflineCommandsTest {
  private static final Path EXAMPLES = Path.of("../examples").toAbsolutePath();

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rules",
        "wangiri",
        "sim_box",
        "cards",
        "roaming",
        "hot_ranges",
        "takeovers",
        "habits",
        "carrier"
      })
  void theExamplesPassTheirTests(String name) {
    Run run = insitu("rules", "test", EXAMPLES.resolve(name + ".test.yaml"));

    assertThat(run.exitCode()).as(run.toString()).isZero();
    assertThat(run.out()).startsWith("ok");
  }

  @Test
  void aFailingTestShowsBothSides() throws IOException {
    Run run = insitu("rules", "test", wangiriTestWith("0.855", "0.86"));

    assertThat(run.exitCode()).isEqualTo(Failures.FOUND_WANTING);
    assertThat(run.out())
        .contains("missing:    key \"+23277\", end 420000, probability 0.8600")
        .contains("unexpected: key \"+23277\", end 420000, probability 0.8550");
  }

  @Test
  void aMistakeInATestIsPlaced() throws IOException {
    Run misspelt = insitu("rules", "test", wangiriTestWith("alerts:", "alrets:"));
    Run badCell = insitu("rules", "test", wangiriTestWith("95,0.9", "95,9"));

    assertThat(misspelt.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(misspelt.err()).contains("there is no setting named alrets");
    assertThat(badCell.err()).contains("its events, line 5: premium needs a probability");
  }

  @Test
  void aMistakeInARuleIsPlaced() throws IOException {
    String text = Files.readString(EXAMPLES.resolve("sim_box.sql"));
    Path file =
        Files.writeString(folder.resolve("bad.sql"), text.replace("BY device", "BY devise"));

    Run run = insitu("rules", "check", file);

    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(run.err()).contains("bad.sql:11:14: ").contains("hint: ");
  }

  @Test
  void explainGivesEachRulesShareOfATracesBytes(@TempDir Path folder) throws IOException {
    Path trace = folder.resolve("calls.csv");
    insitu("traffic", "waves", "--sites", 5, "--phones", 200, "--minutes", 6, "--out", trace);
    JsonNode shares =
        insitu("explain", "hot_number", "--trace", trace, "--json").json().at("/bytes/rules");

    assertThat(shares.findValuesAsText("rule")).hasSize(3).startsWith("premium_roaming");
    assertThat(shares.valueStream().mapToDouble(one -> one.get("share").asDouble()).sum())
        .isBetween(0.999, 1.001);
  }

  /** The second rule shares the first one's lane, and no event is relevant to it. */
  @Test
  void explainChargesAllRecordsToTheRulesThatNeedThem(@TempDir Path folder) throws IOException {
    Path trace = folder.resolve("calls.csv");
    Path report = folder.resolve("report.json");
    Path rules =
        Files.writeString(
            folder.resolve("rules.sql"),
            Files.readString(EXAMPLES.resolve("rules.sql"))
                + """
                CREATE RULE endless ON calls PARTITION BY caller WITHIN 10 MINUTES
                WHERE duration > 10000000 HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.8;
                """);
    insitu("traffic", "storm", "--sites", 20, "--phones", 600, "--minutes", 6, "--out", trace);
    insitu("simulate", "--rules", rules, "--report", report, trace);
    double simulated =
        Output.JSON.readTree(report.toFile()).findValues("record_bytes").stream()
            .mapToDouble(JsonNode::asDouble)
            .sum();

    JsonNode shares =
        insitu("explain", "endless", "--rules", rules, "--trace", trace, "--json")
            .json()
            .at("/bytes/rules");

    assertThat(shares.findValues("bytes").stream().mapToDouble(JsonNode::asDouble).sum())
        .isBetween(0.9 * simulated, 1.1 * simulated);
    assertThat(shares.valueStream().filter(one -> one.get("rule").asText().equals("endless")))
        .singleElement()
        .satisfies(one -> assertThat(one.get("share").asDouble()).isLessThan(0.001));
  }

  @Test
  void explainSharesLessThanAHitAmongTheSites() throws IOException {
    JsonNode explained = insitu("explain", "premium_roaming", "--sites", 100, "--json").json();

    assertThat(explained.at("/filters/0").asText()).contains("SUM(duration)", "1920.8");
    assertThat(explained.at("/shares_with/0").asText()).isEqualTo("probe_then_pump");
    assertThat(100 * explained.get("allowance").asDouble()).isStrictlyBetween(0.0, 1.0);
    assertThat(insitu("explain", "nothing").err()).contains("choose from [premium_roaming");
  }

  @Test
  void aPatternOnTwoStreamsIsFoundInAFileForEach() throws IOException {
    Path rules = EXAMPLES.resolve("takeovers.sql");
    String ports =
        "ports="
            + Files.writeString(
                folder.resolve("ports.csv"), "time,site,customer,channel\n1000,s0,ana,web\n");
    String transfers =
        "transfers="
            + Files.writeString(
                folder.resolve("transfers.csv"),
                "time,site,customer,device,payee,amount\n500,s1,ana,d,p,3000\n9000,s1,ana,d,p,2000.50\n");

    for (String command : List.of("reference", "simulate")) {
      assertThat(insitu(command, "--rules", rules, ports, transfers).out().replace('"', '\''))
          .hasLineCount(1)
          .contains("'stream':'ports','time':1000,'customer':'ana','channel':'web'}")
          .contains(
              "'stream':'transfers','time':9000,'customer':'ana','device':'d','payee':'p','amount':2000.50}");
    }
    Run explained =
        insitu(
            "explain",
            "ported_then_drained",
            "--rules",
            rules,
            "--trace",
            ports,
            "--trace",
            transfers);
    assertThat(explained.out())
        .as(explained.toString())
        .contains("Disk", "transfers.amount", "for 3 events");
  }

  private Path wangiriTestWith(String original, String replacement) throws IOException {
    String text =
        Files.readString(EXAMPLES.resolve("wangiri.test.yaml"))
            .replace("wangiri.sql", EXAMPLES.resolve("wangiri.sql").toString());
    return Files.writeString(folder.resolve("test.yaml"), text.replace(original, replacement));
  }
}
