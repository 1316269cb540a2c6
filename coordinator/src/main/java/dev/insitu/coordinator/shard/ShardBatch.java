package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Statement;
import java.util.List;

/**
 * Statements on one shard's keys, and the state of the lanes just after them.
 *
 * @param contexts one for each lane of the catalog, in the order of their ids
 * @param moved whether the watermark or the beat has moved, or a site has reconnected
 */
public record ShardBatch(
    List<Statements> statements, List<EvaluationContext> contexts, boolean moved) {
  /** Why a site has made some statements. */
  public enum Kind {
    /** It has closed a beat, and they may tell of new events. */
    NEWS,
    /** They only answer requests: every event in them was already under the site's ceiling. */
    ANSWERS,
    /** They are said again, and a {@link Statement.Resend} tells what of them is news. */
    RESTATED,
    /** There are none. The site has restated every key, so the directory is not needed for it. */
    ALL_RESTATED
  }

  /** They are in bulk if they are the shard's part of a long report. */
  public record Statements(SiteId site, Kind kind, boolean inBulk, List<Statement.OfKey> list) {}
}
