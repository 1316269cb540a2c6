package dev.insitu.cli;

import static dev.insitu.cli.Run.insitu;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A command that reads a file more than once gives the same result from a pipe. */
@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PipesTest {
  private static final String HEADER = "time,site,caller\n";

  @TempDir Path folder;
  private Path rules;
  private Path fraud;

  @BeforeEach
  void writeFiles() throws Exception {
    rules =
        Files.writeString(
            folder.resolve("rules.sql"),
            """
            CREATE STREAM calls (caller TEXT);
            CREATE RULE twice ON calls PARTITION BY caller WITHIN 10 MINUTES HAVING COUNT(*) >= 2;
            """);
    fraud = Files.writeString(folder.resolve("fraud.csv"), HEADER + "1,s1,fraud\n2,s1,fraud\n");
  }

  @Test
  void referenceBesideAFileWithALateRow() throws Exception {
    StringBuilder text = new StringBuilder(HEADER);
    for (int n = 0; n < 12_000; n++) {
      text.append(n).append(",s0,+").append(n).append('\n');
    }
    Path late = Files.writeString(folder.resolve("late.csv"), text + "11000,s0,late\n");

    assertThat(insitu("reference", "--rules", rules, late, pipeOf(fraud)).out())
        .contains("fraud")
        .isEqualTo(insitu("reference", "--rules", rules, late, fraud).out());
  }

  @Test
  void explain() throws Exception {
    assertThat(insitu("explain", "twice", "--rules", pipeOf(rules), "--trace", pipeOf(fraud)).out())
        .contains("2 events")
        .isEqualTo(insitu("explain", "twice", "--rules", rules, "--trace", fraud).out());
  }

  @Test
  void backupVerify() throws Exception {
    Path backup = Path.of("src/test/golden/level-10.backup");

    assertThat(insitu("backup", "verify", "--json", pipeOf(backup)).json().path("bytes").asLong())
        .isEqualTo(Files.size(backup));
  }

  @Test
  void aToken() throws Exception {
    Path token = pipeOf(Files.writeString(folder.resolve("secret"), "secret"));
    try (ModelSite site = new ModelSite(folder)) {
      Files.delete(folder.resolve("token"));
      Files.createSymbolicLink(folder.resolve("token"), token);
      site.send(Files.writeString(folder.resolve("a.csv"), "n\n7\n"));

      assertThat(site.numbers()).containsExactly(7);
    }
  }

  @Test
  void pipesThatOverlapAreSavedOnce() throws Exception {
    try (ModelSite site = new ModelSite(folder)) {
      for (int own : List.of(100, 200, 100, 200)) {
        StringBuilder text = new StringBuilder("time,n\n");
        IntStream.concat(IntStream.range(own, own + 50), IntStream.range(0, 30))
            .forEach(n -> text.append(site.nowMs).append(',').append(n).append('\n'));
        Path pipe = pipeOf(Files.writeString(folder.resolve("calls.csv"), text));
        assertThat(site.send(pipe).exitCode()).isZero();
        Files.delete(pipe);
      }

      assertThat(site.numbers()).hasSize(2 * 50 + 30);
    }
  }

  private Path pipeOf(Path file) throws Exception {
    Path pipe = folder.resolve(file.getFileName() + ".pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Thread writer = new Thread(new FutureTask<>(() -> Files.write(pipe, Files.readAllBytes(file))));
    writer.setDaemon(true);
    writer.start();
    return pipe;
  }
}
