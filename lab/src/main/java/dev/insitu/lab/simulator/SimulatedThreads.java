package dev.insitu.lab.simulator;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.DoubleSupplier;

/**
 * A thread pool of one machine, in simulated time. Jobs start in order, and die with the machine.
 */
final class SimulatedThreads {
  private record Job(double micros, DoubleSupplier task) {}

  private static final class Worker {
    double freeMs = Long.MIN_VALUE;
  }

  private final Machine machine;
  private final int size;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final PriorityQueue<Worker> idle =
      new PriorityQueue<>(Comparator.comparingDouble(worker -> worker.freeMs));
  private double busyMs;

  SimulatedThreads(Machine machine, int size) {
    this.machine = machine;
    this.size = size;
    for (int i = 0; i < size; i++) {
      idle.add(new Worker());
    }
  }

  /** Occupies a thread for so long, and then runs the task. */
  void submit(double micros, Runnable task) {
    submitTimed(
        micros,
        () -> {
          task.run();
          return 0;
        });
  }

  /** The same, with a task that returns for how many more microseconds it occupies the thread. */
  void submitTimed(double micros, DoubleSupplier task) {
    jobs.add(new Job(micros, task));
    startJobs();
  }

  /** Spreads work over all threads, ahead of the jobs that are submitted later. */
  void occupy(double micros) {
    for (int i = 0; i < size && micros > 0; i++) {
      submit(micros / size, () -> {});
    }
  }

  /** For how long the mean thread has been busy. */
  double busyMs() {
    return busyMs / size;
  }

  private void startJobs() {
    while (!jobs.isEmpty() && !idle.isEmpty()) {
      Job job = jobs.remove();
      Worker worker = idle.remove();
      worker.freeMs = Math.max(worker.freeMs, machine.monotonicMs()) + job.micros() / 1000;
      machine.after(
          (long) Math.floor(worker.freeMs) - machine.monotonicMs(),
          () -> {
            double moreMicros = job.task().getAsDouble();
            worker.freeMs += moreMicros / 1000;
            busyMs += (job.micros() + moreMicros) / 1000;
            idle.add(worker);
            startJobs();
          });
    }
  }
}
