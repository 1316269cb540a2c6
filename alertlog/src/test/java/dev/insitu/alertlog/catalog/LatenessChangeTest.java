package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A stream of six hours has a rule with SETTLE 3 HOURS. */
class LatenessChangeTest {
  private static final long HOUR_MS = 3_600_000;
  private static final String RULE =
      "CREATE RULE lone ON s PARTITION BY a WITHIN 1 MINUTE HAVING COUNT(*) = 1 SETTLE 3 HOURS;";

  private final AlertLogStateMachine log =
      new AlertLogStateMachine(new Topology(List.of(), List.of(), 500), new InMemoryStore());

  @Test
  void aLatenessIsNotLoweredBelowTheSettleOfARunningRule() {
    found(FeatureLevel.NEWEST);

    apply(new Command.PutStream(stream("", 2), 1_000));
    assertThat(present().lateMs()).isEqualTo(6 * HOUR_MS);
    assertThat(refusalOf(stream("", 2)).orElseThrow())
        .startsWith("the rule lone has SETTLE 3 HOURS");

    apply(new Command.PutStream(stream("", 3), 2_000));
    assertThat(present().lateMs()).isEqualTo(3 * HOUR_MS);
    assertThat(present().lateness().lingerMs()).isEqualTo(Lateness.LINGER_MS);
  }

  @Test
  void aLoweringAtLevel15IsAppliedAsItWasAndHindersNoFurtherColumn() {
    found(FeatureLevel.V15);

    apply(new Command.PutStream(stream("", 2), 1_000));

    assertThat(present().storedText()).endsWith(" 61000:7200000");
    assertThat(refusalOf(stream(", b INT NULL", 2))).isEmpty();
  }

  private Optional<String> refusalOf(Schema wanted) {
    return LatenessChange.refusal(log.ruleSet().named().values(), log.catalog().streams(), wanted);
  }

  private void found(FeatureLevel level) {
    apply(
        new Command.Found(
            "c0", 1, Plan.ADAPTIVE, List.of(stream("", 6)), List.of(RULE), 100, level, false));
  }

  private static Schema stream(String more, int hours) {
    return Script.parseStream(
        "CREATE STREAM s (a TEXT%s) LATE UP TO %d HOURS".formatted(more, hours));
  }

  private Schema present() {
    return log.catalog().streams().get(0);
  }

  private void apply(Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
  }
}
