package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceRecordsTest {
  @Test
  void theyHaveTheTotalsAndTheStepsOfLiveAlerts(@TempDir Path folder) throws IOException {
    Path trace =
        Files.writeString(
            folder.resolve("calls.csv"),
            """
        time,site,caller,callee,duration,premium,abroad
        0,s0,+1,+2,3,0,1
        1000,s0,+1,+2,900,0.97,0
        2000,s1,+1,+2,500,1,0
        3000,s2,+1,+2,1100,0.99,0
        """);

    List<JsonNode> records = Run.insitu("reference", "--rules", TestCluster.RULES, trace).lines();
    List<JsonNode> live = Run.insitu("simulate", "--rules", TestCluster.RULES, trace).lines();

    assertThat(records)
        .map(ReferenceRecordsTest::summary)
        .hasSize(2)
        .containsExactlyInAnyOrderElementsOf(
            live.stream().map(ReferenceRecordsTest::summary).toList());
    assertThat(records.get(1).get("steps"))
        .map(JsonNode::asText)
        .containsExactly("probe", "pump", "pump");
  }

  private static List<JsonNode> summary(JsonNode record) {
    return Stream.of("rule", "event_count", "complete", "totals", "steps")
        .map(record::required)
        .toList();
  }
}
