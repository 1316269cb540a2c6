package dev.insitu.coordinator.log;

import static dev.insitu.coordinator.log.KeyValueStore.Table.STATE;

import dev.insitu.coordinator.alerts.AlertedEnds;
import dev.insitu.coordinator.alerts.AlertedEndsIndex;
import dev.insitu.coordinator.alerts.RecentEvidence;
import dev.insitu.coordinator.alerts.RecordLog;
import dev.insitu.coordinator.catalog.NamedRule;
import dev.insitu.coordinator.catalog.RuleSet;
import dev.insitu.coordinator.catalog.RuleVersion;
import dev.insitu.coordinator.catalog.Rulebook;
import dev.insitu.coordinator.gaps.TimeLeaps;
import dev.insitu.coordinator.log.KeyValueStore.Batch;
import dev.insitu.coordinator.marks.KnownEvents;
import dev.insitu.coordinator.marks.SentMarks;
import dev.insitu.coordinator.pending.PendingRows;
import dev.insitu.coordinator.revision.CountedEvents;
import dev.insitu.coordinator.revision.UnrevisedAlerts;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Rule;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The state of the coordinators' replicated log: the alerts and the rules. It refuses a second
 * alert for a match, so any number of coordinators may propose the same one, any number of times.
 *
 * <p>One thread calls {@link #apply} and {@link #load}. Any thread may call the rest, and none of
 * those calls waits for the writer. To learn of a change, poll.
 *
 * <p>Each command is one atomic write that also says how far the log is applied. So any consistent
 * copy of the store is a snapshot, and taking one need not stop the writer. To add state, add a
 * {@link CommandMap} and a branch in {@link #execute}.
 */
public final class AlertLogStateMachine {
  private static final byte[] POSITION_ROW = Rows.of("position");

  /** The id in a map that holds only the latest command. */
  private static final String LATEST = "";

  /** Alerts pay for the sweep of their index as they come, at two rows each. */
  private static final int ALERTS_PER_SWEEP = 256;

  /** The rows swept with each {@code Settled}, so that an idle log shrinks too. */
  private static final int IDLE_SWEEP_ROWS = 8192;

  /**
   * After a loss, offsets go on from the time in microseconds. No log gains a record in each
   * microsecond, so no lost history can have come that far.
   */
  private static final long OFFSETS_PER_MS = 1000;

  /** No rule is edited more often than this for long. */
  private static final long MS_PER_VERSION = 10_000;

  /**
   * The coordinators may have been stopped and rolled back if no site was heard for so long. A
   * version can't be put, go live and alert, and the coordinators restart, in less.
   */
  private static final long SILENCE_MS = 5_000;

  /** The sites of a new cluster get so long to be heard at all. */
  private static final long FIRST_SILENCE_MS = 60_000;

  /** A match that is this close to expiring may do so before a replay reaches it. */
  private static final long REPLAY_MS = 60_000;

  private final Topology topology;

  private final KeyValueStore store;
  private final RecordLog records;
  private final AlertedEndsIndex alerted;
  private final UnrevisedAlerts unrevised;
  private final CountedEvents counted;
  private final PendingRows pending;
  private final RecentEvidence evidence;
  private final TimeLeaps leaps;
  private final KnownEvents knownEvents;
  private final SentMarks marks;

  private final List<CommandMap<?>> maps = new ArrayList<>();
  private final CommandMap<Command.Found> votes = map("votes", Command.Found.class);
  private final CommandMap<Command.Gap> lastGaps = map("gaps", Command.Gap.class);
  private final CommandMap<Command.Gap> losses = map("losses", Command.Gap.class);

  /** By site, the span of its last gap for lost events, dated when the last of them was saved. */
  private final CommandMap<Command.Gap> lostEvents = map("lost events", Command.Gap.class);

  private final CommandMap<Command.Gap> ruleGaps = map("rule gaps", Command.Gap.class);
  private final CommandMap<Command.Owed> owed = map("owed", Command.Owed.class);
  private final CommandMap<Command.Settled> settled = map("settled", Command.Settled.class);
  private final CommandMap<Command.Checkpoint> checkpoints =
      map("checkpoints", Command.Checkpoint.class);
  private final CommandMap<Command.Heard> heard = map("heard", Command.Heard.class);
  private final CommandMap<Command.Heard> doubted = map("doubted", Command.Heard.class);

  /** The last beat that was heard before the latest silence of all sites. */
  private final CommandMap<Command.Heard> silence = map("silence", Command.Heard.class);

  private final CommandMap<Command.Posted> posted = map("posted", Command.Posted.class);
  private final CommandMap<Command.Secret> secret = map("secret", Command.Secret.class);
  private final CommandMap<Command.Signer> signers = map("signers", Command.Signer.class);
  private final CommandMap<Command.Restored> restored = map("restored", Command.Restored.class);
  private final CommandMap<Command.Register> sites = map("sites", Command.Register.class);
  private final CommandMap<Command.ListSites> listed = map("site list", Command.ListSites.class);
  private final CommandMap<Command.RuleProgress> ruleProgress =
      map("rule progress", Command.RuleProgress.class);

  private Rulebook rulebook;
  private volatile RuleSet ruleSet;
  private volatile long appliedIndex;

  /** How many commands of the next entry the store already has. */
  private long appliedCommands;

  /** Starts from what the store holds. */
  public AlertLogStateMachine(Topology topology, KeyValueStore store) {
    this.topology = topology;

    this.store = store;
    this.records = new RecordLog(store);
    this.alerted = new AlertedEndsIndex(store);
    this.unrevised = new UnrevisedAlerts(store);
    this.counted = new CountedEvents(store);
    this.pending = new PendingRows(store);
    this.evidence = new RecentEvidence(records);
    this.leaps = new TimeLeaps(store);
    this.knownEvents = new KnownEvents(store);
    this.marks = new SentMarks(store);
    load();
  }

  private <C extends Command> CommandMap<C> map(String name, Class<C> type) {
    CommandMap<C> map = new CommandMap<>(name, type);
    maps.add(map);
    return map;
  }

  // Reading.

  public RecordLog records() {
    return records;
  }

  /** The index of the last entry that is wholly applied, or -1. */
  public long appliedIndex() {
    return appliedIndex;
  }

  /** How many records the webhook has accepted. */
  public long posted() {
    Command.Posted last = posted.get(LATEST);
    return last == null ? 0 : last.count();
  }

  /** The offsets below {@link #posted} that the webhook has yet to accept. */
  public List<Long> refusedByWebhook() {
    Command.Posted last = posted.get(LATEST);
    return last == null ? List.of() : last.refused();
  }

  public RuleSet ruleSet() {
    return ruleSet;
  }

  /** The streams and lanes. Its version rises with every change of either. */
  public Message.Catalog catalog() {
    return ruleSet.catalog();
  }

  public boolean isFounded() {
    return catalog().version() > 0;
  }

  /** The rules in force. */
  public List<RuleVersion> rules() {
    return ruleSet.current();
  }

  /** What was last logged of a version that is preparing or in force. */
  public Command.RuleProgress progressOf(RuleVersion version) {
    String name = version.rule().name();
    return Objects.requireNonNullElseGet(
        ruleProgress.get(progressId(name, version.version())),
        () ->
            new Command.RuleProgress(
                name, version.version(), 0, 0, Command.RuleProgress.UNMEASURED));
  }

  /** How far the version of this rule that is in force was last logged to be behind, or 0. */
  public long lagMsOf(String name) {
    NamedRule rule = ruleSet.named().get(name);
    return rule == null || rule.current() == null ? 0 : progressOf(rule.current()).lagMs();
  }

  private static String progressId(String name, int version) {
    return version + "/" + name;
  }

  /** Whether a rule has this name, or once had it. */
  public boolean hasHadRule(String name) {
    return ruleSet.history().of(name).lastVersion() > 0;
  }

  /** Whether a site that has yet to be heard may bring back a rule that this log has lost. */
  public boolean mayHaveLostRules(long nowMs) {
    return heard.values().isEmpty() || leastVersionAt(nowMs) > 1;
  }

  /**
   * The version that raised an alert, even if it has since been replaced or deleted. It is unknown
   * if the alert was raised under a history that the log has lost.
   */
  public Optional<Rule> ruleOf(Command.Alert alert) {
    return ruleSet.history().rule(alert.rule(), alert.version());
  }

  /** The ends of the key's alerts. It costs one point lookup in the store. */
  public AlertedEnds alertedEnds(String rule, String key) {
    return alerted.of(rule, key);
  }

  /**
   * Whether the alert's version is known and not superseded, its window is not pending, and its
   * match has no alert.
   */
  public boolean isDue(Command.Alert alert) {
    return isDue(alert, alertedEnds(alert.rule(), alert.key()));
  }

  private boolean isDue(Command.Alert alert, AlertedEnds ends) {
    Rule rule = ruleOf(alert).orElse(null);
    if (rule == null
        || ruleSet.isSuperseded(alert)
        || evidence.contradicts(withoutRemovedSites(alert), rule.withinMs())
        || marks.contradicts(withoutRemovedSites(alert), rule)) {
      return false;
    }
    Long near = ends.higher(alert.endMs() - rule.quietMs());
    return near == null || near - alert.endMs() >= rule.quietMs();
  }

  /** No window waits for a site that will never return. */
  private Command.Alert withoutRemovedSites(Command.Alert alert) {
    return alert.withUnheard(
        alert.unheard().stream().filter(site -> removedMs(site) == Time.MAX_TIME).toList());
  }

  /** When the site was removed, or {@link Time#MAX_TIME} if the log does not show that. */
  public long removedMs(String site) {
    if (!siteList().isRemoved(site)) {
      return Time.MAX_TIME;
    }
    // A site that had left before the log began has no gap, until the log finds a loss.
    Command.Gap last = lostEvents.get(site);
    return last == null ? Time.MIN_TIME : last.raisedAtMs();
  }

  public KnownEvents knownEvents() {
    return knownEvents;
  }

  public SentMarks marks() {
    return marks;
  }

  public UnrevisedAlerts unrevised() {
    return unrevised;
  }

  public CountedEvents counted() {
    return counted;
  }

  public PendingRows pending() {
    return pending;
  }

  /** The beat up to which the site's events are known to have been evaluated, or put in a gap. */
  public long settledBeat(String site) {
    Command.Settled last = lastSettled();
    return last.laggards().getOrDefault(site, last.beat());
  }

  /** No window that needs the site's unsettled events ends before this instant. */
  public long firstOpenMs(String site) {
    Long beat = lastSettled().firstOpenBeats().get(site);
    return beat == null ? Time.MIN_TIME : topology.timeOf(beat);
  }

  /** The sites, after all the changes that any coordinator's deployment file has told of. */
  public SiteList siteList() {
    Command.ListSites last = listed.get(LATEST);
    return last == null ? SiteList.NONE : last.list();
  }

  /** The history of the site's log that its reports must come from, once it has reported. */
  public Optional<Message.Incarnation> incarnationOf(String site) {
    return Optional.ofNullable(sites.get(site)).map(Command.Register::incarnation);
  }

  /** The last beat that the log knows the site to have reported on. */
  public long heardBeat(String site) {
    Command.Heard last = heard.get(site);
    return last == null
        ? Message.Subscribe.NEVER
        : last.beats().getOrDefault(site, Message.Subscribe.NEVER);
  }

  /** The last instant that the log knows any site to have reported on, or {@link Time#MIN_TIME}. */
  public long lastHeardMs() {
    return heard.values().stream()
        .flatMap(last -> last.beats().values().stream())
        .mapToLong(topology::timeOf)
        .reduce(Time.MIN_TIME, Math::max);
  }

  /** See {@link Command.Heard#DOUBTED}. */
  public boolean doubtsReportsOf(String site) {
    return doubted.get(site) != null;
  }

  /** Where the next owner of a shard starts. */
  public Command.Checkpoint checkpointOf(int shard) {
    return Objects.requireNonNullElseGet(
        checkpoints.get(Integer.toString(shard)),
        () ->
            new Command.Checkpoint(
                Shards.only(shard), Message.Scan.EVERYTHING, Map.of(), List.of()));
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
        && Math.min(last.untilMs(), last.raisedAtMs() - Time.LATEST_MS) >= untilMs;
  }

  /** The same for the gap of one rule at one site. */
  public boolean hasRuleGap(Command.Gap gap) {
    Command.Gap last = ruleGaps.get(ruleGapId(gap));
    return last != null && last.untilMs() >= gap.untilMs();
  }

  private static String ruleGapId(Command.Gap gap) {
    return gap.fromMs() + "/" + gap.site() + "/" + gap.rule();
  }

  /** When the log was last found to have been restored or emptied. */
  public OptionalLong lossFoundMs() {
    Command.Gap last = lastGaps.get(Command.Gap.ALL_SITES);
    return last == null ? OptionalLong.empty() : OptionalLong.of(last.raisedAtMs());
  }

  /** The authority that this coordinator was last logged to sign under, or 0. */
  public long authorityOf(String node) {
    Command.Signer signer = signers.get(node);
    return signer == null ? 0 : signer.authority();
  }

  public Optional<Command.Secret> secret() {
    return Optional.ofNullable(secret.get(LATEST));
  }

  /** The latest generation of the replicated log whose loss has been recorded. */
  public long recordedGeneration() {
    return lastRestored().generation();
  }

  private Command.Restored lastRestored() {
    return Objects.requireNonNullElseGet(restored.get(LATEST), () -> new Command.Restored(-1, 0));
  }

  /** The log's own idea of the time, which is a minute or two behind. */
  public long settledMs() {
    return topology.timeOf(lastSettled().beat());
  }

  /** The instant since which the coordinators have run for so long, leaving out long outages. */
  public long runningSinceMs(long spanMs) {
    return leaps.before(settledMs(), spanMs);
  }

  private Command.Settled lastSettled() {
    return Objects.requireNonNullElseGet(
        settled.get(LATEST), () -> new Command.Settled(topology.beatOf(-Time.KEPT_MS), Map.of()));
  }

  // Writing.

  /** Reads the state anew, after the store's contents were replaced by a snapshot. */
  public void load() {
    maps.forEach(map -> map.load(store));
    records.load();
    alerted.load();
    unrevised.load();
    evidence.load();
    leaps.load();
    knownEvents.load();
    marks.load();
    rulebook = new Rulebook(store);
    votes.values().forEach(rulebook::found);
    ruleSet = rulebook.ruleSet();
    byte[] position = store.get(STATE, POSITION_ROW);
    appliedCommands = position == null ? 0 : Rows.number(position, 1);
    appliedIndex = position == null ? -1 : Rows.number(position, 2);
  }

  /**
   * Takes the next committed entry, and skips whatever of it a snapshot has already brought.
   *
   * <p>A command that fails here would fail on every replica, and again at every replay. So it is
   * left without effect, and its failure is returned. This throws only for what concerns one
   * replica alone: a failed store, a lack of memory, or an entry from a later release.
   */
  public List<RuntimeException> apply(long index, byte[] entry) {
    if (index <= appliedIndex) {
      return List.of();
    }
    List<RuntimeException> failures = new ArrayList<>();
    List<Command> commands = List.of();
    try {
      commands = CommandCodec.decode(entry);
    } catch (RuntimeException malformed) {
      if (CommandCodec.isOfAnotherVersion(entry)) {
        throw malformed;
      }
      failures.add(malformed);
      Batch skip = new Batch();
      skip.put(STATE, POSITION_ROW, Rows.of(index, 0));
      store.write(skip);
    }
    for (int done = (int) appliedCommands + 1; done <= commands.size(); done++) {
      Batch batch = new Batch();
      try {
        execute(batch, commands.get(done - 1));
      } catch (UncheckedIOException storeFailure) {
        throw storeFailure;
      } catch (RuntimeException failure) {
        failures.add(failure);
        // The store has nothing of this command, but the heap may have a part.
        batch = new Batch();
        load();
      }
      batch.put(
          STATE,
          POSITION_ROW,
          done == commands.size() ? Rows.of(index, 0) : Rows.of(appliedIndex, done));
      store.write(batch);
      evidence.expire();
      // Its readers look into the store, so it is published only now.
      if (rulebook.catalog().version() != catalog().version() || !isFounded()) {
        ruleSet = rulebook.ruleSet();
      }
    }
    records.publish();
    unrevised.publish();
    appliedCommands = 0;
    appliedIndex = index;
    return failures;
  }

  private void execute(Batch batch, Command command) {
    if (command instanceof Command.Alert alert) {
      if (knowsAllSites(alert.seats())
          && (alert.revision()
              ? unrevised.removeIfRevised(batch, alert)
              : addIfNew(batch, alert))) {
        publish(batch, alert.withSeats(Command.Alert.ANY_SEATS));
      }
    } else if (command instanceof Command.Counted events) {
      counted.add(batch, events);
    } else if (command instanceof Command.Pending windows) {
      pending.add(batch, windows);
    } else if (command instanceof Command.Gap gap) {
      if (gap.rule().isEmpty()) {
        if (publish(batch, gap)) {
          publishHeld(batch, gap.site(), gap.fromMs(), gap.untilMs(), gap.raisedAtMs());
        }
      } else if (!gap.site().equals(Command.Gap.ALL_SITES)) {
        publishRuleGap(batch, gap);
      } else if (rulebook.abandon(gap)) {
        records.append(batch, gap);
        rulebook.save(batch);
      }
    } else if (command instanceof Command.Owed debt) {
      if (debt.fromMs() < owedFromMs(debt.site())) {
        owed.put(batch, debt.site(), debt);
      }
    } else if (command instanceof Command.Register register) {
      register(batch, register);
    } else if (command instanceof Command.ListSites file) {
      listSites(batch, file);
    } else if (command instanceof Command.Heard witnessed) {
      witnessed.beats().forEach((site, beat) -> noteWitnessed(batch, site, beat));
    } else if (command instanceof Command.Known known) {
      knownEvents.add(batch, known);
    } else if (command instanceof Command.Sent sent) {
      marks.add(batch, sent);
    } else if (command instanceof Command.Checkpoint checkpoint) {
      noteCheckpoint(batch, checkpoint);
    } else if (command instanceof Command.Posted progress) {
      if (progress.count() >= posted()) {
        posted.put(batch, LATEST, progress);
      }
    } else if (command instanceof Command.RuleProgress progress) {
      if (rulebook.isRunning(progress.name(), progress.version())) {
        ruleProgress.put(batch, progressId(progress.name(), progress.version()), progress);
      }
    } else if (command instanceof Command.Trim trim) {
      records.trimBefore(batch, trim.firstOffset());
    } else if (command instanceof Command.Restored restore) {
      noteRestore(batch, restore);
    } else if (command instanceof Command.Witnessed witnessed) {
      noteWitness(batch, witnessed);
    } else if (command instanceof Command.Signer signer) {
      noteSigner(batch, signer);
    } else if (command instanceof Command.Secret first) {
      secret.put(batch, LATEST, secret().orElse(first));
    } else if (command instanceof Command.Settled later) {
      settle(batch, later);
    } else {
      changeRules(batch, command);
    }
  }

  /** A site is sent a signature only with a new version, so a new authority needs one. */
  private void noteSigner(Batch batch, Command.Signer signer) {
    if (signer.authority() != authorityOf(signer.node())
        && signers.values().stream().anyMatch(old -> old.authority() != signer.authority())) {
      changeRules(batch, signer);
    }
    signers.put(batch, signer.node(), signer);
  }

  /** An owner that has yet to learn of a new site has passed over that site's events. */
  private boolean knowsAllSites(int seats) {
    return seats >= siteList().seats().size();
  }

  private void noteCheckpoint(Batch batch, Command.Checkpoint checkpoint) {
    if (knowsAllSites(checkpoint.seats())) {
      Shards.forEach(
          checkpoint.shards(),
          shard -> checkpoints.put(batch, Integer.toString(shard), checkpoint.forShard(shard)));
    }
  }

  /** A log that was not yet founded has lost nothing, or else the sites will show that it has. */
  private void noteRestore(Batch batch, Command.Restored restore) {
    Command.Restored last = lastRestored();
    if (restore.lastIndex() <= last.lastIndex() && restore.generation() <= last.generation()) {
      return;
    }
    // This gap stands for every loss that was found before it was written.
    restored.put(
        batch,
        LATEST,
        new Command.Restored(
            Math.max(restore.lastIndex(), appliedIndex),
            Math.max(restore.generation(), last.generation()),
            restore.atMs()));
    if (isFounded()) {
      publishLoss(batch, unsettledFromMs(), restore.atMs());
    }
  }

  private void noteWitness(Batch batch, Command.Witnessed witnessed) {
    if (records.hasLost(witnessed.offset(), witnessed.checksum())) {
      // The gap must lie beyond this record even if the clock is behind, or it would not mend the
      // loss.
      long leastMs = Math.max(witnessed.offset(), records.written()) / OFFSETS_PER_MS + 1;
      publishLoss(batch, unsettledFromMs(), Math.max(witnessed.atMs(), leastMs));
    }
  }

  /** The earliest end of an alert that may have been raised since all sites were last settled. */
  private long unsettledFromMs() {
    long beat = lastSettled().laggards().values().stream().reduce(lastSettled().beat(), Math::min);
    return Math.max(0, topology.timeOf(beat) - Time.EVALUATED_MS);
  }

  /**
   * Writes a gap past every offset that may have been lost, so that it lies ahead of all readers.
   */
  private void publishLoss(Batch batch, long fromMs, long atMs) {
    Command.Gap gap = new Command.Gap(Command.Gap.ALL_SITES, fromMs, atMs, atMs);
    records.skipTo(batch, atMs * OFFSETS_PER_MS);
    records.append(batch, gap);
    lastGaps.put(batch, gap.site(), gap);
    losses.put(batch, Long.toString(atMs), gap);
    for (String site : siteList().removed()) {
      // The log has forgotten when it left.
      if (lostEvents.get(site) == null) {
        publishLostEvents(batch, site, fromMs + Time.EVALUATED_MS, atMs, atMs);
      }
    }
  }

  private void register(Batch batch, Command.Register register) {
    String site = register.site();
    Message.Incarnation next = register.incarnation();
    if (!incarnationOf(site).map(next::succeeds).orElse(true)) {
      return;
    }
    if (incarnationOf(site).isEmpty()) {
      lossFoundMs().ifPresent(lossMs -> noteForgotten(batch, register, lossMs));
    }
    if (next.followsLoss()) {
      if (records.written() == 0 && incarnationOf(site).isEmpty()) {
        // This log may have been emptied, and can't find that out before the site is admitted.
        records.skipTo(batch, register.atMs() * OFFSETS_PER_MS);
      }
      // What was never settled may be part of an earlier loss, of which the site could not tell.
      long savedFromMs = Math.min(next.lostFromMs(), topology.timeOf(settledBeat(site)));
      publishLostEvents(batch, site, savedFromMs, next.sinceMs(), register.atMs());
      changeRules(batch, register);
    }
    sites.put(batch, site, register);
  }

  /**
   * A site that is new to a log which has gone back in time may have been saving all along. The
   * loss has its own gap, and the replay finds what is young enough, so this gap is for the rest.
   */
  private void noteForgotten(Batch batch, Command.Register register, long lastLossMs) {
    long sinceMs = register.incarnation().sinceMs() - Time.LATEST_MS;
    // Any loss since the site began may be the one that forgot it.
    long fromMs =
        losses.values().stream()
            .mapToLong(Command.Gap::raisedAtMs)
            .filter(lossMs -> lossMs >= sinceMs)
            .reduce(Math.max(lastLossMs, sinceMs), Math::min);
    long atMs = register.atMs();
    if (fromMs < atMs - Time.EVALUATED_MS + REPLAY_MS) {
      publish(batch, new Command.Gap(register.site(), fromMs, atMs - Time.LATEST_MS, atMs));
    }
  }

  /** From now on, verdicts leave a removed site's events out. */
  private void listSites(Batch batch, Command.ListSites file) {
    SiteList later = siteList().merge(file.list());
    // A new log has yet to learn whether it has forgotten those that have left before.
    boolean isNew = siteList().seats().isEmpty() && lossFoundMs().isEmpty();
    List<String> leaving = new ArrayList<>(isNew ? List.of() : later.removed());
    leaving.removeAll(siteList().removed());
    for (String site : leaving) {
      long savedFromMs = Math.min(topology.timeOf(settledBeat(site)), file.atMs());
      publishLostEvents(batch, site, savedFromMs, file.atMs(), file.atMs());
    }
    listed.put(batch, LATEST, new Command.ListSites(later, file.atMs()));
  }

  /** Covers every window that could hold an event which the site saved in this span. */
  private Command.Gap gapForEvents(String site, long savedFromMs, long savedUntilMs, long atMs) {
    return new Command.Gap(
        site,
        Math.max(0, savedFromMs - Time.EVALUATED_MS),
        savedUntilMs + Time.EARLIEST_MS + rulebook.longestWindowMs(),
        atMs);
  }

  /** A version that has come into force may have longer windows, which hold lost events too. */
  private void extendGapsForEvents(Batch batch, long atMs) {
    for (Command.Gap lost : List.copyOf(lostEvents.values())) {
      long untilMs = rulebook.lastEndHolding(lost.site(), lost.raisedAtMs() + Time.EARLIEST_MS);
      if (untilMs > lost.untilMs()) {
        // It ends no wait for the site, which may be away.
        records.append(batch, new Command.Gap(lost.site(), lost.fromMs(), untilMs, atMs));
        lostEvents.put(
            batch,
            lost.site(),
            new Command.Gap(lost.site(), lost.fromMs(), untilMs, lost.raisedAtMs()));
      }
    }
  }

  private void changeRules(Batch batch, Command command) {
    changeRulebook(command);
    if (command instanceof Command.Recover recover
        && !rulebook.lossFoundMs().equals(ruleSet.lossFoundMs())) {
      publishLoss(batch, recover.lostFromMs(), recover.atMs());
      extendGapsForEvents(batch, recover.atMs());
    } else if (command instanceof Command.ActivateRule activate) {
      extendGapsForEvents(batch, activate.fromMs());
    }
    if (rulebook.catalog().version() != catalog().version()) {
      rulebook.save(batch);
      votes.removeIf(batch, vote -> true);
      ruleProgress.removeIf(batch, old -> !rulebook.isRunning(old.name(), old.version()));
    } else if (command instanceof Command.Found vote && !isFounded()) {
      votes.put(batch, vote.voter(), vote);
    } else {
      rulebook.saveHistory(batch);
    }
  }

  private void changeRulebook(Command command) {
    if (command instanceof Command.Found found) {
      rulebook.found(found);
    } else if (command instanceof Command.PutStream put) {
      rulebook.put(put);
    } else if (command instanceof Command.Recover recover) {
      // Until now the log knew of no loss, and another site may bring back more than this one.
      boolean moreMayReturn = lossFoundMs().isEmpty() && siteList().names().size() > 1;
      rulebook.recover(recover, moreMayReturn ? (int) (recover.atMs() / MS_PER_VERSION) : 1);
    } else if (command instanceof Command.PutRule put) {
      rulebook.put(put, leastVersionAt(put.atMs()));
    } else if (command instanceof Command.ActivateRule activate) {
      rulebook.activate(activate);
    } else if (command instanceof Command.RefuseRule refuse) {
      rulebook.refuse(refuse);
    } else if (command instanceof Command.DeleteRule delete) {
      rulebook.delete(delete);
    } else if (command instanceof Command.Refilter change) {
      rulebook.refilter(change);
    } else if (command instanceof Command.Register) {
      rulebook.reopenLanes();
    } else if (command instanceof Command.Signer) {
      rulebook.publishAgain();
    } else if (command instanceof Command.Settled later) {
      rulebook.expire(topology.timeOf(later.beat()));
    }
  }

  /**
   * A site that has not been heard since a loss may bring back versions whose alerts were
   * published. Until then, new versions are numbered by the time, as offsets are, to leave those
   * their numbers. All that the log sees of a rollback in place is a silence, so that counts too.
   */
  private int leastVersionAt(long atMs) {
    long lossBeat = lossFoundMs().stream().map(topology::beatOf).findAny().orElse(Long.MIN_VALUE);
    Command.Heard last = silence.get(LATEST);
    long silentBeat = last == null ? Long.MIN_VALUE : last.beats().getOrDefault(LATEST, lossBeat);
    boolean someUnheard =
        siteList().names().stream()
            .mapToLong(this::heardBeat)
            .anyMatch(beat -> beat < lossBeat || beat <= silentBeat);
    return someUnheard || isSilentAt(atMs) ? (int) (atMs / MS_PER_VERSION) : 1;
  }

  /** Whether the log has heard no site for a while before this instant. */
  private boolean isSilentAt(long atMs) {
    Command.ListSites sites = listed.get(LATEST);
    return sites != null
        && (heard.values().isEmpty()
            ? atMs - sites.atMs() > FIRST_SILENCE_MS
            : atMs - lastHeardMs() > SILENCE_MS);
  }

  private void settle(Batch batch, Command.Settled later) {
    Command.Settled before = lastSettled();
    if (later.beat() <= before.beat()) {
      return;
    }
    // A site may have left since this was proposed, so it must be absent from two in a row.
    Set<String> lagging = new HashSet<>(before.laggards().keySet());
    lagging.addAll(later.laggards().keySet());
    knownEvents.retainSites(batch, lagging);
    leaps.note(batch, topology.timeOf(before.beat()), topology.timeOf(later.beat()));
    settled.put(batch, LATEST, later);
    // A site that is only held back by a lagging rule moves on, and owes nothing for an absence.
    owed.removeIf(
        batch,
        debt ->
            settledBeat(debt.site()) > before.laggards().getOrDefault(debt.site(), before.beat()));
    publishHeldOfExpiring(batch, topology.timeOf(later.beat()));
    changeRules(batch, later);
    counted.expire(batch, horizonMs());
    unrevised.expire(batch, horizonMs());
    marks.expire(batch, horizonMs() - longestHeldWindowMs());
    ruleGaps.removeIf(batch, gap -> gap.untilMs() < horizonMs());
    sweep(batch, IDLE_SWEEP_ROWS);
  }

  /** No coordinator evaluates a window that ends before this instant. */
  private long horizonMs() {
    return settledMs() - Time.KEPT_MS;
  }

  /** Among the rules that still answer for some window, the retired ones included. */
  private long longestHeldWindowMs() {
    return ruleSet.held().all().stream().mapToLong(it -> it.rule().withinMs()).max().orElse(0);
  }

  private void sweep(Batch batch, int rows) {
    Map<String, Long> reachMs = new HashMap<>();
    alerted.sweep(
        batch,
        rows,
        horizonMs(),
        rule -> reachMs.computeIfAbsent(rule, name -> ruleSet.history().of(name).reachMs()));
  }

  private boolean addIfNew(Batch batch, Command.Alert alert) {
    AlertedEnds ends = alertedEnds(alert.rule(), alert.key());
    if (alert.endMs() < alerted.completeFromMs() || !isDue(alert, ends)) {
      return false;
    }
    if (records.written() % ALERTS_PER_SWEEP == 0) {
      sweep(batch, 2 * ALERTS_PER_SWEEP);
    }
    alerted.add(batch, ends, alert.endMs());
    return true;
  }

  private void publish(Batch batch, Command.Alert alert) {
    if (!alert.unheard().isEmpty()) {
      unrevised.add(batch, records.written(), alert);
    }
    evidence.add(records.written(), alert);
    rulebook.noteAlerted(batch, alert);
    records.append(batch, alert);
    // A revision may be as of a beat that only its returning site has closed.
    for (Command.Exhibit exhibit : alert.evidence()) {
      if (!alert.revision() && !alert.unheard().contains(exhibit.event().site())) {
        noteHeard(batch, exhibit.event().site(), topology.beatOf(alert.asOfMs()));
      }
    }
  }

  private void noteWitnessed(Batch batch, String site, long beat) {
    if (beat == Command.Heard.DOUBTED) {
      doubted.put(batch, site, new Command.Heard(Map.of(site, beat)));
    } else {
      doubted.remove(batch, site);
      noteHeard(batch, site, beat);
    }
  }

  private void noteHeard(Batch batch, String site, long beat) {
    if (beat > heardBeat(site) && !doubtsReportsOf(site)) {
      if (heardBeat(site) < beat - topology.beatOf(SILENCE_MS)
          && isSilentAt(topology.timeOf(beat))) {
        long lastBeat = Math.max(Message.Subscribe.NEVER, topology.beatOf(lastHeardMs()));
        silence.put(batch, LATEST, new Command.Heard(Map.of(LATEST, lastBeat)));
      }
      heard.put(batch, site, new Command.Heard(Map.of(site, beat)));
    }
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
    rulebook
        .heldBack(new Command.Gap(site, fromMs, untilMs, atMs), Time.MAX_TIME)
        .forEach(gap -> publishRuleGap(batch, gap));
  }

  /** The same for the versions that are about to be dropped, before the site's gap is written. */
  private void publishHeldOfExpiring(Batch batch, long nowMs) {
    owed.values().stream()
        .map(debt -> new Command.Gap(debt.site(), debt.fromMs(), Time.MAX_TIME, nowMs))
        .flatMap(ofSite -> rulebook.heldBack(ofSite, nowMs - Time.KEPT_MS - 1).stream())
        .forEach(gap -> publishRuleGap(batch, gap));
  }

  /** A site's loss or removal ends the wait for it, and its gap tells only of its own events. */
  private void publishLostEvents(
      Batch batch, String site, long savedFromMs, long savedUntilMs, long atMs) {
    Command.Gap gap = gapForEvents(site, savedFromMs, savedUntilMs, atMs);
    lostEvents.put(batch, site, new Command.Gap(site, gap.fromMs(), gap.untilMs(), savedUntilMs));
    long owedMs = owedFromMs(site);
    if (publish(batch, gap) && owedMs < atMs - Time.EVALUATED_MS) {
      publishHeld(batch, gap.site(), owedMs, atMs - Time.LATEST_MS, atMs);
    }
  }

  /** Returns whether it is new. */
  private boolean publish(Batch batch, Command.Gap gap) {
    if (hasGap(gap.site(), gap.fromMs(), gap.untilMs())) {
      return false;
    }
    records.append(batch, gap);
    lastGaps.put(batch, gap.site(), gap);
    long owedMs = owedFromMs(gap.site());
    if (owedMs >= gap.fromMs() && owedMs < gap.untilMs()) {
      owed.put(batch, gap.site(), new Command.Owed(gap.site(), gap.untilMs()));
    }
    return true;
  }
}
