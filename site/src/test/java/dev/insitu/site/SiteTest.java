package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.LaneSpec;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Plan;
import dev.insitu.protocol.Request;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SiteTest {
  private static final Message SUBSCRIBE =
      new Message.Subscribe(Message.Subscribe.Action.TRY, 0, Message.Subscribe.LATEST);
  private static final Message RESTATE_ALL =
      new Message.Recover(
          1, Shards.ALL, Message.Recover.Scope.MISSED, Message.Recover.EVERYTHING, 0);

  private static final long WITHIN_MS = 20_000;
  private static final Script SCRIPT =
      Script.parse(
          """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE many ON calls PARTITION BY caller WITHIN 20 SECONDS WHERE premium HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.8;""");
  private static final LaneSpec LANE =
      new LaneSpec(
          0,
          Plan.ADAPTIVE,
          Time.DAWN,
          Time.FOREVER,
          List.of(new LaneSpec.Member(SCRIPT.rules().get(0).text(), 1, 0, Time.FOREVER)));
  private static final Topology TOPOLOGY =
      new Topology(
          IntStream.range(0, 8)
              .mapToObj(i -> new Topology.Group("s" + i, List.of("s" + i + "a")))
              .toList(),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);

  /** A site that leads itself, with a log that commits whatever it is given. */
  private static final class Harness implements Network {
    final List<byte[]> log = new ArrayList<>();
    final List<Statement> said = new ArrayList<>();
    final Site site =
        new Site(
            "s0a",
            TOPOLOGY,
            this,
            entry -> {
              log.add(entry);
              return new CompletableFuture<>();
            });
    int applied;
    long nowMs = 1;

    Harness() {
      site.onLeadership(true);
      pass(0);
      tell(new Message.Catalog(1, 0, SCRIPT.streams(), List.of(LANE)));
      tell(SUBSCRIBE);
      tell(RESTATE_ALL);
    }

    void pass(long spanMs) {
      nowMs += spanMs;
      site.poll(nowMs);
      commit();
    }

    void tell(Message message) {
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

    byte[] entry(Batch.@Nullable Identity identity, Event... events) {
      return site.entryFor(
          List.of(Saves.encode(new Batch(SCRIPT.streams().get(0), identity, 0, List.of(events)))),
          nowMs);
    }

    Receipt append(byte[] entry) {
      log.add(entry);
      return Saves.receipts(commit()).get(0);
    }

    @Override
    public void send(String node, Message message) {
      if (message instanceof Message.Reports reports) {
        said.addAll(reports.statements());
      } else if (message instanceof Message.Restatements restated) {
        said.addAll(restated.statements());
      }
    }

    @Override
    public boolean isCongested(String node) {
      return false;
    }
  }

  private static Event call(long timeMs, String caller, double chance) {
    return new Event(timeMs, "s0", List.of(new Value.Text(caller), new Value.Chance(chance)));
  }

  /**
   * The promise that every verdict rests on, checked from the outside: by what the site has said.
   */
  @Property(tries = 150)
  void unpushedEventsStayUnderTheCeilingThatWasAnnounced(@ForAll long seed) {
    checkPromise(seed, new Weather(120, 1, 3, 60_000, 1));
  }

  /** Keys hover around the allowance, and events and pulls reach behind what trails hold. */
  @Property(tries = 40)
  void thePromiseHoldsForLightKeysAndVeryLateEvents(@ForAll long seed) {
    checkPromise(seed, new Weather(701, 25, 12, 300_000, 0.08));
  }

  private record Weather(
      int beats, int checkEvery, int keys, long latestMs, double highestChance) {}

  private static void checkPromise(long seed, Weather weather) {
    SplittableRandom random = new SplittableRandom(seed);
    Harness harness = new Harness();
    Lane lane = new Lane(LANE, SCRIPT.streams());
    TreeMap<Long, Event> unpushed = new TreeMap<>();
    Set<Long> times = new HashSet<>();
    Map<String, Terms> terms = new HashMap<>();
    Steps allowance = Steps.NONE;
    for (int beat = 0; beat < weather.beats(); beat++) {
      for (int count = random.nextInt(4); count > 0; count--) {
        Event event =
            call(
                harness.nowMs - random.nextLong(random.nextInt(5) == 0 ? weather.latestMs() : 400),
                "k" + random.nextInt(weather.keys()),
                weather.highestChance() * Math.pow(random.nextDouble(0.3, 1), 12));
        if (times.add(event.time())) {
          harness.append(harness.entry(null, event));
          unpushed.put(event.time(), event);
        }
      }
      if (random.nextInt(weather.beats() / 20) == 0) {
        harness.tell(
            new Message.Requests(
                random.nextBoolean(), List.of(request(random, weather, harness.nowMs))));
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
          unpushed.remove(push.timeMs());
        } else if (statement instanceof Statement.OfKey ofKey) {
          terms.put(ofKey.key(), terms.getOrDefault(ofKey.key(), Terms.SILENT).after(ofKey));
        } else if (statement instanceof Statement.Allowance given) {
          allowance = given.level();
        }
      }
      harness.said.clear();
      if (beat % weather.checkEvery() != 0) {
        continue;
      }
      for (Event end : unpushed.values()) {
        double weight =
            unpushed.subMap(end.time() - WITHIN_MS, false, end.time(), true).values().stream()
                .filter(event -> lane.keyOf(event).equals(lane.keyOf(end)))
                .mapToDouble(event -> lane.weight(event, 1))
                .sum();
        assertThat(weight)
            .isLessThanOrEqualTo(
                Level.weight(
                    terms
                        .getOrDefault(lane.keyOf(end), Terms.SILENT)
                        .ceiling(allowance)
                        .at(end.time())));
      }
    }
  }

  private static Request request(SplittableRandom random, Weather weather, long nowMs) {
    String key = "k" + random.nextInt(weather.keys());
    long fromMs = nowMs - random.nextLong(weather.latestMs());
    return switch (random.nextInt(5)) {
      case 0 -> new Request.Shrink(0, key, random.nextInt(30, 45));
      case 1 -> new Request.Rest(0, key, fromMs, fromMs + 10_000);
      default ->
          new Request.Pull(
              0,
              key,
              fromMs,
              fromMs + random.nextLong(1, 40_000),
              random.nextBoolean() ? Level.NONE : random.nextInt(30, 45),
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
}
