package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.ingest.KeptFields;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a source saves and reports when its topic, its Kafka or its stream changes. */
class KafkaSourceTest extends KafkaFixture {
  private static final String WITH_CHANNEL = "{\"n\":0,\"channel\":7}";
  private static Broker otherCluster;

  private final long minuteMs = System.currentTimeMillis() / 60_000 * 60_000;

  @BeforeAll
  static void startOtherCluster(@TempDir Path folder) throws Exception {
    otherCluster = Broker.creatingTopics(folder);
  }

  @AfterAll
  static void stopOtherCluster() {
    otherCluster.close();
  }

  private static void switchCluster() {
    Broker left = broker;
    broker = otherCluster;
    otherCluster = left;
  }

  @Test
  void eachOfTwoClustersIsReadOnceHoweverTheyTakeTurns() throws Exception {
    broker.create("turns");
    otherCluster.create("turns");
    for (int n = 0; n < 8; n += 2) {
      write("turns", n, n + 2);
      work("turns", 2);
      switchCluster();
    }

    assertThat(saved).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L);
  }

  @Test
  void aMirrorIsReadFromWhereItsOriginalWasLeftAndSoIsTheOriginalAfterwards() throws Exception {
    broker.create("mirrored");
    writeStamped("mirrored", 0, 3);
    work("mirrored", 3);
    writeStamped("mirrored", 3, 7);
    switchCluster();
    broker.create("mirrored");
    writeStamped("mirrored", 0, 5);
    work("mirrored", 2);
    switchCluster();
    work("mirrored", 2);

    assertThat(saved).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void whatALaggingMirrorMayRepeatIsADeadLetter() throws Exception {
    broker.create("lagging");
    writeStamped("lagging", 0, 4);
    work("lagging", 4);
    switchCluster();
    broker.create("lagging", "lagging-dead");
    writeStamped("lagging", 0, 3);
    writeStamped("lagging", 4, 6);
    work("lagging", 4);

    assertThat(saved).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
    assertThat(broker.read("lagging-dead")).hasSize(2);
  }

  /**
   * After the restore, one topic is led in an earlier epoch than it was read in, and two in the
   * same.
   */
  @Test
  @Timeout(300)
  void aKafkaThatIsRestoredIsReadOnFromItsFirstNewRecord(@TempDir Path folder) throws Exception {
    List<String> topics = List.of("earlier", "same", "shorter");
    for (String topic : topics) {
      broker.create(topic, topic + "-dead");
      write(topic, 0, 2);
    }
    broker.backUp(folder.resolve("backup"));
    write("same", 2, 4);
    work("same", 4);
    write("shorter", 10, 20);
    work("shorter", 12);
    broker.close();
    broker.start();
    write("earlier", 2, 4);
    work("earlier", 4);
    broker.restore(folder.resolve("backup"));

    for (String topic : topics) {
      saved.clear();
      write(topic, 4, 8);
      work(topic, 4);
      assertThat(saved).as(topic).containsExactly(4L, 5L, 6L, 7L);
    }
    assertThat(refused).isZero();
  }

  @Test
  void recordsBelowABookmarkWithoutAnEpochAreNotPassedOver() throws Exception {
    broker.create("bare", "bare-dead");
    bookmarks.put("bare-0", 9L);
    write("bare", 0, 2);
    work("bare", 2);

    assertThat(broker.read("bare-dead")).hasSize(2);
  }

  @Test
  void aMirrorThatIsFilledOnlyAfterTheSwitchIsNotSavedAgain() throws Exception {
    broker.create("filled");
    writeStamped("filled", 0, 1);
    work("filled", 1);
    switchCluster();
    broker.create("filled", "filled-dead");
    reachedMs = 0;
    FutureTask<Void> turn = inBackground("filled", 1);
    TestCluster.await(() -> reachedMs > 0);
    writeStamped("filled", 0, 2);
    turn.get();
    assertThat(saved).doesNotHaveDuplicates();

    work("filled", 1);
    assertThat(saved).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMirrorThatIsFilledAfterANewRecordIsNotSavedAgain(boolean whileItReads) throws Exception {
    String topic = "overtaken-" + whileItReads;
    broker.create(topic);
    writeStamped(topic, 0, 2);
    work(topic, 2);
    switchCluster();
    broker.create(topic, topic + "-dead");
    writeStamped(topic, 5, 6);
    FutureTask<Void> turn = inBackground(topic, whileItReads ? 2 : 1);
    TestCluster.await(() -> saved.contains(5L));
    if (!whileItReads) {
      turn.get();
    }
    writeStamped(topic, 0, 3);
    turn.get();
    assertThat(saved).doesNotHaveDuplicates();

    writeStamped(topic, 6, 7);
    while (!saved.contains(6L) && saved.size() < 5) {
      work(topic, 1);
    }
    assertThat(saved).containsExactly(0L, 1L, 5L, 2L, 6L);
  }

  /** A mirror keeps each record's timestamp. */
  private void writeStamped(String topic, int from, int until) throws Exception {
    try (var producer = broker.producer()) {
      for (int n = from; n < until; n++) {
        producer.send(new ProducerRecord<>(topic, 0, minuteMs + n, null, event(n))).get();
      }
    }
  }

  @Test
  void noTopicIsCreatedEvenIfTheBrokerWould() throws Exception {
    switchCluster();
    try {
      assertThatThrownBy(() -> work("misspelt", 0)).hasMessageContaining("no topic misspelt");
      broker.create("bad");
      assertThatThrownBy(() -> read("bad", 1, n -> "no JSON")).hasMessageContaining("bad-dead");
      assertThat(broker.topics()).doesNotContain("misspelt", "bad-dead");
    } finally {
      switchCluster();
    }
  }

  @Test
  void onlyWhatKafkaDeletesAfterTheFirstLookIsALossAndItIsToldOnce() throws Exception {
    TopicPartition partition = new TopicPartition("trimmed", 0);
    broker.create("trimmed");
    write("trimmed", 0, 3);
    broker.deleteBefore(partition, 3);
    FutureTask<Void> turn = inBackground("trimmed", 1);
    TestCluster.await(() -> reachedMs > 0);
    recordsLeft = 0;
    turn.get();
    assertThat(losses).isEmpty();

    write("trimmed", 3, 9);
    broker.deleteBefore(partition, 8);
    work("trimmed", 1);
    assertThat(losses).singleElement().asString().contains("missed up to 5 records of trimmed-0");
  }

  @Test
  @Timeout(120)
  void aNewPartitionThatIsOutOfReachCountsAsLag(@TempDir Path folder) throws Exception {
    broker.createSingle("beyond");
    try (Broker unused = broker.addHiddenSecond(folder)) {
      FutureTask<Void> turn = inBackground("beyond", 1);
      TestCluster.await(() -> reachedMs > 0);
      broker.addPartitionOnSecond("beyond");
      TestCluster.await(() -> obstacle.contains("no leader that answers"));
      long stoppedMs = reachedMs;
      write("beyond", 0, 1);
      turn.get();
      assertThat(reachedMs).isEqualTo(stoppedMs);
    }
    broker.awaitAlone();
  }

  @Test
  void aFieldThatWasLeftOutAndProvesToBeAColumnIsALoss() throws Exception {
    broker.create("column");
    try (var producer = broker.producer()) {
      producer.send(new ProducerRecord<>("column", 0, null, WITH_CHANNEL)).get();
    }
    FutureTask<Void> turn = inBackground("column", 2);
    TestCluster.await(() -> !saved.isEmpty());
    assertThat(losses).isEmpty();

    stream = Script.parseStream("CREATE STREAM calls (n INT, channel INT NULL)");
    write("column", 1, 2);
    turn.get();
    assertThat(losses).singleElement().asString().contains("without their values for channel");
  }

  @Test
  void aCutOffSiteGoesOnSavingAndKeepsAFieldThatItHasLeftOutBefore() throws Exception {
    broker.create("kept");
    FutureTask<Void> turn = inBackground("kept", 2);
    try (var producer = broker.producer()) {
      producer.send(new ProducerRecord<>("kept", 0, null, WITH_CHANNEL)).get();
      TestCluster.await(() -> !saved.isEmpty());
      assertThat(lastSaved.stream()).isEqualTo(CALLS);

      lastConfirmedMs = monotonicMs() - Time.NOTICE_MS - 1;
      producer.send(new ProducerRecord<>("kept", 0, null, WITH_CHANNEL)).get();
      turn.get();
    }
    Schema later = Script.parseStream("CREATE STREAM calls (n INT, channel INT NULL)");
    assertThat(
            KeptFields.reading(lastSaved.stream(), later).apply(lastSaved.events().get(0)).values())
        .containsExactly(new Value.Int(0), new Value.Int(7));
  }
}
