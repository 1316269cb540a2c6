package dev.insitu.benchmarks;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.lab.traffic.CarrierRules;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.server.site.ScratchPages;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.Site;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plays many minutes of a mean site of 400 into one leader's core, on a simulated clock and with no
 * replication or HTTP, and prints what it holds and what each event costs.
 */
public final class Soak implements Network {
  private static final int SITES = 400;
  private static final int MEAN_SITE = 121;
  private static final int BATCH_EVENTS = 250;
  private static final long PRINT_EVERY_MS = 600_000;

  /** Until then, the compiler has more to do with the length of a task than the site has. */
  private static final long WARM_MS = 60_000;

  private final Queue<byte[]> log = new ArrayDeque<>();
  private final Site site;
  private long index;
  private long events;
  private long statements;
  private long logBytes;
  private long coreNanos;
  private long longestNanos;

  private Soak(Script script, Path scratch) {
    Topology topology =
        new Topology(
            IntStream.range(0, SITES)
                .mapToObj(i -> new Topology.Group("s" + i, List.of("s" + i + "a")))
                .toList(),
            List.of(new Topology.Group("here", List.of("c0"))),
            500);
    site =
        new Site(
            "s0a",
            topology,
            new ScratchPages(scratch, Runtime.getRuntime().maxMemory() / 16),
            this,
            entry -> CompletableFuture.completedFuture(log.add(entry)));
    List<Rule> rules = script.rules();
    site.onLeadership(true);
    run(() -> site.poll(1));
    List<List<Rule>> groups = Lane.group(rules);
 List<LaneSpec> lanes = IntStream.range(0, groups.size()).mapToObj(id -> LaneSpec.of(id, Plan.ADAPTIVE, groups.get(id))).toList();
    run(() -> site.receive("c0", new Message.Catalog(1, 0, script.streams(), lanes)));
    site.receive(
        "c0", new Message.Subscribe(Message.Subscribe.Action.TRY, 0, Message.Subscribe.LATEST));
  }

  /** Takes the events a second, the minutes, a folder for scratch files, and optionally a number of random rules to run instead of the examples. */
  public static void main(String[] arguments) throws IOException {
    int phones = TrafficSpec.phonesFor(SITES * Double.parseDouble(arguments[0]));
    long spanMs = 60_000 * Long.parseLong(arguments[1]);
    Script script = arguments.length > 3 ? new Script(List.of(Traffic.CALLS), CarrierRules.of(1, Integer.parseInt(arguments[3]))) : Script.parse(Files.readString(Path.of("examples/rules.sql")));
    Traffic traffic = new Traffic(TrafficSpec.of(Scenario.ORDINARY, 1, SITES, phones, spanMs));
    new Soak(script, Path.of(arguments[2])).play(traffic.atSite(MEAN_SITE, 0));
  }

  

  private void play(Iterator<Event> calls) {
    for (long printMs = PRINT_EVERY_MS; calls.hasNext(); ) {
      List<Event> batch = new ArrayList<>();
      while (batch.size() < BATCH_EVENTS && calls.hasNext()) {
        batch.add(calls.next());
      }
      long nowMs = batch.get(batch.size() - 1).time() + 1;
      byte[] encoded = BatchCodec.encode(new Batch(Traffic.CALLS, new Batch.Identity(index, 0, 0), 0, batch));
      run(() -> site.poll(nowMs));
      run(() -> log.add(site.entryFor(List.of(encoded), nowMs)));
      events += batch.size();
      longestNanos = nowMs < WARM_MS ? 0 : longestNanos;
      if (nowMs >= printMs || !calls.hasNext()) {
        printMs += PRINT_EVERY_MS;
        print(nowMs);
      }
    }
  }

  /** Does a task, and applies the entries that follow from it, each as a task of its own. */
  private void run(Runnable task) {
    time(task);
    while (!log.isEmpty()) {
      logBytes += log.peek().length;
      time(() -> site.apply(index++, log.remove()));
    }
  }

  private void time(Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    long nanos = System.nanoTime() - startNanos;
    coreNanos += nanos;
    longestNanos = Math.max(longestNanos, nanos);
  }

  private void print(long nowMs) {
    System.gc();
    System.out.printf(
        "minute %d: %,d events in %d MB of heap (estimated %d), %,d statements, %.1f log bytes"
            + " and %d ns an event, longest task %d ms%n",
        (nowMs + 30_000) / 60_000,
        site.heldEvents(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        site.heldBytes() >> 20,
        statements,
        (double) logBytes / events,
        coreNanos / events,
        longestNanos / 1_000_000);
  }

  @Override
  public void send(String node, Message message) {
    statements += message instanceof Message.Reports reports ? reports.statements().size() : 0;
  }

  @Override
  public boolean isCongested(String node) {
    return false;
  }
}
