package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.ThreadMXBean;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.api.routes.Seen;
import dev.insitu.api.routes.SiteApi;
import dev.insitu.connectors.Connector;
import dev.insitu.connectors.KafkaSink;
import dev.insitu.connectors.KafkaSource;
import dev.insitu.coordinator.alerts.AlertPage;
import dev.insitu.host.config.AlertChoice;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.EventPage;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog in a real topic, read into a site that takes only so much at once. */
@Timeout(60)
@Tag("slow")
class KafkaBacklogTest implements SiteApi, Connector.Assignment {
  enum Failover {
    NONE,
    BEFORE_THE_SAVE,
    AFTER_THE_SAVE
  }

  private static final Schema CALLS = Script.parseStream("CREATE STREAM calls (n INT)");
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static Broker broker;

  private final List<Long> saved = Collections.synchronizedList(new ArrayList<>());
  private final Map<String, Long> bookmarks = new HashMap<>();
  private Failover failover = Failover.NONE;
  private String firstAddresses = "";
  private long passedMs;
  private volatile long reachedMs;
  private volatile String obstacle = "";
  private int refused;
  private boolean catalogIsLatest = true;
  private final List<String> losses = new ArrayList<>();
  private final List<Seen> witnessed = new ArrayList<>();
  private volatile int recordsLeft;
  private long allocatedAtLastSave;
  private long mostAllocatedForASave;

  @BeforeAll
  static void startBroker(@TempDir Path folder) throws Exception {
    broker = new Broker(folder);
    broker.create("packed", "costly", "huge", "packed-dead", "costly-dead", "huge-dead");
  }

  @AfterAll
  static void stopBroker() {
    broker.close();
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

  private static List<Long> raisedTimesIn(String topic) throws Exception {
    List<Long> times = new ArrayList<>();
    for (ConsumerRecord<String, String> record : broker.read(topic)) {
      times.add(new ObjectMapper().readTree(record.value()).get("raised_at").asLong());
    }
    return times;
  }

  /** One turn on a log without jumps, whose records were raised at these times. */
  private void copyRaised(String topic, long... raisedMs) throws Exception {
    copy(topic, at -> raisedMs[(int) at], LongStream.range(0, raisedMs.length).toArray());
  }

  /** Each record is raised at a later time than the one before. */
  private void copy(String topic, long... offsets) throws Exception {
    copy(topic, at -> 100 + at, offsets);
  }

  /** One turn of the connector that copies alerts, on a log with records at these offsets. */
  private void copy(String topic, LongUnaryOperator raisedMs, long[] offsets) throws Exception {
    InvocationHandler log =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "records" ->
                  completedFuture(
                      pageOf(offsets, raisedMs, (long) arguments[1], (int) arguments[2]));
              case "nextOffset" -> LongStream.of(offsets).max().orElse(-1) + 1;
              case "seenBefore" -> Optional.of(new Seen((long) arguments[0] - 1, -1, 7));
              case "witness" -> completedFuture(witnessed.add((Seen) arguments[0]));
              case "severityOf" -> Optional.empty();
              case "isRestored" -> false;
              default -> 0L;
            };
    var coordinator =
        (CoordinatorApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {CoordinatorApi.class}, log);
    var kafka =
        new KafkaSettings(Map.of("bootstrap.servers", broker.address), List.of(), List.of());
    recordsLeft = Integer.MAX_VALUE;
    new KafkaSink(
            kafka,
            new KafkaSettings.Sink(topic, AlertChoice.ALL),
            coordinator,
            () -> completedFuture(true))
        .work(this);
  }

  /** The turn ends with the log. */
  private AlertPage pageOf(long[] offsets, LongUnaryOperator raisedMs, long from, int limit) {
    List<AlertPage.Item> items =
        LongStream.of(offsets)
            .filter(at -> at >= from)
            .limit(limit)
            .mapToObj(
                at -> new AlertPage.Item(at, new Command.Gap("*", 0, 0, raisedMs.applyAsLong(at))))
            .toList();
    if (items.isEmpty()) {
      recordsLeft = 0;
      return new AlertPage(items, from);
    }
    return new AlertPage(items, items.get(items.size() - 1).offset() + 1);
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

  /** The broker finds the leader epochs anew in the records. */
  private static void restartWith(Path file, byte[] records) throws Exception {
    broker.close();
    Files.write(file, records);
    Files.deleteIfExists(file.resolveSibling("leader-epoch-checkpoint"));
    broker.start();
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

  private FutureTask<Void> inBackground(String topic, int records) {
    FutureTask<Void> turn =
        new FutureTask<>(
            () -> {
              work(topic, records);
              return null;
            });
    new Thread(turn).start();
    return turn;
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

  @Override
  public CompletableFuture<Boolean> isLatest(long catalogVersion) {
    return completedFuture(catalogIsLatest);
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

  private static void write(String topic, int from, int until) throws Exception {
    try (var producer = broker.producer()) {
      for (int n = from; n < until; n++) {
        producer.send(new ProducerRecord<>(topic, 0, null, event(n))).get();
      }
    }
  }

  private static String event(int n) {
    return "{\"n\":" + n + "}\n";
  }

  private void read(String topic, int records, IntFunction<String> value) throws Exception {
    readRecords(topic, "zstd", records, n -> new ProducerRecord<>(topic, 0, null, value.apply(n)));
  }

  private void readRecords(
      String topic,
      String compression,
      int records,
      IntFunction<ProducerRecord<String, String>> record)
      throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address,
            "compression.type",
            compression,
            "max.request.size",
            64 << 20,
            "buffer.memory",
            64 << 20);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int n = 0; n < records; n++) {
        producer.send(record.apply(n));
      }
    }
    work(topic, records);
  }

  private void work(String topic, int records) throws Exception {
    recordsLeft = records;
    var source = new KafkaSettings.Source(topic, "calls", topic + "-dead");
    var kafka =
        new KafkaSettings(
            Map.of("bootstrap.servers", firstAddresses + broker.address),
            List.of(source),
            List.of());
    allocatedAtLastSave = THREADS.getCurrentThreadAllocatedBytes();
    new KafkaSource(kafka, source, this, () -> completedFuture(bookmarks)).work(this);
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch, String source) {
    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    mostAllocatedForASave = Math.max(mostAllocatedForASave, allocated - allocatedAtLastSave);
    allocatedAtLastSave = allocated;
    int count = batch.events().size();
    if (count > 500) {
      throw Problem.tooLarge("too large");
    } else if (count > 100) {
      return CompletableFuture.failedFuture(
          Problem.overloaded("too costly").with("max_events", 50));
    }
    Batch.Bookmark move = batch.bookmark();
    assertThat(move.from()).isEqualTo(bookmarks.getOrDefault(move.name(), 0L));
    if (failover == Failover.BEFORE_THE_SAVE) {
      return completedFuture(new Receipt.Overtaken());
    }
    move.applyTo(bookmarks);
    batch.events().forEach(event -> saved.add(((Value.Int) event.value(0)).number()));
    return failover == Failover.AFTER_THE_SAVE
        ? CompletableFuture.failedFuture(Problem.unavailable("the answer was lost"))
        : completedFuture(new Receipt.Saved(0, count, 0, 0));
  }

  @Override
  public String site() {
    return "s0";
  }

  @Override
  public long clusterMs(long monotonicMs) {
    return System.currentTimeMillis() + passedMs;
  }

  @Override
  public CompletableFuture<Optional<Receipt>> receiptFor(Batch.Identity identity) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<EventPage> read(String stream, long fromSeq, int limit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Optional<String> hindrance() {
    return Optional.empty();
  }

  @Override
  public List<Schema> streams() {
    return List.of(CALLS);
  }

  @Override
  public long monotonicMs() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public PrometheusRegistry metrics() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean lasts() {
    return recordsLeft > 0;
  }

  @Override
  public void carried(int records) {
    recordsLeft -= records;
  }

  @Override
  public void reached(long timeMs) {
    reachedMs = timeMs;
  }

  @Override
  public void caughtUp() {}

  @Override
  public void waitsFor(String obstacle) {
    this.obstacle = obstacle;
  }

  @Override
  public void refused(int records, String topic) {
    refused += records;
  }

  @Override
  public void warn(String loss) {
    losses.add(loss);
  }
}
