package dev.insitu.host.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.ClockMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockFileTest {
  @Test
  void givesBackTheLastMemoryOrNone(@TempDir Path folder) throws IOException {
    Path path = folder.resolve("clock");
    ClockFile file = new ClockFile(path);
    assertThat(file.read()).isEmpty();
    for (ClockMemory memory :
        List.of(
            new ClockMemory(1_800_000_000_000L, "boot+0", 5, 6), new ClockMemory(17, "", -2, 3))) {
      file.write(memory);
      assertThat(file.read()).contains(memory);
    }
    String line = Files.readString(path);
    for (String damaged : List.of("", "\0\0ÿ", line.substring(0, 9), "2" + line.substring(1))) {
      Files.writeString(path, damaged);
      assertThat(file.read()).isEmpty();
    }
  }
}
