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
import org.junit.jupiter.api.Test;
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
    for (boolean takeover : List.of(false, true)) {
      List<Command.Alert> records = play(where, isFilledFirst, isFilledFirst ? 2 : 0, takeover);

      assertThat(records).hasSize(2);
      assertThat(records.get(1).unheard()).isEmpty();
      assertThat(records.get(1).probability()).isCloseTo(probability, within(1e-9));
    }
  }

  @Test
  void soItDoesIfTwoUploadsFollowTheFilling() {
    List<Command.Alert> records = play("shop NOT IN LIST shops", false, 2, true);

    assertThat(records).hasSize(2);
    assertThat(records.get(1).probability()).isCloseTo(0.5, within(1e-9));
  }

  private static List<Command.Alert> play(
      String where, boolean isFilledFirst, int uploads, boolean takeover) {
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
    for (int upload = 0; upload < uploads; upload++) {
      Set<String> entries = Set.of("kiosk", "other" + upload);
      byte[] entry = ListUploads.entry("shops", 4 + 2L * upload, entries, stage.active().nowMs());
      var unused = stage.world.alertLog.append(stage.active(), entry);
      stage.pass(2_000);
    }
    if (takeover) {
      stage.restartCoordinators();
      stage.pass(10_000);
    }
    stage.heal("s2");
    stage.pass(10_000);
    if (isFilledFirst) {
      assertThat(recordsOf(stage, endMs)).as("a revision that waits for no site").hasSize(2);
    } else if (uploads == 0) {
      assertThat(recordsOf(stage, endMs)).as("the log's events of s1 are outdated").hasSize(1);
    }
    stage.heal("s1");
    stage.pass(10_000);
    return recordsOf(stage, endMs);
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
