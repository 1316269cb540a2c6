package dev.insitu.site;

import static dev.insitu.site.SiteTest.LANE;
import static dev.insitu.site.SiteTest.SCRIPT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.site.lane.FloodLimits;
import dev.insitu.site.log.Batch;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.Pages;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a key that floods costs its site. Work is counted in reads of the stored events. */
class FloodedSiteTest {
  private static final int PER_BEAT = 2_000;

  private int reads;
  private final SiteTest.Harness harness =
      new SiteTest.Harness(FloodLimits.USUAL, new CountedPages());

  @Test
  void aNewLeaderChargesNothingForTheKeyUntilTheFloodIsOver() {
    assertThat(estimatedPushes(harness, 40_000)).isBetween(2_000L, 4_000L);
    watch();
    flood(6);
    assertThat(harness.said).filteredOn(Statement.Push.class::isInstance).hasSizeLessThan(4_000);

    SiteTest.Harness next = new SiteTest.Harness(harness);
    next.pass(5_000);
    assertThat(estimatedPushes(next, PER_BEAT)).isZero();
    next.pass(60_000);
    assertThat(estimatedPushes(next, PER_BEAT)).isPositive();
  }

  @Test
  void noStepReadsTheWholeKey() {
    watch();
    flood(60);
    assertThat(readsOf(() -> flood(1))).isLessThan(4 * PER_BEAT);

    int mostReads = 0;
    for (int round = 0; round < 60; round++) {
      mostReads = Math.max(mostReads, readsOf(() -> ask(pullOfAll())));
      mostReads = Math.max(mostReads, readsOf(() -> harness.pass(500)));
    }
    assertThat(harness.said)
        .filteredOn(Statement.Push.class::isInstance)
        .hasSizeBetween(60_000, 90_000);
    // An event takes two reads, and its place in the index may take a third.
    assertThat(mostReads).isLessThan(60 * PER_BEAT);

    assertThat(readsOf(() -> ask(new Request.Fetch(0, "k", 0, Time.MAX_TIME, true))))
        .isBetween(4_000, 30_000);
  }

  @Test
  void aRuleThatJoinsLeavesAGiantKeyAtTheSite() {
    watch();
    flood(30);
    harness.said.clear();
    List<LaneSpec.Member> members = new ArrayList<>(LANE.members());
    members.add(
        new LaneSpec.Member(
            2, SCRIPT.rules().get(3).text(), 1, 0, harness.nowMs, Time.MAX_TIME, false));
    harness.offer(LANE.with(members));
    harness.pass(500);
    assertThat(harness.said)
        .anyMatch(said -> said instanceof Statement.Allowance opened && opened.rule() == 2)
        .anyMatch(said -> said instanceof Statement.Lift lift && lift.rule() == 2)
        .noneMatch(said -> said instanceof Statement.Push || said instanceof Statement.Claim);
  }

  @Test
  void aRuleThatHasYetToCatchUpMakesNoBeatReadTheKeysOfOthers() {
    LaneSpec lane = LaneSpec.of(1, Plan.ADAPTIVE, SCRIPT.rules().subList(0, 1));
    harness.offer(lane);
    callHarmlessly(30);
    int usualReads = readsOf(() -> callHarmlessly(2));

    harness.site.admission().setRoomForRules(false);
    harness.site.admission().setMemoryFull(true);
    List<LaneSpec.Member> members = new ArrayList<>(lane.members());
    members.add(
        new LaneSpec.Member(
            1, SCRIPT.rules().get(1).text(), 1, 0, harness.nowMs, Time.MAX_TIME, false));
    harness.offer(lane.with(members));

    assertThat(readsOf(() -> callHarmlessly(2))).isLessThan(usualReads + PER_BEAT);
  }

  @Test
  void newKeysThatAreOnlyClaimedNeverGetTheirSourceRefused() {
    String rule =
        "CREATE RULE two ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(DISTINCT site) >= 2;";
    harness.offer(LaneSpec.of(1, Plan.ADAPTIVE, List.of(Script.parseRule(rule, SCRIPT.streams()))));
    harness.pass(2_000);
    List<Event> calls =
        IntStream.range(0, 800).mapToObj(i -> SiteTest.call(harness.nowMs, "k" + i, 1e-9)).toList();
    Batch batch = new Batch(SCRIPT.streams().get(0), null, 0, calls);
    harness.tell(new Message.Backpressure(500));
    assertThat(harness.site.estimate(batch, 800).load().pushes()).isZero();

    passBeats(2);
    harness.tell(new Message.Backpressure(250));
    assertThat(harness.site.estimate(batch, 800).load().pushes()).isZero();

    passBeats(20);
    assertThat(harness.site.estimate(batch, 800).load().pushes()).isZero();
  }

  private void passBeats(int beats) {
    IntStream.range(0, beats).forEach(beat -> harness.pass(500));
  }

  private void callHarmlessly(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      Event[] calls =
          IntStream.range(0, PER_BEAT)
              .mapToObj(i -> SiteTest.call(harness.nowMs + i % 500, "k" + i, 1e-9))
              .toArray(Event[]::new);
      harness.append(harness.entry(null, calls));
      harness.pass(500);
    }
  }

  private void watch() {
    harness.pass(500);
    ask(pullOfAll());
  }

  private static Request pullOfAll() {
    return new Request.Pull(0, "k", 0, 0, Time.LATEST_MS, WeightLevel.NONE, 0);
  }

  private void ask(Request request) {
    harness.tell(new Message.Requests(true, List.of(request)));
  }

  private void flood(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      harness.append(harness.entry(null, calls(harness, PER_BEAT)));
      harness.pass(500);
    }
  }

  private static Event[] calls(SiteTest.Harness at, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> SiteTest.call(at.nowMs + i % 500, "k", 0.9))
        .toArray(Event[]::new);
  }

  private static long estimatedPushes(SiteTest.Harness at, int count) {
    Batch batch = new Batch(SCRIPT.streams().get(0), null, 0, List.of(calls(at, count)));
    return at.site.estimate(batch, count).load().pushes();
  }

  private int readsOf(Runnable step) {
    int before = reads;
    step.run();
    return reads - before;
  }

  private final class CountedPages implements Pages {
    private final Pages pages = new HeapPages();

    @Override
    public void add(byte[] page) {
      pages.add(page);
    }

    @Override
    public void read(long page, int offset, byte[] into, int at, int length) {
      reads++;
      pages.read(page, offset, into, at, length);
    }

    @Override
    public void discardBefore(long page) {
      pages.discardBefore(page);
    }

    @Override
    public long heldBytes() {
      return pages.heldBytes();
    }
  }
}
