package dev.insitu.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Runs tasks on one thread in their order, but wakes it only for some. The sites' reports come one
 * by one, and are of use only at the next poll. Waking the thread for each costs more than reading
 * it, and would send each on to the teammates in a packet of its own.
 */
public final class GatheringExecutor implements Executor {
  /** No task of the thread gets long by this. */
  private static final int MOST_GATHERED = 64;

  private final Executor thread;
  private List<Runnable> gathered = new ArrayList<>();

  public GatheringExecutor(Executor thread) {
    this.thread = thread;
  }

  @Override
  public synchronized void execute(Runnable task) {
    release();
    thread.execute(task);
  }

  /** It waits for a {@link #release}, or for a later task. */
  synchronized void gather(Runnable task) {
    gathered.add(task);
    if (gathered.size() == MOST_GATHERED) {
      release();
    }
  }

  /** Queues the gathered tasks for the thread, and returns whether there were any. */
  public synchronized boolean release() {
    if (gathered.isEmpty()) {
      return false;
    }
    List<Runnable> tasks = gathered;
    gathered = new ArrayList<>();
    thread.execute(() -> tasks.forEach(Runnable::run));
    return true;
  }
}
