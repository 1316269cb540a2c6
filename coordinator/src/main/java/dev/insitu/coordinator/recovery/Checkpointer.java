package dev.insitu.coordinator.recovery;

import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStream;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Checkpoint} of this coordinator's shards to the log every few seconds. Its age
 * decides only how much the next owner replays, and never a deadline. A shard that has caught up
 * with an old one gets the next within a second.
 */
public final class Checkpointer {
  private static final long INTERVAL_MS = 10_000;

  /** After so many statements, a replay would cost more than an early checkpoint does. */
  private static final int MANY_STATEMENTS = 8192;

  private static final long LEAST_INTERVAL_MS = 4_000;

  /**
   * A checkpoint stays so many beats behind. Nearly all keys are decided by then, and need no
   * listing.
   */
  private static final int LAG_BEATS = 4;

  /** A shard's checkpoint is set back by less than this, to be written together with others. */
  private static final long ALIKE_BEATS = 20;

  private final Topology topology;
  private final AlertProposer proposer;
  private final IntFunction<Checkpoint> logged;
  private final Predicate<String> owes;
  private final SiteStreams streams;
  private final ShardDispatcher dispatcher;
  private long number;
  private long begunMs;
  private long regularMs;
  private long statementsBefore;

  /** The beat of the last round that was begun to end a debt. */
  private long promptBeat = Long.MIN_VALUE;

  /** Whether this round is only for the shards that have just caught up. */
  private boolean isEarly;

  /** The shards whose parts are yet to come. */
  private long awaited;

  /**
   * The parts so far, by how far they are behind. Those that differ much are kept apart, so that
   * the next owner need not replay the shards again that this one has finished.
   */
  private final Map<Long, Checkpoint> gathered = new TreeMap<>();

  private AlertProposer.@Nullable Ticket ticket;

  public Checkpointer(
      Topology topology,
      AlertProposer proposer,
      IntFunction<Checkpoint> logged,
      Predicate<String> owes,
      SiteStreams streams,
      ShardDispatcher dispatcher) {
    this.topology = topology;
    this.proposer = proposer;
    this.logged = logged;
    this.owes = owes;
    this.streams = streams;
    this.dispatcher = dispatcher;
  }

  /** Call it about once a second, when the shards have just been given all that was received. */
  public void poll(long nowMs) {
    if (dispatcher.owned() == Shards.NONE
        || awaited != Shards.NONE
        || ticket != null && !ticket.isDone()) {
      return;
    }
    boolean busy = dispatcher.statements() - statementsBefore >= MANY_STATEMENTS;
    boolean endsADebt = mayEndADebt(topology.beatOf(nowMs) - 1);
    long latestBeat = topology.beatOf(nowMs) - (endsADebt ? 1 : LAG_BEATS);
    boolean isDue = Math.abs(nowMs - regularMs) >= (busy ? LEAST_INTERVAL_MS : INTERVAL_MS);
    isEarly = !isDue && !endsADebt;
    promptBeat = endsADebt ? latestBeat : promptBeat;
    if (isDue) {
      regularMs = nowMs;
      statementsBefore = dispatcher.statements();
    }
    number++;
    begunMs = nowMs;
    awaited = isEarly ? loadedButBehind(nowMs) : dispatcher.owned();
    gathered.clear();
    Shards.forEach(
        awaited, shard -> dispatcher.shard(shard).checkpoint(number, received(shard, latestBeat)));
  }

  /**
   * A site's debt stands until a checkpoint shows that its backlog is decided, and a further fault
   * would add to it meanwhile. So one follows at once when a site that owes has caught up.
   */
  private boolean mayEndADebt(long beat) {
    return streams.unfinished() == Shards.NONE
        && streams.all().stream()
            .filter(stream -> stream.heard)
            .anyMatch(
                stream -> {
                  long backBeat = topology.beatOf(stream.changedMs);
                  return promptBeat <= backBeat
                      && backBeat < Math.min(beat, stream.closedBeat)
                      && owes.test(stream.site.name());
                });
  }

  /** The work of their load would be lost with this owner. */
  private long loadedButBehind(long nowMs) {
    long loaded = dispatcher.owned() & ~streams.loading() & ~streams.replaying();
    long oldBeat = topology.beatOf(nowMs - 2 * INTERVAL_MS);
    return IntStream.range(0, Shards.COUNT)
        .filter(shard -> Shards.contains(loaded, shard) && logged.apply(shard).beat() < oldBeat)
        .mapToLong(Shards::only)
        .sum();
  }

  /** Each further site that lags would cost the next owner a replay. */
  private boolean gainsMuch(Checkpoint part) {
    Checkpoint last = logged.apply(Long.numberOfTrailingZeros(part.shards()));
    return part.beat() - ALIKE_BEATS >= last.beat()
        && last.laggards().keySet().containsAll(part.laggards().keySet());
  }

  public void take(ShardOutput.Checkpointed answer) {
    if (answer.number() == number && answer.part().seats() == topology.roster().seats().size()) {
      long beatsBehind = topology.beatOf(begunMs) - answer.part().beat();
      if (!isEarly || gainsMuch(answer.part())) {
        gathered.merge(beatsBehind / ALIKE_BEATS, answer.part(), Checkpoint::and);
      }
      awaited &= ~answer.part().shards();
      if (awaited == Shards.NONE) {
        gathered.values().forEach(checkpoint -> ticket = proposer.propose(checkpoint));
      }
    }
  }

  /** Drops the checkpoint that is being gathered, as shards have moved or a replay has begun. */
  public void abandon() {
    number++;
    awaited = Shards.NONE;
  }

  private Checkpoint received(int shard, long latestBeat) {
    long beat = latestBeat;
    Map<String, Long> laggards = new TreeMap<>();
    for (SiteStream stream : streams.all()) {
      if (stream.heard) {
        beat = Math.min(beat, stream.receivedBeat(shard));
      } else {
        laggards.put(stream.site.name(), stream.receivedBeat(shard));
      }
    }
    return new Checkpoint(
        Shards.only(shard), beat, laggards, List.of(), topology.roster().seats().size());
  }
}
