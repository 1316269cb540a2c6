package dev.insitu.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.Site;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.admission.Load;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Sites on lines of 1 Mbit/s under the example rules. The first has one source, whose batches must
 * be admitted, and a fraud is sent throughout and must always be alerted on time.
 */
public final class GatewayStage {
  static final long TICK_MS = 200;

  public final World world;
  public final List<Event> saved = new ArrayList<>();
  private final Map<Long, Command.Published> records = new TreeMap<>();
  private final Map<String, Long> alertedMs = new HashMap<>();
  private final Map<String, Long> canaries = new LinkedHashMap<>();
  private final ArrayDeque<List<Event>> refused = new ArrayDeque<>();
  private int strangers;
  private long batches;

  /** The most that any coordinator has held at once. */
  public long mostHeldBytes;

  /** How many pushes the gateway has been charged for. */
  public long chargedPushes;

  public GatewayStage(int sites, Consumer<World> settings) {
    List<String> names = IntStream.range(0, sites).mapToObj(site -> "s" + site).toList();
    world =
        new World(
            World.topology(names, 3, Topology.DEFAULT_BEAT_MS),
            exampleRules(),
            Plan.ADAPTIVE,
            "s0"::equals,
            false,
            new Hardware(1, 10, List.of(60, 90, 120), 4, 1, false),
            1);
    world.failOnBreach();
    settings.accept(world);
    world.reader =
        (coordinator, offset, record) -> {
          records.put(offset, record);
          if (record instanceof Command.Alert alert) {
            alertedMs.putIfAbsent(alert.rule() + alert.key(), world.timeline.nowMs());
          }
        };
    world.start();
    world.timeline.runUntil(0);
  }

  /** A premium call of over ten minutes. */
  public Event longCall(String site, String caller, String callee, long agoMs) {
    return new Event(
        member(site).nowMs() - agoMs,
        site,
        List.of(
            new Value.Text(caller),
            new Value.Text(callee),
            new Value.Int(900),
            new Value.Chance(0.99),
            new Value.Chance(0)));
  }

  /** So many long calls at the first site, spread over the last tick. */
  public List<Event> flood(int count, IntFunction<String> caller, IntFunction<String> callee) {
    return IntStream.range(0, count)
        .mapToObj(i -> longCall("s0", caller.apply(i), callee.apply(i), i * TICK_MS / count))
        .toList();
  }

  public String stranger() {
    return "+386" + strangers++;
  }

  /** Relays these calls on every tick, among a few long calls of other phones. */
  public void relay(int seconds, Supplier<List<Event>> calls) {
    for (int tick = 0; tick < seconds * 1000 / TICK_MS; tick++) {
      List<Event> batch = new ArrayList<>(calls.get());
      batch.addAll(flood(4, i -> stranger(), i -> stranger()));
      refused.add(batch);
      while (!refused.isEmpty() && isAdmitted(refused.element())) {
        save(refused.remove());
      }
      assertThat(refused.size() * TICK_MS).as("the gateway's wait").isLessThan(2_000);
      if (tick % 3 == 0) {
        String key = stranger();
        for (String site : List.of("s0", "s1", "s2")) {
          save(
              List.of(longCall(site, key, stranger(), 0)),
              () -> canaries.put(key, world.timeline.nowMs()));
        }
      }
      pass(TICK_MS);
    }
  }

  public void save(List<Event> events) {
    save(events, () -> {});
  }

  public void pass(long spanMs) {
    world.timeline.runUntil(world.timeline.nowMs() + spanMs);
    mostHeldBytes = Math.max(mostHeldBytes, heldBytes());
  }

  public long heldBytes() {
    return world.coordinators.stream()
        .filter(Machine::isRunning)
        .mapToLong(
            machine ->
                machine.coordinator().stats().stream().mapToLong(ShardStats::totalHeldBytes).sum())
        .max()
        .orElseThrow();
  }

  public void assertCanariesOnTime() {
    pass(2_000);
    assertThat(canaries).isNotEmpty();
    canaries.forEach(
        (key, ackedMs) ->
            assertThat(alertedMs("premium_roaming", key) - ackedMs)
                .as("the fraud at %d ms", ackedMs)
                .isLessThanOrEqualTo(2_000));
  }

  public long alertedMs(String rule, String key) {
    return alertedMs.getOrDefault(rule + key, Time.MAX_TIME);
  }

  public <T> List<T> records(Class<T> type) {
    return records.values().stream().filter(type::isInstance).map(type::cast).toList();
  }

  public CoordinatorMachine active() {
    return world.coordinators.stream()
        .filter(machine -> machine.isRunning() && machine.coordinator().isActive())
        .findFirst()
        .orElseThrow();
  }

  /** The rules under which the key is listed as still being evaluated. */
  public List<String> evaluating(String key) {
    return await(
            active().coordinator().pending(key, PendingWindow.Cursor.START, 100, active().nowMs()))
        .stream()
        .filter(PendingWindow::evaluating)
        .map(PendingWindow::rule)
        .toList();
  }

  public KeyStatus status(String rule, String key) {
    return await(active().coordinator().keyStatus(rule, key, active().nowMs()));
  }

  private <T> T await(CompletableFuture<T> answer) {
    for (int i = 0; i < 20 && !answer.isDone(); i++) {
      pass(100);
    }
    assertThat(answer).isCompleted();
    return answer.join();
  }

  private boolean isAdmitted(List<Event> events) {
    Batch batch = new Batch(world.script.streams().get(0), null, 0, events);
    Site site = member("s0").site();
    Load load = site.estimate(batch, BatchCodec.encode(batch).length).load();
    boolean admitted = site.admission().admit("gateway", load) == AdmissionControl.Verdict.ADMITTED;
    chargedPushes += admitted ? load.pushes() : 0;
    return admitted;
  }

  private void save(List<Event> events, Runnable then) {
    saved.addAll(events);
    Batch batch =
        new Batch(world.script.streams().get(0), new Batch.Identity(0, ++batches, 0), 0, events);
    send(events.get(0).site(), BatchCodec.encode(batch), new CompletableFuture<Receipt>(), then);
  }

  private void send(String site, byte[] batch, CompletableFuture<Receipt> answer, Runnable then) {
    member(site)
        .save(batch)
        .thenAccept(
            receipt -> {
              if (answer.complete(receipt)) {
                then.run();
              }
            });
    world.timeline.after(
        500,
        () -> {
          if (!answer.isDone()) {
            send(site, batch, answer, then);
          }
        });
  }

  private SiteMachine member(String site) {
    return world.sites.get(site).stream().filter(SiteMachine::isReady).findFirst().orElseThrow();
  }

  private static Script exampleRules() {
    try {
      return Script.parse(Files.readString(Path.of("../examples/rules.sql")));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
