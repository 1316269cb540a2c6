package dev.insitu.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.store.SavedEvent;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdCheckTest {
  private static final Event CALL = new Event(5, "s0", List.of(new Value.Int(1)));

  /** Two equal records have an id each. */
  @ParameterizedTest
  @CsvSource({"2, 2, 0, 0", "2, 3, 0, 1", "2, 1, 0, 1", "1, 1, 0, 0", "2, 3, 1, 0", "2, 2, 1, 1"})
  void eachIdNeedsOneEventThatWasNotLost(int acknowledged, int saved, int lost, int violations) {
    History history = new History(List.of());
    history.ids().made("calls", 0, CALL);
    history.ids().made("calls", 1, CALL);
    if (lost > 0) {
      history.lost(new Loss("s0", 0, lost, 8));
    }
    LongStream.range(0, acknowledged).forEach(id -> history.ids().acknowledged(id, 10));
    history.saved(
        "calls",
        LongStream.range(0, saved).mapToObj(seq -> new SavedEvent(seq, 6, CALL)).toList(),
        10);

    assertThat(Checker.check(history, 20).violations())
        .filteredOn(violation -> violation.kind() == Violation.Kind.SAVED)
        .hasSize(violations);
  }
}
