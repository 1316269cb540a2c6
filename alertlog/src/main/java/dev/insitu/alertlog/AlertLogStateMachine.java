package dev.insitu.alertlog;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.catalog.CatalogState;
import dev.insitu.alertlog.catalog.RuleHistory;
import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.alertlog.change.ChangeHandler;
import dev.insitu.alertlog.change.ConnectorRows;
import dev.insitu.alertlog.change.TokenFacts;
import dev.insitu.alertlog.handlers.AlertHandler;
import dev.insitu.alertlog.handlers.CatalogHandler;
import dev.insitu.alertlog.handlers.CheckpointHandler;
import dev.insitu.alertlog.handlers.SettleHandler;
import dev.insitu.alertlog.handlers.SiteHandler;
import dev.insitu.alertlog.handlers.WebhookHandler;
import dev.insitu.alertlog.list.ActionTallies;
import dev.insitu.alertlog.list.Actions;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.owed.CountedEvents;
import dev.insitu.alertlog.owed.GapHandler;
import dev.insitu.alertlog.owed.LossHandler;
import dev.insitu.alertlog.owed.PendingRows;
import dev.insitu.alertlog.owed.UnrevisedAlerts;
import dev.insitu.alertlog.records.AlertedEnds;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.alertlog.sites.HeardHandler;
import dev.insitu.alertlog.sites.SettledBeats;
import dev.insitu.alertlog.sites.SiteTable;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.UnknownFormatException;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.protocol.proto.Namesake;
import dev.insitu.rules.Action;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Severity;
import dev.insitu.rules.Shadow;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The state of the coordinators' replicated log. Each kind of state has a {@link StateHandler},
 * which also explains the methods that read it here. To add state, add a handler to the
 * constructor, or {@link #extend} it from another module.
 *
 * <p>One thread calls {@link #apply} and {@link #load}. Any thread may call the rest, and none of
 * those calls waits for the writer. To learn of a change, poll.
 *
 * <p>Each command is one atomic write that also says how far the log is applied. So any consistent
 * copy of the store is a snapshot, and taking one need not stop the writer.
 */
public final class AlertLogStateMachine {
  /** What the handlers of other modules build on. */
  public record Parts(
      KeyValueStore store,
      StateMaps maps,
      RecordLog records,
      CatalogState catalog,
      AlertHandler alerts,
      CatalogHandler rules,
      GapHandler gaps) {}

  private static final byte[] POSITION_ROW = Rows.of("position");

  private final KeyValueStore store;
  private final StateMaps maps = new StateMaps();
  private final CommandRouter router = new CommandRouter();
  private final List<StateHandler> handlers = new ArrayList<>();

  private final RecordLog records;
  private final CatalogState catalog;
  private final SiteTable sites;
  private final SettledBeats settled;
  private final HeardHandler heard;
  private final GapHandler gaps;
  private final LossHandler losses;
  private final CatalogHandler rules;
  private final ListHandler lists;
  private final Actions actions;
  private final PendingRows pending;
  private final SentLog sent;
  private final AlertHandler alerts;
  private final CheckpointHandler checkpoints;
  private final WebhookHandler webhook;
  private final AuditTrail audit;
  private final TokenFacts tokens;
  private final ConnectorRows connectors;
  private final ChangeHandler changes;

  private volatile long appliedIndex;

  /** How many commands of the next entry the store already has. */
  private long appliedCommands;

  /** Starts from what the store holds. */
  public AlertLogStateMachine(Topology topology, KeyValueStore store) {
    this.store = store;
    records = new RecordLog(store);
    add(records.shadows());
    catalog = new CatalogState(store);
    sites = new SiteTable(maps);
    settled = new SettledBeats(topology, store, maps, () -> catalog.ruleSet().catalog().streams());
    heard = add(new HeardHandler(topology, maps, sites));
    gaps = add(new GapHandler(maps, records, catalog, sites, settled));
    losses = add(new LossHandler(maps, records, catalog, settled, gaps, this::appliedIndex));
    pending = add(new PendingRows(store));
    sent = new SentLog(store, maps, records, catalog, settled, this::appliedIndex);
    alerts =
        add(
            new AlertHandler(
                topology, store, records, catalog, sites, settled, heard, gaps, sent, this::act));
    rules = add(new CatalogHandler(maps, catalog, sites, heard, gaps));
    // It loads after the catalog, whose level it reads.
    add(sent);
    add(sent.rejections);
    lists = add(new ListHandler(store, maps, catalog, rules, sites));
    actions = new Actions(store, maps, lists, RecoveryGate.forActions(this));
    checkpoints = add(new CheckpointHandler(maps, sites));
    webhook = add(new WebhookHandler(maps));
    audit = add(new AuditTrail(store));
    tokens = add(new TokenFacts(maps));
    connectors = add(new ConnectorRows(maps));
    changes = add(new ChangeHandler(store, router));
    add(new SiteHandler(topology, records, sites, settled, gaps, rules));
    add(new SettleHandler(settled, sent.format8(), gaps, rules, handlers));
    load();
  }

  private <H extends StateHandler> H add(H handler) {
    handlers.add(handler);
    handler.register(router);
    return handler;
  }

  private ActionOutcome act(Batch batch, long offset, Command.Alert alert, Action action) {
    return actions.act(batch, offset, alert, action);
  }

  /** Adds a handler and loads its state. Every replica must add the same, before it applies. */
  public <H extends StateHandler> H extend(Function<Parts, H> maker) {
    H handler = add(maker.apply(new Parts(store, maps, records, catalog, alerts, rules, gaps)));
    maps.load(store);
    handler.load();
    return handler;
  }

  /** The handler of this class that {@link #extend} has added. */
  public <H extends StateHandler> H extension(Class<H> kind) {
    return handlers.stream()
        .filter(kind::isInstance)
        .map(kind::cast)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("this log has no " + kind.getSimpleName()));
  }

  // Writing.

  /** Reads the state anew, after the store's contents were replaced by a snapshot. */
  public void load() {
    maps.load(store);
    handlers.forEach(StateHandler::load);
    byte[] position = store.get(STATE, POSITION_ROW);
    appliedCommands = position == null ? 0 : Rows.number(position, 1);
    appliedIndex = position == null ? -1 : Rows.number(position, 2);
  }

  /**
   * Takes the next committed entry, and skips whatever of it a snapshot has already brought.
   *
   * <p>A command that fails here would fail on every replica, and again at every replay. So it is
   * applied in a lesser way if it has one, as an alert does, and else left without effect. Its
   * failures are returned. This throws only for what concerns one replica alone: a failed store, a
   * lack of memory, or a command that this build does not know.
   */
  public List<RuntimeException> apply(long index, byte[] entry) {
    if (index <= appliedIndex) {
      return List.of();
    }
    List<RuntimeException> failures = new ArrayList<>();
    List<Command> commands = List.of();
    try {
      commands = CommandCodec.decode(entry);
    } catch (UnknownFormatException unknown) {
      throw unknown;
    } catch (RuntimeException malformed) {
      failures.add(malformed);
      Batch skip = new Batch();
      skip.put(STATE, POSITION_ROW, Rows.of(index, 0));
      store.write(skip);
    }
    for (int done = (int) appliedCommands + 1; done <= commands.size(); done++) {
      Optional<Command> previous =
          done == 1 ? Optional.empty() : Optional.of(commands.get(done - 2));
      Batch batch = writesOf(previous, commands.get(done - 1), failures);
      batch.put(
          STATE,
          POSITION_ROW,
          done == commands.size() ? Rows.of(index, 0) : Rows.of(appliedIndex, done));
      store.write(batch);
      handlers.forEach(StateHandler::onCommandWritten);
    }
    handlers.forEach(StateHandler::onEntryWritten);
    appliedCommands = 0;
    appliedIndex = index;
    return failures;
  }

  /** Tries the ways to apply a command, until one does not throw. */
  private Batch writesOf(
      Optional<Command> previous, Command command, List<RuntimeException> failures) {
    for (CommandRouter.Way<Command> way : router.waysOf(command)) {
      Batch batch = new Batch();
      try {
        way.apply(batch, previous, command);
        return batch;
      } catch (UncheckedIOException | UnknownFormatException ownFailure) {
        throw ownFailure;
      } catch (RuntimeException failure) {
        failures.add(failure);
        // The store has nothing of this command, but the heap may have a part.
        load();
      }
    }
    return new Batch();
  }

  /** The index of the last entry that is wholly applied, or -1. */
  public long appliedIndex() {
    return appliedIndex;
  }

  // Records.

  public RecordLog records() {
    return records;
  }

  public Optional<Rule> ruleOf(Command.Alert alert) {
    return alerts.ruleOf(alert);
  }

  /** The same for a record, which may have come from another cluster's backup. */
  public Optional<Rule> ruleOf(long offset, Command.Alert alert) {
    return namesakeOf(offset, alert)
        .map(it -> RuleHistory.parse(it.getRule()))
        .or(() -> ruleOf(alert));
  }

  public Command.Alert asRaised(Command.Alert alert) {
    return rules.widths().asRaised(alert, catalog().streams());
  }

  /** That of the same version. */
  public Optional<Severity> severityOf(long offset, Command.Alert alert) {
    return ruleSet().history().severityOf(alert, isRestored(offset, alert));
  }

  private Optional<Namesake> namesakeOf(long offset, Command.Alert alert) {
    return isRestored(offset, alert)
        ? ruleSet().history().restored().namesakeOf(alert)
        : Optional.empty();
  }

  private boolean isRestored(long offset, Command.Alert alert) {
    return records.of(Shadow.isShadow(alert.rule())).isRestored(offset);
  }

  public AlertedEnds alertedEnds(String rule, String key) {
    return alerts.alertedEnds(rule, key);
  }

  public boolean isDue(Command.Alert alert, long readPosition) {
    return alerts.isDue(alert, readPosition);
  }

  public UnrevisedAlerts unrevised() {
    return alerts.unrevised();
  }

  public CountedEvents counted() {
    return alerts.counted();
  }

  public Command.Posted postedTo(String name) {
    return webhook.postedTo(name);
  }

  public boolean knowsWebhook(String name) {
    return webhook.knows(name);
  }

  public AuditTrail audit() {
    return audit;
  }

  public ChangeHandler changes() {
    return changes;
  }

  public TokenFacts tokens() {
    return tokens;
  }

  public ConnectorRows connectors() {
    return connectors;
  }

  // Streams and rules.

  public RuleSet ruleSet() {
    return catalog.ruleSet();
  }

  public boolean isFounded() {
    return catalog.isFounded();
  }

  /** The streams and lanes. Its version rises with every change of either. */
  public Message.Catalog catalog() {
    return ruleSet().catalog();
  }

  /** The rules in force. */
  public List<RuleVersion> rules() {
    return ruleSet().current();
  }

  /** Whether a rule has this name, or once had it. */
  public boolean hasHadRule(String name) {
    return ruleSet().history().of(name).lastVersion() > 0;
  }

  public Command.RuleProgress progressOf(RuleVersion version) {
    return rules.progressOf(version);
  }

  public long lagMsOf(String name) {
    return rules.lagMsOf(name);
  }

  public boolean mayHaveLostRules(long nowMs) {
    return rules.mayHaveLostRules(nowMs);
  }

  public OptionalLong awaitsSiteSinceMs() {
    return rules.awaitsSiteSinceMs();
  }

  public long authorityOf(String node) {
    return rules.authorityOf(node);
  }

  public ListHandler lists() {
    return lists;
  }

  public ActionTallies actionTallies() {
    return actions.tallies();
  }

  // Sites.

  public SiteList siteList() {
    return sites.siteList();
  }

  public Optional<Message.Incarnation> incarnationOf(String site) {
    return sites.incarnationOf(site);
  }

  public long heardBeat(String site) {
    return heard.heardBeat(site);
  }

  public long lastHeardMs() {
    return heard.lastHeardMs();
  }

  public long longAbsenceEndMs() {
    return heard.longAbsenceEndMs();
  }

  public boolean doubtsReportsOf(String site) {
    return heard.doubtsReportsOf(site);
  }

  public SentLog sent() {
    return sent;
  }

  public PendingRows pending() {
    return pending;
  }

  // Progress.

  public Command.Checkpoint checkpointOf(int shard) {
    return checkpoints.checkpointOf(shard);
  }

  public long settledBeat(String site) {
    return settled.settledBeat(site);
  }

  public long settledBeatOfAll() {
    return settled.settledBeatOfAll();
  }

  public long firstOpenMs(String site) {
    return settled.firstOpenMs(site);
  }

  public long begunMs(String site) {
    return sites.begunMs(site);
  }

  public long settledMs() {
    return settled.settledMs();
  }

  public long runningSinceMs(long spanMs) {
    return settled.runningSinceMs(spanMs);
  }

  // Gaps and losses.

  public long removedMs(String site) {
    return gaps.removedMs(site);
  }

  public long lostUntilMs(String site) {
    return gaps.lostUntilMs(site);
  }

  public boolean datesAhead(String site) {
    return gaps.datesAhead(site);
  }

  public long datedUntilMs(String site, long savedUntilMs) {
    return gaps.datedUntilMs(site, savedUntilMs);
  }

  public long owedFromMs(String site) {
    return gaps.owedFromMs(site);
  }

  public boolean hasGap(String site, long fromMs, long untilMs) {
    return gaps.hasGap(site, fromMs, untilMs);
  }

  public boolean hasRuleGap(Command.Gap gap) {
    return gaps.hasRuleGap(gap);
  }

  public boolean hasEndOfRuleGap(Command.Gap gap) {
    return gaps.hasEndOfRuleGap(gap);
  }

  public OptionalLong lossFoundMs() {
    return gaps.lossFoundMs();
  }

  public OptionalLong uncheckedReboot() {
    return losses.uncheckedReboot();
  }

  OptionalLong uncheckedRebootMs() {
    return losses.uncheckedRebootMs();
  }

  public Optional<Command.Secret> secret() {
    return losses.secret();
  }

  public long recordedGeneration() {
    return losses.recordedGeneration();
  }
}
