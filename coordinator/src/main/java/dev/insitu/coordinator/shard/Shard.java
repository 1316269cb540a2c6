package dev.insitu.coordinator.shard;

import dev.insitu.protocol.KeyStatus;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.protocol.ShardUpdate;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The mailbox of one shard, and its state behind it. Any thread may call the public methods. They
 * return at once, and take effect in order in the shard's next turn.
 */
public final class Shard {
  private final int id;
  private final ShardEnvironment environment;
  private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();

  private ShardReplica replica = new ShardReplica();
  private @Nullable ShardProcessor processor;

  private volatile Interest interest = Interest.STATEMENTS;
  private volatile ShardStats stats = ShardStats.NONE;

  /** When the shard wants a batch even if there are no statements for it. */
  public enum Interest {
    /** Never, unless the lanes or the unheard sites change. */
    STATEMENTS,
    /** Whenever the watermark or the beat moves. */
    BEATS,
    /** At every poll, as it waits for the alert log. */
    POLLS
  }

  public Shard(int id, ShardEnvironment environment) {
    this.id = id;
    this.environment = environment;
  }

  public Interest interest() {
    return interest;
  }

  /** As of the last checkpoint. */
  public ShardStats stats() {
    return stats;
  }

  /** Takes the owner's changes, while this coordinator stands by. */
  public void replicate(ShardUpdate update) {
    post(() -> replica.apply(update));
  }

  public void discardReplica() {
    post(() -> replica = new ShardReplica());
  }

  /** Starts to evaluate, from the replica. The batch gives the lanes. */
  public void acquire(ShardBatch first) {
    post(
        () -> {
          processor = new ShardProcessor(id, environment, replica, first, this::post);
          replica = new ShardReplica();
        });
  }

  /** Drops all state, as another coordinator has taken the shard. */
  public void release() {
    whileOwned(
        owned -> {
          owned.close();
          processor = null;
          stats = ShardStats.NONE;
        });
  }

  public void deliver(ShardBatch batch) {
    whileOwned(owned -> owned.apply(batch));
  }

  /** Has the notable keys evaluated again, because an allowance has risen. */
  public void rescan(long fromMs) {
    whileOwned(owned -> owned.rescan(fromMs));
  }

  /** Asks for a {@link ShardOutput.Checkpointed} for each of the standbys that is ready for one. */
  public void checkpoint(List<Standby> standbys, List<Standby> ready) {
    whileOwned(
        owned -> {
          owned.checkpoint(standbys, ready);
          stats = owned.stats();
        });
  }

  /**
   * A coordinator that stands by for a shard.
   *
   * @param near whether it is in this location, where bytes are free and it gets whole copies
   * @param session changes whenever the standby must start from nothing
   */
  public record Standby(String node, boolean near, long session) {}

  /**
   * The answer counts all that was saved before {@code askedMs}. It never comes if the shard moves.
   */
  public CompletableFuture<KeyStatus> keyStatus(String rule, String key, long askedMs) {
    CompletableFuture<KeyStatus> answer = new CompletableFuture<>();
    whileOwned(owned -> owned.queries().ask(rule, key, askedMs, answer));
    return answer;
  }

  /** The shard's first pending windows after a cursor; of one key, unless that is empty. */
  public CompletableFuture<List<PendingWindow>> pending(
      String key, PendingWindow.Cursor after, int limit) {
    CompletableFuture<List<PendingWindow>> answer = new CompletableFuture<>();
    whileOwned(owned -> owned.queries().ask(new PendingWindowScan.Page(key, after, limit), answer));
    return answer;
  }

  private void whileOwned(Consumer<ShardProcessor> action) {
    post(
        () -> {
          if (processor != null) {
            action.accept(processor);
          }
        });
  }

  private void post(Runnable input) {
    mailbox.add(input);
    schedule();
  }

  private void schedule() {
    if (scheduled.compareAndSet(false, true)) {
      environment.workers().execute(this::takeTurn);
    }
  }

  private void takeTurn() {
    for (int left = mailbox.size(); left > 0; left--) {
      mailbox.remove().run();
    }
    boolean more = processor != null && processor.work();
    interest = processor == null ? Interest.STATEMENTS : processor.interest();
    scheduled.set(false);
    if (more || !mailbox.isEmpty()) {
      schedule();
    }
  }
}
