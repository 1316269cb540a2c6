package dev.insitu.coordinator.marks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.coordinator.log.InMemoryStore;
import dev.insitu.coordinator.log.KeyValueStore;
import dev.insitu.coordinator.log.TestLog;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KnownEventsTest {
  private final KeyValueStore store = new InMemoryStore();
  private final TestLog log = new TestLog(store);

  /** A lost site's events may be as many as all owners hold together. */
  @Test
  void theyAreNotHeldOnTheHeap() {
    Command.Known known = known("s1", "+1", 5);
    log.apply(known);
    KnownEvents restarted = new AlertLogStateMachine(TestLog.TOPOLOGY, store).knownEvents();

    for (KnownEvents events : List.of(log.state.knownEvents(), restarted)) {
      assertThat(events.of(0, "+1")).containsExactly(known);
      assertThat(events.of(0, "+1").iterator().next())
          .as("each reading makes the event anew")
          .isNotSameAs(events.of(0, "+1").iterator().next());
    }
  }

  @Test
  void theyAreFoundByKeyUntilTheirSiteIsBack() {
    Command.Known first = known("s1", "+1", 5);
    Command.Known second = known("s10", "+1", 5);
    log.apply(first, first, second, known("s1", "+1/", 5));
    KnownEvents events = log.state.knownEvents();
    assertThat(events.of(0, "+1")).containsExactlyInAnyOrder(first, second);
    assertThat(events.has(known("s1", "+1", 6))).isFalse();

    log.apply(new Command.Settled(1, Map.of("s10", 0L)));
    log.apply(known("s1", "+2", 5));

    assertThat(events.has(first)).isFalse();
    assertThat(events.all()).containsExactlyInAnyOrder(second, known("s1", "+2", 5));
  }

  private static Command.Known known(String site, String key, long timeMs) {
    List<Value> values = List.of(new Value.Text(key));
    return new Command.Known(0, key, new Event(timeMs, site, values), Projection.of(values));
  }
}
