package dev.insitu.site;

import static dev.insitu.site.WideSite.LANE;
import static dev.insitu.site.WideSite.event;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Reports;
import dev.insitu.protocol.message.Message.Scan;
import dev.insitu.protocol.message.Message.Subscribe;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import dev.insitu.site.SiteTest.Harness;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** While a site's line is full, everything that waits for it still gets its turn. */
class FullLineTest {
  private static final String KEY = "k";
  private static final long UNTIL_MS = 3 * Time.GRAIN_MS;
  private static final Request PULL =
      new Request.Pull(LANE, KEY, 0, 0, UNTIL_MS, WeightLevel.NONE, 0);
  private static final Scan SCAN =
      new Scan(77, Scan.Scope.SNAPSHOT, Shards.NONE, 0, 0, 0, Scan.URGENT, List.of());

  private final WideSite site =
      new WideSite(
          """
          CREATE STREAM texts (sender TEXT, link TEXT);
          CREATE RULE r ON texts PARTITION BY sender WITHIN 10 MINUTES
          WHERE link LIKE 'bad%' HAVING COUNT(*) >= 1000000;""");
  private final Harness harness = site.harness;

  @Test
  void reportsThatAreSentAgainFitWhereverTheFirstCopiesHaveGot() {
    harness.sent.clear();
    for (int beat = 0; beat < 5; beat++) {
      harness.pass(500);
    }
    List<Long> firsts = sent(Reports.class).map(Reports::first).toList();
    harness.sent.clear();

    harness.tell(new Subscribe(Subscribe.Action.TRY, SiteTest.SUBSCRIBE.epoch(), firsts.get(0)));

    assertThat(sent(Reports.class).map(Reports::first)).hasSize(5).isEqualTo(firsts);
  }

  @Test
  void aScanGetsItsTurnBetweenWideFetches() {
    for (int timeMs = 0; timeMs < 4; timeMs++) {
      save(1, timeMs, 16_000);
    }
    site.ask(PULL);
    site.ask(PULL);

    assertScanIsAnsweredBeside(new Request.Fetch(LANE, KEY, 0, UNTIL_MS, true));
  }

  @Test
  void aScanGetsItsTurnBetweenSlices() {
    save(60, 1_000, 16_000);

    assertScanIsAnsweredBeside(PULL);
  }

  @Test
  void aLargeKeyIsAnsweredThoughTheLineIsNeverFree() {
    save(3_000, 1_000, 0);
    harness.room = 0;
    harness.pass(500);
    harness.sent.clear();

    site.ask(PULL);
    for (int beat = 0; beat < 8; beat++) {
      harness.pass(500);
    }
    long lastFullBeat = harness.nowMs / 500 - 1;
    harness.room = Integer.MAX_VALUE;
    harness.pass(500);

    assertThat(
            sent(Reports.class)
                .filter(reports -> reports.closedBeat() < lastFullBeat)
                .flatMap(reports -> reports.statements().stream())
                .filter(Statement.Push.class::isInstance)
                .count())
        .isPositive();
  }

  /** The line takes one large message in each quarter of a second, and the request is repeated. */
  private void assertScanIsAnsweredBeside(Request request) {
    harness.room = 0;
    harness.sent.clear();
    harness.tell(SCAN);
    for (int step = 0; step < 4; step++) {
      harness.tell(new Message.Requests(true, List.of(request)));
      harness.room = 1;
      harness.pass(250);
      harness.room = 0;
    }

    assertThat(sent(Message.Announcement.class).count()).isGreaterThan(1);
    assertThat(sent(Message.Restatements.class).map(it -> it.page().id())).contains(SCAN.id());
  }

  private void save(int count, long timeMs, int length) {
    Value link = new Value.Text("bad" + "x".repeat(length));
    site.save(0, Collections.nCopies(count, event(timeMs, new Value.Text(KEY), link)));
  }

  private <T> Stream<T> sent(Class<T> kind) {
    return harness.sent.stream().filter(kind::isInstance).map(kind::cast);
  }
}
