package dev.insitu.lab.promises.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.insitu.lab.promises.Stage;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The simulator does not charge for comparing rules, so this counts what its thread allocates. */
class ManyListsInACutTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int RULES = 24;
  private static final int PHONES = 100;

  @Test
  void matchesCostLittleMoreDuringACutThanBeforeIt() {
    String stream = Stage.RULES.substring(0, Stage.RULES.indexOf("CREATE RULE"));
    Stage stage =
        new Stage(
            IntStream.range(0, RULES)
                .mapToObj(ManyListsInACutTest::rule)
                .collect(joining("\n", stream, "")));
    stage.pass(2_000);
    long beforeBytes = bytesOfMatches(stage, "a");
    stage.cut("s2");
    stage.pass(3_000);
    long duringBytes = bytesOfMatches(stage, "b");

    assertThat(stage.alerts()).hasSize(2 * PHONES * RULES);
    assertThat(duringBytes).isLessThan(3 * beforeBytes);
  }

  private static long bytesOfMatches(Stage stage, String prefix) {
    List<String> phones = IntStream.range(0, 2 * PHONES).mapToObj(i -> prefix + i / 2).toList();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    stage.save("s0", phones, 0.9, stage.active().nowMs());
    stage.pass(10_000);
    return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static String rule(int number) {
    String callers =
        IntStream.range(0, 1_000)
            .mapToObj(i -> i < 2 * PHONES ? (i % 2 == 0 ? "a" : "b") + i / 2 : number + "-" + i)
            .collect(joining("','", "'", "'"));
    return ("CREATE RULE r%d ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE premium AND caller"
            + " IN (%s) HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;")
        .formatted(number, callers);
  }
}
