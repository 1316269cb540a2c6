package dev.insitu.host.clock;

import dev.insitu.protocol.clock.Moment;
import dev.insitu.protocol.clock.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.OptionalLong;

/**
 * Reads this machine's clocks. On Linux, {@link System#nanoTime} is shared by all processes of a
 * boot but stands still while the machine is suspended, and the uptime goes on. Elsewhere no boot
 * has a name, and every start counts as a reboot.
 */
public final class MachineClocks {

  private final Clock wall;
  private final Path uptimeFile;
  private final String bootId;
  private final long originMs = bootMs();
  private final OptionalLong sleptBeforeMs;
  private volatile long sleptMs;

  public MachineClocks(Clock wall) {
    this(wall, Path.of("/proc/sys/kernel/random/boot_id"), Path.of("/proc/uptime"));
  }

  MachineClocks(Clock wall, Path bootIdFile, Path uptimeFile) {
    this.wall = wall;
    this.uptimeFile = uptimeFile;
    this.bootId = firstWord(bootIdFile);
    this.sleptBeforeMs = uptimeMs().stream().map(uptimeMs -> uptimeMs - originMs).findAny();
  }

  /** Never goes back. A suspension shows as a pause, from the next {@link #read} on. */
  public long monotonicMs() {
    return bootMs() - originMs + sleptMs;
  }

  /** Reads a file, so it is not for the core thread. */
  public Moment read() {
    OptionalLong uptimeMs = uptimeMs();
    long bootMs = bootMs();
    long wallMs = wall.millis();
    String boot = "";
    if (uptimeMs.isPresent() && sleptBeforeMs.isPresent()) {
      // The clocks are read in such an order that a delay between them never looks like sleep.
      long sleptInAllMs = uptimeMs.getAsLong() - bootMs;
      if (sleptInAllMs - sleptBeforeMs.getAsLong() >= sleptMs + Time.CLOCK_TOLERANCE_MS) {
        sleptMs = sleptInAllMs - sleptBeforeMs.getAsLong();
      }
      boot = bootId.isEmpty() ? "" : bootId + "+" + Math.round(sleptInAllMs / 1000.0);
    }
    return new Moment(bootMs - originMs + sleptMs, boot, bootMs, wallMs);
  }

  private static long bootMs() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  private OptionalLong uptimeMs() {
    try {
      return OptionalLong.of(Math.round(1000 * Double.parseDouble(firstWord(uptimeFile))));
    } catch (NumberFormatException unknown) {
      return OptionalLong.empty();
    }
  }

  private static String firstWord(Path file) {
    try {
      return Files.readString(file).strip().split(" ", 2)[0];
    } catch (IOException absent) {
      return "";
    }
  }
}
