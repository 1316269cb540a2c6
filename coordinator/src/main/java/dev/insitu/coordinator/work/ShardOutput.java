package dev.insitu.coordinator.work;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard has for the thread that talks to other nodes. */
public sealed interface ShardOutput {
  /** The one site that it concerns, if any. */
  default @Nullable SiteId site() {
    return null;
  }

  record ToSite(SiteId site, Request request, boolean urgent) implements ShardOutput {}

  /** Windows from this instant on wait for a site, and are owed a gap record if they expire. */
  record Owed(SiteId site, long fromMs) implements ShardOutput {}

  /**
   * The same for a key's pending ends, which may begin long before any event.
   *
   * @param knownEventMs the first of them at which an event is known, or the present
   * @param sinceBeat they were opened by the reports since this beat
   * @param settleMs they may fall due so long after the instants by which they are dated here
   */
  record Pending(SiteId site, long fromMs, long knownEventMs, long sinceBeat, long settleMs)
      implements ShardOutput {}

  /**
   * Every heard site is to restate its keys in this slot. It is urgent if a deadline may depend on
   * it.
   */
  record LookUp(int slot, boolean urgent) implements ShardOutput {}

  /** A first claim in this slot is worth a lookup, but may also wait for the snapshots. */
  record Deferred(int slot, boolean urgent) implements ShardOutput {}

  /** A key in this slot waits for its lookup, and is guessed to hold so much of a hit. */
  record Suspect(int slot, double weight) implements ShardOutput {}

  /**
   * The keys that were mentioned since this beat are to be named again.
   *
   * @param site the only one that is to name them, or null for all
   */
  record Replay(int shard, long sinceBeat, @Nullable SiteId site) implements ShardOutput {}

  /** A site has been asked again and again since this instant, and a verdict still waits for it. */
  record Unanswered(SiteId site, long sinceMs) implements ShardOutput {}

  /**
   * An alert has reached the log, at most so long after the last of its events was saved.
   *
   * @param needed if it is late, the sites whose absence or slowness can explain that
   */
  record Alerted(String rule, String key, long latencyMs, List<SiteId> needed)
      implements ShardOutput {}

  /** The shard's part of the checkpoint with this number. */
  record Checkpointed(long number, Command.Checkpoint part) implements ShardOutput {}
}
