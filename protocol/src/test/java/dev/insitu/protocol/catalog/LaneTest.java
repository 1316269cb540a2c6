package dev.insitu.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaneTest {
  @Test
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

  @Test
  void aRuleThatMovesToAnotherLaneOrEndsIsNotCompiledAgain() {
    LaneCompiler compiler = new LaneCompiler();
    LaneRule before = compile(compiler, "k TEXT, n INT", 0, Time.MAX_TIME);

    LaneRule after = compile(compiler, "k TEXT, n INT, m INT NULL", 1, 5_000);

    assertThat(after.evaluator()).isSameAs(before.evaluator());
    assertThat(after.untilMs()).isEqualTo(5_000);
    assertThat(after.rule().stream().columns()).hasSize(3);
  }

  /** A log that was restored can bring such a stream. */
  @Test
  void aRuleWhoseColumnsHaveMovedIsCompiledAgain() {
    LaneCompiler compiler = new LaneCompiler();
    compile(compiler, "k TEXT, n INT", 0, Time.MAX_TIME);

    LaneRule after = compile(compiler, "k TEXT, m INT, n INT", 0, Time.MAX_TIME);

    assertThat(after.evaluator().columns().stream()).containsExactly(2);
  }

  @Test
  void lanesComeInTheOrderOfTheirIdsInEveryJvm() {
    List<Schema> streams = List.of(Script.parseStream("CREATE STREAM s (k TEXT)"));
    Rule rule =
        Script.parseRule(
            "CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE HAVING COUNT(*) > 1", streams);
    List<LaneSpec> lanes =
        IntStream.range(0, 20)
            .mapToObj(it -> LaneSpec.of(it * it, Plan.ADAPTIVE, List.of(rule)))
            .toList();

    assertThat(new LaneCompiler().compile(new Message.Catalog(1, 0, streams, lanes)).values())
        .map(Lane::spec)
        .isEqualTo(lanes);
  }

  private static LaneRule compile(LaneCompiler compiler, String columns, int lane, long untilMs) {
    String text = "CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE HAVING SUM(n) > 1;";
    LaneSpec.Member member = new LaneSpec.Member(0, text, 1, 0, 0, untilMs, false);
    Message.Catalog catalog =
        new Message.Catalog(
            1,
            0,
            List.of(Script.parseStream("CREATE STREAM s (" + columns + ")")),
            List.of(new LaneSpec(lane, Plan.ADAPTIVE, List.of(member))));
    return compiler.compile(catalog).get(lane).members().get(0);
  }
}
