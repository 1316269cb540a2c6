package dev.insitu.site;

import static dev.insitu.site.SiteTest.call;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.site.SiteTest.Harness;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WithdrawalTest {
  private final Harness harness = new Harness();

  @Test
  void everyKeyThatReliedOnTheAllowanceIsSpokenOfBeforeItIsWithdrawn() {
    harness.append(harness.entry(null, call(1, "first", 0.001)));
    harness.pass(1_000);
    harness.pass(500_000);
    List<String> keys = IntStream.range(0, 2_000).mapToObj(i -> "light" + i).toList();
    harness.append(
        harness.entry(
            null, keys.stream().map(key -> call(harness.nowMs, key, 0.001)).toArray(Event[]::new)));
    harness.pass(1_000);
    assertThat(keysSpokenOf()).isEmpty();

    harness.said.clear();
    for (int beat = 0; beat < 100 && !hasWithdrawn(); beat++) {
      pullKeysThatTheSiteLacks(beat);
      harness.pass(100);
    }

    assertThat(hasWithdrawn()).isTrue();
    List<String> skipped = new ArrayList<>(keys);
    skipped.removeAll(keysSpokenOf());
    assertThat(skipped).isEmpty();
  }

  /** Such pulls are the price of an allowance, so enough of them make a site give it up. */
  private void pullKeysThatTheSiteLacks(int beat) {
    long nowMs = harness.nowMs;
    harness.tell(
        new Message.Requests(
            true,
            IntStream.range(0, 500)
                .<Request>mapToObj(
                    i ->
                        new Request.Pull(
                            0, beat + "/" + i, 0, nowMs, nowMs + 1, WeightLevel.NONE, 0))
                .toList()));
  }

  private boolean hasWithdrawn() {
    return harness.said.stream()
        .anyMatch(
            said ->
                said instanceof Statement.Allowance given
                    && given.rule() == 0
                    && given.level().last() == WeightLevel.NONE);
  }

  private List<String> keysSpokenOf() {
    return harness.said.stream()
        .flatMap(
            said -> said instanceof Statement.OfKey ofKey ? Stream.of(ofKey.key()) : Stream.of())
        .filter(key -> key.startsWith("light"))
        .toList();
  }
}
