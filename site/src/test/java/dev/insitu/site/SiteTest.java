package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.archive.SortedStore;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Notes;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.Pages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

public class SiteTest {
  static final Message.Subscribe SUBSCRIBE =
      new Message.Subscribe(Message.Subscribe.Action.TRY, 0, Message.Subscribe.LATEST);
  private static final Message RESTATE_ALL =
      new Message.Scan(
          1,
          Message.Scan.Scope.MISSED,
          Shards.ALL,
          0,
          Message.Scan.EVERYTHING,
          0,
          Message.Scan.URGENT,
          List.of());

  static final Script SCRIPT =
      Script.parse(
          """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN, callee INT);
      CREATE RULE many ON calls PARTITION BY caller WITHIN 20 SECONDS WHERE premium HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.8;
      CREATE RULE wide ON calls PARTITION BY caller WITHIN 8 SECONDS HAVING COUNT(DISTINCT callee) >= 40 WITH PROBABILITY >= 1;
      CREATE RULE roams ON calls PARTITION BY caller WITHIN 3 MINUTES WHERE callee > 2 HAVING COUNT(DISTINCT site) >= 4 WITH PROBABILITY >= 1;
      CREATE RULE both ON calls PARTITION BY caller WITHIN 30 SECONDS WHERE premium HAVING COUNT(DISTINCT callee) >= 3 AND SUM(callee) > 9 WITH PROBABILITY >= 0.5;""");
  static final LaneSpec LANE = LaneSpec.of(0, Plan.ADAPTIVE, SCRIPT.rules().subList(0, 2));
  static final Topology TOPOLOGY =
      new Topology(
          IntStream.range(0, 8)
              .mapToObj(i -> new Topology.Group("s" + i, List.of("s" + i + "a")))
              .toList(),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);

  /** A site that leads itself, with a log that commits whatever it is given. */
  public static final class Harness implements Network {
    final List<byte[]> log = new ArrayList<>();
    public final List<Statement> said = new ArrayList<>();
    int largestReportBytes;
    public final List<Message> sent = new ArrayList<>();
    public final Site site;
    int applied;
    public long nowMs = 1;
    long catalogVersion;

    /** The line is congested once it has taken so many more large messages. */
    int room = Integer.MAX_VALUE;

    public Harness() {
      this(FloodLimits.USUAL, new HeapPages());
    }

    Harness(FloodLimits limits, Pages pages) {
      this(limits, pages, new HeapStore(), LANE);
    }

    Harness(Topology topology) {
      this(topology, FloodLimits.USUAL, new HeapPages(), new HeapStore(), LANE);
    }

    Harness(FloodLimits limits, Pages pages, SortedStore archives, LaneSpec lane) {
      this(TOPOLOGY, limits, pages, archives, lane);
    }

    private Harness(
        Topology topology, FloodLimits limits, Pages pages, SortedStore archives, LaneSpec lane) {
      site = newSite(topology, limits, pages);
      site.keepArchivesIn(archives);
      site.onLeadership(true);
      pass(0);
      offer(lane);
      tell(SUBSCRIBE);
      tell(RESTATE_ALL);
    }

    /** A member that replays what is left of the leader's trimmed log, and then leads. */
    public Harness(Harness leader) {
      this(leader, new HeapStore());
    }

    /** The same with the archives of a snapshot. */
    Harness(Harness leader, SortedStore archives) {
      site = newSite(TOPOLOGY, FloodLimits.USUAL, new HeapPages());
      site.keepArchivesIn(archives);
      log.addAll(leader.log);
      applied = (int) leader.site.trimIndex();
      nowMs = leader.nowMs;
      commit();
      site.onLeadership(true);
      pass(0);
      tell(SUBSCRIBE);
    }

    private Site newSite(Topology topology, FloodLimits limits, Pages pages) {
      return new Site(
          "s0a",
          topology,
          limits,
          pages,
          this,
          entry -> {
            log.add(entry);
            return new CompletableFuture<>();
          });
    }

    public void pass(long spanMs) {
      nowMs += spanMs;
      site.poll(nowMs);
      commit();
    }

    void offer(LaneSpec lane) {
      tell(new Message.Catalog(++catalogVersion, 0, SCRIPT.streams(), List.of(lane)));
    }

    public void tell(Message message) {
      site.receive("c0", message);
      commit();
    }

    byte[] commit() {
      byte[] result = {};
      while (applied < log.size()) {
        result = site.apply(applied, log.get(applied++));
      }
      return result;
    }

    public byte[] entry(Batch.@Nullable Identity identity, Event... events) {
      return site.entryFor(
          List.of(
              BatchCodec.encode(new Batch(SCRIPT.streams().get(0), identity, 0, List.of(events)))),
          nowMs);
    }

    public Receipt append(byte[] entry) {
      log.add(entry);
      return BatchCodec.receipts(commit()).get(0);
    }

    @Override
    public void send(String node, Message message) {
      sent.add(message);
      room -= message instanceof Message.Announcement ? 1 : 0;
      if (message instanceof Message.Reports reports) {
        said.addAll(reports.statements());
        largestReportBytes =
            Math.max(
                largestReportBytes,
                reports.statements().stream().mapToInt(Notes::plainBytes).sum());
      } else if (message instanceof Message.Restatements restated) {
        said.addAll(restated.statements());
      }
    }

    @Override
    public boolean isCongested(String node) {
      return room <= 0;
    }
  }

  public static Event call(long timeMs, String caller, double chance) {
    return new Event(
        timeMs,
        "s0",
        List.of(
            new Value.Text(caller),
            new Value.Chance(chance),
            new Value.Int(Math.floorMod(timeMs, 7))));
  }

  /**
   * The promise that every verdict rests on, checked from the outside: by what the site has said.
   */
  @Property(tries = 150)
  void unpushedEventsStayUnderTheCeilingThatWasAnnounced(@ForAll long seed) {
    checkPromise(seed, new Weather(120, 1, 3, 60_000, 1), false);
  }

  /** Keys hover around the allowance, and events and pulls reach far back. */
  @Property(tries = 40)
  void thePromiseHoldsForLightKeysAndVeryLateEvents(@ForAll long seed) {
    checkPromise(seed, new Weather(701, 25, 12, 300_000, 0.08), false);
  }

  /** Its windows hold hundreds of events, so that its load ebbs. */
  @Property(tries = 20)
  void thePromiseHoldsForABusyKey(@ForAll long seed) {
    checkPromise(seed, new Weather(301, 100, 1, 3_000, 0.03, 10), false);
  }

  /** The lane is left without a rule in force now and then, and its index thins out meanwhile. */
  @Property(tries = 60)
  void thePromiseHoldsWhenRulesAreDeletedAndOthersJoinLater(@ForAll long seed) {
    checkPromise(seed, new Weather(701, 25, 6, 300_000, 0.3), true);
  }

  /** A few pushes make a key flood, and a pull is answered with a few events. */
  @Property(tries = 100)
  void thePromiseHoldsWhenKeysFlood(@ForAll long seed) {
    FloodLimits limits = new FloodLimits(1 + (int) (seed & 3), 1 + (int) (seed >> 2 & 7));
    checkPromise(seed, new Weather(120, 1, 2, 60_000, 1), false, limits);
  }

  private record Weather(
      int beats, int checkEvery, int keys, long latestMs, double highestChance, int mostInABeat) {
    Weather(int beats, int checkEvery, int keys, long latestMs, double highestChance) {
      this(beats, checkEvery, keys, latestMs, highestChance, 3);
    }
  }

  private static void checkPromise(long seed, Weather weather, boolean deletes) {
    checkPromise(seed, weather, deletes, FloodLimits.USUAL);
  }

  private static void checkPromise(
      long seed, Weather weather, boolean deletes, FloodLimits limits) {
    SplittableRandom random = new SplittableRandom(seed);
    Harness harness = new Harness(limits, new HeapPages());
    Lane lane = new Lane(LANE, SCRIPT.streams());
    TreeMap<Long, Event> saved = new TreeMap<>();
    Map<Long, Long> savedAtMs = new HashMap<>();
    Map<Long, Projection> pushed = new HashMap<>();
    Map<String, Terms> terms = new HashMap<>();
    Map<Integer, Steps> allowances = new HashMap<>();
    for (int beat = 0; beat < weather.beats(); beat++) {
      for (int count = random.nextInt(weather.mostInABeat() + 1); count > 0; count--) {
        long aheadMs = deletes && random.nextInt(5) == 0 ? random.nextLong(Time.EARLIEST_MS) : 0;
        Event event =
            call(
                harness.nowMs
                    + aheadMs
                    - random.nextLong(random.nextInt(5) == 0 ? weather.latestMs() : 400),
                "k" + random.nextInt(weather.keys()),
                weather.highestChance() * Math.pow(random.nextDouble(0.3, 1), 12));
        if (saved.putIfAbsent(event.time(), event) == null) {
          savedAtMs.put(event.time(), harness.nowMs);
          harness.append(harness.entry(null, event));
        }
      }
      if (random.nextInt(weather.beats() / 20) == 0) {
        harness.tell(
            new Message.Requests(
                random.nextBoolean(), List.of(request(random, weather, harness.nowMs))));
      }
      if (lane.members().size() < SCRIPT.rules().size()
          && random.nextInt(weather.beats() / 4) == 0) {
        int id = lane.members().size();
        List<LaneSpec.Member> members = new ArrayList<>(lane.spec().members());
        members.add(
            new LaneSpec.Member(
                id, SCRIPT.rules().get(id).text(), 1, 0, harness.nowMs, Time.MAX_TIME, false));
        lane = new Lane(LANE.with(members), SCRIPT.streams());
        harness.offer(lane.spec());
      }
      if (deletes && beat % 100 == 50) {
        lane = new Lane(retired(lane.spec(), harness.nowMs), SCRIPT.streams());
        harness.offer(lane.spec());
      }
      if (random.nextInt(20) == 0) {
        harness.site.onLeadership(true);
        harness.said.clear();
        terms.clear();
        harness.tell(SUBSCRIBE);
        harness.tell(RESTATE_ALL);
      }
      harness.pass(500);

      for (Statement statement : harness.said) {
        if (statement instanceof Statement.Push push) {
          pushed.put(push.timeMs(), push.columns());
        } else if (statement instanceof Statement.OfKey ofKey) {
          terms.put(ofKey.key(), terms.getOrDefault(ofKey.key(), Terms.SILENT).after(ofKey));
        } else if (statement instanceof Statement.Allowance given) {
          allowances.put(given.rule(), given.level());
        }
      }
      harness.said.clear();
      if (beat % weather.checkEvery() != 0) {
        continue;
      }
      for (Map.Entry<Integer, Steps> opened : allowances.entrySet()) {
        LaneRule rule = lane.members().get(opened.getKey());
        saved.values().stream()
            .filter(rule::isRelevant)
            .filter(event -> Math.min(event.time(), savedAtMs.get(event.time())) < rule.untilMs())
            .filter(
                event ->
                    !pushed.containsKey(event.time())
                        || !pushed.get(event.time()).covers(rule.columns()))
            .collect(Collectors.groupingBy(lane::keyOf))
            .forEach(
                (key, unsent) ->
                    checkWindows(
                        rule,
                        unsent,
                        terms
                            .getOrDefault(key, Terms.SILENT)
                            .of(rule.id())
                            .ceiling(opened.getValue())));
      }
    }
    assertThat(allowances.size()).isGreaterThanOrEqualTo(lane.members().size() - 1);
  }

  private static LaneSpec retired(LaneSpec lane, long untilMs) {
    return lane.with(lane.members().stream().map(member -> member.endingBy(untilMs)).toList());
  }

  private static void checkWindows(LaneRule rule, List<Event> unsent, Steps ceiling) {
    int first = 0;
    for (int last = 0; last < unsent.size(); last++) {
      long endMs = unsent.get(last).time();
      while (unsent.get(first).time() <= endMs - rule.withinMs()) {
        first++;
      }
      for (int filter = 0; filter < rule.filters().size(); filter++) {
        double weight =
            rule.share(filter) * rule.filters().get(filter).weight(unsent.subList(first, last + 1));
        if (WeightLevel.atLeast(weight) > ceiling.at(endMs)) {
          fail("%s weighs %s at %s under %s", rule.rule().name(), weight, endMs, ceiling);
        }
      }
    }
  }

  private static Request request(SplittableRandom random, Weather weather, long nowMs) {
    String key = "k" + random.nextInt(weather.keys());
    long fromMs = nowMs - random.nextLong(weather.latestMs());
    return switch (random.nextInt(5)) {
      case 0 -> new Request.Shrink(0, key, random.nextInt(22, 40));
      case 1 -> new Request.Rest(0, key, random.nextInt(4), fromMs, fromMs + 10_000);
      default ->
          new Request.Pull(
              0,
              key,
              random.nextInt(4),
              fromMs,
              fromMs + random.nextLong(1, 40_000),
              random.nextBoolean() ? WeightLevel.NONE : random.nextInt(22, 40),
              random.nextInt(3));
    };
  }

  @Test
  void aRetryIsSavedOnceEvenIfBothTriesWereInFlight() {
    Harness harness = new Harness();
    byte[] first = harness.entry(new Batch.Identity(1, 2, 3), call(1, "a", 0.1));
    byte[] second = harness.entry(new Batch.Identity(1, 2, 3), call(1, "a", 0.1));

    assertThat(harness.append(first)).isEqualTo(harness.append(second));
    assertThat(harness.append(harness.entry(new Batch.Identity(1, 2, 4), call(1, "b", 0.1))))
        .isEqualTo(new Receipt.KeyReused());
    assertThat(harness.site.heldEvents()).isEqualTo(1);
  }

  @Test
  void afterAReplayALateEventIsAddedToTheOldOnesOfItsWindow() {
    Harness leader = new Harness();
    leader.append(leader.entry(null, call(1, "a", 0.08)));
    leader.pass(1_000);
    leader.pass(300_000);
    leader.append(leader.entry(null, call(leader.nowMs, "other", 0.001)));
    leader.pass(1_000);
    Harness successor = new Harness(leader);
    while (successor.site.catchUp()) {}

    for (Harness member : List.of(leader, successor)) {
      member.pass(1_000);
      member.said.clear();
      member.append(member.entry(null, call(2, "a", 0.08)));
      member.pass(1_000);
      assertThat(member.said)
          .filteredOn(Statement.OfKey.class::isInstance)
          .extracting(said -> ((Statement.OfKey) said).key())
          .containsOnly("a");
    }
  }

  @Test
  void nothingIsSavedAtAClosedTime() {
    Harness harness = new Harness();
    byte[] slow = harness.entry(null, call(1, "a", 0.1));
    harness.pass(1_000);

    assertThat(((Receipt.Saved) harness.append(slow)).savedAtMs()).isEqualTo(1_001);
  }

  @Test
  void aBatchThatCrossedACheckpointIsSentBack() {
    Harness harness = new Harness();
    byte[] slow = harness.entry(null, call(1, "a", 0.1));
    harness.pass(700_000);

    assertThat(harness.append(slow)).isEqualTo(new Receipt.TryAgain());
  }

  @Test
  void aMemberThatReplaysTheTrimmedLogKnowsAllEventsAndOldClaims() {
    Harness harness = new Harness();
    harness.append(harness.entry(null, call(1, "seen once", 0.2)));
    for (int step = 0; step < 2_000; step++) {
      harness.pass(5_000);
      byte[] entry =
          harness.entry(new Batch.Identity(0, step, 0), call(harness.nowMs, "k" + step % 7, 0.05));
      harness.append(entry);
      harness.append(entry);
    }
    int trimmed = (int) harness.site.trimIndex();
    assertThat(trimmed).isGreaterThan(harness.log.size() / 3);

    List<Statement> snapshot = new ArrayList<>();
    Site member =
        new Site(
            "s0a",
            TOPOLOGY,
            new Network() {
              @Override
              public void send(String node, Message message) {
                if (message instanceof Message.Reports reports) {
                  snapshot.addAll(reports.statements());
                } else if (message instanceof Message.Restatements restated) {
                  snapshot.addAll(restated.statements());
                }
              }

              @Override
              public boolean isCongested(String node) {
                return false;
              }
            },
            entry -> new CompletableFuture<>());
    for (int index = trimmed - 3; index < harness.log.size(); index++) {
      member.apply(index, harness.log.get(index));
    }
    member.onLeadership(true);
    member.poll(harness.nowMs);
    member.receive("c0", SUBSCRIBE);
    member.receive("c0", RESTATE_ALL);

    assertThat(member.read("calls", 1_200, 5_000).events())
        .hasSize(801)
        .isEqualTo(harness.site.read("calls", 1_200, 5_000).events());
    assertThat(snapshot)
        .anyMatch(
            statement ->
                statement instanceof Statement.Claim claim && claim.key().equals("seen once"));
  }

  @Test
  void aLaneOfDeletedRulesIndexesNoNewEvent() {
    Harness withLane = new Harness();
    withLane.offer(retired(LANE, 1));
    Harness without = new Harness();
    without.tell(new Message.Catalog(2, 0, SCRIPT.streams(), List.of()));

    for (Harness harness : List.of(withLane, without)) {
      harness.pass(500);
      harness.append(
          harness.entry(
              null,
              IntStream.range(0, 10_000)
                  .mapToObj(i -> call(harness.nowMs, "k" + i, 0.01))
                  .toArray(Event[]::new)));
      harness.pass(1_000);
    }

    assertThat(withLane.site.heldEvents()).isEqualTo(10_000);
    assertThat(withLane.site.heldBytes()).isEqualTo(without.site.heldBytes());
  }

  /** A key of several text columns can be this long. A log entry holds 4 MiB. */
  @Test
  void longKeysMakeNoEntryOrMessageTooLarge() {
    Harness harness = new Harness();
    harness.pass(1_000);
    for (int i = 0; i < 1_100; i++) {
      harness.append(
          harness.entry(null, call(harness.nowMs, i + "k".repeat(8_000), i % 2 == 0 ? 0.9 : 0.2)));
    }
    harness.pass(1_000);
    harness.pass(700_000);
    harness.pass(1_000);

    assertThat(harness.said).hasSizeGreaterThanOrEqualTo(1_100);
    assertThat(harness.log.stream().mapToInt(entry -> entry.length).max().orElseThrow())
        .isLessThan(2 << 20);
    assertThat(harness.largestReportBytes).isLessThan(2 << 20);
  }
}
