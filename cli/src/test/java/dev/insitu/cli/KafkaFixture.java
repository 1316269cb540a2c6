package dev.insitu.cli;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.ThreadMXBean;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.api.routes.Seen;
import dev.insitu.api.routes.SiteApi;
import dev.insitu.connectors.Connector;
import dev.insitu.connectors.KafkaSink;
import dev.insitu.connectors.KafkaSource;
import dev.insitu.connectors.Webhook;
import dev.insitu.host.config.AlertChoice;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.protocol.cluster.FeatureLevel;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real broker, and a fake node that runs one turn of a source or of a copy at a time. */
@Timeout(60)
@Tag("slow")
abstract class KafkaFixture implements SiteApi, Connector.Assignment, Webhook.Progress {
  enum Failover {
    NONE,
    BEFORE_THE_SAVE,
    AFTER_THE_SAVE
  }

  static final Schema CALLS = Script.parseStream("CREATE STREAM calls (n INT)");
  static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  static Broker broker;

  final List<Long> saved = Collections.synchronizedList(new ArrayList<>());
  final Map<String, Long> bookmarks = new HashMap<>();
  Failover failover = Failover.NONE;
  String firstAddresses = "";
  volatile long passedMs;
  volatile long lastConfirmedMs = Long.MAX_VALUE;
  volatile Batch lastSaved;
  volatile Schema stream = CALLS;
  FeatureLevel level = FeatureLevel.NEWEST;
  volatile long reachedMs;
  volatile String obstacle = "";
  int refused;
  int sources = 1;
  Runnable onSave = () -> {};
  long notedInLog;
  boolean catalogIsLatest = true;
  final List<String> losses = new ArrayList<>();
  final List<Seen> witnessed = new ArrayList<>();
  volatile int recordsLeft;
  long allocatedAtLastSave;
  long mostAllocatedForASave;

  @BeforeAll
  static void startBroker(@TempDir Path folder) throws Exception {
    broker = new Broker(folder);
  }

  @AfterAll
  static void stopBroker() {
    broker.close();
  }

  static List<Long> raisedTimesIn(String topic) throws Exception {
    List<Long> times = new ArrayList<>();
    for (ConsumerRecord<String, String> record : broker.read(topic)) {
      times.add(new ObjectMapper().readTree(record.value()).get("raised_at").asLong());
    }
    return times;
  }

  /** One turn on a log without jumps, whose records were raised at these times. */
  void copyRaised(String topic, long... raisedMs) throws Exception {
    copy(topic, at -> raisedMs[(int) at], LongStream.range(0, raisedMs.length).toArray());
  }

  /** Each record is raised at a later time than the one before. */
  void copy(String topic, long... offsets) throws Exception {
    copy(topic, at -> 100 + at, offsets);
  }

  /** One turn of the connector that copies alerts, on a log with records at these offsets. */
  void copy(String topic, LongUnaryOperator raisedMs, long[] offsets) throws Exception {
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
              case "asRaised" -> arguments[0];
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
            () -> completedFuture(true),
            this)
        .work(this);
  }

  /** The turn ends with the log. */
  AlertPage pageOf(long[] offsets, LongUnaryOperator raisedMs, long from, int limit) {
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

  /** The broker finds the leader epochs anew in the records. */
  static void restartWith(Path file, byte[] records) throws Exception {
    broker.close();
    Files.write(file, records);
    Files.deleteIfExists(file.resolveSibling("leader-epoch-checkpoint"));
    broker.start();
  }

  FutureTask<Void> inBackground(String topic, int records) {
    FutureTask<Void> turn =
        new FutureTask<>(
            () -> {
              work(topic, records);
              return null;
            });
    new Thread(turn).start();
    return turn;
  }

  @Override
  public CompletableFuture<Boolean> isLatest(long catalogVersion) {
    return completedFuture(catalogIsLatest);
  }

  static void write(String topic, int from, int until) throws Exception {
    try (var producer = broker.producer()) {
      for (int n = from; n < until; n++) {
        producer.send(new ProducerRecord<>(topic, 0, null, event(n))).get();
      }
    }
  }

  static String event(int n) {
    return "{\"n\":" + n + "}\n";
  }

  void read(String topic, int records, IntFunction<String> value) throws Exception {
    readRecords(topic, "zstd", records, n -> new ProducerRecord<>(topic, 0, null, value.apply(n)));
  }

  void readRecords(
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

  void work(String topic, int records) throws Exception {
    recordsLeft = records;
    var source = new KafkaSettings.Source(topic, "calls", topic + "-dead");
    var kafka =
        new KafkaSettings(
            Map.of("bootstrap.servers", firstAddresses + broker.address),
            List.of(source),
            List.of());
    allocatedAtLastSave = THREADS.getCurrentThreadAllocatedBytes();
    new KafkaSource(
            kafka,
            () -> sources,
            this,
            () -> completedFuture(bookmarks),
            (version, atMs) -> atMs <= lastConfirmedMs)
        .work(this);
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch, String source) {
    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    mostAllocatedForASave = Math.max(mostAllocatedForASave, allocated - allocatedAtLastSave);
    allocatedAtLastSave = allocated;
    onSave.run();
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
    lastSaved = count > 0 ? batch : lastSaved;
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
    return List.of(stream);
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

  @Override
  public FeatureLevel level() {
    return level;
  }

  @Override
  public CompletableFuture<Long> posted() {
    return completedFuture(notedInLog);
  }

  @Override
  public CompletableFuture<?> notePosted(long count) {
    notedInLog = count;
    return completedFuture(count);
  }
}
