package dev.insitu.lab.simulator;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** Simulated time. Tasks run in the order of their times, and at one time in the order given. */
final class Timeline {
  private static final int NEAR_MS = 1 << 12;

  private record Later(long atMs, long order, Runnable task) {}

  private final List<ArrayDeque<Runnable>> near =
      Stream.generate(ArrayDeque<Runnable>::new).limit(NEAR_MS).toList();
  private final PriorityQueue<Later> later =
      new PriorityQueue<>(Comparator.comparingLong(Later::atMs).thenComparingLong(Later::order));
  private long nowMs;
  private long order;

  Timeline(long startMs) {
    this.nowMs = startMs;
  }

  long nowMs() {
    return nowMs;
  }

  void after(long delayMs, Runnable task) {
    at(nowMs + delayMs, task);
  }

  void at(long atMs, Runnable task) {
    if (atMs - nowMs < NEAR_MS - 1) {
      slot(Math.max(atMs, nowMs)).add(task);
    } else {
      later.add(new Later(atMs, order++, task));
    }
  }

  void every(long periodMs, Runnable task) {
    after(
        periodMs,
        () -> {
          task.run();
          every(periodMs, task);
        });
  }

  /** Runs all that is due before this instant. */
  void runUntil(long untilMs) {
    for (; nowMs < untilMs; nowMs++) {
      while (!later.isEmpty() && later.peek().atMs() - nowMs < NEAR_MS - 1) {
        Later next = later.remove();
        slot(next.atMs()).add(next.task());
      }
      ArrayDeque<Runnable> due = slot(nowMs);
      for (Runnable task; (task = due.poll()) != null; ) {
        task.run();
      }
    }
  }

  private ArrayDeque<Runnable> slot(long atMs) {
    return near.get(Math.floorMod(atMs, NEAR_MS));
  }
}
