package dev.insitu.analysis.investigation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.rules.Event;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FindingsTest {
  private final Findings findings =
      new Findings(
          List.of(found(3, 10), found(1, 20), found(2, 30)), List.of(), Map.of(), Map.of(), null);

  @Test
  void aShorterPageKeepsThoseSavedLastAndSaysWhereToGoOn() {
    Findings page = findings.cutTo(150, found -> 100);

    assertThat(page.events()).extracting(FoundEvent::seq).containsExactly(3L, 2L);
    assertThat(page.next()).isEqualTo(new EventCursor(102, "s0", 2));
  }

  @Test
  void aPageThatOnlyItsLastEventOverfillsIsWhole() {
    assertThat(findings.cutTo(250, found -> 100)).isEqualTo(findings);
  }

  private static FoundEvent found(long seq, long timeMs) {
    return new FoundEvent(seq, 100 + seq, new Event(timeMs, "s0", List.of()));
  }
}
