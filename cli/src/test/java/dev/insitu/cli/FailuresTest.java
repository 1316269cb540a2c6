package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailuresTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clutser                                                | Did you mean: insitu cluster
          cluster up --dir ~/c --sites 2                         | --rules
          cluster up --dir ~/c --sites 2 --rules ~/lost.sql      | lost.sql: no such file
          cluster up --dir ~/c --sites 2 --rules ~/bad.sql       | bad.sql:2:8:
          cluster up --dir ~/c --sites 0 --rules ~/good.sql      | from 1 to 1,000 sites
          cluster cut --dir ~/c s0                               | no cluster was started
          deploy --dir ~/d --rules ~/good.sql ~/bad.sql          | bad.sql:2:1:
          lists put --dir ~/c blocked ~/good.sql                 | good.sql, line 1:
          replace --dir ~/d old new                              | deployment.json: no such file
          """)
  void explainsBadInputWithoutAStackTrace(String line, String explanation) throws IOException {
    Files.writeString(folder.resolve("good.sql"), "CREATE STREAM calls (caller TEXT);");
    Files.writeString(folder.resolve("bad.sql"), "\nCREATE INDEX calls;");
    String[] arguments =
        Arrays.stream(line.split(" "))
            .map(word -> word.replace("~", folder.toString()))
            .toArray(String[]::new);
    StringWriter errors = new StringWriter();

    int exitCode = Insitu.commandLine().setErr(new PrintWriter(errors, true)).execute(arguments);

    assertThat(errors.toString()).contains(explanation).doesNotContain("Exception", "\tat ");
    assertThat(exitCode).isEqualTo(Failures.BAD_INPUT);
  }

  @Test
  void explainsALackOfMemoryWithoutAStackTrace() throws IOException, InterruptedException {
    Process insitu =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-cp",
                System.getProperty("java.class.path"),
                Insitu.class.getName(),
                "traffic",
                "--phones=50000000",
                "--out=" + folder.resolve("calls.csv"))
            .start();

    assertThat(insitu.errorReader().lines())
        .contains("insitu: " + Failures.OUT_OF_MEMORY)
        .noneMatch(line -> line.contains("\tat "));
    assertThat(insitu.waitFor()).isEqualTo(Failures.FAILED);
  }
}
