package dev.insitu.coordinator.work;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Statement;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Statements on one shard's keys, and the state of the sites and the lanes just after them.
 *
 * @param lookedUp the slots that every heard site has now restated
 * @param contexts one for each lane of the catalog, in the order of their ids
 * @param moved whether the watermark or the beat has moved, or a site has reconnected
 */
public record ShardBatch(
    List<Statements> statements,
    IntList lookedUp,
    Sites sites,
    List<EvaluationContext> contexts,
    boolean moved) {
  /** Why a site has made some statements. */
  public enum Kind {
    /** It has closed a beat, and they may tell of new events. */
    NEWS,
    /** They only answer requests: every event in them was already under the site's ceiling. */
    ANSWERS,
    /** They name the keys that it has mentioned in its last few beats. */
    RECENT,
    /** They name the keys that it has mentioned since a checkpoint. No deadline depends on them. */
    REPLAYED,
    /** The same, by claims whose levels promise nothing, and only guess at the site's part. */
    SUSPECTED,
    /** They are said again, and a {@link Statement.Resend} tells what of them is news. */
    RESTATED,
    /**
     * The same, for a lookup or a snapshot. They add nothing to a key that was looked up before.
     */
    LOADED
  }

  /**
   * @param inBulk whether they are the shard's part of a long report
   * @param sinceBeat a replay from this beat would reopen all that they open
   */
  public record Statements(
      SiteId site, Kind kind, boolean inBulk, long sinceBeat, List<Statement.OfKey> list) {}

  /**
   * @param positions indexed by seat
   * @param lackingNearKeys the shards for which some heard site has yet to restate its near keys
   * @param loading those for which one has yet to restate all its keys
   * @param replaying those for which one has yet to name the keys that may have been left open
   * @param rationsLookups whether there are lookups only for the likeliest matches
   */
  public record Sites(
      List<SitePosition> positions,
      List<SiteId> unheard,
      long lackingNearKeys,
      long loading,
      long replaying,
      boolean rationsLookups) {
    /** While there is no replay. */
    public Sites(List<SitePosition> positions, List<SiteId> unheard, long loading) {
      this(positions, unheard, loading, loading, Shards.NONE, false);
    }
  }
}
