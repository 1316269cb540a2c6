package dev.insitu.cli;

import dev.insitu.host.Folders;
import dev.insitu.host.config.PortBlocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker, in a process of its own. */
final class Broker implements AutoCloseable {
  private static final int PARTITIONS = 3;
  private static final int SHOWN_LINES = 40;
  private static final String SETTINGS =
      """
      process.roles=broker,controller
      node.id=1
      listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
      controller.listener.names=CONTROLLER
      controller.quorum.voters=1@127.0.0.1:%2$d
      log.dirs=%3$s
      auto.create.topics.enable=false
      offsets.topic.num.partitions=1
      offsets.topic.replication.factor=1
      transaction.state.log.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      """;

  final String address;
  private final Path log;
  private final Path settings;
  private final Uuid cluster;
  private final int controllerPort;
  private Process process;

  Broker(Path folder) throws IOException, InterruptedException {
    this(folder, Uuid.randomUuid(), PortBlocks.next().port(), SETTINGS);
  }

  /** One that creates any topic that a client asks about, as brokers do by default. */
  static Broker creatingTopics(Path folder) throws IOException, InterruptedException {
    String creating = SETTINGS.replace("auto.create.topics.enable=false", "");
    return new Broker(folder, Uuid.randomUuid(), PortBlocks.next().port(), creating);
  }

  /** Starts a broker with the id 2 in this one's cluster. */
  Broker addSecond(Path folder) throws IOException, InterruptedException {
    return startSecond(folder, "");
  }

  /** The same, but it tells clients a port at which nothing listens. */
  Broker addHiddenSecond(Path folder) throws IOException, InterruptedException {
    return startSecond(
        folder, "advertised.listeners=PLAINTEXT://127.0.0.1:" + PortBlocks.next().port());
  }

  private Broker startSecond(Path folder, String more) throws IOException, InterruptedException {
    String plain =
        SETTINGS
            .replace("broker,controller", "broker")
            .replace("node.id=1", "node.id=2")
            .replace(",CONTROLLER://127.0.0.1:%2$d", "");
    return new Broker(folder, cluster, controllerPort, plain + more);
  }

  private Broker(Path folder, Uuid cluster, int controllerPort, String template)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.controllerPort = controllerPort;
    this.log = Files.createDirectories(folder).resolve("broker.log");
    this.settings = folder.resolve("broker.properties");
    int port = PortBlocks.next().port();
    address = "127.0.0.1:" + port;
    Files.writeString(settings, template.formatted(port, controllerPort, folder.resolve("data")));
    Process format = java("kafka.tools.StorageTool", "format", "-t", cluster, "-c", settings);
    if (format.waitFor() != 0) {
      throw failure("could not format its storage");
    }
    start();
  }

  /** Returns once the broker answers, and fails as soon as it dies without having done so. */
  void start() throws IOException, InterruptedException {
    process = java("kafka.Kafka", settings);
    Admin admin = admin();
    try {
      var answer = admin.describeCluster().nodes().toCompletionStage().toCompletableFuture();
      CompletableFuture.anyOf(answer, process.onExit()).get();
      if (!process.isAlive()) {
        throw failure("ended with code " + process.exitValue());
      }
    } catch (ExecutionException silent) {
      close();
      throw failure("did not answer: " + silent.getCause());
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  void create(String... topics) throws Exception {
    try (Admin admin = admin()) {
      admin
          .createTopics(
              Arrays.stream(topics).map(name -> new NewTopic(name, PARTITIONS, (short) 1)).toList())
          .all()
          .get();
    }
  }

  /** Its first partition is only on this broker, and its other only on the second. */
  void createOnBoth(String topic) throws Exception {
    try (Admin admin = admin()) {
      NewTopic placed = new NewTopic(topic, Map.of(0, List.of(1), 1, List.of(2)));
      admin.createTopics(List.of(placed)).all().get();
    }
  }

  void addPartition(String topic) throws Exception {
    try (Admin admin = admin()) {
      admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS + 1))).all().get();
    }
  }

  /** Deletes every record, as the topic's retention does in the end. */
  void expire(String topic) throws Exception {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      deleteBefore(new TopicPartition(topic, partition), -1);
    }
  }

  void forgetGroup(String group) throws Exception {
    try (Admin admin = admin()) {
      admin
          .listConsumerGroupOffsets(
              group, new ListConsumerGroupOffsetsOptions().requireStable(true))
          .all()
          .get();
      admin.deleteConsumerGroups(List.of(group)).all().get();
    }
  }

  Set<String> topics() throws Exception {
    try (Admin admin = admin()) {
      return admin.listTopics().names().get();
    }
  }

  void deleteBefore(TopicPartition partition, long offset) throws Exception {
    try (Admin admin = admin()) {
      admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset))).all().get();
    }
  }

  void addPartitionOnSecond(String topic) throws Exception {
    try (Admin admin = admin()) {
      admin
          .createPartitions(Map.of(topic, NewPartitions.increaseTo(2, List.of(List.of(2)))))
          .all()
          .get();
    }
  }

  /** Its only partition is on the first broker. */
  void createSingle(String topic) throws Exception {
    try (Admin admin = admin()) {
      admin.createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(1))))).all().get();
    }
  }

  /** Its port still accepts connections, and nothing answers them. */
  void freeze() throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid()).start().waitFor();
  }

  void awaitAlone() throws Exception {
    try (Admin admin = admin()) {
      while (admin.describeCluster().nodes().get().size() > 1) {
        Thread.sleep(100);
      }
    }
  }

  void createAnew(String topic) throws Exception {
    try (Admin admin = admin()) {
      admin.deleteTopics(List.of(topic)).all().get();
    }
    create(topic);
  }

  /** Stops, copies all of its data to the folder, and starts again. */
  void backUp(Path folder) throws IOException, InterruptedException {
    close();
    copyTree(log.resolveSibling("data"), folder);
    start();
  }

  void restore(Path folder) throws IOException, InterruptedException {
    close();
    copyTree(folder, log.resolveSibling("data"));
    start();
  }

  /** Kafka's indexes are large sparse files. */
  private static void copyTree(Path from, Path to) throws IOException, InterruptedException {
    Folders.delete(to);
    if (new ProcessBuilder("cp", "-R", from.toString(), to.toString()).start().waitFor() != 0) {
      throw new IOException(from + " was not copied");
    }
  }

  /** The file that holds the records of the topic's first partition. */
  Path fileOf(String topic) {
    return log.resolveSibling("data").resolve(topic + "-0").resolve("0".repeat(20) + ".log");
  }

  Producer<String, String> producer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", address), new StringSerializer(), new StringSerializer());
  }

  /** All that a {@code read_committed} consumer can see of the topic now. */
  List<ConsumerRecord<String, String>> read(String topic) {
    Map<String, Object> properties =
        Map.of("bootstrap.servers", address, "isolation.level", "read_committed");
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
      return records;
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", address));
  }

  private IOException failure(String what) throws IOException {
    List<String> lines = Files.readAllLines(log);
    List<String> last = lines.subList(Math.max(0, lines.size() - SHOWN_LINES), lines.size());
    return new IOException(
        "The broker %s. Its log ends:%n%s".formatted(what, String.join("\n", last)));
  }

  private Process java(Object... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }
}
