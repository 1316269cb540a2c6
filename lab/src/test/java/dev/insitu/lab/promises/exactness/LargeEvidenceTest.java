package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each event has so many notes of 1,000 bytes, and its key comes after them. */
class LargeEvidenceTest {
  private static final String PATTERN =
      "PATTERN (a b c) DEFINE a AS step = 1, b AS step = 2, c AS step = 3";

  @ParameterizedTest
  @ValueSource(ints = {2, 16})
  void eachStepOfAPatternIsShownInFull(int notes) {
    Stage stage = stage(notes, PATTERN);
    List<Event> match = saveSteps(stage, notes);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.alerts().get(0).evidence())
        .extracting(Command.Exhibit::event)
        .isEqualTo(match);
  }

  /** The tests are so costly that the quick search gives up, and only three events fit. */
  @Test
  void theEventsThatFitHoldTheMatch() {
    String costly =
        IntStream.range(0, 60)
            .mapToObj("note%d NOT LIKE '%%y%%'"::formatted)
            .collect(Collectors.joining(" AND "));
    Stage stage =
        stage(
            60,
            "PATTERN (a b c) DEFINE a AS step >= 0 AND %s, b AS b.step > a.step, c AS c.step < b.step"
                .formatted(costly));
    IntStream.of(9, 8, 1, 2, 7, 3).forEach(step -> save(stage, "s0", step, 60));

    assertThat(stage.alerts()).hasSize(1);
    List<Long> steps =
        stage.alerts().get(0).evidence().stream()
            .map(exhibit -> ((Value.Int) exhibit.event().values().get(0)).number())
            .toList();
    assertThat(steps).hasSize(3);
    assertThat(steps.get(1)).isGreaterThan(steps.get(0)).isGreaterThan(steps.get(2));
  }

  @Test
  void anAggregateShowsAnEvent() {
    Stage stage = stage(16, "HAVING COUNT(*) >= 3");
    List<Event> match = saveSteps(stage, 16);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.alerts().get(0).evidence())
        .extracting(Command.Exhibit::event)
        .hasSize(1)
        .isSubsetOf(match);
  }

  @Test
  void theLargestStepsAreShownInPartAndDoNotTripANewOwner() {
    Stage stage = stage(200, PATTERN);
    List<Event> match = saveSteps(stage, 200);
    stage.pass(10_000);

    assertThat(stage.alerts()).hasSize(1);
    assertThat(stage.alerts().get(0).evidence())
        .extracting(exhibit -> exhibit.event().values())
        .isEqualTo(match.stream().map(event -> event.values().subList(0, 22)).toList());

    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(10_000);
    save(stage, "s1", 3, 200);
    stage.pass(10_000);
    stage.heal("s0");
    stage.pass(20_000);
    assertThat(stage.alerts()).hasSize(2);
  }

  private static Stage stage(int notes, String body) {
    String columns =
        IntStream.range(0, notes)
            .mapToObj("note%d TEXT, "::formatted)
            .collect(Collectors.joining());
    return new Stage(
        """
        CREATE STREAM calls (step INT, %s caller TEXT);
        CREATE RULE steps ON calls PARTITION BY caller WITHIN 10 MINUTES %s;"""
            .formatted(columns, body));
  }

  private static List<Event> saveSteps(Stage stage, int notes) {
    return IntStream.range(0, 3).mapToObj(i -> save(stage, "s" + i, i + 1, notes)).toList();
  }

  private static Event save(Stage stage, String site, int step, int notes) {
    List<Value> values = new ArrayList<>(List.of(new Value.Int(step)));
    values.addAll(Collections.nCopies(notes, new Value.Text("x".repeat(1000))));
    values.add(new Value.Text("+1"));
    Event event = new Event(stage.active().nowMs(), site, values);
    Batch batch = new Batch(stage.world.script.streams().get(0), null, 0, List.of(event));
    stage.world.sites.get(site).get(0).save(BatchCodec.encode(batch));
    stage.pass(5_000);
    return event;
  }
}
