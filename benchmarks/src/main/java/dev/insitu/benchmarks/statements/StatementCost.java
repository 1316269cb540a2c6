package dev.insitu.benchmarks.statements;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.ShardSecret;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.server.alertlog.RocksDbStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Plays 400 sites' reports to one owner as fast as it takes them, from their bytes on the links to
 * the alert log's store. The cost is the whole process's processor time in the last part of the
 * run, with the collector and RocksDB's own threads, over the statements of one kind.
 */
@Command(name = "statements", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StatementCost implements Callable<Integer> {

  private static final int MINUTE_MS = 60_000;
  private static final int MEASURED_MINUTES = 4;

  enum Load {
    CLAIMS,
    STANDING,
    STORM,
    ALERTS,
    CONTROL
  }

  private record Reading(long cpuNanos, long allocatedBytes, long logBytes) {}

  @Parameters(
      description =
          "claims, of a cold start; standing ones, for their memory; a mixed storm's events;"
              + " alerts that name slow sites; or claims on the control thread.")
  private Load load;

  @Option(
      names = "--dir",
      required = true,
      description = "A scratch folder. It keeps the simulated storm.")
  private Path dir;

  @Option(names = "--rules")
  private Path rules = Path.of("examples/rules.sql");

  @Option(
      names = "--phones",
      description = "Default: 1 million for the storm, and else 10 million.")
  private int phones;

  @Option(names = "--minutes", description = "Of the storm.")
  private int minutes = 32;

  @Option(names = "--most-claims", description = "A phone has from one to so many standing claims.")
  private int mostClaims = 5;

  @Option(names = "--away", description = "Loses a site before the measured part.")
  private boolean away;

  @Option(
      names = "--allowances",
      description = "Gives every site a tiny allowance, so that it may hold events of any key.")
  private boolean allowances;

  @Option(names = "--rate", description = "A team's claims a second, for the control thread.")
  private int rate = 230_000;

  @Option(names = "--seed")
  private long seed = 1;

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new StatementCost())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(args));
  }

  @Override
  public Integer call() throws IOException {
    Script script = Script.parse(Files.readString(rules));
    Files.createDirectories(dir);
    phones = phones > 0 ? phones : load == Load.STORM ? 1_000_000 : 10_000_000;
    // A node hashes keys under a secret, which costs more than the simulator's hash.
    ShardSecret secret = new ShardSecret(seed, seed + 1);
    if (load == Load.STANDING) {
      Shards.useSecret(secret);
      measureStanding(script);
      return 0;
    } else if (load == Load.ALERTS) {
      Shards.useSecret(secret);
      try (RocksDbStore store = new RocksDbStore(dir.resolve("store"), false)) {
        new AlertFlood(store, seed).measure();
      }
      return 0;
    } else if (load == Load.CONTROL) {
      Shards.useSecret(secret);
      new ControlThread(script, seed).measure(rate);
      return 0;
    }
    List<Playback.Frame> frames;
    long measuredFromMs;
    if (load == Load.CLAIMS) {
      List<Report> claims = Workloads.firstClaims(phones, seed);
      frames = Playback.encode(claims.stream(), Statement.Claim.class::isInstance);
      measuredFromMs = frames.get(frames.size() / 2).atMs();
    } else {
      Path file = dir.resolve("storm-%d-%d.bin".formatted(minutes, seed));
      frames =
          Playback.encode(
              Workloads.storm(script, minutes, seed, file).stream()
                  .map(report -> Workloads.scaled(report, phones)),
              Statement.Push.class::isInstance);
      measuredFromMs = (long) (minutes - MEASURED_MINUTES) * MINUTE_MS;
    }
    Shards.useSecret(secret);
    try (RocksDbStore store = new RocksDbStore(dir.resolve("store"), false)) {
      Steps least = Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, allowances ? 1 : 0);
      measure(
          new Playback(new Owner(script, store, Workloads.SITES, phones, least), frames),
          measuredFromMs);
    }
    return 0;
  }

  private void measureStanding(Script script) throws IOException {
    try (RocksDbStore store = new RocksDbStore(dir.resolve("store"), false)) {
      Owner owner = new Owner(script, store, Workloads.SITES, phones, Steps.NONE);
      long idleHeapBytes = liveHeapBytes();
      Reading start = read(owner);
      long claims = new StandingClaims(owner, seed).play(phones, mostClaims);
      Reading end = read(owner);
      System.out.printf(
          "%d claims, each: %.1f bytes live, %.1f by the owner's estimate, %.2f us%n",
          claims,
          (double) (liveHeapBytes() - idleHeapBytes) / claims,
          (double) owner.heldBytes() / claims,
          (end.cpuNanos() - start.cpuNanos()) / 1000.0 / claims);
    }
  }

  private void measure(Playback playback, long fromMs) {
    long idleHeapBytes = liveHeapBytes();
    warmUp(playback, fromMs);
    Owner owner = playback.owner;
    Reading start = read(owner);
    long counted = playback.playUntil(Long.MAX_VALUE);
    Reading end = read(owner);
    System.out.printf(
        "%d records in the log; heap: %d MB live, %d MB by the owner's estimate%n",
        owner.records(), (liveHeapBytes() - idleHeapBytes) >> 20, owner.heldBytes() >> 20);
    System.out.printf(
        "%d statements measured, each: %d bytes allocated, %.1f bytes logged, %.2f us%n",
        counted,
        (end.allocatedBytes() - start.allocatedBytes()) / counted,
        (double) (end.logBytes() - start.logBytes()) / counted,
        (end.cpuNanos() - start.cpuNanos()) / 1000.0 / counted);
    Reference.reachabilityFence(playback);
  }

  private void warmUp(Playback playback, long untilMs) {
    playback.playUntil(untilMs - MINUTE_MS);
    if (away) {
      playback.loseSite();
    }
    playback.playUntil(untilMs);
  }

  private static Reading read(Owner owner) {
    return new Reading(
        ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime(),
        ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes(),
        owner.logBytes());
  }

  private static long liveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
