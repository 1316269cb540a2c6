package dev.insitu.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LaneTest {
  @Test
  @ExpectedToFail(
      value = "a core compiles all of a stream's rules again, in one step, when it gains a column",
      withExceptions = AssertionError.class)
  void aColumnThatNoRuleReadsCompilesNoRuleAgain() {
    List<Schema> narrow = List.of(Script.parseStream("CREATE STREAM s (k TEXT)"));
    List<Schema> wide = List.of(Script.parseStream("CREATE STREAM s (k TEXT, n INT NULL)"));
    Rule rule =
        Script.parseRule(
            "CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE HAVING COUNT(*) > 1", narrow);
    Lane before = new Lane(LaneSpec.of(0, Plan.ADAPTIVE, List.of(rule)), narrow);

    Lane after = new Lane(before.spec(), wide, before);

    assertThat(after.members().get(0).evaluator()).isSameAs(before.members().get(0).evaluator());
  }
}
