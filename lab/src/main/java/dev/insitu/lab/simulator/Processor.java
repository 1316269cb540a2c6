package dev.insitu.lab.simulator;

import dev.insitu.protocol.cluster.Shards;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Charges one life of a machine for processor time. One thread takes the messages and the polls. A
 * coordinator has another that applies the log. Its other cores run its shards and code its
 * messages, and its liveness costs nothing. Each thread also pays for its calls of the store.
 * journal/simulated-takeovers.md says where the profile comes from.
 */
final class Processor {
  // The profile, in microseconds.
  private static final double CODE_MESSAGE = 15;
  private static final double CODE_ITEM = 4;
  private static final double CODE_OTHER_RECORD = 0.8;
  private static final double ROUTE_MESSAGE = 5;
  private static final double ROUTE_ITEM = 1;
  private static final double POLL = 10;
  private static final double SHARD_TURN = 10;
  private static final double SHARD_STATEMENT = 17;
  private static final double LOG_ENTRY = 50;
  private static final double LOG_BYTE = 0.1;
  private static final double SITE_EVENT = 2.6;
  private static final double SITE_RECORD = 5;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /**
   * What a message holds.
   *
   * @param records the parts that concern a key or an event
   * @param items those of them that are statements or requests
   * @param shards the shard of each statement
   */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record Contents(int records, int items, byte[] shards) {}

  final long startedMs;
  final SimulatedThreads control;
  final SimulatedThreads workers;
  final SimulatedThreads log;
  private final Machine machine;
  private final boolean measured;
  private final double slowdown;
  private boolean pollWaits;

  /** What the store has charged in this life. */
  private double storeMicros;

  Processor(Machine machine, Hardware hardware) {
    boolean coordinator = machine instanceof CoordinatorMachine;
    this.machine = machine;
    this.startedMs = machine.monotonicMs();
    this.measured = coordinator && hardware.measured();
    this.slowdown = coordinator ? hardware.slowdown() : 1;
    this.control = new SimulatedThreads(machine, 1);
    this.log = new SimulatedThreads(machine, 1);
    this.workers = new SimulatedThreads(machine, Math.max(1, hardware.cores() - 1));
  }

  /** Queues a poll of the core, unless one is waiting. */
  void poll(Runnable poll) {
    if (!pollWaits) {
      pollWaits = true;
      submit(
          control,
          POLL,
          () -> {
            pollWaits = false;
            poll.run();
          });
    }
  }

  void chargeStore(double micros) {
    storeMicros += micros;
  }

  /**
   * Applies an entry at once, but tells of it only when the log's thread would have got that far.
   * Entries grow with the load while their number does not, so only their contents are slowed down.
   *
   * @param isReplayed whether a real node would have had it from a snapshot, at no cost
   */
  void apply(int entryBytes, boolean isReplayed, Runnable apply, Runnable tell) {
    double micros = LOG_ENTRY + slowdown() * (LOG_BYTE * entryBytes + storeMicrosOf(apply));
    log.submit(isReplayed ? 0 : micros, tell);
  }

  private double slowdown() {
    return machine instanceof CoordinatorMachine it ? slowdown * it.slowdown : slowdown;
  }

  private double storeMicrosOf(Runnable task) {
    double beforeMicros = storeMicros;
    task.run();
    return storeMicros - beforeMicros;
  }

  void takeTurn(Runnable turn) {
    submit(workers, SHARD_TURN, turn);
  }

  /** Queues a message for the core. The workers then pay for the statements that they own. */
  void receive(Contents contents, Runnable receive) {
    submit(
        control,
        ROUTE_MESSAGE
            + (machine instanceof SiteMachine
                ? contents.records() * SITE_RECORD
                : contents.items() * ROUTE_ITEM),
        () -> {
          if (!measured && machine instanceof CoordinatorMachine owner) {
            long owned = owner.coordinator().liveness().view().work().owned();
            int statements = 0;
            for (byte shard : contents.shards()) {
              statements += Shards.contains(owned, shard) ? 1 : 0;
            }
            workers.occupy(slowdown() * SHARD_STATEMENT * statements);
          }
          receive.run();
        });
  }

  /** A site pays for looking up what it has just said. */
  void onSent(int records) {
    if (machine instanceof SiteMachine) {
      control.occupy(records * SITE_RECORD);
    }
  }

  void onSaved(int events) {
    control.occupy(events * SITE_EVENT);
  }

  /**
   * Charges the cores for encoding or decoding a message, and returns for how long that holds up
   * its connection. A site's own connection carries no more when there are more sites, so it is not
   * slowed down.
   */
  double code(Contents contents, boolean amongCoordinators) {
    double micros =
        CODE_MESSAGE
            + contents.items() * CODE_ITEM
            + Math.max(0, contents.records() - contents.items()) * CODE_OTHER_RECORD;
    if (machine instanceof CoordinatorMachine) {
      workers.occupy(slowdown() * micros);
    }
    return amongCoordinators ? slowdown() * micros : micros;
  }

  private void submit(SimulatedThreads threads, double micros, Runnable task) {
    if (!measured) {
      threads.submitTimed(slowdown() * micros, () -> slowdown() * storeMicrosOf(task));
      return;
    }
    threads.submitTimed(
        0,
        () -> {
          long startNanos = THREADS.getCurrentThreadCpuTime();
          double inStore = storeMicrosOf(task);
          return slowdown() * (inStore + (THREADS.getCurrentThreadCpuTime() - startNanos) / 1000.0);
        });
  }
}
