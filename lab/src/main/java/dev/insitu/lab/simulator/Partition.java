package dev.insitu.lab.simulator;

import java.util.ArrayDeque;

/**
 * A part of the simulated cluster that has its own time, and so can run on its own thread: one
 * site, or all the coordinators. Where faults are injected, the whole cluster is one partition.
 */
final class Partition {
  private record Timed(long atMs, Runnable task) {}

  private record Letter(Partition to, long atMs, Runnable task) {}

  final Timeline timeline = new Timeline(-World.WARM_UP_MS);
  final TrafficMeter meter = new TrafficMeter(timeline);
  private final ArrayDeque<Timed> input = new ArrayDeque<>();
  private final ArrayDeque<Letter> outbox = new ArrayDeque<>();

  /** Schedules a task in this partition, or in another at the next {@link #flush}. */
  void post(Partition to, long atMs, Runnable task) {
    if (to == this) {
      timeline.at(atMs, task);
    } else {
      outbox.add(new Letter(to, atMs, task));
    }
  }

  /** Hands over what was posted to other partitions. None of them may be running. */
  void flush() {
    for (Letter letter; (letter = outbox.poll()) != null; ) {
      if (letter.atMs() < letter.to().timeline.nowMs()) {
        throw new IllegalStateException("a message would arrive in its receiver's past");
      }
      letter.to().timeline.at(letter.atMs(), letter.task());
    }
  }

  /**
   * Queues a task that leads to no message before the partition's next timer. It runs at its own
   * simulated time, but the partition is not woken for it. Times must not fall.
   */
  void offer(long atMs, Runnable task) {
    input.add(new Timed(atMs, task));
  }

  void runUntil(long untilMs) {
    while (!input.isEmpty() && input.peek().atMs() < untilMs) {
      Timed next = input.remove();
      timeline.runUntil(next.atMs());
      next.task().run();
    }
    timeline.runUntil(untilMs);
  }
}
