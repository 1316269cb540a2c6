package dev.insitu.lab.simulator;

import java.util.PriorityQueue;

/** Simulated time. Tasks run in the order of their times, and at one time in the order given. */
public final class Timeline {
  private record Task(long atMs, long order, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return atMs != other.atMs ? Long.compare(atMs, other.atMs) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowMs;
  private long nextMs = Long.MAX_VALUE;
  private long order;

  Timeline(long startMs) {
    this.nowMs = startMs;
  }

  public long nowMs() {
    return nowMs;
  }

  /** The time of the earliest task. */
  long nextMs() {
    return nextMs;
  }

  public void after(long delayMs, Runnable task) {
    at(nowMs + delayMs, task);
  }

  void at(long atMs, Runnable task) {
    long dueMs = Math.max(atMs, nowMs);
    tasks.add(new Task(dueMs, order++, task));
    nextMs = Math.min(nextMs, dueMs);
  }

  public void every(long periodMs, Runnable task) {
    after(
        periodMs,
        () -> {
          task.run();
          every(periodMs, task);
        });
  }

  /** Runs all that is due before this instant. */
  public void runUntil(long untilMs) {
    while (nextMs < untilMs) {
      Task task = tasks.remove();
      nowMs = task.atMs();
      nextMs = tasks.isEmpty() ? Long.MAX_VALUE : tasks.peek().atMs();
      task.action().run();
    }
    nowMs = Math.max(nowMs, untilMs);
  }
}
