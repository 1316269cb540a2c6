package dev.insitu.lab.simulator;

import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.RuleNames;
import dev.insitu.protocol.message.Command;
import dev.insitu.reference.Lists;
import dev.insitu.reference.trace.StreamEvent;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plays events, each saved at its own time, through a simulated cluster in which nothing fails and
 * no clock errs.
 */
public final class Replay {
  /** Long enough after the last event for any alert that is not hopelessly late. */
  private static final long DRAIN_MS = 10_000;

  /** A longer silence is taken for a wrong time. */
  private static final long LONGEST_SILENCE_MS = 30 * 86_400_000L;

  private static final int MINUTES_AROUND_A_LEAP = 3;
  private static final int LEAST_SKIPPED_MINUTES = 15;

  private static final int EVENTS_READ_AHEAD = 4096;

  /** The number of threads changes only how long the run takes. */
  public record Settings(Plan plan, int coordinators, int beatMs, long seed, int threads) {
    public static Settings of(Plan plan) {
      return new Settings(plan, 3, Topology.DEFAULT_BEAT_MS, 0, 1);
    }

    /** Beyond eight threads, the coordinators' turn takes nearly all the time. */
    public Settings onAllCores() {
      return on(Math.min(8, Runtime.getRuntime().availableProcessors()));
    }

    public Settings on(int otherThreads) {
      return new Settings(plan, coordinators, beatMs, seed, otherThreads);
    }
  }

  /** The slowest alert is timed from when it fell due until the last coordinator serves it. */
  public record Outcome(List<Usage> minutes, long slowestAlertMs) {
    /**
     * The outcome as a plan is charged for it. The records of the central baseline are each
     * relevant event, once. The log's copies of them count as its upkeep, since a centralizer needs
     * none.
     */
    public Outcome chargedTo(Plan plan) {
      return plan == Plan.CENTRAL
          ? new Outcome(
              minutes.stream().map(it -> it.withAsUpkeep(Usage.LOGGED_EVENTS)).toList(),
              slowestAlertMs)
          : this;
    }
  }

  private final World world;
  private final Schema stream;
  private final int threads;
  private final List<Rule> settling;

  /**
   * For each minute of cluster time in which a window with SETTLE may fall due, the last such
   * instant.
   */
  private final NavigableMap<Long, Long> dueByMinute = new TreeMap<>();

  private final List<Runnable> readAhead = new ArrayList<>();
  private final RuleNames ruleNames = new RuleNames();
  private LongSupplier delaysMs = () -> 0;
  private Lists lists = Lists.NONE;
  private final NavigableMap<Integer, Integer> skippedBefore = new TreeMap<>();

  /** Cluster time, less the simulation's. */
  private long originMs;

  private long published;
  private long slowestAlertMs;

  public Replay(
      Script script,
      Schema stream,
      List<String> sites,
      Settings settings,
      Consumer<Command.Published> records) {
    this.world =
        new World(
            World.topology(sites, settings.coordinators(), settings.beatMs()),
            withoutUnique(script).withoutActions(),
            settings.plan(),
            false,
            true,
            settings.seed());
    world.placesLogLeader = true;
    this.threads = settings.threads();
    this.stream = stream;
    this.settling = script.rules().stream().filter(Rule::settles).toList();
    Map<String, Long> settleMs =
        settling.stream().collect(Collectors.toMap(Rule::name, Rule::settleMs));
    world.reader =
        (coordinator, offset, record) -> {
          if (offset == published) {
            published++;
            records.accept(record);
          }
          if (record instanceof Command.Alert alert) {
            slowestAlertMs =
                Math.max(
                    slowestAlertMs,
                    world.machine(coordinator).nowMs()
                        - alert.endMs()
                        - settleMs.getOrDefault(alert.rule(), 0L));
          }
        };
  }

  /** A trace has left out its repeats by their own times, whatever delays its events get here. */
  private static Script withoutUnique(Script script) {
    return new Script(
        script.streams().stream().map(stream -> stream.withUnique(List.of())).toList(),
        script.rules(),
        script.lists(),
        script.tables());
  }

  /** Shows every message between locations to a tap. The run must have one thread. */
  public Replay tap(Tap tap) {
    world.fabric.tap(tap);
    return this;
  }

  /** Has each event saved so long after its time. The slowest alert then includes that delay. */
  public Replay delay(LongSupplier nextDelayMs) {
    delaysMs = nextDelayMs;
    return this;
  }

  /** Fills lists, which the sites get over their lines as soon as the cluster is founded. */
  public Replay fill(Lists contents) {
    lists = contents;
    return this;
  }

  private boolean sitesLackLists() {
    return Stream.concat(lists.entries().keySet().stream(), lists.tables().keySet().stream())
        .filter(list -> !lists.keysOf(list).isEmpty())
        .anyMatch(
            list ->
                world.sites.values().stream()
                    .anyMatch(members -> members.get(0).site().lists().versions(list).isEmpty()));
  }

  /** The events must be in time order. */
  public Outcome play(Iterator<Event> events) {
    return playStreams(
        Stream.generate(() -> events)
            .takeWhile(Iterator::hasNext)
            .map(rest -> new StreamEvent(stream, rest.next()))
            .iterator());
  }

  /** As {@link #play}, for events of any streams. */
  public Outcome playStreams(Iterator<StreamEvent> events) {
    List<Partition> sites =
        world.sites.values().stream().map(members -> members.get(0).partition).toList();
    ArrivalOrder arrivals = new ArrivalOrder(events, delaysMs);
    originMs = originMs(arrivals.firstTimeMs());
    world.exactClockOffsetMs = OptionalLong.of(originMs);
    try (ParallelScheduler scheduler = new ParallelScheduler(world.hub, sites, threads)) {
      world.start();
      if (!lists.equals(Lists.NONE)) {
        ListUploads.fill(world, lists);
      }
      sites.forEach(Partition::flush);
      Map<String, List<StreamEvent>> instant = new LinkedHashMap<>();
      long lastMs = 0;
      for (long read = 0; arrivals.hasNext(); read++) {
        ArrivalOrder.Arrival arrival = arrivals.next();
        Event event = arrival.event().event();
        long atMs = arrival.atMs() - originMs;
        if (atMs - lastMs > LONGEST_SILENCE_MS) {
          throw new IllegalArgumentException(
              "over 30 days pass before event %d of the trace; check its time".formatted(read + 1));
        }
        if (atMs > lastMs) {
          offer(instant, lastMs);
          skipBetweenVerdicts(scheduler, lastMs, arrival.atMs());
          lastMs = arrival.atMs() - originMs;
        }
        noteDue(arrival.event());
        if (read % EVENTS_READ_AHEAD == 0) {
          advance(scheduler, lastMs);
        }
        instant.computeIfAbsent(event.site(), site -> new ArrayList<>()).add(arrival.event());
      }
      offer(instant, lastMs);
      int lastMinute = TrafficMeter.minuteOf(lastMs);
      long dueMs = dueByMinute.values().stream().reduce(lastMs + originMs, Math::max);
      skipBetweenVerdicts(scheduler, lastMs, dueMs);
      skippedBefore.tailMap(lastMinute, false).clear();
      long endMs = dueMs - originMs;
      advance(scheduler, endMs);
      // A long list may take its line longer than a short trace lasts.
      for (scheduler.await(); sitesLackLists(); scheduler.await()) {
        endMs += DRAIN_MS;
        advance(scheduler, endMs);
      }
      advance(scheduler, endMs + DRAIN_MS);
      // Once more, to learn the rules' names even from the shortest run.
      advance(scheduler, endMs + DRAIN_MS);
      scheduler.await();
      List<TrafficMeter> meters =
          Stream.concat(Stream.of(world.hub), sites.stream()).map(part -> part.meter).toList();
      List<Usage> minutes = TrafficMeter.sum(meters, lastMinute);
      minutes.forEach(minute -> minute.rules.putAll(ruleNames.apportion(minute.accounts)));
      return new Outcome(withSkipped(minutes), slowestAlertMs);
    }
  }

  private void noteDue(StreamEvent next) {
    for (Rule rule : settling) {
      if (rule.stream().reads(next.stream().name())) {
        long dueMs = next.event().time() + rule.leadMs() + rule.settleMs();
        dueByMinute.merge(TimeUnit.MILLISECONDS.toMinutes(dueMs), dueMs, Math::max);
      }
    }
  }

  /**
   * Skips what it can of a silence that ends at a cluster time, but no minute in which a window
   * falls due.
   */
  private void skipBetweenVerdicts(ParallelScheduler scheduler, long lastMs, long untilMs) {
    long fromMs = lastMs;
    while (!dueByMinute.isEmpty() && dueByMinute.firstEntry().getValue() < untilMs) {
      long dueMs = dueByMinute.pollFirstEntry().getValue();
      skipIdleTime(scheduler, fromMs, Math.max(fromMs, dueMs - originMs));
      fromMs = Math.max(fromMs, dueMs - originMs);
    }
    skipIdleTime(scheduler, fromMs, untilMs - originMs);
  }

  /**
   * Plays the first minutes of a long silence, and then lets cluster time leap at all nodes at
   * once, to a few minutes before the next event. Their monotonic clocks don't, so nobody seems to
   * have paused.
   */
  private void skipIdleTime(ParallelScheduler scheduler, long lastMs, long nextMs) {
    int fromMinute = TrafficMeter.minuteOf(lastMs) + MINUTES_AROUND_A_LEAP;
    int minutes = TrafficMeter.minuteOf(nextMs) - MINUTES_AROUND_A_LEAP - fromMinute;
    if (minutes < LEAST_SKIPPED_MINUTES) {
      return;
    }
    advance(scheduler, TimeUnit.MINUTES.toMillis(fromMinute));
    scheduler.await();
    if (!isIdle()) {
      return;
    }
    long leapMs = TimeUnit.MINUTES.toMillis(minutes);
    originMs += leapMs;
    world.exactClockOffsetMs = OptionalLong.of(originMs);
    skippedBefore.put(fromMinute, minutes);
  }

  private boolean isIdle() {
    return !sitesLackLists()
        && world.sites.values().stream()
            .allMatch(members -> members.get(0).site().rules().backlogs().isEmpty())
        && world.coordinators.stream()
            .flatMap(machine -> machine.coordinator().stats().stream())
            .allMatch(shard -> shard.openKeys() == 0);
  }

  /** A minute that was skipped has the upkeep of the idle minute before it. */
  private List<Usage> withSkipped(List<Usage> played) {
    List<Usage> all = new ArrayList<>(played);
    skippedBefore
        .descendingMap()
        .forEach(
            (minute, count) ->
                all.addAll(
                    minute, Collections.nCopies(count, played.get(minute - 1).upkeepOnly())));
    return all;
  }

  /**
   * The cluster time at which the run begins. Every beat is simulated, so a trace in epoch time is
   * played from the minute of its first event. One that begins within a day of 0 is played from 0.
   */
  private static long originMs(long firstTimeMs) {
    return TimeUnit.MILLISECONDS.toDays(firstTimeMs) > 0
        ? TimeUnit.MINUTES.toMillis(TimeUnit.MILLISECONDS.toMinutes(firstTimeMs))
        : 0;
  }

  /** Starts the next stretch of the run, during which the events after it are read. */
  private void advance(ParallelScheduler scheduler, long untilMs) {
    scheduler.await();
    readAhead.forEach(Runnable::run);
    readAhead.clear();
    world.sites.values().stream()
        .limit(1)
        .forEach(members -> ruleNames.learn(members.get(0).site().catalog()));
    scheduler.start(untilMs);
  }

  private void offer(Map<String, List<StreamEvent>> instant, long atMs) {
    instant.forEach(
        (site, events) -> {
          SiteMachine machine = Objects.requireNonNull(world.sites.get(site)).get(0);
          Runnable save =
              () -> {
                machine.partition.meter.now().events += events.size();
                save(machine, events);
              };
          readAhead.add(() -> machine.partition.offer(atMs, save));
        });
    instant.clear();
  }

  /** A batch holds one stream, and the events are numbered in their order. */
  private static void save(SiteMachine machine, List<StreamEvent> events) {
    for (int next = 0; next < events.size(); ) {
      Schema stream = events.get(next).stream();
      List<Event> batch = new ArrayList<>();
      while (next < events.size() && events.get(next).stream().name().equals(stream.name())) {
        batch.add(events.get(next++).event());
      }
      machine.save(BatchCodec.encode(new Batch(stream, null, 0, batch)));
    }
  }
}
