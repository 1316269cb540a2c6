package dev.insitu.lab.simulator;

import dev.insitu.coordinator.Coordinator;
import dev.insitu.coordinator.alertlog.AlertFilter;
import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.coordinator.alertlog.InMemoryStore;
import dev.insitu.coordinator.alertlog.RecordLog;
import dev.insitu.protocol.Message;

/** A simulated coordinator. */
final class CoordinatorMachine extends Machine {
  private static final long POLL_MS = 20;

  private Coordinator coordinator;
  private AlertProposer proposer;

  CoordinatorMachine(String name, String location, World world, ModelLog log) {
    super(name, location, world, log);
    this.proposer = newProposer();
    this.coordinator = newCoordinator();
  }

  Coordinator coordinator() {
    return coordinator;
  }

  boolean isReady() {
    return isRunning() && log.isCaughtUp(this) && coordinator.isReady();
  }

  @Override
  void boot() {
    proposer = newProposer();
    coordinator = newCoordinator();
    poll();
  }

  @Override
  void handle(String from, Message message) {
    coordinator.receive(from, message, nowMs());
  }

  @Override
  byte[] apply(long index, byte[] entry) {
    RecordLog records = coordinator.alertLog().records();
    long offset = records.nextOffset();
    coordinator.alertLog().apply(index, entry);
    proposer.onApplied(entry);
    while (offset < records.nextOffset()) {
      AlertPage page = records.read(AlertFilter.ALL, offset, Integer.MAX_VALUE);
      page.items().forEach(item -> world.reader.read(name, item.offset(), item.record()));
      offset = page.next();
    }
    return new byte[0];
  }

  private void poll() {
    if (log.isCaughtUp(this)) {
      coordinator.poll(nowMs());
      clock().lead(coordinator.isActive(), steadyMs());
    }
    after(POLL_MS, this::poll);
  }

  private AlertProposer newProposer() {
    return new AlertProposer(entry -> log.append(this, entry));
  }

  private Coordinator newCoordinator() {
    return new Coordinator(
        name,
        world.topology,
        world.script,
        world.plan,
        world.budgetBytes,
        this,
        new AlertLogStateMachine(world.topology, new InMemoryStore()),
        proposer);
  }
}
