package dev.insitu.site;

import static dev.insitu.site.WideSite.event;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.SiteTest.Harness;
import dev.insitu.site.admission.AdmissionControl;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Input that is within all limits must not take more of the heap than the site counts. */
class SiteMemoryTest {
  private static final String TWO_STREAMS =
      "CREATE STREAM pings (phone INT); CREATE STREAM swaps (sim TEXT);"
          + IntStream.rangeClosed(1, 8)
              .mapToObj(
                  i ->
                      "CREATE RULE r%d ON swaps PARTITION BY LEFT(sim, 10%d) WITHIN 24 HOURS"
                              .formatted(i, i)
                          + " HAVING COUNT(*) >= 100000;")
              .collect(joining());

  private static final int COLUMNS = 1_000;
  private static final String WIDE_STREAM =
      "CREATE STREAM calls (caller TEXT"
          + IntStream.range(1, COLUMNS).mapToObj(i -> ", c" + i + " TEXT").collect(joining())
          + "); CREATE RULE many ON calls PARTITION BY caller WITHIN 10 MINUTES"
          + " HAVING COUNT(*) >= 100000;";

  @Test
  void theSecondEventOfAQuietStreamTakesNoRoomForTheEventsOfABusyOne() {
    WideSite site = new WideSite(TWO_STREAMS);
    site.save(1, List.of(event(1, new Value.Text("1"))));
    site.save(0, Collections.nCopies(200_000, event(1, new Value.Int(1))));
    site.save(1, List.of(event(1, new Value.Text("2"))));
    for (int beat = 0; beat < 50; beat++) {
      site.harness.pass(500);
    }

    assertThat(site.harness.site.heldBytes()).isLessThan(2 << 20);
  }

  /** On a real heap, such a key took about 400 bytes. */
  @Test
  void aKeyWithOnePushedEventCountsWithItsTable() {
    WideSite site =
        new WideSite(
            "CREATE STREAM swaps (sim TEXT); CREATE RULE any ON swaps PARTITION BY sim"
                + " WITHIN 10 MINUTES HAVING COUNT(*) >= 1;");
    long before = site.bytesBesidePages();
    site.save(
        0, IntStream.range(0, 5_000).mapToObj(i -> event(5_000, new Value.Text("" + i))).toList());
    site.harness.pass(1_000);

    assertThat((site.bytesBesidePages() - before) / 5_000).isGreaterThan(400);
  }

  @Test
  void indexesThatOutgrowTheirBudgetMoveToThePagesAndStillFindTheirEvents() {
    WideSite unlimited = new WideSite(TWO_STREAMS);
    WideSite limited = new WideSite(TWO_STREAMS);
    limited.harness.site.limitIndexes(64 << 10);

    for (WideSite site : List.of(unlimited, limited)) {
      for (int beat = 0; beat < 10; beat++) {
        site.save(
            1,
            IntStream.range(0, 1_000)
                .mapToObj(i -> event(5_000, new Value.Text("" + i % 10)))
                .toList());
      }
      site.harness.said.clear();
      site.ask(new Request.Pull(WideSite.LANE, "7", 0, 0, 20_000, WeightLevel.NONE, 0));
      assertThat(site.harness.said.stream().filter(Statement.Push.class::isInstance).count())
          .isEqualTo(1_000);
    }
    assertThat(unlimited.bytesBesidePages()).isGreaterThan(400 << 10);
    assertThat(limited.bytesBesidePages()).isLessThan(200 << 10);
  }

  @Test
  void longKeysStayCountedWhileTheyAreSwept() {
    Harness harness = new Harness();
    harness.pass(1_000);
    int keys = 0;
    for (int beat = 0; beat < 300; beat++) {
      for (int i = 0; i < 10; i++) {
        String key = keys++ + "k".repeat(4_000);
        harness.append(harness.entry(null, SiteTest.call(harness.nowMs, key, 0.2)));
      }
      harness.pass(500);
      // Each key lies on the tape once, and in its history once more.
      assertThat(harness.site.heldBytes()).isGreaterThan(2 * 4_000L * (keys - 10));
    }
  }

  @Test
  void aBatchThatBringsTooManyLongKeysMustBeSplit() {
    WideSite site =
        new WideSite(
            "CREATE STREAM s (t TEXT); CREATE RULE r ON s PARTITION BY t, t, t, t"
                + " WITHIN 1 MINUTE HAVING COUNT(*) >= 1000;");
    Batch batch =
        site.batch(0, Collections.nCopies(3_000, event(1, new Value.Text("\1".repeat(1_000)))));

    assertThat(AdmissionControl.partsNeeded(site.harness.site.estimate(batch, 3 << 20).load()))
        .isGreaterThan(1);
  }

  @Test
  void aBusyKeyOfAWideStreamIsNotReadAllAtOnce() {
    WideSite site = busyWideSite();
    site.harness.said.clear();

    site.ask(new Request.Pull(WideSite.LANE, "0", 0, 0, 20_000, WeightLevel.NONE, 0));

    // Only the answer for a giant key is spread over reports, a slice of work for each.
    assertThat(site.harness.said.stream().filter(Statement.Push.class::isInstance).count())
        .isLessThan(1_000);
  }

  @Test
  void oneReportAnswersThePullsOfOnlySoManyLargeKeys() {
    WideSite site =
        new WideSite(
            "CREATE STREAM s (k INT, t TEXT); CREATE RULE r ON s PARTITION BY k"
                + " WITHIN 1 MINUTE HAVING COUNT(*) >= 100000;");
    Value large = new Value.Text("t".repeat(100_000));
    List<Request> pulls = new ArrayList<>();
    for (int key = 0; key < 24; key++) {
      site.save(0, Collections.nCopies(5, event(5_000, new Value.Int(key), large)));
      pulls.add(new Request.Pull(WideSite.LANE, "" + key, 0, 0, 20_000, WeightLevel.NONE, 0));
    }

    site.harness.tell(new Message.Requests(true, pulls));
    pulls.removeIf(pull -> isAnswered(site, (Request.Pull) pull));
    assertThat(pulls).hasSizeBetween(1, 12);

    site.harness.tell(new Message.Requests(true, pulls));
    assertThat(pulls).allMatch(pull -> isAnswered(site, (Request.Pull) pull));
  }

  private static boolean isAnswered(WideSite site, Request.Pull pull) {
    return site.harness.said.stream()
        .anyMatch(said -> said instanceof Statement.Limit limit && limit.key().equals(pull.key()));
  }

  @Test
  void aPageOfAWideStreamEndsEarly() {
    assertThat(busyWideSite().harness.site.read("calls", 0, 2_000).events()).hasSizeBetween(1, 500);
  }

  private static WideSite busyWideSite() {
    WideSite site = new WideSite(WIDE_STREAM);
    Value[] values = new Value[COLUMNS];
    Arrays.fill(values, new Value.Text("0"));
    List<Event> events = Collections.nCopies(1_500, event(5_000, values));
    site.save(0, events);
    for (int beat = 0; beat < 20; beat++) {
      site.harness.pass(500);
    }
    return site;
  }

  /** A replay can't refuse events, so what does not fit must move to the pages. */
  @Test
  void keysWithClaimsThatOutgrowTheBudgetMoveToThePages() {
    long budgetBytes = 1 << 20;
    if (heapForEventsOf(10, budgetBytes) >= budgetBytes) {
      throw new IllegalStateException("the events don't fit even with few keys");
    }

    assertThat(heapForEventsOf(20_000, budgetBytes)).isLessThan(budgetBytes);
  }

  @Test
  void theHeadsOfBatchesThatOutgrowTheBudgetMoveToThePages() {
    long budgetBytes = 1 << 20;
    if (heapForBatchesOf(1_000, budgetBytes) >= budgetBytes) {
      throw new IllegalStateException("the events don't fit even in few batches");
    }

    assertThat(heapForBatchesOf(1, budgetBytes)).isLessThan(budgetBytes);
  }

  /** Applies 20,000 events that no rule reads, in batches of this size. */
  private static long heapForBatchesOf(int events, long budgetBytes) {
    WideSite site = new WideSite(TWO_STREAMS);
    site.harness.site.limitIndexes(budgetBytes / 2);
    byte[] batch =
        BatchCodec.encode(site.batch(0, Collections.nCopies(events, event(1, new Value.Int(1)))));
    for (int first = 0; first < 20_000; first += 1_000) {
      site.harness.append(
          site.harness.site.entryFor(
              Collections.nCopies(1_000 / events, batch), site.harness.nowMs));
      site.harness.pass(500);
    }
    return site.bytesBesidePages();
  }

  /** Applies 20,000 events without asking for their admission, as a replay does. */
  private static long heapForEventsOf(int keys, long budgetBytes) {
    WideSite site =
        new WideSite(
            "CREATE STREAM s (k INT, premium UNCERTAIN BOOLEAN); CREATE RULE r ON s PARTITION BY k"
                + " WITHIN 10 MINUTES WHERE premium HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.9;");
    site.harness.site.limitIndexes(budgetBytes / 2);
    for (int first = 0; first < 20_000; first += 1_000) {
      site.save(
          0,
          IntStream.range(first, first + 1_000)
              .mapToObj(i -> event(5_000, new Value.Int(i % keys), new Value.Chance(0.2)))
              .toList());
    }
    return site.bytesBesidePages();
  }
}
