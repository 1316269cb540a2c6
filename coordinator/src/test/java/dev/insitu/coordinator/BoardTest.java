package dev.insitu.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Level;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Script;
import java.util.List;
import org.junit.jupiter.api.Test;

class BoardTest {
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE
          WHERE premium HAVING COUNT(*) >= 20 WITH PROBABILITY >= 0.6;""");

  private final List<SiteView> sites =
      List.of(new SiteView(0, "s0", true), new SiteView(1, "s1", true));
  private final Board board = Boards.forFirstRule(SCRIPT, sites);

  /** As when a coordinator starts anew, and one site is heard only after the others. */
  @Test
  void anAllowanceThatHasSinceBeenGivenUpReopensTheWindowsThatItCovered() {
    board.take(sites.get(0), new Statement.Claim(0, "+1", 0, Level.WHOLE));
    Case first = board.nextDue();
    assertThat(board.isPlainlyClear(first.dossier, first.fresh)).isFalse();
    board.close(first);

    board.take(sites.get(1), new Statement.Allowance(0, Steps.NONE.set(Time.DAWN, 600_000, 40)));

    assertThat(board.nextDue().fresh.contains(new Span(0, 600_000))).isTrue();
  }
}
