package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.publish.Outbox;
import dev.insitu.coordinator.work.RescanRequest;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.WorkClass;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.proto.CopyMark;
import dev.insitu.protocol.proto.CopyPiece;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The mailbox of one shard, and its state behind it. Any thread may call the public methods. They
 * return at once, and take effect in order in the shard's next turn.
 */
public final class Shard {
  private final int id;
  private volatile ShardEnvironment environment;
  private final Queue<Runnable> mailbox = new ConcurrentLinkedQueue<>();

  /** Whether a worker has the shard, or has been asked for it with the priority of live work. */
  private final AtomicBoolean scheduled = new AtomicBoolean();

  private final AtomicBoolean awaitsDeferredTurn = new AtomicBoolean();
  private final AtomicInteger postedTicks = new AtomicInteger();

  /** When each batch in the mailbox was delivered. */
  private final Queue<Long> deliveredMs = new ConcurrentLinkedQueue<>();

  /** The rescans in the mailbox. */
  private final Queue<RescanRequest.Scope> postedRescans = new ConcurrentLinkedQueue<>();

  private @Nullable ShardProcessor processor;
  private volatile List<RescanRequest.Scope> rescanning = List.of();

  private volatile Interest interest = Interest.STATEMENTS;
  private volatile long urgentSinceMs = Time.MAX_TIME;
  private volatile long liveSinceMs = Time.MAX_TIME;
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

  /** As of the last {@link #tick}. */
  public ShardStats stats() {
    return stats;
  }

  /** The same, with the delay that the shard has now. */
  public ShardStats stats(long nowMs) {
    return stats.delayedBy(nowMs - Math.min(liveSinceMs, mailboxSinceMs()));
  }

  /** Since when a batch or an urgent key has been waiting, or {@link Time#MAX_TIME}. */
  public long waitingSinceMs() {
    return Math.min(urgentSinceMs, mailboxSinceMs());
  }

  /** When the oldest batch was delivered that has yet to be applied, or {@link Time#MAX_TIME}. */
  public long mailboxSinceMs() {
    return Objects.requireNonNullElse(deliveredMs.peek(), Time.MAX_TIME);
  }

  /** Starts to evaluate, with no state but the checkpoint. The batch gives the lanes. */
  public void acquire(Command.Checkpoint start, ShardBatch first) {
    post(() -> processor = new ShardProcessor(id, environment, start, first, false, this::post));
  }

  /** The same for one that is to {@link #take} its keys from another owner. */
  public void beginCopy(Command.Checkpoint start, ShardBatch first) {
    post(() -> processor = new ShardProcessor(id, environment, start, first, true, this::post));
  }

  /** Goes on with further sites, and keeps its keys. */
  public void relist(ShardEnvironment later, ShardBatch first) {
    environment = later;
    whileOwned(owned -> processor = owned.relisted(later, first));
  }

  /** The step runs once the piece has been stored. */
  public void take(CopyPiece piece, Runnable then) {
    whileOwned(
        owned -> {
          owned.take(piece);
          then.run();
        });
  }

  /** Has a standby drop the windows that the active owner's checkpoint shows to be decided. */
  public void followOwner(Command.Checkpoint logged) {
    whileOwned(owned -> owned.followOwner(logged));
  }

  /** Only for a simulation, in which no other thread runs. Nothing may be changed. */
  public Collection<LaneState> peekLanes() {
    return processor == null ? List.of() : processor.lanes();
  }

  /** All keys have been copied, and may be evaluated. */
  public void finishCopy() {
    whileOwned(ShardProcessor::finishCopy);
  }

  /**
   * Completes a piece of a copy, and hands it on.
   *
   * @param now the places in the reports, up to which all has been delivered to the shard
   */
  public void give(
      CopyPiece.Builder piece, int mostBytes, CopyMark.Builder now, Consumer<CopyPiece> then) {
    whileOwned(owned -> then.accept(owned.give(piece, mostBytes, now)));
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

  public void deliver(ShardBatch batch, long nowMs) {
    deliver(batch, nowMs, () -> {});
  }

  /** The step runs once the batch has been applied or dropped. */
  public void deliver(ShardBatch batch, long nowMs, Runnable then) {
    deliveredMs.add(nowMs);
    post(
        () -> {
          if (processor != null) {
            processor.apply(batch);
          }
          deliveredMs.remove();
          then.run();
        });
  }

  public void rescan(RescanRequest request) {
    rescan(List.of(request));
  }

  public void rescan(List<RescanRequest> requests) {
    requests.forEach(request -> postedRescans.add(request.scope()));
    post(
        () -> {
          if (processor != null) {
            requests.forEach(processor::rescan);
            rescanning = processor.unfinishedRescans();
          }
          requests.forEach(request -> postedRescans.remove());
        });
  }

  /** Whether a {@link #rescan} was asked for before, and is unfinished. */
  public boolean isRescanning() {
    return !postedRescans.isEmpty() || !rescanning.isEmpty();
  }

  /** The same for one that covers this rule. */
  public boolean isRescanning(int lane, int rule) {
    Predicate<RescanRequest.Scope> covers = scope -> scope.covers(lane, rule);
    return postedRescans.stream().anyMatch(covers) || rescanning.stream().anyMatch(covers);
  }

  /** Does the slow chores. Call it about once a second. Calls that wait together count once. */
  public void tick() {
    postedTicks.incrementAndGet();
    schedule();
  }

  /** Whether a {@link #tick} has yet to be done. */
  private boolean isTicking() {
    return postedTicks.get() > 0;
  }

  /**
   * Asks for a {@link ShardOutput.Checkpointed}.
   *
   * @param received what would hold if all that the shard has been given were decided
   */
  public void checkpoint(long number, Command.Checkpoint received) {
    whileOwned(
        owned ->
            environment
                .output()
                .accept(new ShardOutput.Checkpointed(number, owned.checkpoint(received))));
  }

  /**
   * The answer counts all that was saved before {@code askedMs}. It never comes if the shard moves.
   */
  public CompletableFuture<KeyStatus> keyStatus(String rule, String key, long askedMs) {
    CompletableFuture<KeyStatus> answer = new CompletableFuture<>();
    whileOwned(owned -> owned.queries().ask(rule, key, askedMs, answer));
    return onceLogged(answer, status -> status.evaluating() ? List.of() : List.of(key));
  }

  /** The shard's first pending windows after a cursor; of one key, unless that is empty. */
  public CompletableFuture<PendingPage> pending(String key, PendingWindow.Cursor after, int limit) {
    CompletableFuture<PendingPage> answer = new CompletableFuture<>();
    whileOwned(owned -> owned.queries().ask(new PendingWindowScan.Page(key, after, limit), answer));
    return onceLogged(
        answer, page -> page.windows().stream().map(PendingWindow::key).distinct().toList());
  }

  /**
   * An answer tells of its keys' events, so it waits until the log has them. Else it could be all
   * that is left of an event, and a later alert would pass over what a client has seen.
   */
  private <T> CompletableFuture<T> onceLogged(
      CompletableFuture<T> found, Function<T, List<String>> keysOf) {
    Outbox outbox = environment.proposer().outbox();
    CompletableFuture<T> shown =
        found.thenCompose(it -> outbox.whenLogged(keysOf.apply(it)).thenApply(logged -> it));
    // The question is dropped if its asker gives up.
    shown.whenComplete((answer, failure) -> found.cancel(false));
    return shown;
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

  /** If the shard has a live turn just now, its other work gets its share of that. */
  private void takeDeferredTurn() {
    awaitsDeferredTurn.set(false);
    if (scheduled.compareAndSet(false, true)) {
      takeTurn();
    }
  }

  private void takeTurn() {
    int ticks = postedTicks.get();
    for (int left = mailbox.size(); left > 0; left--) {
      mailbox.remove().run();
    }
    ShardProcessor owned = processor;
    if (owned != null && ticks > 0) {
      owned.tick();
    }
    WorkClass next = owned == null ? null : owned.work();
    if (owned != null && ticks > 0) {
      stats = owned.stats();
    }
    postedTicks.addAndGet(-ticks);
    interest = owned == null ? Interest.STATEMENTS : owned.interest();
    urgentSinceMs = owned == null ? Time.MAX_TIME : owned.liveSinceMs(false);
    liveSinceMs = owned == null ? Time.MAX_TIME : owned.liveSinceMs(true);
    rescanning = owned == null ? List.of() : owned.unfinishedRescans();
    scheduled.set(false);
    if (next == WorkClass.LIVE || !mailbox.isEmpty() || isTicking()) {
      schedule();
    } else if (next != null && awaitsDeferredTurn.compareAndSet(false, true)) {
      environment.workers().executeDeferred(this::takeDeferredTurn);
    }
  }
}
