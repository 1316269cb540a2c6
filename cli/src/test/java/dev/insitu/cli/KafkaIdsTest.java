package dev.insitu.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source of a stream with UNIQUE, whose batches go to a real site. */
class KafkaIdsTest extends KafkaFixture {
  private static final long MINUTE_MS = 60_000;

  private final Queue<byte[]> log = new ArrayDeque<>();
  private final Site member =
      new Site(
          "a",
          new Topology(
              List.of(new Topology.Group("s0", List.of("a"))),
              List.of(new Topology.Group("t0", List.of("c0"))),
              500),
          Network.NOWHERE,
          entry -> completedFuture(log.add(entry)));
  private final long startMs = System.currentTimeMillis();
  private long index;

  @BeforeEach
  void found() {
    stream = Script.parseStream("CREATE STREAM calls (n INT, v INT DEFAULT 0) UNIQUE (n)");
    member.onLeadership(true);
    poll();
    member.receive("c0", new Message.Catalog(1, startMs, List.of(stream), List.of()));
    poll();
  }

  private void poll() {
    member.poll(clusterMs(0));
    while (!log.isEmpty()) {
      member.apply(index++, log.remove());
    }
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch, String source) {
    poll();
    byte[] entry = member.entryFor(List.of(BatchCodec.encode(batch)), clusterMs(0));
    Receipt receipt = BatchCodec.receipts(member.apply(index++, entry)).get(0);
    bookmarks.clear();
    bookmarks.putAll(member.bookmarks());
    return completedFuture(receipt);
  }

  private void readAll(String topic, long stampMs, String... values) throws Exception {
    broker.create(topic);
    broker.create(topic + "-dead");
    readRecords(
        topic,
        "none",
        values.length,
        n -> new ProducerRecord<>(topic, 0, stampMs, null, values[n]));
  }

  private List<Long> savedNumbers() {
    return member.read("calls", 0, 100).events().stream()
        .map(saved -> ((Value.Int) saved.event().value(0)).number())
        .toList();
  }

  private static List<String> deadLetters(String topic) throws Exception {
    return broker.read(topic + "-dead").stream()
        .map(
            letter ->
                letter.offset()
                    + " "
                    + letter.value().strip()
                    + " "
                    + new String(
                        letter.headers().lastHeader("insitu-reason").value(),
                        StandardCharsets.UTF_8))
        .toList();
  }

  @Test
  void repeatsAreSkippedAndARecordThatConflictsIsADeadLetter() throws Exception {
    readAll("twice", startMs, event(1), event(2), event(1), "{\"n\":3}{\"n\":2,\"v\":9}", event(4));

    assertThat(savedNumbers()).containsExactly(1L, 2L, 4L);
    assertThat(deadLetters("twice"))
        .singleElement()
        .asString()
        .contains("{\"n\":3}", "the id (n 2)", "another v");
  }

  @Test
  void aMirrorWithOtherTimestampsAddsNothingEvenIfThoseAreTooOld() throws Exception {
    readAll("first", startMs, event(1), event(2));
    readAll("later", startMs + 1, event(2), event(3), event(1));
    readAll("older", startMs - 70 * MINUTE_MS, event(3), event(4), event(1));

    assertThat(savedNumbers()).containsExactly(1L, 2L, 3L);
    assertThat(deadLetters("older")).singleElement().asString().contains("{\"n\":4}", "too old");
  }
}
