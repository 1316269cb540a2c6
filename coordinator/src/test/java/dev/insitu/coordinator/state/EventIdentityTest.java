package dev.insitu.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However alike a site's events are, and however often it sends them, each is held once. */
class EventIdentityTest {
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM s (k TEXT, a INT, b INT, c INT, d INT);
          CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE HAVING SUM(a) >= 99;""");
  private static final Lane LANE =
      new Lane(LaneSpec.of(0, Plan.ADAPTIVE, SCRIPT.rules()), SCRIPT.streams());
  private static final SiteId SITE = new SiteId(0, "s0");
  private static final int WIDTH = 5;
  private static final int STEPS = 40;

  /** The site numbers all pushes from some step on: from the first, after an upgrade, or never. */
  @ParameterizedTest
  @CsvSource({"0, false", "20, false", "40, false", "0, true", "20, true", "40, true"})
  void theStateHoldsTheLastPushOfEachEvent(int numberedFromStep, boolean paged) {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      KeyState state = new KeyState("k");
      List<List<Value>> rows = new ArrayList<>();
      List<Statement.Push> latest = new ArrayList<>();
      for (int step = 0; step < STEPS; step++) {
        int seq =
            rows.isEmpty() || random.nextInt(3) == 0 ? rows.size() : random.nextInt(rows.size());
        Statement.Push before = seq < latest.size() ? latest.get(seq) : null;
        if (before == null) {
          rows.add(row(random));
        }
        BitSet columns = new BitSet();
        columns.set(
            1, before == null ? 2 : Math.min(WIDTH, before.columns().columns().length() + 1));
        Projection sent = new Projection(columns);
        boolean exhibit = (before != null && before.isExhibit()) || random.nextInt(3) == 0;
        Statement.Push push =
            new Statement.Push(
                0,
                "k",
                seq % 2,
                1,
                exhibit || step >= numberedFromStep ? seq : Statement.Push.NO_SEQ,
                exhibit,
                sent.apply(rows.get(seq)),
                sent,
                before == null ? null : before.columns(),
                Statement.ALL_RULES);
        if (before == null) {
          latest.add(push);
        } else {
          latest.set(seq, push);
        }
        state.apply(LANE, SITE, push);
        if (paged) {
          state.page(PageStore.SIMULATED, 4);
        }

        assertThat(new ArrayList<>(state.events()))
            .as("seed %d, step %d", seed, step)
            .containsExactlyInAnyOrderElementsOf(
                latest.stream().map(it -> PushedEvent.of(LANE, SITE, "k", it)).toList());
      }
    }
  }

  private static List<Value> row(SplittableRandom random) {
    return IntStream.range(0, WIDTH)
        .<Value>mapToObj(column -> new Value.Int(random.nextInt(2)))
        .toList();
  }
}
