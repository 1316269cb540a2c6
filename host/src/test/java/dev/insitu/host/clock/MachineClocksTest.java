package dev.insitu.host.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.Moment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineClocksTest {
  @TempDir Path folder;

  @Test
  void aSuspensionCountsAsTimeAndBreaksTheBoot() throws IOException {
    Path uptime = Files.writeString(folder.resolve("uptime"), "100.25 380.00\n");
    Path bootId = Files.writeString(folder.resolve("boot_id"), "f00d\n");
    MachineClocks machine = new MachineClocks(Clock.systemUTC(), bootId, uptime);
    Moment before = machine.read();
    Files.writeString(uptime, "3700.25 380.00\n");
    Moment after = machine.read();

    assertThat(after.monotonicMs()).isEqualTo(3_600_000).isLessThanOrEqualTo(machine.monotonicMs());
    assertThat(after.boot()).startsWith("f00d").isNotEqualTo(before.boot());
  }

  @Test
  void aSystemThatNamesNoBootHasOnlyItsWallClock() {
    Path absent = folder.resolve("absent");
    assertThat(new MachineClocks(Clock.systemUTC(), absent, absent).read().boot()).isEmpty();
  }
}
