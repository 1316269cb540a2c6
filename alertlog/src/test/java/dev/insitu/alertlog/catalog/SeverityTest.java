package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Severity;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeverityTest {
  private static final String RULE = TestLog.SCRIPT.rules().get(0).text();

  @Test
  void aVersionKeepsItsSeverityOnceNoLaneHoldsIt() {
    TestLog log = new TestLog(new InMemoryStore());
    log.apply(
        new Command.PutRule(RULE.replace(";", " SEVERITY high;"), 1),
        new Command.ActivateRule("each", 2, 2));
    log.apply(new Command.PutRule(RULE, 3), new Command.ActivateRule("each", 3, 4));
    for (long hour = 1; hour <= 5; hour++) {
      log.apply(TestLog.settled(hour * 3_600_000));
    }

    assertThat(log.state.ruleSet().held().all()).hasSize(2);
    assertThat(Stream.of(1, 2, 3))
        .map(it -> log.state.ruleSet().history().severityOf("each", it))
        .containsExactly(Optional.empty(), Optional.of(Severity.HIGH), Optional.empty());
  }

  @Test
  void itIsOneOfFourWordsAndTakesNoNameAway() {
    List<Schema> streams = TestLog.SCRIPT.streams();
    assertThatThrownBy(() -> Script.parseRule(RULE.replace(";", " SEVERITY urgent;"), streams))
        .hasMessageContaining("there is no severity urgent");
    Script named =
        Script.parse(
            "CREATE STREAM high (severity INT); CREATE RULE severity ON high PARTITION BY severity WITHIN 1 SECOND PATTERN (low) DEFINE low AS 1 < severity");
    assertThat(named.rules().get(0).severity()).isEmpty();
  }
}
