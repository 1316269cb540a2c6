package dev.insitu.lab.simulator;

import dev.insitu.coordinator.Coordinator;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Message;

/** A simulated coordinator. */
final class CoordinatorMachine extends Machine {
  private static final long POLL_MS = 20;

  private Coordinator coordinator;

  CoordinatorMachine(String name, String location, World world, ModelLog log) {
    super(name, location, world, log);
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
    coordinator = newCoordinator();
    poll();
  }

  @Override
  void handle(String from, Message message) {
    coordinator.receive(from, message, nowMs());
  }

  @Override
  byte[] apply(long index, byte[] entry) {
    long offset = coordinator.ledger().size();
    coordinator.apply(entry);
    for (Command.Published record : coordinator.ledger().read(offset, Integer.MAX_VALUE)) {
      world.reader.read(name, offset++, record);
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

  private Coordinator newCoordinator() {
    return new Coordinator(
        name,
        world.topology,
        world.script,
        world.plan,
        world.budgetBytes,
        this,
        entry -> log.append(this, entry));
  }
}
