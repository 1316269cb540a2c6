package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A burst of long keys takes s0's line for seconds, while phones call at all sites. Only those that
 * have called at s0 may wait. See journal/previews.md.
 */
class FullLineTest {
  private record Call(
      String site, String phone, long timeMs, double premium, CompletableFuture<Receipt> saved) {}

  private final List<Call> calls = new ArrayList<>();
  private Stage stage;
  private Random random;

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 3", "4, 3"})
  void everyAlertIsExactAndThoseOfOtherSitesAreOnTime(long seed, int teamSize) {
    start(seed, teamSize);
    fillLine();
    callFor(7_000);
    stage.pass(15_000);

    assertExact();
    assertThat(stage.alerts()).allMatch(alert -> alert.unheard().isEmpty());
    assertThat(stage.alerts())
        .filteredOn(alert -> callsOf(alert.key()).noneMatch(call -> call.site().equals("s0")))
        .hasSizeGreaterThan(10)
        .allMatch(alert -> stage.servedMs(alert) - alert.endMs() <= 2_000);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, OWNER", "6, 3, OWNER", "7, 1, LEADER", "8, 3, LEADER", "9, 1, CUT"})
  void aFaultMeanwhileCostsOnlyTime(long seed, int teamSize, String fault) {
    start(seed, teamSize);
    fillLine();
    callFor(2_000 + random.nextInt(2_000));
    switch (fault) {
      case "OWNER" -> stage.active().kill();
      case "LEADER" -> stage.world.sites.get("s0").get(0).log.leader().kill();
      default -> {
        stage.cut("s0");
        callFor(3_000);
        stage.heal("s0");
      }
    }
    stage.pass(1_500);
    callFor(4_000);
    stage.pass(60_000);

    assertExact();
  }

  @Test
  void onlyAPhoneThatHasCalledThereHasNoStatus() {
    start(10, 1);
    fillLine();
    call("s0", "here", 0.9);
    call("s1", "elsewhere", 0.9);
    stage.pass(1_000);

    assertThat(status("elsewhere").verdict()).isEqualTo(KeyStatus.Verdict.CLEAR);
    assertThat(status("here").evaluating()).isTrue();
  }

  private KeyStatus status(String phone) {
    CompletableFuture<KeyStatus> answer =
        stage.active().coordinator().keyStatus("busy", phone, stage.active().nowMs());
    stage.pass(3_000);
    assertThat(answer).isCompleted();
    return answer.join();
  }

  private void start(long seed, int teamSize) {
    random = new Random(seed);
    stage = new Stage(Stage.RULES, teamSize);
    callFor(2_000);
  }

  /** For about ten seconds. */
  private void fillLine() {
    List<String> keys =
        Stream.generate(() -> new BigInteger(5_000, random).toString(36)).limit(1_700).toList();
    stage.save("s0", keys, 0.9, stage.active().nowMs());
  }

  /** Half of the phones never call at s0. Some calls are too light to be sent unasked. */
  private void callFor(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += 50) {
      int phone = random.nextInt(60);
      int site = phone % 2 == 0 ? random.nextInt(3) : 1 + random.nextInt(2);
      call("s" + site, "+" + phone, List.of(0.01, 0.4, 0.9, 0.9).get(random.nextInt(4)));
      stage.pass(50);
    }
  }

  private void call(String site, String phone, double premium) {
    var member = stage.world.sites.get(site).stream().filter(it -> it.isRunning()).findFirst();
    long nowMs = member.orElseThrow().nowMs();
    byte[] batch = BatchCodec.encode(stage.batch(site, List.of(phone), premium, nowMs));
    calls.add(new Call(site, phone, nowMs, premium, member.orElseThrow().save(batch)));
  }

  private Stream<Call> callsOf(String phone) {
    return calls.stream().filter(call -> call.phone().equals(phone));
  }

  private void assertExact() {
    assertThat(calls).allMatch(call -> call.saved().isDone());
    for (Command.Alert alert : stage.alerts()) {
      Stream<Call> counted =
          callsOf(alert.key())
              .filter(call -> !alert.unheard().contains(call.site()))
              .filter(call -> ((Receipt.Saved) call.saved().join()).savedAtMs() <= alert.asOfMs());
      assertThat(alert.probability()).isCloseTo(chanceOfTwo(counted, alert.endMs()), within(1e-9));
    }
    assertThat(stage.alerts())
        .filteredOn(alert -> !alert.revision())
        .map(alert -> alert.key() + " " + alert.endMs())
        .containsExactlyInAnyOrderElementsOf(
            calls.stream()
                .filter(call -> chanceOfTwo(callsOf(call.phone()), call.timeMs()) >= 0.6)
                .map(call -> call.phone() + " " + call.timeMs())
                .toList());
    assertThat(stage.gaps()).isEmpty();
  }

  private static double chanceOfTwo(Stream<Call> some, long endMs) {
    double none = 1;
    double one = 0;
    for (Call call : some.filter(it -> it.timeMs() <= endMs).toList()) {
      one = one * (1 - call.premium()) + none * call.premium();
      none *= 1 - call.premium();
    }
    return 1 - none - one;
  }
}
