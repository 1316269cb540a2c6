package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.insitu.api.routes.Seen;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog in a real topic, read into a site that takes only so much at once. */
class KafkaBacklogTest extends KafkaFixture {
  @BeforeAll
  static void createTopics() throws Exception {
    broker.create("packed", "costly", "huge", "packed-dead", "costly-dead", "huge-dead");
  }

  @Test
  void wellCompressedRecordsAreUnpackedAFewAtATime() throws Exception {
    read("packed", 400, n -> event(n) + " ".repeat(500_000));

    assertThat(saved).hasSize(400);
    assertThat(mostAllocatedForASave).isLessThan(100 << 20);
  }

  @Test
  void whatTheSiteCannotTakeAtOnceIsSavedInPartsOrIsADeadLetter() throws Exception {
    read("costly", 2001, n -> n == 2000 ? event(-1).repeat(600) : event(n));

    assertThat(saved).isEqualTo(LongStream.range(0, 2000).boxed().toList());
    assertThat(broker.read("costly-dead")).hasSize(1);
    assertThat(refused).isOne();
  }

  @Test
  void aLogThatWasMissingAtOneStartIsNotCopiedAgain() throws Exception {
    broker.create("copy");
    copy("copy", 0, 1, 2);
    copy("copy");
    copy("copy", 0, 1, 2, 3);

    assertThat(broker.read("copy"))
        .extracting(ConsumerRecord::key)
        .doesNotHaveDuplicates()
        .hasSize(4);
  }

  @Test
  void whatWasNotYetCopiedWhenAnotherLogStoodInIsCopiedAfterwards() throws Exception {
    broker.create("detour");
    copy("detour", 0);
    copy("detour", 1_000, 1_001);
    copy("detour", 0, 1, 2, 2_000);
    copy("detour", 0, 1, 2, 2_000, 2_001);
    copy("detour", 0, 1, 3_000);

    assertThat(broker.read("detour"))
        .extracting(ConsumerRecord::key)
        .containsExactlyInAnyOrder(
            "gap/0", "gap/1", "gap/2", "gap/1000", "gap/1001", "gap/2000", "gap/2001", "gap/3000");
  }

  @Test
  void offsetsThatARollbackUsesAgainAreCopiedAgain() throws Exception {
    broker.create("reused");
    copyRaised("reused", 1, 2, 3);
    copyRaised("reused", 1, 11, 12, 13);

    assertThat(raisedTimesIn("reused")).containsExactlyInAnyOrder(1L, 2L, 3L, 11L, 12L, 13L);
  }

  @Test
  void twoHistoriesWithTheSameOffsetsAreEachCopiedOnceHoweverTheyTakeTurns() throws Exception {
    broker.create("turns");
    copyRaised("turns", 1, 2);
    copyRaised("turns", 1, 11, 12, 13);
    copyRaised("turns", 1, 2, 3, 4, 5);
    copyRaised("turns", 1, 11, 12, 13, 14);
    copyRaised("turns", 1, 2, 3, 4, 5, 21);

    assertThat(raisedTimesIn("turns"))
        .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 11L, 12L, 13L, 14L, 21L);
  }

  @Test
  void anAlertThatWaitedThroughARollbackIsCopiedFromAnOffsetThatIsUsedAgain() throws Exception {
    broker.create("waited");
    copyRaised("waited", 1, 3);
    copyRaised("waited", 1, 2, 11);

    assertThat(raisedTimesIn("waited")).containsExactlyInAnyOrder(1L, 2L, 3L, 11L);
    assertThat(witnessed).containsExactly(new Seen(1, -1, 7));
  }

  @Test
  void aRollbackFarBehindTheTopicsTailRepeatsAndSkipsNothing() throws Exception {
    broker.create("far");
    long[] before = LongStream.rangeClosed(1, 1500).map(n -> 2 * n).toArray();
    long[] after = LongStream.rangeClosed(1, 300).map(n -> n > 200 ? 2 * n - 1 : 2 * n).toArray();
    copyRaised("far", before);
    copyRaised("far", after);

    assertThat(raisedTimesIn("far")).doesNotHaveDuplicates().hasSize(1500 + 100);
  }

  @Test
  void oneOfManySourcesFetchesItsBacklogInSmallParts() throws Exception {
    broker.create("shared");
    sources = (int) (Runtime.getRuntime().maxMemory() >> 19);
    DoubleSummaryStatistics fetchBytes = new DoubleSummaryStatistics();
    onSave = () -> largestFetchesOf("shared").filter(Double::isFinite).forEach(fetchBytes);
    readRecords(
        "shared",
        "none",
        500,
        n -> new ProducerRecord<>("shared", 0, null, event(n) + " ".repeat(2_000)));

    assertThat(saved).hasSize(500);
    assertThat(fetchBytes.getMax()).isBetween(2_000.0, 100_000.0);
  }

  /** As Kafka's client counts the bytes of the records in an answer. */
  private static DoubleStream largestFetchesOf(String topic) {
    MBeanServer beans = ManagementFactory.getPlatformMBeanServer();
    DoubleStream.Builder sizes = DoubleStream.builder();
    try {
      for (ObjectName name :
          beans.queryNames(
              new ObjectName(
                  "kafka.consumer:type=consumer-fetch-manager-metrics,topic=" + topic + ",*"),
              null)) {
        if (name.getKeyProperty("partition") == null) {
          sizes.add((double) beans.getAttribute(name, "fetch-size-max"));
        }
      }
    } catch (JMException failure) {
      throw new IllegalStateException(failure);
    }
    return sizes.build();
  }

  @Test
  void aSingleHugeRecordIsNotUnpacked() throws Exception {
    read("huge", 1, n -> " ".repeat(56 << 20));

    assertThat(mostAllocatedForASave).isLessThan(100 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "gzip", "lz4"})
  void noPartOfARecordIsHeldWholeAndItsNeighboursAreSaved(String compression) throws Exception {
    String topic = "parts-" + compression;
    broker.create(topic, topic + "-dead");
    String huge = " ".repeat(30 << 20);
    List<ProducerRecord<String, String>> records =
        List.of(
            new ProducerRecord<>(topic, 0, huge, event(0)),
            new ProducerRecord<>(topic, 0, "", event(-1) + huge),
            new ProducerRecord<>(topic, 0, null, event(1)),
            new ProducerRecord<>(topic, 0, null, null),
            new ProducerRecord<>(topic, 0, null, event(2)));
    records.get(2).headers().add("long", new byte[30 << 20]);
    readRecords(topic, compression, records.size(), records::get);

    assertThat(saved).containsExactly(0L, 1L, 2L);
    assertThat(broker.read(topic + "-dead"))
        .extracting(
            letter -> new String(letter.headers().lastHeader("insitu-origin").value(), UTF_8))
        .containsExactlyInAnyOrder(topic + "/0/1", topic + "/0/3");
    assertThat(mostAllocatedForASave).isLessThan(30 << 20);
  }

  @ParameterizedTest
  @EnumSource(names = {"BEFORE_THE_SAVE", "AFTER_THE_SAVE"})
  void aRecordThatBecomesAcceptableInAFailoverIsEitherSavedOrADeadLetter(Failover when)
      throws Exception {
    String topic = when.name();
    broker.create(topic, topic + "-dead");
    long aheadMs = 600_000;
    String early = "{\"n\":0,\"time\":" + (System.currentTimeMillis() + aheadMs) + "}";
    failover = when;
    Throwable stopped = catchThrowable(() -> read(topic, 1, n -> early));
    assertThat(stopped != null).isEqualTo(when == Failover.AFTER_THE_SAVE);

    failover = Failover.NONE;
    passedMs = aheadMs;
    read(topic, 1, n -> event(1));

    assertThat(saved.contains(0L)).isEqualTo(when == Failover.BEFORE_THE_SAVE);
    assertThat(broker.read(topic + "-dead")).hasSize(saved.contains(0L) ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void aTopicThatWasCreatedAnewIsReadFromItsStart(int records) throws Exception {
    String topic = "anew-" + records;
    broker.create(topic, topic + "-dead");
    read(topic, 5, KafkaBacklogTest::event);
    broker.createAnew(topic);
    write(topic, 5, 5 + records);
    work(topic, 1);
    write(topic, 5 + records, 6 + records);
    work(topic, 1);

    assertThat(saved).isEqualTo(LongStream.range(0, 6 + records).boxed().toList());
  }

  /** One partition is still shorter than it was, and the other has grown past its bookmark. */
  @Test
  @Timeout(120)
  void recordsInPlaceOfThoseThatTheBrokerHasLostAreSaved() throws Exception {
    Map<String, Integer> replacements = new TreeMap<>(Map.of("longer", 8, "shorter", 1));
    Map<String, Long> keptBytes = new HashMap<>();
    for (String topic : replacements.keySet()) {
      broker.create(topic, topic + "-dead");
      write(topic, 0, 3);
      keptBytes.put(topic, Files.size(broker.fileOf(topic)));
      write(topic, 3, 6);
      work(topic, 6);
    }
    broker.close();
    for (String topic : replacements.keySet()) {
      try (FileChannel file = FileChannel.open(broker.fileOf(topic), StandardOpenOption.WRITE)) {
        file.truncate(keptBytes.get(topic));
      }
    }
    broker.start();

    for (String topic : replacements.keySet()) {
      int end = 6 + replacements.get(topic);
      saved.clear();
      write(topic, 6, end);
      work(topic, 1);
      write(topic, end, end + 1);
      work(topic, 1);
      assertThat(saved).isEqualTo(LongStream.rangeClosed(6, end).boxed().toList());
    }
  }

  /**
   * Kafka loses two records that the site has not read, and a later leader has them again. That
   * ends the turn of a source that is running.
   */
  @Test
  @Timeout(120)
  void unreadRecordsThatComeBackBelowTheBookmarkAreSaved() throws Exception {
    broker.create("back", "back-dead");
    Path file = broker.fileOf("back");
    write("back", 0, 1);
    work("back", 1);
    byte[] shorter = Files.readAllBytes(file);
    write("back", 1, 3);
    byte[] longer = Files.readAllBytes(file);
    restartWith(file, shorter);
    write("back", 3, 4);
    work("back", 1);
    reachedMs = 0;
    FutureTask<Void> running = inBackground("back", 1);
    TestCluster.await(() -> reachedMs > 0);
    restartWith(file, longer);
    running.get();
    write("back", 4, 5);
    work("back", 2);
    write("back", 5, 6);
    work("back", 1);

    assertThat(saved).containsExactly(0L, 3L, 1L, 2L, 4L, 5L);
    assertThat(losses).singleElement().asString().contains("again from offset 1");
  }

  @Test
  void aPartitionThatIsAddedIsSoonNoticed() throws Exception {
    broker.create("grown", "grown-dead");
    write("grown", 0, 1);
    FutureTask<Void> turn = inBackground("grown", 2);
    TestCluster.await(() -> !saved.isEmpty());
    broker.addPartition("grown");
    try (var producer = broker.producer()) {
      producer.send(new ProducerRecord<>("grown", 3, null, event(1))).get();
    }
    turn.get();
    work("grown", 1);

    assertThat(saved).containsExactly(0L, 1L);
  }

  @Test
  void recordsBehindAnOpenTransactionCountAsLag() throws Exception {
    broker.create("open", "open-dead");
    FutureTask<Void> turn = inBackground("open", 1);
    TestCluster.await(() -> reachedMs > 0);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address, "transactional.id", "upstream");
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("open", 0, null, event(-1))).get();
      write("open", 0, 1);
      TestCluster.await(() -> !obstacle.isEmpty());
      long heldMs = System.currentTimeMillis();
      Thread.sleep(2_000);
      assertThat(reachedMs).isLessThanOrEqualTo(heldMs);
      assertThat(obstacle).contains("open transaction", "open-0");
      producer.abortTransaction();
    }
    turn.get();

    assertThat(saved).containsExactly(0L);
  }

  @Test
  void anExtraFieldIsLeftOutOnlyUnderTheLatestCatalog() throws Exception {
    broker.create("extra", "extra-dead");
    catalogIsLatest = false;
    assertThat(catchThrowable(() -> read("extra", 1, n -> "{\"n\":0,\"channel\":1}")))
        .hasMessageContaining("only just learned");
    assertThat(saved).isEmpty();

    catalogIsLatest = true;
    work("extra", 1);
    assertThat(saved).containsExactly(0L);
  }

  @Test
  @Timeout(120)
  void aDeadBrokerHoldsUpNoPartitionOfAnother(@TempDir Path folder) throws Exception {
    broker.create("split-dead");
    FutureTask<Void> running =
        new FutureTask<>(
            () -> {
              work("split", 2);
              return null;
            });
    try (Broker second = broker.addSecond(folder)) {
      second.createOnBoth("split");
      try (var producer = broker.producer()) {
        producer.send(new ProducerRecord<>("split", 1, null, event(0))).get();
      }
      new Thread(running).start();
      while (saved.isEmpty() && !running.isDone()) {
        Thread.sleep(50);
      }
    }
    broker.awaitAlone();
    long aloneMs = System.currentTimeMillis();
    write("split", 1, 2);
    running.get();
    assertThat(reachedMs).as("the lag grows while a partition is not read").isLessThan(aloneMs);
    write("split", 2, 3);
    work("split", 1);

    assertThat(saved).containsExactly(0L, 1L, 2L);
  }

  /** The consumer picks its first broker at random, so more often than not a silent one. */
  @Test
  @Timeout(120)
  void aSilentBrokerHoldsUpNoSourceThatStarts(@TempDir Path folder) throws Exception {
    broker.create("silent-dead");
    try (Broker second = broker.addSecond(folder)) {
      second.createOnBoth("silent");
      write("silent", 0, 1);
      second.freeze();
      firstAddresses =
          second.address + "," + second.address.replace("127.0.0.1", "localhost") + ",";
      work("silent", 1);
    }
    broker.awaitAlone();
    assertThat(saved).containsExactly(0L);
  }
}
