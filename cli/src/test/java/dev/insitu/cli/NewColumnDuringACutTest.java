package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(300)
class NewColumnDuringACutTest {
  private static final String STREAM = "CREATE STREAM pay (card TEXT%s);";
  private static final String RULE =
      "CREATE RULE kiosks ON pay PARTITION BY card WITHIN 10 MINUTES"
          + " WHERE shop = 'kiosk' HAVING COUNT(*) >= 2;";

  @Test
  void aFileThatIsSentAgainAfterTheCutHasItsValuesSaved(@TempDir Path root) throws Exception {
    TestCluster cluster = TestCluster.up(root, 1, STREAM.formatted(""));
    try {
      long nowMs = System.currentTimeMillis();
      String header = "time,card,shop,pin\n";
      cluster.run("send", "--site=s0", cluster.file("early.csv", header + nowMs + ",b,mall,1\n"));
      cluster.processes().cut("s0");
      cluster.run("streams", "put", cluster.file("pay.sql", STREAM.formatted(", shop TEXT NULL")));
      Object csv = cluster.file("pay.csv", header + nowMs + ",c,kiosk,2\n");
      Object json =
          cluster.file(
              "pay.json", "{\"time\":%d,\"card\":\"c\",\"shop\":\"kiosk\"}".formatted(nowMs + 1));
      cluster.run("send", "--site=s0", csv, json);
      cluster.processes().heal("s0");
      TestCluster.await(() -> cluster.node("s0a").get("/v1/streams").toString().contains("shop"));
      cluster.run("send", "--site=s0", csv, json);

      JsonNode early = cluster.node("s0a").get("/v1/streams/pay/events?limit=1").get("events");
      assertThat(early.toString()).as("a site in touch keeps no extra cell").doesNotContain("mall");
      JsonNode saved = cluster.node("s0a").get("/v1/streams/pay/events?from=1").get("events");
      assertThat(saved).hasSize(2);
      assertThat(saved.findValuesAsText("shop")).containsExactly("kiosk", "kiosk");
      assertThat(saved.toString()).doesNotContain("pin");

      cluster.run("rules", "put", cluster.file("kiosks.sql", RULE));
      String third = header + (System.currentTimeMillis() + 10_000) + ",c,kiosk,3\n";
      cluster.run("send", "--site=s0", cluster.file("third.csv", third));
      cluster.awaitAlerts("kiosks", "c");
    } finally {
      cluster.processes().close();
    }
  }
}
