package dev.insitu.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a restore says where the sites could not give the connectors back. */
class LostConnectorsTest {
  @Test
  void itNamesThoseThatAreGoneAndThoseThatHaveTheirFilesSettings() throws Exception {
    JsonNode running =
        new ObjectMapper()
            .readTree(
                """
                [{"name": "webhook", "from_file": true}, {"name": "kept", "from_file": false}]
                """);
    List<String> warnings = new ArrayList<>();

    RestoreCommand.warnOfConnectors(List.of("copy", "desk", "kept"), running, warnings::add);

    assertThat(warnings)
        .satisfiesExactly(
            first -> assertThat(first).endsWith("deleted any of them, do so again: webhook"),
            second -> assertThat(second).endsWith("put them again: copy, desk"));
  }
}
