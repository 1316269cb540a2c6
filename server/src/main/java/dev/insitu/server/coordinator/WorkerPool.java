package dev.insitu.server.coordinator;

import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.coordinator.work.WorkClass;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.rules.WorkBudget;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a coordinator's shards: one for each core, and some more for each level of costly
 * work. The operating system shares the cores among the levels, so a short task never waits for a
 * long one to end. Tasks with large tables also wait until there is memory for them, and so do
 * clients' evaluations.
 */
final class WorkerPool implements Workers, TableMemory, AutoCloseable {
  private static final int BYTES_PER_PERMIT = 1 << 20;

  /** Tasks under this share of the memory are not counted: the number of threads bounds them. */
  private static final int SMALL_SHARE = 32;

  /** Shards without live work get the share of the turns that the live class leaves. */
  private static final int DEFERRED_ONE_IN = 1 + WorkClass.LIVE.share / WorkClass.sharesOfOthers();

  /**
   * What one evaluation for a client may take, over the memory for tables. The largest run alone.
   */
  private static final double MOST_FOR_A_CLIENT = 2.5;

  private static final long RETRY_NANOS = 5_000_000;

  private final int cores;
  private final int allPermits;
  private final Semaphore memory;
  private final Consumer<Throwable> onBug;
  private final ExecutorService turns;
  private final Queue<Runnable> dueTurns = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> deferredTurns = new ConcurrentLinkedQueue<>();
  private final ExecutorService background =
      Executors.newCachedThreadPool(new DefaultThreadFactory("costly", true));
  private long turnsTaken;
  private volatile LongPredicate heapHasRoom = bytes -> true;
  private final FailedEvaluations failures = new FailedEvaluations();
  private final BlockedThreads blocked = new BlockedThreads();
  private final Map<Integer, Level> levels = new ConcurrentHashMap<>();

  /** The tasks of one level. Each rule has a queue, and the queues take turns. */
  private final class Level {
    private final int mostThreads;
    private final Map<String, ArrayDeque<CostlyTask>> queues = new LinkedHashMap<>();
    private int threads;

    /** Whether a task waits for memory. Clients then get none. */
    private volatile boolean lacksMemory;

    Level(int level) {
      // Each further level may hold several times the memory, so it gets fewer threads.
      this.mostThreads = Math.max(1, cores >> Math.min(level, Integer.SIZE - 1));
    }

    synchronized void add(String rule, CostlyTask task) {
      queues.computeIfAbsent(rule, unused -> new ArrayDeque<>()).add(task);
      wake();
    }

    synchronized void wake() {
      if (threads < mostThreads && !queues.isEmpty()) {
        threads++;
        submit(background, this::work);
      }
    }

    private void work() {
      for (CostlyTask task; (task = next()) != null; ) {
        task.run();
        release(permitsFor(task.mostBytes()));
        task.finish();
      }
    }

    private synchronized @Nullable CostlyTask next() {
      for (String rule : queues.keySet()) {
        ArrayDeque<CostlyTask> queue = Objects.requireNonNull(queues.get(rule));
        if (memory.tryAcquire(permitsFor(queue.element().mostBytes()))) {
          lacksMemory = false;
          CostlyTask task = queue.remove();
          queues.remove(rule);
          if (!queue.isEmpty()) {
            queues.put(rule, queue);
          }
          return task;
        }
      }
      lacksMemory = !queues.isEmpty();
      threads--;
      return null;
    }
  }

  /** The tables of all costly tasks together stay within {@code tableBytes}, or one runs alone. */
  WorkerPool(int cores, long tableBytes, Consumer<Throwable> onBug) {
    this.cores = cores;
    this.allPermits = (int) (tableBytes / BYTES_PER_PERMIT);
    this.memory = new Semaphore(allPermits);
    this.onBug = onBug;
    this.turns = Executors.newFixedThreadPool(cores, new DefaultThreadFactory("shard", true));
  }

  @Override
  public void execute(Runnable turn) {
    dueTurns.add(turn);
    submit(turns, this::takeTurn);
  }

  @Override
  public void executeDeferred(Runnable turn) {
    deferredTurns.add(turn);
    submit(turns, this::takeTurn);
  }

  /** Call it often, and from one thread. */
  void watch(long monotonicMs) {
    blocked.poll(monotonicMs);
    failures.poll(monotonicMs);
  }

  /** Call it before the pool is used. The test tells whether the real heap has so much room. */
  void measureRoomBy(LongPredicate test) {
    heapHasRoom = test;
  }

  /** The others have had their memory set aside. */
  @Override
  public boolean hasRoomFor(CostlyTask task, long bytes) {
    return task.mostBytes() <= (long) allPermits * BYTES_PER_PERMIT || heapHasRoom.test(bytes);
  }

  @Override
  public void onFailure(String rule, RuntimeException cause) {
    failures.note(rule, cause);
  }

  /** Any thread may ask. */
  Optional<String> warning() {
    return failures.warning();
  }

  /** Any thread may ask. */
  Optional<String> hindrance() {
    return blocked.any()
        ? Optional.of(
            "the work on its keys has been blocked for over a second, most likely by a disk that hangs")
        : Optional.empty();
  }

  private void takeTurn() {
    Runnable next;
    synchronized (dueTurns) {
      turnsTaken++;
      boolean defers =
          !dueTurns.isEmpty() && (turnsTaken % DEFERRED_ONE_IN != 0 || deferredTurns.isEmpty());
      next = defers ? dueTurns.remove() : deferredTurns.remove();
    }
    next.run();
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    levels.computeIfAbsent(level, Level::new).add(rule, task);
  }

  @Override
  public <T> T reserving(
      long tableBytes, long units, BooleanSupplier stopsWaiting, LongFunction<T> evaluation) {
    long allBytes = (long) allPermits * BYTES_PER_PERMIT;
    long fitting = unitsWithin((long) (MOST_FOR_A_CLIENT * allBytes), tableBytes, units);
    int permits = permitsFor(WorkBudget.mostBytes(fitting, tableBytes));
    while (permits > 0 && (liveWorkLacksMemory() || !memory.tryAcquire(permits))) {
      if (stopsWaiting.getAsBoolean()) {
        return evaluation.apply(unitsWithin(allBytes / SMALL_SHARE, tableBytes, units));
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
    try {
      return evaluation.apply(fitting);
    } finally {
      release(permits);
    }
  }

  private static long unitsWithin(long roomBytes, long tableBytes, long units) {
    return tableBytes <= roomBytes ? units : Math.min(units, roomBytes / WorkBudget.BYTES_PER_UNIT);
  }

  private boolean liveWorkLacksMemory() {
    return levels.values().stream().anyMatch(level -> level.lacksMemory);
  }

  private void release(int permits) {
    if (permits > 0) {
      memory.release(permits);
      levels.values().forEach(Level::wake);
    }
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

  /** The largest task leaves a quarter, so that it doesn't hold up all that are shorter. */
  private int permitsFor(long bytes) {
    long permits = Math.min(bytes / BYTES_PER_PERMIT, allPermits * 3L / 4);
    return permits < allPermits / SMALL_SHARE ? 0 : (int) permits;
  }

  private void submit(ExecutorService threads, Runnable task) {
    try {
      threads.execute(
          () -> {
            blocked.beginTask();
            try {
              task.run();
            } catch (RuntimeException | Error bug) {
              onBug.accept(bug);
            } finally {
              blocked.endTask();
            }
          });
    } catch (RejectedExecutionException closed) {
      // The node has stopped.
    }
  }
}
