package dev.insitu.host.config;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingScriptTest {
  @Test
  void aStreamThatIsTooWideForTheAlertLogIsRefused(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("rules.sql"),
            IntStream.range(0, 3_897)
                .mapToObj(i -> "c" + i + " INT")
                .collect(joining(", ", "CREATE STREAM s (", ");")));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> FoundingScript.read(file))
        .withMessageContaining("at most 3,896");
  }

  @Test
  void aFileThatNoLogEntryCouldHoldIsRefused(@TempDir Path folder) throws IOException {
    String rule =
        "CREATE RULE r%d ON s PARTITION BY k WITHIN 1 MINUTE WHERE k = '%s' HAVING COUNT(*) >= 3;";
    Path file =
        Files.writeString(
            folder.resolve("rules.sql"),
            IntStream.range(0, 75)
                .mapToObj(i -> rule.formatted(i, "x".repeat(60_000)))
                .collect(joining("", "CREATE STREAM s (k TEXT);", "")));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> FoundingScript.read(file))
        .withMessageContaining("at most 1,572,864");
  }
}
