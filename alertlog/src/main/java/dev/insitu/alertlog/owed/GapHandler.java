package dev.insitu.alertlog.owed;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.sites.SettledBeats;
import dev.insitu.alertlog.sites.SiteTable;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.DatedAhead;
import dev.insitu.protocol.proto.SiteRemoval;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import java.util.List;
import java.util.OptionalLong;

/**
 * Writes the gap records, each once, and keeps track of the windows that wait for a site. A site's
 * debts and gaps are dated {@linkplain Schema#asUsualMs as if all lateness were the usual one}, and
 * only their records have the real times.
 */
public final class GapHandler implements StateHandler {
  /**
   * After a loss, offsets go on from the time in microseconds. No log gains a record in each
   * microsecond, so no lost history can have come that far.
   */
  public static final long OFFSETS_PER_MS = 1000;

  private final RecordLog records;
  private final CatalogState catalog;
  private final SiteTable sites;
  private final SettledBeats settled;
  private final StateMap<Command.Gap> lastGaps;
  private final StateMap<Command.Gap> losses;
  private final StateMap<Command.Gap> ruleGaps;
  private final StateMap<Command.Owed> owed;

  /** By site, the span of its last gap for lost events, dated when the last of them was saved. */
  private final StateMap<Command.Gap> lostEvents;

  /** By site, the first sign that it is sent events which are dated ahead. */
  private final StateMap<DatedAhead> datedAhead;

  public GapHandler(
      StateMaps maps,
      RecordLog records,
      CatalogState catalog,
      SiteTable sites,
      SettledBeats settled) {
    this.records = records;
    this.catalog = catalog;
    this.sites = sites;
    this.settled = settled;
    lastGaps = maps.ofCommands("gaps", Command.Gap.class);
    losses = maps.ofCommands("losses", Command.Gap.class);
    ruleGaps = maps.ofCommands("rule gaps", Command.Gap.class);
    owed = maps.ofCommands("owed", Command.Owed.class);
    lostEvents = maps.ofCommands("lost events", Command.Gap.class);
    datedAhead = maps.ofRows("dated ahead", DatedAhead.parser());
  }

  @Override
  public void register(CommandRouter router) {
    router.on(Command.Gap.class, this::add);
    router.on(Command.Owed.class, this::noteDebt);
    router.on(
        CommandBody.KindCase.DATED_AHEAD,
        (batch, body) -> {
          if (!datesAhead(body.getDatedAhead().getSite())) {
            datedAhead.put(batch, body.getDatedAhead().getSite(), body.getDatedAhead());
          }
        });
  }

  /** When the site was removed, or {@link Time#MAX_TIME} if the log does not show that. */
  public long removedMs(String site) {
    // A site that had left before the log began has no gap, until the log finds a loss.
    return sites.isRemoved(site)
        ? removalIn(catalog.ruleSet().catalog(), site).orElse(lostUntilMs(site))
        : Time.MAX_TIME;
  }

  private static OptionalLong removalIn(Message.Catalog catalog, String site) {
    return catalog.extras().getRemovalsList().stream()
        .filter(removal -> removal.getSite().equals(site))
        .mapToLong(SiteRemoval::getAtMs)
        .findAny();
  }

  /** Those that this log has a gap for. */
  public List<SiteRemoval> removals() {
    return sites.siteList().removed().stream()
        .filter(site -> lostEvents.get(site) != null)
        .map(site -> SiteRemoval.newBuilder().setSite(site).setAtMs(lostUntilMs(site)).build())
        .toList();
  }

  /**
   * Events that the site saved up to this instant may be gone, by an accepted loss or its removal.
   * It is {@link Time#MIN_TIME} if the log knows of neither.
   */
  public long lostUntilMs(String site) {
    Command.Gap last = lostEvents.get(site);
    return last == null ? Time.MIN_TIME : last.raisedAtMs();
  }

  public boolean datesAhead(String site) {
    return datedAhead.get(site) != null;
  }

  /** As far as the log can tell, no event that the site had saved by an instant is dated later. */
  public long datedUntilMs(String site, long savedUntilMs) {
    DatedAhead first = datedAhead.get(site);
    return first != null && first.getSavedAtMs() <= savedUntilMs
        ? savedUntilMs + Time.EARLIEST_MS
        : savedUntilMs;
  }

  /** The oldest window that is known to wait for the site. */
  public long owedFromMs(String site) {
    Command.Owed debt = owed.get(site);
    return debt == null ? Time.MAX_TIME : debt.fromMs();
  }

  /**
   * Whether the site's last gap tells that these windows have expired. A gap for lost events also
   * spans younger windows, but does not stand for what expires among those later.
   */
  public boolean hasGap(String site, long fromMs, long untilMs) {
    Command.Gap last = lastGaps.get(site);
    return last != null
        && last.fromMs() <= fromMs
        && Math.min(last.untilMs(), last.raisedAtMs() - Time.AWAY_MS) >= untilMs;
  }

  /** The same for the gap of one rule at one site. */
  public boolean hasRuleGap(Command.Gap gap) {
    Command.Gap last = ruleGaps.get(ruleGapId(gap));
    return last != null && last.untilMs() >= gap.untilMs();
  }

  /** Whether an earlier gap of that rule and site has its last windows. */
  public boolean hasEndOfRuleGap(Command.Gap gap) {
    return ruleGaps.values().stream()
        .filter(it -> it.site().equals(gap.site()) && it.rule().equals(gap.rule()))
        .anyMatch(it -> it.fromMs() < gap.untilMs() && gap.untilMs() <= it.untilMs());
  }

  private static String ruleGapId(Command.Gap gap) {
    return gap.fromMs() + "/" + gap.site() + "/" + gap.rule();
  }

  /** When the log was last found to have been restored or emptied. */
  public OptionalLong lossFoundMs() {
    Command.Gap last = lastGaps.get(Command.Gap.ALL_SITES);
    return last == null ? OptionalLong.empty() : OptionalLong.of(last.raisedAtMs());
  }

  /** When the first loss was found from this instant on, or {@link Time#MAX_TIME}. */
  public long firstLossSince(long sinceMs) {
    return losses.values().stream()
        .mapToLong(Command.Gap::raisedAtMs)
        .filter(lossMs -> lossMs >= sinceMs)
        .reduce(Time.MAX_TIME, Math::min);
  }

  private void add(Batch batch, Command.Gap gap) {
    if (gap.rule().isEmpty()) {
      if (publish(batch, gap)) {
        publishHeld(batch, gap.site(), gap.fromMs(), gap.untilMs(), gap.raisedAtMs());
      }
    } else if (!gap.site().equals(Command.Gap.ALL_SITES)) {
      publishRuleGap(batch, gap);
    } else if (catalog.rulebook().abandon(gap)) {
      records.append(batch, gap);
      catalog.rulebook().save(batch);
    }
  }

  private void noteDebt(Batch batch, Command.Owed debt) {
    if (debt.fromMs() < owedFromMs(debt.site())) {
      owed.put(batch, debt.site(), debt);
    }
  }

  /** A site that is only held back by a lagging rule moves on, and owes nothing for an absence. */
  public void dropSettledDebts(Batch batch, Command.Settled before) {
    owed.removeIf(
        batch,
        debt ->
            settled.settledBeat(debt.site())
                > before.laggards().getOrDefault(debt.site(), before.beat()));
  }

  @Override
  public void expire(Batch batch, long horizonMs) {
    ruleGaps.removeIf(batch, gap -> gap.untilMs() < horizonMs);
  }

  /**
   * Writes a gap past every offset that may have been lost, so that it lies ahead of all readers.
   */
  public void publishLoss(Batch batch, long fromMs, long atMs) {
    Command.Gap gap = new Command.Gap(Command.Gap.ALL_SITES, fromMs, atMs, atMs);
    skipLostOffsets(batch, atMs);
    records.append(batch, gap);
    lastGaps.put(batch, gap.site(), gap);
    losses.put(batch, Long.toString(atMs), gap);
    for (String site : sites.siteList().removed()) {
      // The log has forgotten when it left, unless a site's catalog has told it.
      if (lostEvents.get(site) == null) {
        long leftMs = removalIn(catalog.rulebook().catalog(), site).orElse(atMs);
        long savedFromMs = fromMs + Time.EVALUATED_MS;
        publishLostEvents(
            batch, site, leftMs < atMs ? Math.min(savedFromMs, leftMs) : savedFromMs, leftMs, atMs);
      }
    }
  }

  /** The shadows' log jumps even if it is empty, since it may have lost all its records. */
  public void skipLostOffsets(Batch batch, long atMs) {
    long offset = atMs * OFFSETS_PER_MS;
    if (catalog.rulebook().catalog().level().allows(FeatureLevel.V12)) {
      records.shadows().skipTo(batch, offset);
    }
    records.skipTo(batch, offset);
  }

  /** Covers every window that could hold an event which the site saved in this span. */
  private Command.Gap gapForEvents(String site, long savedFromMs, long savedUntilMs, long atMs) {
    return new Command.Gap(
        site,
        Math.max(0, savedFromMs - Time.EVALUATED_MS),
        savedUntilMs + Time.EARLIEST_MS + catalog.rulebook().windows().longestWindowMs(),
        atMs);
  }

  /** A version that has come into force may have longer windows, which hold lost events too. */
  public void extendGapsForEvents(Batch batch, long atMs) {
    for (Command.Gap lost : List.copyOf(lostEvents.values())) {
      long untilMs =
          catalog
              .rulebook()
              .windows()
              .lastEndHolding(
                  lost.site(),
                  lost.raisedAtMs() + Time.EARLIEST_MS,
                  isOfLevel12() ? lost.raisedAtMs() : Time.MAX_TIME);
      if (untilMs > lost.untilMs()) {
        // It ends no wait for the site, which may be away.
        records.append(
            batch, new Command.Gap(lost.site(), earliestMs(lost.fromMs()), untilMs, atMs));
        lostEvents.put(
            batch,
            lost.site(),
            new Command.Gap(lost.site(), lost.fromMs(), untilMs, lost.raisedAtMs()));
      }
    }
  }

  private boolean isOfLevel12() {
    return catalog.ruleSet().catalog().level().allows(FeatureLevel.V12);
  }

  private void publishRuleGap(Batch batch, Command.Gap gap) {
    if (!hasRuleGap(gap)) {
      records.append(batch, gap);
      ruleGaps.put(batch, ruleGapId(gap), gap);
    }
  }

  /**
   * A rule that waits for all sites has also held back the matches with no event at the site. No
   * reader would look for those in that site's gap, so the rule gets a gap at all sites.
   */
  private void publishHeld(Batch batch, String site, long fromMs, long untilMs, long atMs) {
    catalog
        .rulebook()
        .windows()
        .heldBack(new Command.Gap(site, fromMs, untilMs, atMs), Time.MAX_TIME)
        .forEach(gap -> publishRuleGap(batch, gap));
  }

  /** The same for the versions that are about to be dropped, before the site's gap is written. */
  public void publishHeldOfExpiring(Batch batch, long nowMs) {
    owed.values().stream()
        .map(debt -> new Command.Gap(debt.site(), debt.fromMs(), Time.MAX_TIME, nowMs))
        .flatMap(
            ofSite ->
                catalog.rulebook().windows().heldBack(ofSite, nowMs - Time.KEPT_MS - 1).stream())
        .forEach(gap -> publishRuleGap(batch, gap));
  }

  /** A site's loss or removal ends the wait for it, and its gap tells only of its own events. */
  public void publishLostEvents(
      Batch batch, String site, long savedFromMs, long savedUntilMs, long atMs) {
    long begunMs = isOfLevel12() ? sites.begunMs(site) : Time.MIN_TIME;
    Command.Gap gap =
        gapForEvents(
            site, Math.max(savedFromMs, Math.min(begunMs, savedUntilMs)), savedUntilMs, atMs);
    lostEvents.put(batch, site, new Command.Gap(site, gap.fromMs(), gap.untilMs(), savedUntilMs));
    long owedMs = owedFromMs(site);
    if (publish(batch, gap, gap.untilMs()) && owedMs < atMs - Time.EVALUATED_MS) {
      publishHeld(batch, gap.site(), owedMs, atMs - Time.AWAY_MS, atMs);
    }
  }

  /** Returns whether it is new. */
  public boolean publish(Batch batch, Command.Gap gap) {
    long untilMs =
        catalog.rulebook().catalog().streams().stream()
            .mapToLong(stream -> Lateness.datedBack(List.of(stream), gap.untilMs()))
            .max()
            .orElse(gap.untilMs());
    return publish(batch, gap, untilMs);
  }

  /** The earliest real time that is dated so, since a debt may be for any stream. */
  public long earliestMs(long usualMs) {
    // A gap that begins at 0 reaches back to the beginning of time.
    return usualMs == 0 ? 0 : Lateness.datedBack(catalog.rulebook().catalog().streams(), usualMs);
  }

  private boolean publish(Batch batch, Command.Gap gap, long realUntilMs) {
    if (hasGap(gap.site(), gap.fromMs(), gap.untilMs())) {
      return false;
    }
    records.append(
        batch,
        new Command.Gap(gap.site(), earliestMs(gap.fromMs()), realUntilMs, gap.raisedAtMs()));
    lastGaps.put(batch, gap.site(), gap);
    long owedMs = owedFromMs(gap.site());
    if (owedMs >= gap.fromMs() && owedMs < gap.untilMs()) {
      owed.put(batch, gap.site(), new Command.Owed(gap.site(), gap.untilMs()));
    }
    return true;
  }
}
