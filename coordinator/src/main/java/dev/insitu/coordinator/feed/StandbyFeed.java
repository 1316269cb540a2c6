package dev.insitu.coordinator.feed;

import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.message.Message;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's ends of the way on which the standby team gets what the active one has read.
 *
 * <p>A feed may be late, and may lose or repeat reports, but it never splits or merges them. It
 * holds nothing up in the active team, and asks the sites for nothing. A report that is a
 * {@linkplain Message.Reports#greeting greeting} says that those before it can't be had.
 */
public interface StandbyFeed {
  /** It can bring reports again for so long, if it has the room. */
  long KEPT_MS = 30_000;

  /** Takes what comes out of the feed at a site's gateway in the standby team. */
  interface Outlet {
    void take(SiteId site, Message.Stretch stretch);
  }

  /**
   * In the active team: the gateway has passed this on to the owners. Reports without any number in
   * them say that nothing more has come.
   */
  void publish(SiteId site, Message.Stretch stretch, long nowMs);

  /** In the standby team: this coordinator lacks the site's reports from this one on. */
  void rewind(SiteId site, long next, long nowMs);

  /** Returns whether another coordinator's message was for the feed. */
  boolean receive(Message message, long nowMs);

  /** Sites have been added, and what it keeps of the others stays. */
  void relist(SiteIds sites, IntFunction<@Nullable Lane> lanes, Outlet outlet);

  /** For a simulation. */
  void setLimits(PieceLimits limits);

  /**
   * Sends what is due. Call it every few milliseconds.
   *
   * @param isBusy whether verdicts wait for this coordinator. The backlogs of unheard sites then
   *     wait for those.
   */
  void poll(ClusterView view, boolean isBusy, long nowMs);
}
