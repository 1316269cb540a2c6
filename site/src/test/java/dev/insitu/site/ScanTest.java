package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SlotSet;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CatalogExtras;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares a site's answers to scans with what its reports have said. */
class ScanTest {
  private static final Lane LANE = new Lane(SiteTest.LANE, SiteTest.SCRIPT.streams());

  /** A statement, and the last beat that was closed before its report. */
  private record Mention(long beat, Statement.OfKey statement) {}

  private record KeyView(Terms terms, Set<Long> pushedTimes) {}

  private long lastId = 1;

  @Property(tries = 30)
  void aSnapshotInAnyPartsSaysExactlyWhatTheReportsHave(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SiteTest.Harness site = live(random, 100, 500);
    long shards = random.nextLong();

    List<Statement.OfKey> restated =
        scan(site, random, Scan.Scope.SNAPSHOT, shards, Scan.EVERYTHING);

    assertThat(viewOf(restated.stream()))
        .isNotEmpty()
        .isEqualTo(
            viewOf(
                mentions(site).stream()
                    .map(Mention::statement)
                    .filter(said -> Shards.contains(shards, Shards.of(said.key())))));
  }

  @Property(tries = 30)
  void theTwoPassesBringAllWhateverIsSaidBetweenThem(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SiteTest.Harness site = new SiteTest.Harness();
    Message.Catalog first = site.site.catalog();
    site.tell(
        new Message.Catalog(++site.catalogVersion, 0, first.streams(), first.lanes())
            .with(CatalogExtras.newBuilder().setLevel(FeatureLevel.V11.number()).build()));
    goOn(site, random, 20, 500);
    long beat = mentions(site).get(mentions(site).size() - 1).beat();
    List<Statement.OfKey> taken = scan(site, random, Scan.Scope.NEAR, Shards.ALL, Scan.EVERYTHING);
    int before = mentions(site).size();
    goOn(site, random, 20, 500);
    mentions(site).stream().skip(before).forEach(mention -> taken.add(mention.statement()));
    taken.addAll(scan(site, random, Scan.Scope.CLAIMS, Shards.ALL, beat));

    Map<String, KeyView> said = viewOf(mentions(site).stream().map(Mention::statement));
    Map<String, KeyView> known = viewOf(taken.stream());
    said.forEach(
        (key, view) ->
            assertThat(known.containsKey(key) ? known.get(key).terms() : Terms.SILENT)
                .isEqualTo(view.terms()));

    assertThat(viewOf(taken.stream())).containsAllEntriesOf(said);
  }

  @Property(tries = 30)
  void everyMentionedKeyIsNamedWithAllTheWindowsThatItsMentionsBearOn(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SiteTest.Harness site = live(random, 100, 500);

    checkMentions(site, mentions(site), random);
  }

  @Property(tries = 3)
  void aMemberThatHasReplayedATrimmedLogNamesThemToo(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SiteTest.Harness leader = live(random, 500, 20_000);
    assertThat(leader.site.trimIndex()).isGreaterThan(leader.log.size() / 4L);

    checkMentions(new SiteTest.Harness(leader), mentions(leader), random);
  }

  @Example
  void onlyTheHeavyKeysAreNamedAsSuspects() {
    SiteTest.Harness site = new SiteTest.Harness();
    for (int key = 0; key < 100; key++) {
      site.append(site.entry(null, SiteTest.call(site.nowMs, "heavy" + key, 0.9)));
      site.append(site.entry(null, SiteTest.call(site.nowMs, "light" + key, 0.0001)));
    }
    site.pass(2_000);

    assertThat(scan(site, new SplittableRandom(1), Scan.Scope.SUSPECTS, Shards.ALL, 0))
        .hasSize(100)
        .allMatch(named -> named.key().startsWith("heavy"));
  }

  @Example
  void aLookupOfABusyKeyLeavesItsOlderWindowToBeFetched() {
    SiteTest.Harness site = new SiteTest.Harness();
    long endMs = site.nowMs + 100_000;
    for (String key : List.of("busy", "quiet")) {
      Request pull = new Request.Pull(0, key, 0, site.nowMs, endMs, WeightLevel.NONE, 0);
      site.tell(new Message.Requests(true, List.of(pull)));
    }
    for (int second = 0; second < 100; second++) {
      site.append(site.entry(null, SiteTest.call(site.nowMs, "busy", 0.01)));
      if (second % 2 == 0) {
        site.append(site.entry(null, SiteTest.call(site.nowMs, "quiet", 0.01)));
      }
      site.pass(1_000);
    }
    assertThat(lookUp(site, "quiet").fromMs() + LANE.withinMs() - lookUp(site, "busy").fromMs())
        .isBetween(-Time.GRAIN_MS, Time.GRAIN_MS);
  }

  private Statement.Resend lookUp(SiteTest.Harness site, String key) {
    long shards = Shards.only(Shards.of(key));
    List<SlotSet> slots = List.of(SlotSet.of(Slots.of(key)));
    long beat = site.nowMs / 500;
    site.tell(new Scan(++lastId, Scan.Scope.LOOKUP, shards, 0, beat, 0, Scan.URGENT, slots));
    Message.Restatements answer = (Message.Restatements) site.sent.get(site.sent.size() - 1);
    return (Statement.Resend) answer.statements().get(0);
  }

  /** Windows that end before the horizon are no longer evaluated. */
  private void checkMentions(
      SiteTest.Harness site, List<Mention> mentions, SplittableRandom random) {
    long horizonMs = site.nowMs - Time.EVALUATED_MS;
    for (int round = 0; round < 10; round++) {
      long sinceBeat = mentions.get(random.nextInt(mentions.size())).beat();
      Map<String, Long> named = new HashMap<>();
      for (Statement.OfKey name : scan(site, random, Scan.Scope.MENTIONS, Shards.ALL, sinceBeat)) {
        named.put(name.key(), ((Statement.Claim) name).fromMs());
      }
      for (Mention mention : mentions) {
        Statement.OfKey said = mention.statement();
        long fromMs = said instanceof Statement.Push push ? push.timeMs() : said.raisesFromMs();
        if (mention.beat() >= sinceBeat && fromMs + LANE.withinMs() > horizonMs) {
          assertThat(named.getOrDefault(said.key(), Time.MAX_TIME))
              .as("%s since %s", mention, sinceBeat)
              .isLessThanOrEqualTo(Math.max(fromMs, horizonMs));
        }
      }
    }
  }

  /** Some events are late, and some are pulled. */
  private static SiteTest.Harness live(SplittableRandom random, int steps, long stepMs) {
    SiteTest.Harness site = new SiteTest.Harness();
    goOn(site, random, steps, stepMs);
    return site;
  }

  private static void goOn(SiteTest.Harness site, SplittableRandom random, int steps, long stepMs) {
    for (int step = 0; step < steps; step++) {
      for (int count = random.nextInt(6); count > 0; count--) {
        long timeMs = site.nowMs - random.nextLong(random.nextInt(5) == 0 ? 200_000 : 400);
        site.append(
            site.entry(
                null,
                SiteTest.call(
                    timeMs, "k" + random.nextInt(80), Math.pow(random.nextDouble(0.3, 1), 4))));
      }
      Request pull =
          new Request.Pull(
              0, "k" + random.nextInt(80), 0, site.nowMs - 60_000, site.nowMs, WeightLevel.NONE, 0);
      site.tell(new Message.Requests(true, List.of(pull)));
      site.pass(stepMs);
    }
  }

  private static List<Mention> mentions(SiteTest.Harness site) {
    List<Mention> mentions = new ArrayList<>();
    long beat = Scan.EVERYTHING;
    for (Message message : site.sent) {
      if (message instanceof Message.Reports reports) {
        for (Statement.OfKey statement : ofKeys(reports.statements())) {
          mentions.add(new Mention(beat, statement));
        }
        beat = reports.closedBeat();
      }
    }
    return mentions;
  }

  /** Asks with random budgets, and now and then loses the rest of an answer. */
  private List<Statement.OfKey> scan(
      SiteTest.Harness site,
      SplittableRandom random,
      Scan.Scope scope,
      long shards,
      long sinceBeat) {
    List<Statement.OfKey> taken = new ArrayList<>();
    for (int slot = 0; slot < Slots.END; ) {
      int before = site.sent.size();
      int budget = random.nextInt(20) == 0 ? Scan.URGENT : 1 << random.nextInt(12);
      site.tell(new Scan(++lastId, scope, shards, slot, sinceBeat, 0, budget, List.of()));
      assertThat(site.sent.size()).isGreaterThan(before);
      for (Message message : site.sent.subList(before, site.sent.size())) {
        if (random.nextInt(4) == 0) {
          break;
        }
        if (message instanceof Message.Restatements answer) {
          assertThat(answer.page().firstSlot()).isEqualTo(slot);
          assertThat(answer.page().nextSlot()).isGreaterThan(slot);
          slot = answer.page().nextSlot();
          taken.addAll(ofKeys(answer.statements()));
        }
      }
    }
    return taken;
  }

  private static List<Statement.OfKey> ofKeys(List<Statement> statements) {
    return statements.stream()
        .filter(Statement.OfKey.class::isInstance)
        .map(Statement.OfKey.class::cast)
        .toList();
  }

  private static Map<String, KeyView> viewOf(Stream<Statement.OfKey> statements) {
    KeyView silent = new KeyView(Terms.SILENT, Set.of());
    Map<String, KeyView> views = new HashMap<>();
    statements.forEach(
        statement -> {
          KeyView view = views.getOrDefault(statement.key(), silent);
          Set<Long> times = new TreeSet<>(view.pushedTimes());
          if (statement instanceof Statement.Resend head) {
            view = silent;
            times.removeIf(
                timeMs -> (head.cutShort() || timeMs >= head.fromMs()) && timeMs < head.untilMs());
          }
          if (statement instanceof Statement.Push push) {
            times.add(push.timeMs());
          }
          views.put(
              statement.key(),
              new KeyView(
                  view.terms().after(statement).forgetBefore(-Time.EVALUATED_MS, LANE), times));
        });
    views.values().removeIf(silent::equals);
    return views;
  }
}
