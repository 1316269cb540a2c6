package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Takes the files of docs/first-rule.md to a live alert, at sites that have the file's names. */
@Tag("slow")
@Timeout(300)
class FirstRuleTest {
  @TempDir Path root;

  @Test
  void theFileGivesTheSameAlertLiveAsByTheReference() throws Exception {
    Path events = fileOfThePage("payments.csv");
    Path rules = fileOfThePage("cards.sql");
    JsonNode due = Run.insitu("reference", "--rules", rules, events).json();
    assertThat(due.get("key").asText()).isEqualTo("4111-0002");

    Path folder = root.resolve("cluster");
    Run up =
        Run.insitu("cluster", "up", "--dir", folder, "--sites", "zagreb,split", "--rules", rules);
    assertThat(up.exitCode()).as(up.err()).isZero();
    try (LocalCluster processes = LocalCluster.at(folder)) {
      TestCluster cluster = new TestCluster(folder, processes);
      cluster.run("send", "--end-now", events);
      TestCluster.await(() -> !cluster.alerts("spree").isEmpty());

      List<JsonNode> alerts = cluster.alerts("spree");
      assertThat(alerts).hasSize(1);
      assertThat(alerts.get(0).get("key")).isEqualTo(due.get("key"));
      assertThat(alerts.get(0).findValuesAsText("site")).containsOnly("zagreb", "split");
    }
  }

  private Path fileOfThePage(String name) throws IOException {
    Matcher text =
        Pattern.compile("cat > " + name + " <<'END'\n(.*?)END\n", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs/first-rule.md")));
    assertThat(text.find()).isTrue();
    return Files.writeString(root.resolve(name), text.group(1));
  }
}
