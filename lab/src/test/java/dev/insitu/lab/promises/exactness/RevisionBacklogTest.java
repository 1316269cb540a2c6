package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RevisionBacklogTest {
  /** More for each shard than it holds tasks for at once. */
  private static final int PHONES = 25_000;

  private final Stage stage = new Stage(Stage.RULES);

  @Test
  void everyAlertOfAFloodDuringACutIsRevisedOnceIfTheSiteTookPart() {
    List<String> phones = IntStream.range(0, PHONES).mapToObj(phone -> "+" + phone).toList();
    List<String> alsoAtCutSite = phones.stream().filter(phone -> !phone.endsWith("7")).toList();
    stage.cut("s2");
    stage.pass(5_000);
    long nowMs = stage.active().nowMs();
    stage.save("s2", alsoAtCutSite, 0.9, nowMs - 1);
    stage.save("s0", phones, 0.9, nowMs);
    stage.save("s1", phones, 0.9, nowMs);
    stage.pass(20_000);
    assertThat(stage.alerts()).hasSize(PHONES);

    stage.heal("s2");
    stage.pass(40_000);

    assertThat(
            stage.alerts().stream()
                .filter(Command.Alert::revision)
                .map(Command.Alert::key)
                .sorted()
                .toList())
        .isEqualTo(alsoAtCutSite.stream().sorted().toList());
  }
}
