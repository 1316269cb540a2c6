package dev.insitu.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventSizeTest {
  @Test
  void anEventThatNoMessageCouldHoldIsRefused() {
    assertThat(decodeTwoEvents(200)).hasSize(2);
    assertThatThrownBy(() -> decodeTwoEvents(300))
        .isInstanceOf(BadBatch.class)
        .hasMessageContaining("the event is too large");
  }

  private static List<Event> decodeTwoEvents(int columns) {
    List<String> names = IntStream.range(0, columns).mapToObj(i -> "c" + i).toList();
    Schema stream =
        new Schema(
            "wide", names.stream().map(name -> new Schema.Column(name, Schema.Type.TEXT)).toList());
    String row = String.join(",", Collections.nCopies(columns, "x".repeat(1_000))) + "\n";
    return BatchFormat.CSV.decode(
        (String.join(",", names) + "\n" + row + row).getBytes(StandardCharsets.UTF_8),
        new Intake("s0", stream, Samples.NOW_MS, 0));
  }
}
