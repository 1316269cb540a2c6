package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.simulator.World;
import dev.insitu.lab.traffic.CarrierRules;
import dev.insitu.lab.traffic.RandomRules;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.WorkBudget;
import dev.insitu.site.Site;
import dev.insitu.site.WorkLimits;
import dev.insitu.site.filter.EventWeigher;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a site works out once for many rules is held against each rule by itself. */
class SharedWorkTest {
  private static final long START_MS = 600_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aCarriersRulebookKeepsTheInvariant(long seed) {
    SplittableRandom dice = new SplittableRandom(seed);
    List<Rule> rules =
        seed % 2 == 0 ? CarrierRules.of(seed, 48) : CarrierRules.ofWholeLanguage(seed, 36);
    AuditedSite site = new AuditedSite(Traffic.CALLS, rules, seed % 3 == 0 ? 3 : 1_000);
    Iterator<Event> calls =
        new Traffic(
                TrafficSpec.of(Scenario.ORDINARY, seed, 1, 150, 600_000)
                    .withFrauds(0.05, 5_000)
                    .withHabits(1, 1, 4))
            .all();

    for (int beat = 0; beat < 50; beat++) {
      List<Event> batch = new ArrayList<>();
      for (int i = dice.nextInt(24); i >= 0; i--) {
        long lateMs = dice.nextInt(8) == 0 ? dice.nextLong(START_MS) : 0;
        batch.add(new Event(site.nowMs - lateMs, "s0", calls.next().values()));
      }
      site.save(batch, dice.nextInt(10) == 0 ? 90_000 : 500);
    }

    assertThat(site.breaches).isEmpty();
    assertThat(site.checkedEvents).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void soDoRandomRulesOnChoicesAndTexts(long seed) {
    SplittableRandom dice = new SplittableRandom(seed);
    RandomRules source = RandomRules.of(dice, List.of("s0", "s1"), 20_000, seed % 2 == 0);
    Schema stream = Script.parse(source.schemaText()).streams().get(0);
    List<Rule> rules =
        IntStream.range(0, 30)
            .mapToObj(i -> Script.parseRule(source.ruleText("rule_" + i), List.of(stream)))
            .toList();
    AuditedSite site = new AuditedSite(stream, rules, seed % 3 == 0 ? 3 : 1_000);

    for (int beat = 0; beat < 30; beat++) {
      site.save(
          IntStream.range(0, 6)
              .mapToObj(i -> new Event(site.nowMs, "s0", source.eventValues(dice.nextInt(60))))
              .toList(),
          500);
    }

    assertThat(site.breaches).isEmpty();
    assertThat(site.checkedEvents).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPushTakesAlongTheNumbersByWhichAnyRuleOfItsLaneRejectsIt(long seed) {
    AuditedSite site = new AuditedSite(Traffic.CALLS, CarrierRules.of(seed, 60), 3);
    Iterator<Event> calls =
        new Traffic(TrafficSpec.of(Scenario.ORDINARY, seed, 1, 150, 600_000)).all();
    int rejections = 0;

    for (int i = 0; i < 40; i++) {
      Event call = calls.next();
      for (LaneCache cache : site.lanes()) {
        List<LaneRule> rules = cache.lane().members();
        Projection known =
            cache
                .withRejecting(rules.get(i % rules.size()).columns(), new SavedEvent(i, 0, call))
                .and(new Projection(cache.lane().key().columns()));
        for (LaneRule rule : rules) {
          WorkBudget work = WorkBudget.of(WorkBudget.MOST_UNCANCELLABLE);
          assertThat(rule.mayPassTests(call, known, work)).isEqualTo(rule.isRelevant(call));
          rejections += rule.isRelevant(call) ? 0 : 1;
        }
      }
    }

    assertThat(rejections).isPositive();
  }

  /** The first of so many sites, with no coordinator. */
  private static final class AuditedSite {
    final List<String> breaches = new ArrayList<>();
    long nowMs = START_MS;
    int checkedEvents;

    private final Schema stream;
    private final Site site;
    private final Queue<byte[]> log = new ArrayDeque<>();
    private long index;

    AuditedSite(Schema stream, List<Rule> rules, int sites) {
      this.stream = stream;
      Topology topology =
          World.topology(IntStream.range(0, sites).mapToObj(i -> "s" + i).toList(), 3, 500);
      site =
          new Site(
              "s0/a",
              topology,
              Network.NOWHERE,
              entry -> {
                log.add(entry);
                return new CompletableFuture<>();
              });
      site.useTestLimits(WorkLimits.USUAL, breaches::add);
      site.onLeadership(true);
      pass(0);
      List<LaneSpec> lanes = new ArrayList<>();
      for (List<Rule> group : Lane.group(rules)) {
        lanes.add(LaneSpec.of(lanes.size(), Plan.ADAPTIVE, group, FeatureLevel.NEWEST));
      }
      CatalogExtras extras =
          CatalogExtras.newBuilder().setLevel(FeatureLevel.NEWEST.number()).build();
      site.receive(
          "coordinator 0", new Message.Catalog(1, 0, 0, 0, List.of(stream), lanes, 0, "", extras));
      pass(500);
      pass(500);
    }

    List<LaneCache> lanes() {
      return site.inspect(state -> Optional.of(List.copyOf(state.lanes()))).orElseThrow();
    }

    void save(List<Event> events, long thenMs) {
      byte[] batch = BatchCodec.encode(new Batch(stream, null, 0, events));
      log.add(site.entryFor(List.of(batch), nowMs));
      pass(0);
      pass(thenMs);
    }

    private void pass(long ms) {
      nowMs += ms;
      site.poll(nowMs);
      while (!log.isEmpty()) {
        site.apply(++index, log.remove());
        if (site.isReady()) {
          lanes().forEach(this::checkEventsInDoubt);
        }
      }
    }

    private void checkEventsInDoubt(LaneCache cache) {
      for (List<Long> seqs : cache.unchecked().values()) {
        for (long seq : seqs) {
          SavedEvent saved = Objects.requireNonNull(cache.read(seq));
          check(cache, cache.weightsOf(seq), saved.event());
          check(cache, cache.weigher().weightsOfOne(), saved.event());
          checkedEvents++;
        }
      }
    }

    private static void check(LaneCache cache, EventWeigher.Weights weights, Event event) {
      for (RuleState state : cache.rules()) {
        LaneRule rule = state.rule;
        assertThat(weights.isRelevant(state, event)).isEqualTo(rule.isRelevant(event));
        if (rule.isRelevant(event)) {
          assertThat(weights.bound(state, event)).isGreaterThanOrEqualTo(rule.weight(event));
        }
        if (RuleState.isOrdinary(event)) {
          assertThat(state.ordinaryUnits).isEqualTo(rule.units(event));
        }
      }
    }
  }
}
