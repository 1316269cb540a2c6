package dev.insitu.server.coordinator;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells when a thread has stood still within a task, as it does in a call to a disk that hangs. A
 * task that is only long, or that shares its core, goes on using processor time.
 */
final class BlockedThreads {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long BLOCKED_MS = 1_000;

  /** No poll counts for more, so a pause of the whole process is not held against a thread. */
  private static final long STEP_MS = 50;

  /** Only the polling thread reads and writes its fields. */
  private static final class Task {
    long usedNanos = -1;
    long stillMs;
  }

  private final Map<Thread, Task> tasks = new ConcurrentHashMap<>();
  private long polledMs = Long.MIN_VALUE;
  private volatile boolean any;

  void beginTask() {
    tasks.put(Thread.currentThread(), new Task());
  }

  void endTask() {
    tasks.remove(Thread.currentThread());
  }

  void poll(long monotonicMs) {
    if (monotonicMs < polledMs + STEP_MS || !THREADS.isThreadCpuTimeSupported()) {
      return;
    }
    polledMs = monotonicMs;
    tasks.forEach(
        (thread, task) -> {
          long usedNanos = THREADS.getThreadCpuTime(thread.getId());
          task.stillMs = usedNanos >= 0 && usedNanos == task.usedNanos ? task.stillMs + STEP_MS : 0;
          task.usedNanos = usedNanos;
        });
    any = tasks.values().stream().anyMatch(task -> task.stillMs >= BLOCKED_MS);
  }

  boolean any() {
    return any;
  }
}
