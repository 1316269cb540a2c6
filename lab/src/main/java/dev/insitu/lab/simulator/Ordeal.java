package dev.insitu.lab.simulator;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.History;
import dev.insitu.lab.traffic.RandomJoins;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.site.Site;
import dev.insitu.site.WorkLimits;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a small simulated cluster through random rules, traffic and faults, held against every
 * promise. The seed decides everything, so a failure replays exactly.
 */
public final class Ordeal {
  /** From this seed on, rules also have expressions, compound goals, PERMUTE and linked steps. */
  public static final long FIRST_EXTENDED_SEED = 1_000_000_000;

  /**
   * From this seed on, the sites work in very small pieces and keep changing their strategies. Only
   * the odd ones have the whole language.
   */
  public static final long FIRST_CRAMPED_SEED = 100_000_000_000L;

  /**
   * From this seed on, the limits are the usual ones again, and each run has full sites, wide
   * events or both. Half of the runs also break single links.
   */
  public static final long FIRST_FULL_SEED = 200_000_000_000L;

  /**
   * From this seed on, the coordinators work in very small pieces, and most have hardly any heap
   * for keys. So do the sites in one run of four.
   */
  public static final long FIRST_CRAMPED_COORDINATOR_SEED = 300_000_000_000L;

  /**
   * From this seed on, the limits are the usual ones, and rules have lists that keep changing,
   * CASE, COALESCE and LENGTH.
   */
  public static final long FIRST_LIST_SEED = 900_000_000_000L;

  /** From this seed on, most rules are patterns on two streams. Only the odd ones have lists. */
  public static final long FIRST_JOIN_SEED = 950_000_000_000L;

  /** From this seed on, they also have windows of hours or days, and most runs last for hours. */
  public static final long FIRST_LONG_SEED = 960_000_000_000L;

  /**
   * From this seed on, most rules have SETTLE. One run in four has long windows, and one in four
   * tiny limits.
   */
  public static final long FIRST_SETTLE_SEED = 970_000_000_000L;

  /**
   * From this seed on, scans come in small parts, so loads are long. All coordinators are down for
   * a while, and then takeovers follow each other faster than loads end. One run in four has long
   * windows, and one in four SETTLE.
   */
  public static final long FIRST_TAKEOVER_SEED = 980_000_000_000L;

  /**
   * From this seed on, appends to the alert log keep failing, and a costly key has many hits. One
   * run in two has SETTLE.
   */
  public static final long FIRST_LOST_PROPOSAL_SEED = 990_000_000_000L;

  /**
   * From this seed on, each run has {@link MixedKeys}, new columns and edits of rules, and most
   * have {@link Losses}. One in two has SETTLE, one in two loses proposals, and one in sixteen
   * lasts for over an hour.
   */
  public static final long FIRST_MIXED_SEED = 2_000_000_000_000L;

  /** Added to any seed above, it gives the same rules and traffic with {@link StandbyFaults}. */
  public static final long WITH_STANDBY_FAULTS = 10_000_000_000_000L;

  /** Added to one, it gives the same run with no standby, so that every takeover is cold. */
  public static final long WITHOUT_STANDBY = 2 * WITH_STANDBY_FAULTS;

  /** Added to any of those, it gives the same run with {@link Slowdowns}. */
  public static final long WITH_SLOW_SITES = 10 * WITH_STANDBY_FAULTS;

  /** Added to any of those, it gives the same run with {@link Bars}. */
  public static final long WITH_ACTIONS = 10 * WITH_SLOW_SITES;

  /**
   * Added to any seed from {@link #FIRST_LIST_SEED} on, it gives rules with lookups and with HAVING
   * on two streams, and tables that keep changing.
   */
  public static final long WITH_TABLES = 2 * WITH_ACTIONS;

  /** Added to any of those, it cuts the allowances as for 400 sites. */
  public static final long WITH_SMALL_ALLOWANCES = 10 * WITH_ACTIONS;

  /** Added to any of those, it gives the same run with {@link FilterChanges}. */
  public static final long WITH_FILTER_CHANGES = 10 * WITH_SMALL_ALLOWANCES;

  /** Added to a mixed seed, it has the alert log restored without changes of lists and tables. */
  public static final long WITH_LOST_LISTS = 10 * WITH_FILTER_CHANGES;

  /** From this seed up to twice as far, half of the faults break single links. */
  public static final long FIRST_BROKEN_LINK_SEED = 40_000_000_000L;

  /**
   * From this seed on, the runs are mixed too, and their events pass through a {@link Mediation}.
   */
  public static final long FIRST_REPEAT_SEED = 3_000_000_000_000L;

  /**
   * From this seed on, the runs have repeats too, and last for hours. Their streams have latenesses
   * of their own, which change in one run of three.
   */
  public static final long FIRST_LATE_SEED = 4_000_000_000_000L;

  /**
   * From this seed on, the latenesses change in each run, while sites are cut off for hours. Most
   * of that time passes in {@link Standstills}.
   */
  public static final long FIRST_CHANGED_LATENESS_SEED = 5_000_000_000_000L;

  /** The calm at the end, in which all must recover. */
  private static final long CALM_MS = 75_000;

  /** The further calm for a whole load in small parts. */
  private static final long LAST_LOAD_MS = 150_000;

  private static final int PENDING_PAGE = 10;

  /** The fingerprint covers every record of the alert log and every byte count. */
  public record Result(Checker.Verdict verdict, long fingerprint) {}

  private final SplittableRandom random;
  private final Consumer<String> diary;
  private final boolean hasDiary;
  private final boolean apart;
  private final boolean breaksLinks;
  private final boolean repeatsTakeovers;
  private final boolean losesProposals;
  private final boolean isMixed;
  private final @Nullable SplittableRandom forStandby;
  private final @Nullable SplittableRandom forSlowdowns;
  private final @Nullable LateStreams changedDuringCuts;
  private final long spanMs;
  private final Workload workload;
  private final ExtremeKeys extremeKeys;
  private final RuleEdits ruleEdits;
  private final KeyFloods keyFloods;
  private final @Nullable WideEvents wideEvents;
  private final @Nullable FullSites fullSites;
  private final World world;
  private final LaggingRules laggingRules;
  private final StreamChanges streamChanges;
  private final ListChanges listChanges;
  private final @Nullable Bars bars;
  private final @Nullable FilterChanges filterChanges;
  private final History history;
  private final Senders senders;
  private final @Nullable MembershipChanges membershipChanges;
  private final @Nullable LostLists lostLists;

  private long offsetMs;

  private long fingerprint;
  private Map<ActionOutcome.Result, Integer> actions = Map.of();

  /**
   * With {@code apart}, no fault begins within seconds of another beginning or ending. The diary,
   * if there is one, is told of every fault, message and record.
   */
  public Ordeal(long namedSeed, boolean apart, @Nullable Consumer<String> diary) {
    long wholeSeed = namedSeed % WITH_SMALL_ALLOWANCES;
    long givenSeed = wholeSeed % WITH_ACTIONS;
    long fullSeed = givenSeed % WITH_SLOW_SITES;
    this.forSlowdowns = givenSeed >= WITH_SLOW_SITES ? new SplittableRandom(givenSeed) : null;
    long seed = fullSeed % WITH_STANDBY_FAULTS;
    this.forStandby =
        fullSeed - seed == WITH_STANDBY_FAULTS ? new SplittableRandom(fullSeed) : null;
    this.apart = apart;
    SplittableRandom forRange = new SplittableRandom(53 * seed + 37);
    boolean isFullRange = seed >= FIRST_FULL_SEED && seed < FIRST_CRAMPED_COORDINATOR_SEED;
    boolean isWide = isFullRange && forRange.nextInt(3) > 0;
    boolean isFull = isFullRange && (!isWide || forRange.nextBoolean());
    this.breaksLinks = seed / FIRST_BROKEN_LINK_SEED == 1 || isFullRange && forRange.nextBoolean();
    this.isMixed = seed >= FIRST_MIXED_SEED;
    boolean isCostly = seed >= FIRST_LOST_PROPOSAL_SEED;
    this.losesProposals = isMixed ? seed % 4 >= 2 : isCostly;
    this.repeatsTakeovers = seed >= FIRST_TAKEOVER_SEED && !isCostly;
    boolean settles =
        isCostly ? seed % 2 == 1 : repeatsTakeovers ? seed % 8 >= 6 : seed >= FIRST_SETTLE_SEED;
    boolean isLong =
        seed >= FIRST_SETTLE_SEED
            ? seed % 8 < 2 && (isMixed || !isCostly)
            : seed >= FIRST_LONG_SEED;
    this.hasDiary = diary != null;
    this.random = new SplittableRandom(seed);
    this.diary = diary == null ? line -> {} : line -> diary.accept(nowMs() + " " + line);
    boolean hasLongCuts = seed >= FIRST_CHANGED_LATENESS_SEED;
    LateStreams late =
        seed >= FIRST_LATE_SEED
            ? new LateStreams(
                new SplittableRandom(61 * seed + 43), hasLongCuts || seed % 3 == 0, hasLongCuts)
            : null;
    this.changedDuringCuts = hasLongCuts ? late : null;
    this.spanMs =
        late != null
            ? late.spanMs
            : isMixed
                ? drawMixedSpanMs(random, seed)
                : repeatsTakeovers ? random.nextLong(150_000, 240_000) : drawSpanMs(random, isLong);
    List<String> sites = IntStream.range(0, random.nextInt(2, 9)).mapToObj(i -> "s" + i).toList();
    boolean isUsual = seed >= FIRST_LIST_SEED;
    boolean withLists = isUsual && (seed < FIRST_JOIN_SEED || seed % 2 == 1);
    boolean extended =
        isUsual || (seed >= FIRST_CRAMPED_SEED ? seed % 2 == 1 : seed >= FIRST_EXTENDED_SEED);
    this.workload =
        new Workload(
            random.split(),
            sites,
            spanMs,
            extended,
            withLists,
            isUsual && wholeSeed / WITH_TABLES == 1,
            seed >= FIRST_JOIN_SEED,
            isLong,
            settles,
            late);
    Plan plan =
        random.nextInt(5) > 0 ? Plan.ADAPTIVE : random.nextBoolean() ? Plan.EVEN : Plan.CENTRAL;
    Topology plain =
        World.topology(
            sites, List.of(3, 3, 3, 6, 8).get(random.nextInt(5)), Topology.DEFAULT_BEAT_MS);
    int spareShares =
        namedSeed % WITH_FILTER_CHANGES >= WITH_SMALL_ALLOWANCES ? 400 - sites.size() : 0;
    Topology topology =
        new Topology(
            plain.sites(), plain.teams(), plain.beatMs(), Roster.of(plain.sites(), spareShares));
    this.extremeKeys =
        new ExtremeKeys(
            new SplittableRandom(31 * seed + 17), sites, spanMs, extended, losesProposals);
    this.ruleEdits =
        new RuleEdits(new SplittableRandom(37 * seed + 19), sites, workload, extended, isMixed);
    this.keyFloods = new KeyFloods(new SplittableRandom(43 * seed + 29), sites, spanMs, extended);
    this.wideEvents = isWide ? new WideEvents(forRange.split(), sites, spanMs, extended) : null;
    this.bars =
        wholeSeed % WITH_TABLES >= WITH_ACTIONS
            ? new Bars(new SplittableRandom(wholeSeed), spanMs)
            : null;
    Script script =
        workload.script(
            keyFloods.rules()
                + extremeKeys.rules()
                + ruleEdits.rules()
                + (isMixed ? MixedKeys.RULES : "")
                + (wideEvents == null ? "" : wideEvents.rules()));
    this.world =
        new World(
            topology,
            bars == null ? script : bars.withActions(script),
            plan,
            true,
            random.nextLong());
    this.streamChanges =
        new StreamChanges(
            world, new SplittableRandom(~seed), seed >= FIRST_REPEAT_SEED, late, this.diary);
    this.listChanges = new ListChanges(world, new SplittableRandom(59 * seed + 41), this.diary);
    // They draw on numbers of their own, so that they change no seed's rules, traffic or faults.
    SplittableRandom forMembers = new SplittableRandom(Long.reverse(seed));
    this.membershipChanges =
        forMembers.nextInt(4) == 0 && !isMixed
            ? new MembershipChanges(world, forMembers, this.diary)
            : null;
    this.filterChanges =
        namedSeed % WITH_LOST_LISTS >= WITH_FILTER_CHANGES
            ? new FilterChanges(world, new SplittableRandom(namedSeed), this.diary)
            : null;
    this.lostLists = namedSeed >= WITH_LOST_LISTS ? new LostLists(world, this.diary) : null;
    this.history = new History(List.of());
    this.senders =
        new Senders(
            world,
            random,
            streamChanges,
            listChanges,
            history,
            this::nowMs,
            hasDiary ? this.diary : null);
    keyFloods.limit(world, history);
    world.hasStandby = fullSeed < WITHOUT_STANDBY;
    world.breaches = history::breached;
    world.listener = new ReceivedPushes(world, history, this::nowMs);
    this.fullSites = isFull ? new FullSites(forRange.split(), world, this.diary) : null;
    if (repeatsTakeovers) {
      world.pieceLimits =
          new PieceLimits(
              4 << forRange.nextInt(8), 32 << forRange.nextInt(4), Long.MAX_VALUE, Long.MAX_VALUE);
    } else if (settles ? seed % 8 >= 6 : seed >= FIRST_CRAMPED_COORDINATOR_SEED && !isUsual) {
      world.pieceLimits = smallPieces(forRange);
      world.workLimits = forRange.nextInt(4) == 0 ? smallLimits(forRange) : WorkLimits.USUAL;
    } else if (seed >= FIRST_CRAMPED_SEED && !isFullRange && !isUsual) {
      world.workLimits = smallLimits(new SplittableRandom(47 * seed + 31));
    }
    if (isLong && forRange.nextBoolean()) {
      // Most histories of long lanes are then read back from the store.
      world.indexBytes = 16_384L << forRange.nextInt(4);
    }
    if (seed >= FIRST_REPEAT_SEED) {
      senders.passThrough(
          new Mediation(
              world, forRange.split(), streamChanges, history, this::nowMs, workload.mostLateMs()));
    }
    this.laggingRules =
        new LaggingRules(
            new SplittableRandom(41 * seed + 23),
            world,
            workload,
            extended,
            history,
            this::nowMs,
            this.diary);
    if (diary != null) {
      world.script.rules().forEach(rule -> diary.accept(plan + " " + rule.text()));
      world.fabric.tap(
          (atMs, from, to, message) -> this.diary.accept(from + " -> " + to + " " + message));
    }
  }

  /** How often the run's alerts have acted in each way. */
  public Map<ActionOutcome.Result, Integer> actions() {
    return actions;
  }

  /** The same seed without its tiny limits. */
  public Ordeal withUsualLimits() {
    world.workLimits = WorkLimits.USUAL;
    world.pieceLimits = PieceLimits.USUAL;
    return this;
  }

  public Result run() {
    world.reader =
        (coordinator, offset, record) -> {
          long seenMs = nowMs();
          listChanges.tell(
              () ->
                  history.seen(
                      coordinator, offset, listChanges.answered(record, streamChanges), seenMs));
          fingerprint = 31 * fingerprint + record.hashCode();
          if (hasDiary) {
            diary.accept(coordinator + " serves " + record);
          }
        };
    if (!world.workLimits.equals(WorkLimits.USUAL)) {
      // Tiny limits make a beat take hundreds of moves, and so make its site slow.
      world.onReported = (site, dueMs) -> history.reportedLate(site, dueMs, nowMs());
    }
    world.machines().forEach(machine -> Nemesis.skew(machine, random));
    world.start();
    world.timeline.runUntil(0);
    offsetMs = world.coordinators.get(0).nowMs();
    Nemesis nemesis =
        new Nemesis(world, random.split(), history, this::nowMs, spanMs, apart, diary);
    if (breaksLinks) {
      nemesis.breakSingleLinks();
    }
    if (repeatsTakeovers) {
      nemesis.repeatTakeovers();
    }
    if (isMixed) {
      new MixedKeys(world, random.split(), senders, this::nowMs, diary).plan(nemesis, spanMs);
      new Losses(world, random.split(), nemesis, senders, history, this::nowMs, lostLists)
          .plan(spanMs);
    }
    if (forStandby != null) {
      new StandbyFaults(world, forStandby, nemesis, diary).plan(spanMs);
    }
    if (forSlowdowns != null) {
      new Slowdowns(world, forSlowdowns, nemesis).plan(spanMs);
    }
    if (changedDuringCuts != null) {
      changedDuringCuts.planChangesDuringCuts(world, nemesis, diary);
    }
    nemesis.start();
    if (losesProposals) {
      LostProposals.start(world, random.split(), history, this::nowMs, spanMs, diary);
    }
    streamChanges.start(spanMs, workload, isMixed);
    listChanges.start(spanMs);
    if (bars != null) {
      bars.start(world, diary);
    }
    if (membershipChanges != null) {
      membershipChanges.start(spanMs);
    }
    if (filterChanges != null) {
      filterChanges.start(spanMs);
    }
    sendCalls();
    extremeKeys.start(world.timeline, this::nowMs, senders::send);
    keyFloods.start(world.timeline, this::nowMs, senders::send);
    ruleEdits.start(world, spanMs, this::nowMs, senders::send, diary);
    laggingRules.start(spanMs);
    if (wideEvents != null) {
      wideEvents.start(world.timeline, this::nowMs, senders::send);
    }
    if (fullSites != null) {
      fullSites.start(spanMs);
    }
    world.timeline.every(Math.max(700, spanMs / 200), this::askStatus);
    if (workload.allowsNewRules() && random.nextInt(3) == 0) {
      world.timeline.after(random.nextLong(spanMs), this::addRule);
    }
    boolean loadsSlowly =
        repeatsTakeovers || isMixed && !world.pieceLimits.equals(PieceLimits.USUAL);
    world.timeline.runUntil(spanMs + CALM_MS + (loadsSlowly ? LAST_LOAD_MS : 0));
    keyFloods.awaitVerdicts(world);
    awaitLevelLogs();
    if (bars != null) {
      bars.awaitSites(world);
      actions = ActionCheck.run(world, history::breached);
      diary.accept("the alerts' actions were " + actions);
    }
    CrashCheck.run(world.topology, world.alertLog.entries(), history::breached);
    listChanges.finish(history);
    readBack();
    Usage usage = Usage.sum(world.meter.minutes());
    return new Result(
        Checker.check(history, nowMs()), fingerprint + usage.recordBytes + 31 * usage.upkeepBytes);
  }

  /** How often a lost list has come back, by itself or by an operator's put. */
  public int recoveredLists() {
    return lostLists == null ? 0 : lostLists.recovered();
  }

  private static long drawSpanMs(SplittableRandom random, boolean isLong) {
    return isLong && random.nextInt(4) > 0
        ? random.nextLong(7_000_000, 14_000_000)
        : random.nextInt(25) == 0
            ? random.nextLong(5_000_000, 9_000_000)
            : random.nextLong(40_000, 240_000);
  }

  private static long drawMixedSpanMs(SplittableRandom random, long seed) {
    return seed % 32 == 28 || seed % 32 == 29
        ? random.nextLong(6_000_000, 7_000_000)
        : random.nextLong(120_000, 240_000);
  }

  private static WorkLimits smallLimits(SplittableRandom random) {
    return new WorkLimits(
        1 << random.nextInt(4),
        16 << random.nextInt(6),
        2_000L << random.nextInt(7),
        2L << random.nextInt(6));
  }

  private static PieceLimits smallPieces(SplittableRandom random) {
    return new PieceLimits(
        1 << random.nextInt(4),
        8 << random.nextInt(7),
        1L << random.nextInt(16),
        random.nextInt(4) == 0 ? Long.MAX_VALUE : 256L << random.nextInt(9));
  }

  /** Cluster time, as it was set when the cluster was founded. */
  private long nowMs() {
    return world.timeline.nowMs() + offsetMs;
  }

  private void sendCalls() {
    List<Event> events = new ArrayList<>(workload.batch(nowMs()));
    if (isMixed && random.nextInt(8) == 0) {
      events.addAll(List.copyOf(events));
    }
    if (!events.isEmpty() && workload.choosesTwins()) {
      List<Event> twins = events.stream().map(RandomJoins::twinOf).toList();
      senders.send(world.script.streams().get(1), twins);
    } else if (!events.isEmpty()) {
      senders.send(events);
    }
    if (world.timeline.nowMs() < spanMs) {
      world.timeline.after(random.nextLong(2 * workload.gapMs + 1), this::sendCalls);
    }
  }

  private void askStatus() {
    CoordinatorMachine machine = world.coordinators.get(random.nextInt(world.coordinators.size()));
    if (!machine.isReady()) {
      return;
    }
    long askedMs = nowMs();
    for (RuleStatus status :
        machine.coordinator().ruleStatuses(machine.nowMs()).orElse(List.of())) {
      history.ruleStatus(
          status.name(), !status.unreachable().isEmpty(), status.unreachable(), askedMs, askedMs);
      if (!LaggingRules.owns(status.name()) && random.nextInt(8) == 0 && status.live() != null) {
        Rule rule = status.live().rule();
        String key = workload.keyOf(rule, random.nextInt(4));
        long aheadMs = machine.nowMs() - askedMs;
        machine
            .coordinator()
            .keyStatus(rule.name(), key, machine.nowMs())
            .thenAccept(
                answer -> history.keyStatus(rule.name(), key, answer, askedMs, nowMs(), aheadMs));
        askPending(machine);
      }
    }
  }

  private void askPending(CoordinatorMachine machine) {
    long askedMs = nowMs();
    machine
        .coordinator()
        .pending("", PendingWindow.Cursor.START, PENDING_PAGE, machine.nowMs())
        .thenAccept(
            page -> {
              if (page.size() < PENDING_PAGE) {
                history.pendingListed(page, askedMs, nowMs());
              } else {
                history.pendingBegun(page, askedMs, nowMs());
              }
            });
  }

  private void addRule() {
    CoordinatorMachine machine = world.coordinators.get(random.nextInt(world.coordinators.size()));
    Rule rule =
        Script.parseRule(workload.ruleText("added"), world.script.streams(), world.script.tables());
    if (machine.isReady()) {
      world.alertLog.append(
          machine, CommandCodec.encode(List.of(new Command.PutRule(rule.text(), machine.nowMs()))));
    }
  }

  /**
   * Clients may still be repeating old batches, so an alert may be on its way from the log's leader
   * just now. Copies that are not level within a round trip are left for the checker to report.
   */
  private void awaitLevelLogs() {
    for (long waitedMs = 0; waitedMs < Timeouts.ROUND_TRIP_MS && !logsAreLevel(); waitedMs++) {
      world.timeline.runUntil(world.timeline.nowMs() + 1);
    }
  }

  private boolean logsAreLevel() {
    return world.coordinators.stream().map(Ordeal::logEndOf).distinct().count() == 1;
  }

  private static long logEndOf(CoordinatorMachine machine) {
    return machine.coordinator().alertLog().records().nextOffset();
  }

  private void readBack() {
    new CommittedRules(
            world, world.coordinators.get(0).coordinator().alertLog().catalog().streams())
        .record(history);
    world.coordinators.forEach(machine -> history.logEnded(machine.name, logEndOf(machine)));

    history.readBackAt(nowMs());
    world.sites.forEach(
        (site, members) -> {
          Site member = members.get(random.nextInt(members.size())).site();
          world.script.streams().forEach(stream -> readBack(stream.name(), site, member));
        });
  }

  private void readBack(String stream, String name, Site site) {
    List<SavedEvent> page = List.of();
    do {
      long fromSeq = page.isEmpty() ? 0 : page.get(page.size() - 1).seq() + 1;
      page = site.read(stream, fromSeq, Integer.MAX_VALUE).events();
      history.served(
          stream, name, listChanges.answered(stream, streamChanges.padded(stream, page)));
    } while (!page.isEmpty());
  }
}
