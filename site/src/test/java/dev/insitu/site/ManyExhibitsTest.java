package dev.insitu.site;

import static dev.insitu.site.WideSite.event;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Coordinators ask for one event to show for each match, and a batch may bring thousands. */
class ManyExhibitsTest {
  private static final int PAYMENTS = 3_000;
  private static final long FIRST_MS = 1_000;

  private final WideSite site =
      new WideSite(
          "CREATE STREAM pay (card TEXT, shop TEXT, amount INT); CREATE RULE large ON pay"
              + " PARTITION BY card WITHIN 1 SECOND HAVING SUM(amount) > 1000;");

  @Test
  void areAnsweredOverSeveralReportsWhileOtherKeysGetTheirTurns() {
    for (String card : List.of("busy", "other")) {
      pay(card, 0, 1);
      pay(card, FIRST_MS, card.equals("busy") ? PAYMENTS : 2);
    }
    IntStream.range(0, 10).forEach(beat -> site.harness.pass(500));
    long shownBefore = shown("busy");
    site.harness.said.clear();
    site.harness.site.inspect(
        state -> {
          state.setLimits(
              new WorkLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, 4_000_000, Long.MAX_VALUE));
          return Optional.empty();
        });

    site.harness.tell(
        new Message.Requests(
            true, Stream.concat(requests("busy", PAYMENTS), requests("other", 2)).toList()));
    site.harness.pass(500);
    assertThat(shown("other")).isEqualTo(2);
    assertThat(shown("busy")).isBetween(1L, PAYMENTS / 2L);

    IntStream.range(0, 20).forEach(beat -> site.harness.pass(500));
    assertThat(shownBefore + shown("busy")).isEqualTo(1 + PAYMENTS);
  }

  private void pay(String card, long firstMs, int count) {
    site.save(
        0,
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    event(
                        firstMs + i,
                        new Value.Text(card),
                        new Value.Text("shop"),
                        new Value.Int(9_000)))
            .toList());
  }

  private static Stream<Request> requests(String card, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Request.Exhibit(WideSite.LANE, card, 0, FIRST_MS + i));
  }

  private long shown(String card) {
    return site.harness.said.stream()
        .filter(
            said ->
                said instanceof Statement.Push push && push.isExhibit() && push.key().equals(card))
        .count();
  }
}
