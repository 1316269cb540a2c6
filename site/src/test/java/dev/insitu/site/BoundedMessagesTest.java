package dev.insitu.site;

import static dev.insitu.site.WideSite.LANE;
import static dev.insitu.site.WideSite.event;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a site has saved, it can say and say again in messages that a link carries. */
class BoundedMessagesTest {
  private static final int MOST_BYTES = 2 << 20;
  private static final String KEY = "k";
  private static final long UNTIL_MS = 3 * Time.GRAIN_MS;

  private final WideSite site =
      new WideSite(
          """
          CREATE STREAM texts (sender TEXT, link TEXT);
          CREATE RULE r ON texts PARTITION BY sender WITHIN 10 MINUTES
          WHERE link LIKE 'bad%' HAVING COUNT(*) >= 1000000;""");

  // What a coordinator would know of the key.
  private final LongList times = new LongArrayList();
  private Terms terms = Terms.SILENT;
  private long knownFromMs = Time.MIN_TIME;
  private final LinkEncoder link = new LinkEncoder(500);
  private int mostBytes = MOST_BYTES;

  @Test
  void wideEventsAreRestatedInParts() {
    saveWide(LongStream.range(0, 300));
    pullAll();
    times.clear();

    site.harness.tell(snapshot(Scan.URGENT));
    listen();
    fetchAll();

    assertThat(times.size()).isEqualTo(300);
  }

  /** The reports on all other keys wait behind a message, on a line of 125 bytes a millisecond. */
  @ParameterizedTest
  @ValueSource(ints = {7, 40})
  void noAnswerOnAWideKeyTakesHalfASecondOfTheLine(int count) {
    saveWide(LongStream.range(0, count));
    mostBytes = 125 * 500;
    pullAll();
    times.clear();

    site.harness.tell(snapshot(Scan.URGENT));
    listen();
    fetchAll();

    assertThat(times.size()).isEqualTo(count);
  }

  @Test
  void noAnswerOnAWideMillisecondTakesHalfASecondOfTheLine() {
    saveWide(LongStream.range(0, 25).map(i -> 1_000));
    mostBytes = 125 * 500;

    checkThatAllComeBack(25);
  }

  @Test
  void longValuesThatNoRuleReadsTakeNoFurtherRoundTrips() {
    WideSite narrow =
        new WideSite(
            """
            CREATE STREAM texts (sender TEXT, link TEXT);
            CREATE RULE r ON texts PARTITION BY sender WITHIN 10 MINUTES
            HAVING COUNT(*) >= 1000000;""");
    for (int timeMs = 0; timeMs < 200; timeMs++) {
      narrow.save(0, List.of(event(timeMs, text(KEY), text("x".repeat(1_000)))));
    }

    for (Request request :
        List.of(
            new Request.Pull(LANE, KEY, 0, 0, UNTIL_MS, WeightLevel.NONE, 0),
            new Request.Fetch(LANE, KEY, 0, UNTIL_MS, true))) {
      narrow.harness.said.clear();
      narrow.ask(request);
      assertThat(narrow.harness.said).filteredOn(Statement.Push.class::isInstance).hasSize(200);
    }
  }

  @Test
  void wideEventsOfOneMillisecondArePulledAnew() {
    saveWide(LongStream.range(0, 300).map(i -> i < 290 ? 1_000 : 100 * (i - 285)));

    checkThatAllComeBack(300);
  }

  @Test
  void aFloodInOneMillisecondIsPulledAnew() {
    site.save(0, Collections.nCopies(70_000, event(1_000, text(KEY), text("bad"))));

    checkThatAllComeBack(70_000);
  }

  @Test
  void keysThatShareASlotAreSpreadOverPages() {
    List<String> keys =
        LongStream.of(
                0, 6675707, 12580720, 23832545, 44526712, 53338186, 63250388, 69456251, 76835156,
                97116193, 98143344, 98472888)
            .mapToObj(rest -> "+" + (38_500_000_000_000L + rest))
            .toList();
    assertThat(keys.stream().map(Slots::of).distinct()).hasSize(1);
    for (String key : keys) {
      site.ask(new Request.Pull(LANE, key, 0, 0, UNTIL_MS, WeightLevel.NONE, 0));
      site.save(0, Collections.nCopies(1_000, event(1_000, text(key), text("bad".repeat(20)))));
    }
    site.harness.sent.clear();

    site.harness.tell(snapshot(1));

    List<List<Statement>> pages =
        site.harness.sent.stream()
            .filter(Message.Restatements.class::isInstance)
            .map(page -> ((Message.Restatements) page).statements())
            .toList();
    assertThat(pages.stream().mapToInt(List::size).max().orElseThrow()).isLessThan(4_000);
    assertThat(
            pages.stream().flatMap(List::stream).filter(Statement.Push.class::isInstance).count())
        .isEqualTo(12_000);
  }

  @Test
  void manyStatementsOnOneLongKeyFitALogEntry() {
    Request rest = new Request.Rest(LANE, "k".repeat(20_000), 0, 0, UNTIL_MS);
    site.harness.tell(new Message.Requests(true, Collections.nCopies(300, rest)));

    assertThat(site.harness.said.stream().filter(Statement.Lift.class::isInstance).count())
        .isEqualTo(300);
    assertThat(site.harness.log.stream().mapToInt(entry -> entry.length).max().orElseThrow())
        .isLessThan(MOST_BYTES);
  }

  private void checkThatAllComeBack(int count) {
    pullAll();
    assertThat(times.size()).isEqualTo(count);
    times.clear();
    knownFromMs = UNTIL_MS;

    fetchAll();
    pullAll();

    assertThat(times.size()).isEqualTo(count);
  }

  private void saveWide(LongStream timesMs) {
    SplittableRandom random = new SplittableRandom(0);
    timesMs.forEach(
        timeMs -> {
          int[] letters = random.ints(16_000, 'A', 'z').toArray();
          Value wide = text("bad" + new String(letters, 0, letters.length));
          site.save(0, List.of(event(timeMs, text(KEY), wide)));
        });
  }

  /** Pulls until the site promises that it has sent all. */
  private void pullAll() {
    listen();
    for (int tries = 0; ceiling() > WeightLevel.NONE; tries++) {
      assertThat(tries).isLessThan(1_000);
      site.ask(new Request.Pull(LANE, KEY, 0, 0, UNTIL_MS, WeightLevel.NONE, 0));
      listen();
    }
  }

  private int ceiling() {
    return terms.of(0).ceiling(Steps.UNLIMITED).highest(0, UNTIL_MS - 1);
  }

  private void fetchAll() {
    for (int tries = 0; knownFromMs > 0; tries++) {
      assertThat(tries).isLessThan(100);
      site.ask(new Request.Fetch(LANE, KEY, 0, knownFromMs, true));
      listen();
    }
  }

  private void listen() {
    site.harness.sent.forEach(
        message -> assertThat(link.encode(message).length).isLessThan(mostBytes));
    for (Statement statement : site.harness.said) {
      if (statement instanceof Statement.Push push && push.replaces() == null) {
        times.add(push.timeMs());
      } else if (statement instanceof Statement.Resend resend) {
        times.removeIf((long timeMs) -> timeMs >= resend.fromMs() && timeMs < resend.untilMs());
        terms = Terms.SILENT;
        knownFromMs = resend.fromMs();
      } else if (statement instanceof Statement.OfKey ofKey) {
        terms = terms.after(ofKey);
      }
    }
    site.harness.sent.clear();
    site.harness.said.clear();
  }

  private static Scan snapshot(int mostBytes) {
    return new Scan(2, Scan.Scope.SNAPSHOT, Shards.ALL, 0, 0, 0, mostBytes, List.of());
  }

  private static Value text(String text) {
    return new Value.Text(text);
  }
}
