package dev.insitu.benchmarks;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** The processor time and the allocation of some tasks. */
final class Meter {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  long nanos;
  long bytes;
  long longestNanos;

  static long threadNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  void time(Runnable task) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    bytes -= THREADS.getCurrentThreadAllocatedBytes();
    task.run();
    bytes += THREADS.getCurrentThreadAllocatedBytes();
    long took = THREADS.getCurrentThreadCpuTime() - startNanos;
    nanos += took;
    longestNanos = Math.max(longestNanos, took);
  }

  String take(long events) {
    String text = "%d ns and %d B".formatted(nanos / events, bytes / events);
    nanos = 0;
    bytes = 0;
    return text;
  }
}
