package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class StandardOutputTest {
  private final ProcessBuilder command =
      new ProcessBuilder(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-cp",
          System.getProperty("java.class.path"),
          Insitu.class.getName(),
          "--help");

  @Test
  void aCommandFailsIfTheDiskCannotTakeItsResults() throws Exception {
    Process process = command.redirectOutput(new File("/dev/full")).start();

    assertThat(process.errorReader().lines()).anyMatch(line -> line.contains("incomplete"));
    assertThat(process.waitFor()).isEqualTo(Failures.FAILED);
  }

  @Test
  void aReaderThatHasGoneIsNoFailure() throws Exception {
    Process process = command.start();
    process.getInputStream().close();

    assertThat(process.waitFor()).isZero();
  }
}
