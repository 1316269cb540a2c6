package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An alert leaves out s2, which returns while s1 is away. The list bears on an event of s1. */
class RevisionAfterAFillingTest {
  private static final String RULES =
      """
      CREATE STREAM pay (card TEXT, shop TEXT, risky UNCERTAIN BOOLEAN); CREATE LIST shops;
      CREATE RULE pair ON pay PARTITION BY card WITHIN 10 MINUTES
      WHERE risky AND %s HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.2;""";

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "shop NOT IN LIST shops, 0.5, false",
        "shop NOT IN LIST shops, 0.5, true",
        "(shop = 'web' OR shop IN LIST shops), 0.5375, false",
        "(shop = 'web' OR shop IN LIST shops), 0.5375, true"
      })
  void theRevisionGoesByTheFilledList(String where, double probability, boolean isFilledFirst) {
    Stage stage = new Stage(RULES.formatted(where));
    if (isFilledFirst) {
      fill(stage);
    }
    stage.cut("s2");
    stage.pass(3_000);
    long endMs = stage.active().nowMs();
    pay(stage, "s2", "web", 0.5, endMs - 3_000);
    pay(stage, "s1", "kiosk", 0.1, endMs - 2_000);
    pay(stage, "s1", "web", 0.5, endMs - 1_000);
    pay(stage, "s0", "web", 0.5, endMs);
    stage.pass(2_000);

    stage.cut("s1");
    stage.pass(4_000);
    if (!isFilledFirst) {
      fill(stage);
    }
    stage.heal("s2");
    stage.pass(10_000);
    // It waits for s1 only if the log's events were counted under the empty list.
    assertThat(recordsOf(stage, endMs)).hasSize(isFilledFirst ? 2 : 1);
    stage.heal("s1");
    stage.pass(10_000);

    Command.Alert revision = recordsOf(stage, endMs).get(1);
    assertThat(revision.unheard()).isEmpty();
    assertThat(revision.probability()).isCloseTo(probability, within(1e-9));
  }

  private static List<Command.Alert> recordsOf(Stage stage, long endMs) {
    return stage.alerts().stream().filter(alert -> alert.endMs() == endMs).toList();
  }

  private static void fill(Stage stage) {
    ListUploads.fill(stage.world, Map.of("shops", Set.of("kiosk")));
    stage.pass(10_000);
  }

  private static void pay(Stage stage, String site, String shop, double chance, long timeMs) {
    Event event =
        new Event(
            timeMs,
            site,
            List.of(new Value.Text("card"), new Value.Text(shop), new Value.Chance(chance)));
    Batch batch = new Batch(stage.world.script.streams().get(0), null, 0, List.of(event));
    stage.world.sites.get(site).get(0).save(BatchCodec.encode(batch));
    stage.pass(1_000);
  }
}
