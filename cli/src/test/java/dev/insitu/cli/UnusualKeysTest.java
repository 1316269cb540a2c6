package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Analysts ask about keys that are empty, look like numbers, or have decimal places. */
@Tag("slow")
@Timeout(300)
class UnusualKeysTest {
  private static final String RULES =
      """
      CREATE STREAM pay (account TEXT, terminal INT, amount DECIMAL(10, 2));
      CREATE RULE by_account ON pay PARTITION BY account WITHIN 10 MINUTES HAVING COUNT(*) >= 1;
      CREATE RULE by_terminal ON pay PARTITION BY terminal WITHIN 10 MINUTES HAVING COUNT(*) >= 1 QUIET 1 HOUR;
      CREATE RULE by_amount ON pay PARTITION BY amount WITHIN 10 MINUTES HAVING COUNT(*) >= 20;
      """;

  private static TestCluster cluster;
  private static Nodes coordinator;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    cluster = TestCluster.up(root, 1, RULES);
    coordinator = cluster.node("c0");
    cluster.run(
        "send",
        "--site",
        "s0",
        cluster.file(
            "pay.csv", "account,terminal,amount\n007,8,99.99\n@@ana,8,1\n7,8,1\n\"\",8,1\n"));
    TestCluster.await(() -> coordinator.get("/v1/alerts").get("records").size() == 5);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().close();
  }

  @ParameterizedTest
  @CsvSource({"007, 007", "7, 7", "008, 8", "'', ''"})
  void aFilterSelectsOnlyWhatItsKeyMeansToEachRule(String written, String key) throws Exception {
    for (String path : List.of("/v1/alerts", "/v1/alerts/search", "/v1/cases")) {
      assertThat(coordinator.get(path + "?key=" + written).findValuesAsText("key"))
          .as(path)
          .containsExactly(key);
    }
    JsonNode counts = coordinator.get("/v1/alerts/counts?key=" + written).get("rules");
    assertThat(counts.valueStream().mapToInt(rule -> rule.get("total").asInt()).sum()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"account, ''", "account, @@ana", "amount, 99.99"})
  void aKeyIsInvestigatedUnderItsColumnsName(String column, String key) throws IOException {
    assertThat(cluster.run("events", column, key, "--json").json().get("events")).hasSize(1);
  }

  @Test
  void aDecimalKeyIsListedUnderItsColumnsName() throws Exception {
    assertThat(coordinator.get("/v1/keys").findValuesAsText("column"))
        .containsExactly("account", "amount", "terminal");
  }
}
