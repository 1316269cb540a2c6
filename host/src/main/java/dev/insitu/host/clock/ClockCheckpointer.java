package dev.insitu.host.clock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.host.Timers;
import dev.insitu.protocol.clock.ClockMemory;
import dev.insitu.protocol.clock.ClusterClock;
import dev.insitu.protocol.clock.Time;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the memory of cluster time up to date, on a thread of its own since a disk may hang. */
public final class ClockCheckpointer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClockCheckpointer.class);

  private final MachineClocks machine;
  private final ClusterClock clock;
  private final ClockFile file;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("clockCheckpointer", true));
  private Optional<ClockMemory> written = Optional.empty();
  private boolean failing;

  public ClockCheckpointer(MachineClocks machine, ClusterClock clock, ClockFile file) {
    this.machine = machine;
    this.clock = clock;
    this.file = file;
  }

  /** Reading the clocks this often also finds a suspension before it costs the tolerance. */
  public void start() {
    Timers.repeat(thread, this::tick, 0, Time.CLOCK_TOLERANCE_MS);
  }

  private void tick() {
    clock
        .memory(machine.read())
        .filter(later -> written.map(last -> last.isOutdatedBy(later)).orElse(true))
        .ifPresent(this::write);
  }

  private void write(ClockMemory memory) {
    try {
      file.write(memory);
      written = Optional.of(memory);
      failing = false;
    } catch (IOException failure) {
      if (!failing) {
        LOG.warn("Cluster time can't be noted for the next start: {}", failure.getMessage());
      }
      failing = true;
    }
  }

  @Override
  public void close() {
    thread.shutdown();
    try {
      thread.awaitTermination(Time.CLOCK_TOLERANCE_MS, MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }
}
