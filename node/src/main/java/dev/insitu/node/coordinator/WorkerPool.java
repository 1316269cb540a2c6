package dev.insitu.node.coordinator;

import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.shard.Workers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a coordinator's shards: one for each core, and some more for each level of costly
 * work. The operating system shares the cores among the levels, so a short task never waits for a
 * long one to end.
 */
final class WorkerPool implements Workers, AutoCloseable {
  private final int cores;
  private final Consumer<Throwable> onBug;
  private final ExecutorService turns;
  private final ExecutorService background =
      Executors.newCachedThreadPool(new DefaultThreadFactory("costly", true));
  private final Map<Integer, Level> levels = new ConcurrentHashMap<>();

  /** The tasks of one level. Each rule has a queue, and the queues take turns. */
  private final class Level {
    private final int mostThreads;
    private final Map<String, ArrayDeque<CostlyTask>> queues = new LinkedHashMap<>();
    private int threads;

    Level(int level) {
      // Each further level may hold several times the memory, so it gets fewer threads.
      this.mostThreads = Math.max(1, cores >> Math.min(level, Integer.SIZE - 1));
    }

    synchronized void add(String rule, CostlyTask task) {
      queues.computeIfAbsent(rule, unused -> new ArrayDeque<>()).add(task);
      if (threads < mostThreads) {
        threads++;
        submit(background, this::work);
      }
    }

    private void work() {
      for (CostlyTask task; (task = next()) != null; ) {
        task.run();
        task.finish();
      }
    }

    private synchronized @Nullable CostlyTask next() {
      if (queues.isEmpty()) {
        threads--;
        return null;
      }
      String rule = queues.keySet().iterator().next();
      ArrayDeque<CostlyTask> queue = Objects.requireNonNull(queues.remove(rule));
      CostlyTask task = queue.remove();
      if (!queue.isEmpty()) {
        queues.put(rule, queue);
      }
      return task;
    }
  }

  WorkerPool(int cores, Consumer<Throwable> onBug) {
    this.cores = cores;
    this.onBug = onBug;
    this.turns = Executors.newFixedThreadPool(cores, new DefaultThreadFactory("shard", true));
  }

  @Override
  public void execute(Runnable turn) {
    submit(turns, turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    levels.computeIfAbsent(level, Level::new).add(rule, task);
  }

  @Override
  public void close() {
    turns.shutdownNow();
    background.shutdownNow();
    try {
      // A turn reads the alert store, which is closed next.
      turns.awaitTermination(Timeouts.ALERT_DEADLINE_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }

  private void submit(ExecutorService threads, Runnable task) {
    try {
      threads.execute(
          () -> {
            try {
              task.run();
            } catch (RuntimeException | Error bug) {
              onBug.accept(bug);
            }
          });
    } catch (RejectedExecutionException closed) {
      // The node has stopped.
    }
  }
}
