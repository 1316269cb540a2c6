package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.routes.RecordJson;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class KafkaSinkTest {
  private static final int KAFKAS_LIMIT = 1 << 20;
  private static final String COLUMN = "a_column_with_a_rather_long_name_";
  private static final Schema WIDE =
      Script.parseStream(
          IntStream.range(0, 300)
              .mapToObj(i -> COLUMN + i + " BOOLEAN")
              .collect(joining(", ", "CREATE STREAM s (", ")")));

  @Test
  void anAlertWithManyWideEventsFitsARecordAndKeepsItsId() throws IOException {
    JsonNode copy = copyOf("k", 100);

    assertThat(copy.get("abridged").asBoolean()).isTrue();
    assertThat(copy.get("id").asText()).isEqualTo("r/1/k/9");
    assertThat(copy.get("events")).hasSize(100);
  }

  @Test
  void alertsOfHugeKeysFitAndKeepDistinctIds() throws IOException {
    String start = "\u0001".repeat(200_000);

    assertThat(copyOf(start + "a", 1).get("id")).isNotEqualTo(copyOf(start + "b", 1).get("id"));
  }

  @Test
  void anAlertThatFitsIsWhole() throws IOException {
    JsonNode copy = copyOf("k", 10);

    assertThat(copy.has("abridged")).isFalse();
    assertThat(copy.at("/events/9").has(COLUMN + 299)).isTrue();
  }

  private static JsonNode copyOf(String key, int events) throws IOException {
    Event event = new Event(9, "s0", Collections.nCopies(300, new Value.Int(0)));
    List<Command.Exhibit> evidence = Collections.nCopies(events, new Command.Exhibit(0, event));
    Command.Alert alert =
        new Command.Alert(false, "r", 1, "s", key, 9, 1, 9, 9, List.of(), evidence);
    ProducerRecord<byte[], byte[]> record =
        KafkaSink.recordOf(
            "out",
            new AlertPage.Item(0, alert),
            new RecordJson(() -> List.of(WIDE), (offset, any) -> Optional.empty()));
    JsonNode copy = new ObjectMapper().readTree(record.value());

    assertThat(record.key().length + record.value().length).isLessThan(KAFKAS_LIMIT);
    assertThat(copy.get("id").asText()).isEqualTo(new String(record.key(), UTF_8));
    TopicTail.Copy readBack = TopicTail.copyOf(record.value());
    Command.Alert later =
        new Command.Alert(false, "r", 1, "s", key, 9, 1, 9, 10, List.of(), evidence);
    assertThat(readBack.isOf(new AlertPage.Item(0, alert))).isTrue();
    assertThat(readBack.isOf(new AlertPage.Item(0, later))).isFalse();
    return copy;
  }
}
