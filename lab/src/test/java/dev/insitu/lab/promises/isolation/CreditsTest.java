package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site has more to report than the coordinators' heap holds, and keeps to its credit. */
class CreditsTest {
  private static final int KEYS = 9_000;

  private final Set<String> receivedKeys = ConcurrentHashMap.newKeySet();
  private final AtomicInteger waits = new AtomicInteger();
  private final AtomicInteger askedAgain = new AtomicInteger();
  private volatile String leader;
  private Stage stage;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void everyEventThatHasArrivedHoldsItsWindowOnceTheSiteIsCutOff(int teamSize) {
    overfill(teamSize);
    stage.pass(3_500);
    stage.cut("s0");
    stage.pass(3_000);
    List<String> sample = IntStream.range(0, KEYS / 50).mapToObj(n -> phone(50 * n)).toList();
    stage.save("s1", sample, 0.9, stage.active().nowMs());
    stage.save("s1", sample, 0.9, stage.active().nowMs());
    stage.pass(8_000);

    assertThat(sample).containsAnyElementsOf(receivedKeys);
    assertThat(
            stage.alerts().stream()
                .filter(it -> it.unheard().contains("s0"))
                .map(Command.Alert::key))
        .containsExactlyInAnyOrderElementsOf(
            sample.stream().filter(key -> !receivedKeys.contains(key)).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @Tag("slow")
  void noReportIsDroppedAndAskedForAgain(int teamSize) {
    overfill(teamSize);

    assertAllGetAlerted();
    assertThat(askedAgain).hasValue(0);
  }

  @Test
  void aNewLeaderGoesOnWithTheReportsThatWaited() {
    overfill(1);
    stage.pass(2_500);
    stage.world.machine(leader).kill();

    assertAllGetAlerted();
  }

  @Test
  void grantsThatAreLostOnlyCostTime() {
    overfill(1);
    AtomicInteger grants = new AtomicInteger();
    stage.world.fabric.lose(
        (to, message) -> message instanceof Message.Subscribe && grants.incrementAndGet() % 3 != 0);

    assertAllGetAlerted();
  }

  private void overfill(int teamSize) {
    stage =
        new Stage(
            Stage.RULES,
            teamSize,
            world -> {
              world.budgetBytes = (4 << 20) / teamSize;
              world.leastQuotaBytes = world.budgetBytes;
              world.listener = (to, from, message) -> note(from, message);
            });
    stage.pass(6_000);
    askedAgain.set(0);
    List<String> phones = IntStream.range(0, KEYS).mapToObj(CreditsTest::phone).toList();
    stage.save("s0", phones, 0.9, stage.active().nowMs());
    stage.save("s0", phones, 0.9, stage.active().nowMs());
  }

  private void note(String from, Message message) {
    if (message instanceof Message.Reports reports && from.startsWith("s0")) {
      leader = from;
      for (Statement statement : reports.statements()) {
        if (statement instanceof Statement.Push push) {
          receivedKeys.add(push.key());
        }
      }
    } else if (message instanceof Message.OutOfCredit) {
      waits.incrementAndGet();
    } else if (message instanceof Message.Scan scan && scan.scope() == Message.Scan.Scope.MISSED) {
      askedAgain.incrementAndGet();
    }
  }

  private void assertAllGetAlerted() {
    for (int second = 0; second < 100 && stage.alerts().size() < KEYS; second++) {
      stage.pass(1_000);
    }
    assertThat(waits).hasPositiveValue();
    assertThat(stage.alerts().stream().map(Command.Alert::key).distinct().count()).isEqualTo(KEYS);
    assertThat(stage.gaps()).isEmpty();
  }

  private static String phone(int number) {
    return "+" + (100_000 + number);
  }
}
