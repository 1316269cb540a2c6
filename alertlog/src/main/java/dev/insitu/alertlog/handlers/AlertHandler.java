package dev.insitu.alertlog.handlers;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.owed.CountedEvents;
import dev.insitu.alertlog.owed.GapHandler;
import dev.insitu.alertlog.owed.UnrevisedAlerts;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.AlertedEnds;
import dev.insitu.alertlog.records.AlertedEndsIndex;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.alertlog.sites.HeardHandler;
import dev.insitu.alertlog.sites.SettledBeats;
import dev.insitu.alertlog.sites.SiteTable;
import dev.insitu.alertlog.store.ChangeGuard;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.SavedRecord;
import dev.insitu.protocol.proto.SavedRecords;
import dev.insitu.rules.Action;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Shadow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;

/**
 * Publishes alerts and their revisions. It refuses a second alert for a match, so any number of
 * coordinators may propose the same one, any number of times.
 */
public final class AlertHandler implements StateHandler {
  /** State that follows from the alerts, and is written together with each. */
  public interface Listener {
    /** Takes an alert or a revision that is about to be published at this offset. */
    void onPublishing(Batch batch, long offset, Command.Alert alert);
  }

  /** Carries out a rule's THEN, in the write that publishes its alert. */
  public interface Actor {
    ActionOutcome act(Batch batch, long offset, Command.Alert alert, Action action);
  }

  /** Alerts pay for the sweep of their index as they come, at two rows each. */
  private static final int ALERTS_PER_SWEEP = 256;

  /** The rows swept with each {@code Settled}, so that an idle log shrinks too. */
  private static final int IDLE_SWEEP_ROWS = 8192;

  /** Stands in for an action that has thrown. */
  private static final Actor IDLE =
      (batch, offset, alert, action) ->
          ActionOutcome.newBuilder()
              .setList(action.list())
              .setResult(ActionOutcome.Result.LIST_UNAVAILABLE)
              .build();

  private final Topology topology;
  private final KeyValueStore store;
  private final RecordLog records;
  private final CatalogState catalog;
  private final SiteTable sites;
  private final SettledBeats settled;
  private final HeardHandler heard;
  private final GapHandler gaps;
  private final SentLog sent;
  private final Actor actor;
  private final List<Listener> listeners = new ArrayList<>();
  private final AlertedEndsIndex alerted;
  private final UnrevisedAlerts unrevised;
  private final CountedEvents counted;

  public AlertHandler(
      Topology topology,
      KeyValueStore store,
      RecordLog records,
      CatalogState catalog,
      SiteTable sites,
      SettledBeats settled,
      HeardHandler heard,
      GapHandler gaps,
      SentLog sent,
      Actor actor) {
    this.actor = actor;
    this.topology = topology;
    this.store = store;
    this.records = records;
    this.catalog = catalog;
    this.sites = sites;
    this.settled = settled;
    this.heard = heard;
    this.gaps = gaps;
    this.sent = sent;
    alerted = new AlertedEndsIndex(store);
    unrevised = new UnrevisedAlerts(store);
    counted = new CountedEvents(store);
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  @Override
  public void register(CommandRouter router) {
    router.onFirstOf(
        Command.Alert.class,
        List.of(
            (batch, previous, alert) -> add(batch, previous, alert, actor, listeners),
            lesser((batch, previous, alert) -> add(batch, previous, alert, actor, List.of())),
            lesser((batch, previous, alert) -> add(batch, previous, alert, IDLE, listeners)),
            lesser((batch, previous, alert) -> add(batch, previous, alert, IDLE, List.of())),
            lesser(this::addGapInstead)));
    // These are premises, which the alert that follows reads from the entry.
    router.on(CommandBody.KindCase.REVISES, (batch, body) -> {});
    router.on(CommandBody.KindCase.FOLLOWS_MS, (batch, body) -> {});
    router.on(Command.Counted.class, counted::add);
    router.on(Command.Trim.class, (batch, trim) -> records.trimBefore(batch, trim.firstOffset()));
  }

  @Override
  public void load() {
    records.load();
    alerted.load();
    unrevised.load();
  }

  @Override
  public void expire(Batch batch, long horizonMs) {
    counted.expire(batch, horizonMs);
    unrevised.expire(batch, horizonMs);
    sweep(batch, IDLE_SWEEP_ROWS);
  }

  @Override
  public void onEntryWritten() {
    records.publish();
    unrevised.publish();
  }

  public UnrevisedAlerts unrevised() {
    return unrevised;
  }

  public CountedEvents counted() {
    return counted;
  }

  /**
   * The version that raised an alert, even if it has since been replaced or deleted. It is unknown
   * if the alert was raised under a history that the log has lost.
   */
  public Optional<Rule> ruleOf(Command.Alert alert) {
    return catalog.ruleSet().history().rule(alert.rule(), alert.version());
  }

  /** The ends of the key's alerts. It costs one point lookup in the store. */
  public AlertedEnds alertedEnds(String rule, String key) {
    return alerted.of(rule, key);
  }

  /**
   * Whether the log would take the alert now: its version is known and not superseded, its owner
   * knows all sites, its window is not pending, and its match is known to have no alert.
   */
  public boolean isDue(Command.Alert alert, long readPosition) {
    return isDue(
        alert,
        (it, rule) -> sent.contradicts(it, rule, readPosition),
        alertedEnds(alert.rule(), alert.key()));
  }

  private boolean isDue(
      Command.Alert alert, BiPredicate<Command.Alert, Rule> isContradicted, AlertedEnds ends) {
    Rule rule = ruleOf(alert).orElse(null);
    if (rule == null
        || !sites.knowsAllSites(alert.seats())
        || alert.endMs() < alerted.completeFromMs()
        || catalog.ruleSet().isSuperseded(alert)
        || isContradicted.test(withoutRemovedSites(alert), rule)) {
      return false;
    }
    Long near = ends.higher(alert.endMs() - rule.quietMs());
    return near == null || near - alert.endMs() >= rule.quietMs();
  }

  /** No window waits for a site that will never return. */
  private Command.Alert withoutRemovedSites(Command.Alert alert) {
    List<String> present = new ArrayList<>(alert.unheard());
    present.removeIf(site -> gaps.removedMs(site) != Time.MAX_TIME);
    return alert.withUnheard(present);
  }

  /** A way for an alert that has met a bug. Below level 16, every replica skips such an alert. */
  private CommandRouter.Way<Command.Alert> lesser(CommandRouter.Way<Command.Alert> way) {
    return (batch, previous, alert) -> {
      if (catalog.ruleSet().catalog().level().allows(FeatureLevel.V16)) {
        way.apply(batch, previous, alert);
      }
    };
  }

  private void add(
      Batch batch,
      Optional<Command> previous,
      Command.Alert alert,
      Actor acting,
      List<Listener> told) {
    if (alert.revision()
        ? replacesLast(batch, previous, alert)
        : addIfNew(batch, previous, alert)) {
      Command.Alert record = alert.withSeats(Command.Alert.ANY_SEATS).withAction(null);
      if (Shadow.isShadow(alert.rule())) {
        if (isOfLevel12() && !record.unheard().isEmpty()) {
          unrevised.add(batch, records.shadows().records().written(), record);
        }
        // No verdict rests on its evidence.
        catalog.rulebook().noteAlerted(batch, record);
        records.append(batch, record);
      } else {
        publish(batch, record.revision() ? record : acted(batch, record, acting), told);
      }
    }
  }

  /** The match counts as answered, or else its owner would propose it for ever. */
  private void addGapInstead(Batch batch, Optional<Command> previous, Command.Alert alert) {
    AlertedEnds ends = alertedEnds(alert.rule(), alert.key());
    if (alert.revision() ? !replacesLast(batch, previous, alert) : ends.contains(alert.endMs())) {
      return;
    }
    long reachMs = 0;
    if (!alert.revision()) {
      alerted.add(batch, ends, alert.endMs());
      reachMs = catalog.ruleSet().history().of(alert.rule()).reachMs();
    }
    records.append(
        batch,
        new Command.Gap(
            Command.Gap.ALL_SITES,
            alert.endMs() - reachMs,
            alert.endMs() + reachMs,
            alert.raisedAtMs(),
            alert.rule()));
  }

  private static Optional<CommandBody> premise(
      Optional<Command> previous, CommandBody.KindCase kind) {
    return previous.filter(it -> CommandRouter.kindOf(it) == kind).map(ChangeGuard::bodyOf);
  }

  /** Its premise is the offset of the record that it is meant to replace. */
  private boolean replacesLast(Batch batch, Optional<Command> previous, Command.Alert revision) {
    long offset =
        premise(previous, CommandBody.KindCase.REVISES)
            .map(CommandBody::getRevises)
            .orElse(UnrevisedAlerts.ANY_OFFSET);
    return sites.knowsAllSites(revision.seats())
        && unrevised.removeIfRevised(batch, revision, offset);
  }

  /** Its premise is the end of an earlier alert of its key, on which it counts. */
  private boolean addIfNew(Batch batch, Optional<Command> previous, Command.Alert alert) {
    AlertedEnds ends = alertedEnds(alert.rule(), alert.key());
    boolean isInTurn =
        premise(previous, CommandBody.KindCase.FOLLOWS_MS)
            .map(body -> ends.contains(body.getFollowsMs()))
            .orElse(true);
    if (!isInTurn || !isDue(alert, sent::contradictsSinceFence, ends)) {
      return false;
    }
    if (records.written() % ALERTS_PER_SWEEP == 0) {
      sweep(batch, 2 * ALERTS_PER_SWEEP);
    }
    alerted.add(batch, ends, alert.endMs());
    return true;
  }

  private Command.Alert acted(Batch batch, Command.Alert alert, Actor acting) {
    return ruleOf(alert)
        .flatMap(Rule::action)
        .filter(action -> catalog.ruleSet().catalog().level().allows(FeatureLevel.V15))
        .map(action -> alert.withAction(acting.act(batch, records.written(), alert, action)))
        .orElse(alert);
  }

  private void publish(Batch batch, Command.Alert alert, List<Listener> told) {
    if (!alert.unheard().isEmpty()) {
      unrevised.add(batch, records.written(), alert);
    }
    sent.format8().onPublished(records.written(), alert);
    told.forEach(listener -> listener.onPublishing(batch, records.written(), alert));
    catalog.rulebook().noteAlerted(batch, alert);
    records.append(batch, alert);
    // A revision may be as of a beat that only its returning site has closed.
    for (Command.Exhibit exhibit : alert.evidence()) {
      if (!alert.revision() && !alert.unheard().contains(exhibit.event().site())) {
        heard.noteHeard(batch, exhibit.event().site(), topology.beatOf(alert.asOfMs()));
      }
    }
  }

  /**
   * Takes those of a backup's records whose offsets are vacant, and whose matches have no alert.
   */
  public void restore(Batch batch, SavedRecords saved) {
    RecordLog log = records.of(saved.getShadow());
    Map<List<String>, AlertedEnds> changed = new HashMap<>();
    List<AlertPage.Item> items = new ArrayList<>();
    long last = -1;
    for (SavedRecord one :
        saved.getRecordsList().stream()
            .sorted(Comparator.comparingLong(SavedRecord::getOffset))
            .toList()) {
      if (one.getOffset() == last || !log.isVacant(one.getOffset())) {
        continue;
      }
      last = one.getOffset();
      Command.Published record = RecordLog.decode(one);
      if (record instanceof Command.Alert alert && !alert.revision()) {
        AlertedEnds stored = alertedEnds(alert.rule(), alert.key());
        if (stored.contains(alert.endMs())) {
          continue;
        }
        List<String> name = List.of(alert.rule(), alert.key());
        changed.put(name, alerted.add(batch, changed.getOrDefault(name, stored), alert.endMs()));
      }
      items.add(new AlertPage.Item(last, record));
    }
    if (saved.getShadow()) {
      records.shadows().change(batch, (shadows, own) -> shadows.restore(own, items));
    } else {
      records.restore(batch, items);
    }
    if (isOfLevel12()) {
      unrevised.restore(batch, items, this::mayBeRevised);
    }
  }

  private boolean isOfLevel12() {
    return catalog.ruleSet().catalog().level().allows(FeatureLevel.V12);
  }

  /** The sites have the events only of this cluster's alerts, and only of recent ones. */
  private boolean mayBeRevised(Command.Alert restored) {
    return restored.endMs() >= settled.horizonMs()
        && catalog.ruleSet().history().restored().namesakeOf(restored).isEmpty();
  }

  private long longestSettleMs() {
    Message.Catalog latest = catalog.ruleSet().catalog();
    return LongStream.concat(
            latest.streams().stream().mapToLong(Schema::lateMs),
            latest.lanes().stream().mapToLong(LaneSpec::graceMs))
        .reduce(Time.LATEST_MS, Math::max);
  }

  private void sweep(Batch batch, int rows) {
    Map<String, Long> reachMs = new HashMap<>();
    alerted.sweep(
        batch,
        rows,
        // The index is complete for all rules alike, and any may be given a long SETTLE.
        settled.horizonMs()
            - (catalog.ruleSet().catalog().level().allows(FeatureLevel.V13)
                ? longestSettleMs()
                : 0),
        rule ->
            reachMs.computeIfAbsent(rule, name -> catalog.ruleSet().history().of(name).reachMs()));
  }
}
