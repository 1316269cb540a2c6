package dev.insitu.lab.simulator;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.coordinator.Coordinator;
import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.coordinator.liveness.LogPlacement;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.InMemoryKeyDisk;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.WorkBudget;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A simulated coordinator. Unless it has a {@link Processor}, its shards take their first turn at
 * once, and only further work takes time.
 */
public final class CoordinatorMachine extends Machine implements Workers {
  private static final long POLL_MS = 20;
  private static final long TURN_MS = 4;

  /** How many times slower than usual its background work is. */
  public int backgroundSlowdown = 1;

  /** How many times slower than its {@link Hardware} all its threads work now. */
  public double slowdown = 1;

  /** While this is set, nothing that it proposes reaches the log. */
  public boolean losesEntries;

  /** Is told of those, so that a test can let them arrive late. */
  public Consumer<byte[]> onLostEntry = entry -> {};

  /** Its shards take no turn before this instant of the simulation, while all else runs on. */
  public long workersStuckUntilMs = Long.MIN_VALUE;

  private Coordinator coordinator;
  private AlertProposer proposer;
  private @Nullable LogPlacement placement;
  private boolean inTurn;
  private long costlyTasks;

  CoordinatorMachine(String name, String location, World world, Topology topology, ModelLog log) {
    super(name, location, world, topology, log);
    this.proposer = newProposer();
    this.coordinator = newCoordinator();
  }

  public Coordinator coordinator() {
    return coordinator;
  }

  /** How many tries it has run in the background, in all its lives. */
  public long costlyTasks() {
    return costlyTasks;
  }

  public boolean isReady() {
    return isRunning() && log.isCaughtUp(this) && coordinator.isReady();
  }

  @Override
  void boot() {
    proposer = newProposer();
    coordinator = newCoordinator();
    coordinator.useTestLimits(
        world.pieceLimits, world.audit == null ? key -> {} : world.audit::onEvaluated);
    placement = world.placesLogLeader ? new LogPlacement(coordinator.liveness()) : null;
    if (!world.hasStandby) {
      coordinator.useNoStandby();
    }
    poll();
  }

  @Override
  void reconfigure() {
    coordinator.liveness().reconfigure(topology);
  }

  @Override
  boolean mayLink(String node) {
    return coordinator.liveness().topology().mayLink(name, node);
  }

  @Override
  void handle(String from, Message message) {
    if (LivenessTracker.handles(message)) {
      coordinator.liveness().receive(from, message, countedMs());
    } else if (clock().isUsable()) {
      world.listener.received(this, from, message);
      if (world.standbyAudit != null) {
        world.standbyAudit.onReceived(from, message);
      }
      coordinator.receive(from, message, nowMs());
    }
  }

  @Override
  byte[] apply(long index, byte[] entry) {
    RecordLog records = coordinator.alertLog().records();
    long offset = records.nextOffset();
    List<Runnable> effects = new ArrayList<>();
    effects.add(() -> proposer.onApplied(foundingAt(FeatureLevel.NEWEST, entry)));
    effects.add(() -> world.onEntryApplied.accept(this));
    Runnable tell = () -> effects.forEach(Runnable::run);
    Processor processor = storagePayer();
    if (processor == null) {
      applyToState(index, entry);
    } else {
      processor.apply(entry.length, !log.isCaughtUp(this), () -> applyToState(index, entry), tell);
    }
    while (offset < records.nextOffset()) {
      AlertPage page = records.read(AlertFilter.ALL, offset, Integer.MAX_VALUE);
      effects.add(
          () ->
              page.items().forEach(item -> world.reader.read(name, item.offset(), item.record())));
      offset = page.next();
    }
    if (processor == null) {
      tell.run();
    }
    return new byte[0];
  }

  private void applyToState(long index, byte[] entry) {
    if (world.audit == null) {
      applyOrFail(index, entry);
    } else {
      world.audit.apply(this, (int) index, log.wholeEntry(index), () -> applyOrFail(index, entry));
    }
  }

  private void applyOrFail(long index, byte[] entry) {
    List<RuntimeException> failures = coordinator.alertLog().apply(index, entry);
    if (!failures.isEmpty()) {
      // A node would skip the command, but here a bug must show.
      throw failures.get(0);
    }
  }

  @Override
  public void execute(Runnable turn) {
    Processor processor = processor();
    if (monotonicMs() < workersStuckUntilMs) {
      after(workersStuckUntilMs - monotonicMs(), () -> execute(turn));
    } else if (processor != null) {
      processor.takeTurn(turn);
    } else if (inTurn) {
      after(TURN_MS, () -> execute(turn));
    } else {
      inTurn = true;
      turn.run();
      inTurn = false;
    }
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    costlyTasks++;
    after(
        0,
        () ->
            after(
                backgroundSlowdown * task.run() / WorkBudget.UNITS_PER_MILLISECOND, task::finish));
  }

  /** The voter that it follows, if it has no vote. */
  Machine logVoter() {
    return world.machine(coordinator.liveness().view().assignment().logVoter());
  }

  /**
   * A real node polls these two on separate threads and twice as often, so liveness goes twice
   * here.
   */
  private void poll() {
    LivenessTracker liveness = coordinator.liveness();
    liveness.setCommitting(log.reachesLeader(this, Timeouts.LOG_SILENCE_MS));
    liveness.poll(log.isCaughtUp(this), countedMs(), nowMs());
    Processor processor = processor();
    if (processor == null) {
      pollCore();
    } else {
      processor.poll(this::pollCore);
    }
    liveness.poll(log.isCaughtUp(this), countedMs(), nowMs());
    if (placement != null) {
      placement
          .poll(log.leader() == this, false, countedMs())
          .ifPresent(successor -> log.handOver(this, world.machine(successor)));
    }
    clock().followLead(liveness.view().assignment().lead(), countedMs());
    after(processor == null ? POLL_MS : NodeRuntime.POLL_MS, this::poll);
  }

  private void pollCore() {
    if (clock().isUsable()) {
      coordinator.setTimeConfirmed(clock().isConfirmed());
      coordinator.poll(nowMs());
    }
  }

  private AlertProposer newProposer() {
    return new AlertProposer(
        entry -> {
          if (losesEntries) {
            onLostEntry.accept(entry);
            return CompletableFuture.failedFuture(new IllegalStateException("the entry was lost"));
          }
          return log.append(this, foundingAt(world.level, entry));
        });
  }

  /**
   * A world of an older level gets its votes changed, and a proposer knows its own by the bytes.
   */
  private byte[] foundingAt(FeatureLevel level, byte[] entry) {
    if (world.level == FeatureLevel.NEWEST) {
      return entry;
    }
    return CommandCodec.encode(
        CommandCodec.decode(entry).stream()
            .map(
                command ->
                    command instanceof Command.Found it
                        ? new Command.Found(
                            it.voter(),
                            it.quorum(),
                            it.plan(),
                            it.streams(),
                            it.rules(),
                            it.atMs(),
                            level)
                        : command)
            .toList());
  }

  /** The processor, if it pays for the log and the store. */
  private @Nullable Processor storagePayer() {
    Hardware hardware = world.hardware;
    return hardware != null && hardware.chargesStorage() ? processor() : null;
  }

  private Coordinator newCoordinator() {
    Processor processor = storagePayer();
    return new Coordinator(
        name,
        topology,
        world.script,
        world.plan,
        (world.eventsOfOneKey > 0
                ? new MemoryBudget(
                    world.budgetBytes, world.eventsOfOneKey, new InMemoryKeyDisk(), world.pageStore)
                : new MemoryBudget(world.budgetBytes, new InMemoryKeyDisk(), world.pageStore))
            .withLeastQuota(world.leastQuotaBytes),
        this,
        Casework.openLog(
            world.topology,
            processor == null ? new InMemoryStore() : new ChargedStore(processor::chargeStore)),
        proposer,
        this,
        world.signer);
  }
}
