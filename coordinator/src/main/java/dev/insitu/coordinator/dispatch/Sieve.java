package dev.insitu.coordinator.dispatch;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.protocol.message.Statement;
import java.util.List;

/** Keeps from the shards that are being copied what their keys have already, or can't take yet. */
public interface Sieve {
  Sieve NONE = (site, source, statements) -> statements;

  /**
   * Where some statements stand among a site's reports.
   *
   * @param first the first report that they are of, or the one that they come just before
   * @param next the report that follows them
   * @param shards those whose statements they hold
   * @param sinceBeat a replay from this beat would reopen all that they open
   */
  record Source(long first, long next, long shards, long sinceBeat, ShardBatch.Kind kind) {}

  /** Sees all that is taken in of a site, in order. Returns what the shards are to get now. */
  List<Statement> pass(SiteId site, Source source, List<Statement> statements);
}
