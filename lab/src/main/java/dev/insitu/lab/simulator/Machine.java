package dev.insitu.lab.simulator;

import dev.insitu.protocol.clock.ClockMemory;
import dev.insitu.protocol.clock.ClusterClock;
import dev.insitu.protocol.clock.Moment;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A simulated process, which can be killed, started again and paused. It has clocks of its own. */
public abstract sealed class Machine implements Network permits SiteMachine, CoordinatorMachine {
  public final String name;
  public final String location;

  final Partition partition;

  final Map<Machine, SimulatedNetwork.Connection> connections = new IdentityHashMap<>();
  final World world;
  public final ModelLog log;
  private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();

  /** The cluster as this machine's deployment file has it. */
  public Topology topology;

  private @Nullable Processor processor;
  private ClusterClock clock;
  private Optional<ClockMemory> clockMemory = Optional.empty();
  private long wallSkewMs;
  private long frozenMs;
  private int boots;
  private long bootedMs;
  private int life;
  private boolean up;
  private boolean paused;

  /** As paused, but with all other machines, and whatever faults begin and end meanwhile. */
  private boolean still;

  Machine(String name, String location, World world, Topology topology, ModelLog log) {
    this.name = name;
    this.location = location;
    this.partition = log.partition;
    this.world = world;
    this.log = log;
    this.topology = topology;
    this.clock = newClock();
  }

  /** Makes a fresh core, and schedules its polls. */
  abstract void boot();

  /** Tells the core of a new {@link #topology}. */
  abstract void reconfigure();

  abstract void handle(String from, Message message);

  abstract byte[] apply(long index, byte[] entry);

  /** Counts the starts of this machine. */
  int life() {
    return life;
  }

  /** The threads of this life, if the world has {@link Hardware}. */
  @Nullable Processor processor() {
    return processor;
  }

  public boolean isUp() {
    return up;
  }

  public boolean isRunning() {
    return up && !paused && !still;
  }

  public ClusterClock clock() {
    return clock;
  }

  long monotonicMs() {
    return partition.timeline.nowMs();
  }

  /** What the monotonic clock of this machine shows. It leaves out the time spent frozen. */
  public long countedMs() {
    return monotonicMs() - frozenMs;
  }

  public long nowMs() {
    return exactOr(clock.now(countedMs()));
  }

  /** The time by which a site saves and closes. */
  long savingMs() {
    return exactOr(clock.notAhead(countedMs()));
  }

  private long exactOr(long learnedMs) {
    return world.exactClockOffsetMs.isPresent()
        ? monotonicMs() + world.exactClockOffsetMs.getAsLong()
        : learnedMs;
  }

  /** Gives the machine a file that lists other coordinators. */
  public final void relist(Topology later) {
    topology = later;
    clock.reconfigure(later);
    reconfigure();
  }

  /** Sets the wall clock off by so much. */
  public void skew(long skewMs) {
    wallSkewMs = skewMs;
  }

  /** Makes the next start one on a machine that has been off, and kept only its wall clock. */
  public void reboot() {
    boots++;
    bootedMs = countedMs();
  }

  public void start() {
    up = true;
    life++;
    clock = newClock();
    processor = world.hardware == null ? null : new Processor(this, world.hardware);
    boot();
    tendClock();
    log.join(this);
  }

  public void kill() {
    up = false;
    paused = false;
    life++;
    deferred.clear();
    connections.clear();
    log.leave(this);
  }

  public void pause() {
    paused = true;
  }

  /** Ends a pause in which the monotonic clock too stood still for so long. */
  public void thaw(long spanMs) {
    frozenMs += spanMs;
    resume();
  }

  public void resume() {
    paused = false;
    runDeferred();
  }

  /** See {@link Standstills}. */
  void setStill(boolean now) {
    still = now;
  }

  void runDeferred() {
    while (!paused && !still && !deferred.isEmpty()) {
      deferred.remove().run();
    }
  }

  /** Runs a task in this process: later if it is paused, and never if it is dead. */
  void run(Runnable task) {
    if (paused || (still && up)) {
      deferred.add(task);
    } else if (up) {
      task.run();
    }
  }

  public void after(long delayMs, Runnable task) {
    int scheduledIn = life;
    partition.timeline.after(
        delayMs,
        () -> {
          if (life == scheduledIn) {
            run(task);
          }
        });
  }

  public void receive(String from, Message message) {
    // Exact time may leap, which the clock would take for its own loss of time at each report.
    boolean passesClock =
        message instanceof Message.Reports && world.exactClockOffsetMs.isPresent();
    if (passesClock || !clock.receive(from, message, countedMs())) {
      clock.poll(countedMs());
      handle(from, message);
    }
  }

  @Override
  public void send(String node, Message message) {
    if (mayLink(node) && world.machine(node).mayLink(name)) {
      world.fabric.send(this, world.machine(node), message);
    }
  }

  boolean mayLink(String node) {
    return topology.mayLink(name, node);
  }

  @Override
  public boolean isCongested(String node) {
    return world.fabric.isCongested(this, world.machine(node));
  }

  @Override
  public boolean hasInputFrom(String node) {
    return world.fabric.hasInput(world.machine(node), this);
  }

  private void tendClock() {
    clockMemory = clock.memory(moment()).or(() -> clockMemory);
    after(Math.min(1_000, Math.max(1, clock.poll(countedMs()) - countedMs())), this::tendClock);
  }

  private ClusterClock newClock() {
    return new ClusterClock(name, topology, this, moment(), clockMemory);
  }

  private Moment moment() {
    return new Moment(
        countedMs(), "boot " + boots, countedMs() - bootedMs, exactOr(monotonicMs() + wallSkewMs));
  }
}
