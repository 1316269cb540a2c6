package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.archive.RowKeys;
import dev.insitu.site.archive.SortedStore;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.site.lane.LaneCache;
import dev.insitu.site.lane.RuleState;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.EntryCodec;
import dev.insitu.site.log.MissingStateException;
import dev.insitu.site.log.SiteState;
import dev.insitu.site.store.HeapPages;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** What a member holds follows from its log and its snapshot, and not from when it was down. */
class EqualMembersTest {
  private static final long STEP_MS = 150_000;
  private static final List<String> RULES =
      List.of(
          "CREATE RULE dear ON calls PARTITION BY caller WITHIN 6 HOURS WHERE premium HAVING COUNT(*) >= 500 WITH PROBABILITY >= 0.8;",
          "CREATE RULE far ON calls PARTITION BY caller WITHIN 3 DAYS WHERE callee > 1 HAVING COUNT(*) >= 500;");

  private static final String NEARLY_MATCHED =
      "CREATE RULE near ON calls PARTITION BY caller WITHIN 6 HOURS WHERE premium HAVING COUNT(*) >= 4 WITH PROBABILITY >= 0.8;";

  /** A stream that has few events, or none. */
  private static final Schema PAY = Script.parse("CREATE STREAM pay (card TEXT);").streams().get(0);

  private static final List<Schema> STREAMS = List.of(SiteTest.SCRIPT.streams().get(0), PAY);
  private static final String ON_PAY =
      "CREATE RULE weekly ON pay PARTITION BY card WITHIN 7 DAYS HAVING COUNT(*) >= 500;";
  private static final int CALLERS = 11;

  private final Map<String, LaneSpec> lanes = new TreeMap<>();
  private final HeapStore leadersArchives = new HeapStore();
  private final SiteTest.Harness leader =
      new SiteTest.Harness(FloodLimits.USUAL, new HeapPages(), leadersArchives, SiteTest.LANE);
  private FeatureLevel level = FeatureLevel.V12;
  private int lastLane;

  /** A follower, with the snapshot that it made when it last trimmed its log. */
  private final class Follower implements Network {
    final HeapStore archives = new HeapStore();
    final HeapStore snapshot = new HeapStore();
    Site site = newSite();
    int trimmedTo;
    int applied;
    int downSteps;

    Site newSite() {
      Site fresh = new Site("s0a", SiteTest.TOPOLOGY, this, entry -> new CompletableFuture<>());
      fresh.keepArchivesIn(archives);
      return fresh;
    }

    void restart() {
      site = newSite();
      loadSnapshot();
    }

    /** It has kept running, so it indexes between the entries of its replay. */
    void wake() {
      if (applied < leader.site.trimIndex()) {
        site.reset();
        loadSnapshot();
      }
      for (; applied < leader.log.size(); applied++) {
        site.apply(applied, leader.log.get(applied));
        while (site.catchUp()) {}
        site.inspect(Optional::of).ifPresent(EqualMembersTest::assertShowsOnlyClosedEvents);
      }
    }

    private void loadSnapshot() {
      if (applied < leader.site.trimIndex()) {
        trimmedTo = (int) leader.site.trimIndex();
        snapshot.copyFrom(leadersArchives);
      }
      archives.copyFrom(snapshot);
      applied = trimmedTo;
    }

    void replay() {
      for (; applied < leader.log.size(); applied++) {
        site.apply(applied, leader.log.get(applied));
      }
    }

    void indexAndTrim() {
      while (site.catchUp()) {}
      if (site.trimIndex() > trimmedTo) {
        trimmedTo = (int) site.trimIndex();
        snapshot.copyFrom(archives);
      }
    }

    @Override
    public void send(String node, Message message) {}

    @Override
    public boolean isCongested(String node) {
      return false;
    }
  }

  /** The later half of the seeds adds a second stream, and followers that keep running. */
  @RepeatedTest(120)
  void restartsTrimsAndChangesOfRulesLeaveAllMembersEqual(RepetitionInfo seed) {
    SplittableRandom random = new SplittableRandom(seed.getCurrentRepetition());
    SplittableRandom more = new SplittableRandom(-seed.getCurrentRepetition());
    boolean isMixed = seed.getCurrentRepetition() > 60;
    level = isMixed && seed.getCurrentRepetition() % 5 > 0 ? FeatureLevel.NEWEST : FeatureLevel.V12;
    List<Follower> followers = List.of(new Follower(), new Follower());
    RULES.forEach(this::putOrDelete);
    for (int step = 0; step < 400; step++) {
      if (random.nextInt(15) == 0) {
        putOrDelete(RULES.get(random.nextInt(RULES.size())));
      }
      if (isMixed && more.nextInt(50) == 0) {
        putOrDelete(ON_PAY);
      }
      if (isMixed && more.nextInt(150) == 0) {
        savePayment();
      }
      passStep(random.nextInt(1 + seed.getCurrentRepetition() % 6) == 0);
      for (Follower follower : followers) {
        if (follower.downSteps == 0 && random.nextInt(12) == 0) {
          follower.downSteps = random.nextInt(1, 40);
        }
        if (follower.downSteps > 0 && --follower.downSteps == 0) {
          if (isMixed && more.nextInt(3) == 0) {
            follower.wake();
          } else {
            follower.restart();
          }
        }
        if (follower.downSteps == 0) {
          follower.replay();
          follower.indexAndTrim();
          assertThat(archivedBy(follower.site))
              .as("step %d", step)
              .isEqualTo(archivedBy(leader.site));
          assertThat(follower.site.read("calls", 0, 1000))
              .isEqualTo(leader.site.read("calls", 0, 1000));
          if (level.allows(FeatureLevel.V13)) {
            assertThat(keptFromBy(follower.site))
                .as("step %d", step)
                .isEqualTo(keptFromBy(leader.site));
          }
        }
      }
    }
    assertThat(leader.site.trimIndex()).isPositive();
  }

  /** A snapshot is a copy that another thread makes, so it may fall between any two writes. */
  @RepeatedTest(4)
  void aCopyAfterAnyWriteGivesTheSameArchives(RepetitionInfo seed) {
    SplittableRandom random = new SplittableRandom(seed.getCurrentRepetition());
    level = FeatureLevel.NEWEST;
    List<String> rules = List.of(RULES.get(0), RULES.get(1), NEARLY_MATCHED);
    rules.forEach(this::putOrDelete);
    Follower steady = new Follower();
    List<Follower> copies = new ArrayList<>();
    steady.site.keepArchivesIn(
        new WatchedStore(
            steady.archives,
            () -> {
              Follower copy = new Follower();
              copy.archives.copyFrom(steady.archives);
              copy.applied = steady.trimmedTo;
              copies.add(copy);
            }));
    int saidRows = 0;
    for (int step = 0; step < 120; step++) {
      if (random.nextInt(15) == 0) {
        putOrDelete(rules.get(random.nextInt(rules.size())));
      }
      passStep(true);
      steady.replay();
      steady.indexAndTrim();
      for (Follower copy : copies) {
        copy.replay();
        copy.indexAndTrim();
        assertThat(archivedBy(copy.site)).as("step %d", step).isEqualTo(archivedBy(steady.site));
        assertThat(keptFromBy(copy.site)).as("step %d", step).isEqualTo(keptFromBy(steady.site));
        assertThat(saidIn(copy.archives)).as("step %d", step).isEqualTo(saidIn(steady.archives));
      }
      copies.clear();
      saidRows += saidIn(steady.archives).size();
    }
    assertThat(steady.trimmedTo).isPositive();
    assertThat(saidRows).isPositive();
  }

  private record WatchedStore(SortedStore rows, Runnable afterWrite) implements SortedStore {
    @Override
    public byte[] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      rows.scan(from, until, visitor);
    }

    @Override
    public void write(List<Write> writes) {
      rows.write(writes);
      afterWrite.run();
    }

    @Override
    public void clear() {
      rows.clear();
    }
  }

  /**
   * What the long lanes have said and pushed. When a key was last seen, and its load, are left out:
   * they only spare work, and each member notes them as it indexes.
   */
  private static List<List<?>> saidIn(SortedStore store) {
    List<List<?>> rows = new ArrayList<>();
    HexFormat hex = HexFormat.of();
    byte[] pushes = RowKeys.of(RowKeys.Table.PUSHES);
    store.scan(
        RowKeys.of(RowKeys.Table.HISTORIES),
        pushes,
        (key, row) -> {
          ByteReader head = new ByteReader(row);
          head.readString();
          head.readSignedLong();
          Object terms = Plain.readTerms(head);
          List<Long> times = Stream.generate(head::readSignedLong).limit(5).toList();
          return rows.add(List.of(hex.formatHex(key), terms, times, head.readBoolean()));
        });
    store.scan(
        pushes,
        RowKeys.after(pushes),
        (key, row) -> rows.add(List.of(hex.formatHex(key), hex.formatHex(row))));
    return rows;
  }

  @Test
  void belowLevel13ARestartedMemberTakesAnyStreamToHaveHadEvents() {
    putOrDelete(RULES.get(0));
    savePayment();
    passSteps(80);
    Follower follower = new Follower();
    follower.restart();
    follower.replay();
    follower.indexAndTrim();

    assertThat(stateOf(follower.site).store().keptFromMs(PAY))
        .isGreaterThan(stateOf(leader.site).store().keptFromMs(PAY));
  }

  @Test
  void aRestartedMemberKnowsThatAnAllowanceMayHaveChangedBeforeItsCheckpoint() {
    putOrDelete(RULES.get(0));
    passSteps(80);
    Follower follower = new Follower();
    follower.restart();
    follower.replay();
    follower.indexAndTrim();

    RuleState rule = stateOf(follower.site).lanes().iterator().next().rules().get(0);
    assertThat(rule.allowanceChangedFromMs(2 * STEP_MS)).isLessThanOrEqualTo(2 * STEP_MS);
    assertThat(rule.allowanceChangedFromMs(leader.nowMs)).isEqualTo(Time.MAX_TIME);
  }

  @Test
  void aMemberWhoseSnapshotLacksArchivedEventsStopsInItsReplay() {
    putOrDelete(RULES.get(0));
    for (int steps : List.of(0, 20)) {
      passSteps(steps);
      Follower follower = new Follower();
      if (steps > 0) {
        follower.archives.copyFrom(leadersArchives);
      }
      passSteps(80);
      follower.applied = (int) leader.site.trimIndex();

      assertThatThrownBy(follower::replay)
          .isInstanceOf(MissingStateException.class)
          .hasMessageContaining("an archived event");
    }
  }

  @Test
  void aMemberThatLacksAVersionOfAListStopsAtTheNextCheckpoint() {
    Follower follower = new Follower();
    follower.replay();
    ListEdits.Builder first =
        ListEdits.newBuilder()
            .setComplete(true)
            .setTo(ListVersion.newBuilder().setNumber(1).setChangedMs(1));
    leader.log.add(
        EntryCodec.encode(
            new Entry.OfList(ListUpdate.newBuilder().setList("barred").setEdits(first).build())));
    follower.applied++;
    passSteps(5);

    assertThatThrownBy(follower::replay)
        .isInstanceOf(MissingStateException.class)
        .hasMessageContaining("the list barred");
  }

  private void savePayment() {
    Event payment = new Event(leader.nowMs, "s0", List.of(new Value.Text("k0")));
    byte[] batch = BatchCodec.encode(new Batch(PAY, null, 0, List.of(payment)));
    leader.append(leader.site.entryFor(List.of(batch), leader.nowMs));
  }

  private void passSteps(int count) {
    for (int step = 0; step < count; step++) {
      passStep(true);
    }
  }

  private void passStep(boolean withEvent) {
    if (withEvent) {
      leader.append(
          leader.entry(null, SiteTest.call(leader.nowMs, "k" + leader.nowMs % CALLERS, 0.5)));
    }
    leader.pass(STEP_MS);
    while (leader.site.catchUp()) {}
  }

  private void putOrDelete(String rule) {
    if (lanes.remove(rule) == null) {
      var member = new LaneSpec.Member(0, rule, 1, 0, leader.nowMs, Time.MAX_TIME, false);
      lanes.put(
          rule,
          new LaneSpec(
              ++lastLane, Plan.ADAPTIVE, List.of(member), new LaneSpec.Keep(rule, Time.MIN_TIME)));
    }
    leader.tell(
        new Message.Catalog(++leader.catalogVersion, 0, STREAMS, List.copyOf(lanes.values()))
            .with(CatalogExtras.newBuilder().setLevel(level.number()).build()));
  }

  private static SiteState stateOf(Site member) {
    return member.inspect(Optional::of).orElseThrow();
  }

  private static void assertShowsOnlyClosedEvents(SiteState state) {
    for (LaneCache cache : state.lanes()) {
      for (int caller = 0; caller < CALLERS; caller++) {
        for (long seq : cache.index().newest("k" + caller, Time.MIN_TIME, 1)) {
          assertThat(seq).as("the newest event of a key").isLessThan(state.closedSeq());
        }
      }
    }
  }

  /** For each stream and each lane, the instant from which it says that it has all events. */
  private static Map<String, Long> keptFromBy(Site member) {
    SiteState state = stateOf(member);
    Map<String, Long> kept = new TreeMap<>();
    STREAMS.forEach(stream -> kept.put(stream.name(), state.store().keptFromMs(stream)));
    state
        .lanes()
        .forEach(cache -> kept.put("lane " + cache.lane().id(), cache.store().keptFromMs()));
    return kept;
  }

  /** By lane, the numbers of its events. */
  private static Map<Integer, List<Long>> archivedBy(Site member) {
    Map<Integer, List<Long>> held = new TreeMap<>();
    for (LaneCache cache : stateOf(member).lanes()) {
      List<Long> seqs = new ArrayList<>();
      cache.store().scan(0, member.savedEvents(), Time.MAX_TIME, saved -> seqs.add(saved.seq()));
      held.put(cache.lane().id(), seqs);
    }
    return held;
  }
}
