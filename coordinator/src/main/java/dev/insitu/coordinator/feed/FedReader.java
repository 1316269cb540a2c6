package dev.insitu.coordinator.feed;

import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Message.Fed;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Message.Stretch;
import dev.insitu.protocol.message.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The standby's end of a relay. It puts the pushes back that a message only names, once its own log
 * has their blocks. If it can't, their reports are lost, and are sent in full when it asks again.
 */
final class FedReader {
  /** The sender's log had the blocks, so one that takes none for so long is stuck. */
  private static final long STUCK_MS = Timeouts.ROUND_TRIP_MS;

  /** One that only works off a burst is waited for, as asking again would take longer. */
  private static final long LONGEST_WAIT_MS = Timeouts.ALERT_DEADLINE_MS / 2;

  private record Waiting(Fed fed, long sinceMs) {}

  private final SentLog log;
  private final RecentBlocks blocks;
  private final int beatMs;
  private final Supplier<FeatureLevel> level;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private PushNames names;

  // The log's position, and since when it has had that.
  private long position;
  private long movedMs;

  FedReader(SentLog log, RecentBlocks blocks, int beatMs, Supplier<FeatureLevel> level) {
    this.level = level;
    this.log = log;
    this.blocks = blocks;
    this.beatMs = beatMs;
    this.names = new PushNames(blocks, 0, 0, beatMs, id -> null, level);
  }

  void add(Fed fed, long nowMs) {
    waiting.add(new Waiting(fed, nowMs));
  }

  void poll(
      SiteIds sites, IntFunction<@Nullable Lane> lanes, StandbyFeed.Outlet outlet, long nowMs) {
    if (position != blocks.position()) {
      position = blocks.position();
      movedMs = nowMs;
    }
    while (!waiting.isEmpty() && isDue(waiting.element(), nowMs)) {
      read(waiting.remove().fed(), sites, lanes, outlet);
    }
  }

  private boolean isDue(Waiting next, long nowMs) {
    return next.fed().until() <= blocks.position()
        || Math.abs(nowMs - Math.max(next.sinceMs(), movedMs)) >= STUCK_MS
        || Math.abs(nowMs - next.sinceMs()) >= LONGEST_WAIT_MS
        || !next.fed().namesPushes();
  }

  private void read(
      Fed fed, SiteIds sites, IntFunction<@Nullable Lane> lanes, StandbyFeed.Outlet outlet) {
    List<Fed.Item> items = fed.namesPushes() ? restored(fed, sites, lanes) : fed.items();
    for (Fed.Item item : items) {
      SiteId site = sites.atSeat(item.seat());
      if (site != null && item.named().isEmpty() && !isOutdated(item.stretch(), site, fed)) {
        outlet.take(site, item.stretch());
      }
    }
  }

  /** A silence vouches for the blocks that the log has when it is taken, so it must not be late. */
  private boolean isOutdated(Stretch stretch, SiteId site, Fed fed) {
    return stretch instanceof Reports reports
        && reports.isSilence()
        && log.hasBlockAfter(site.name(), fed.after());
  }

  /** Returns the items as they are, unless all names give the pushes that the sender had. */
  private List<Fed.Item> restored(Fed fed, SiteIds sites, IntFunction<@Nullable Lane> lanes) {
    if (fed.until() > blocks.position()) {
      return fed.items();
    } else if (names.after != fed.after() || names.until != fed.until()) {
      names = new PushNames(blocks, fed.after(), fed.until(), beatMs, lanes, level);
    }
    List<Fed.Item> items = new ArrayList<>();
    int checksum = 0;
    for (Fed.Item item : fed.items()) {
      SiteId site = item.named().isEmpty() ? null : sites.atSeat(item.seat());
      if (site == null || !(item.stretch() instanceof Reports rest)) {
        items.add(item);
        continue;
      }
      List<Statement> pushes = names.restore(site, rest.closedBeat(), item.named());
      if (pushes == null) {
        return fed.items();
      }
      checksum += pushes.stream().mapToInt(names::checksumOf).sum();
      List<Statement> all = new ArrayList<>(pushes);
      all.addAll(rest.statements());
      items.add(new Fed.Item(item.seat(), rest.share(rest.shards(), all)));
    }
    return checksum == fed.checksum() ? items : fed.items();
  }
}
