package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import dev.insitu.protocol.message.Command;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Long rules whose list gets its first entries after the sites' logs would have been trimmed. */
@Tag("slow")
class FirstFillingTest {
  private static final String RULE =
      """
      CREATE RULE %s ON calls PARTITION BY caller WITHIN %s
      WHERE premium AND caller NOT IN LIST trusted HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.6;""";

  @Test
  void aRuleOfHoursKeepsItsEventsBesideOneOfDays() {
    Stage stage =
        new Stage(
            "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN); CREATE LIST trusted;"
                + RULE.formatted("brief", "6 HOURS", 3)
                + RULE.formatted("week", "7 DAYS", 10));
    stage.call("s0", 2, 0.9);
    stage.pass(85 * 60_000);
    ListUploads.fill(stage.world, Map.of("trusted", Set.of("+2")));
    stage.pass(20_000);
    stage.call("s0", 1, 0.9);
    stage.pass(5_000);

    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("brief");
    assertThat(stage.gaps()).extracting(Command.Gap::rule).doesNotContain("brief");
  }
}
