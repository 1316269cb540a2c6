package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.host.config.Address;
import dev.insitu.lab.cluster.ClusterSpec;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.protocol.catalog.Plan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Avro and Protobuf in one topic of a real broker, with real processes and a stand-in registry. */
@Tag("slow")
class RegistrySourceTest {
  private static final int RECORDS = Integer.getInteger("insitu.records", 3_000);
  private static final String AVRO =
      """
      {"type": "record", "name": "Call", "fields": [{"name": "src", "type": "string"}, {"name": "n", "type": "long"}]}""";
  private static final String PROTO =
      "syntax = \"proto3\"; message Call { string src = 1; int64 n = 2; }";
  private static final String SOURCE =
      """
      {"type": "kafka-source", "site": "s0", "client": {"bootstrap.servers": "%s"}, "topic": "calls", "stream": "calls",
       "deadLetters": "dead", "rename": {"src": "caller"}, "registry": {"url": "http://%s", "token": "the-registrys-token"}}""";

  private final Schema avro = new Schema.Parser().parse(AVRO);
  private final AtomicInteger outages = new AtomicInteger(3);

  @Test
  @Timeout(300)
  void eachRecordIsSavedOnceThroughAnOutageOfTheRegistry(@TempDir Path root) throws Exception {
    Path rules =
        Files.writeString(root.resolve("rules.sql"), "CREATE STREAM calls (caller TEXT, n INT);");
    HttpServer registry = HttpServer.create(Address.loopback(0).resolve(), 0);
    registry.createContext("/schemas/ids/", this::answer);
    registry.start();
    try (Broker broker = new Broker(root.resolve("kafka"));
        LocalCluster nodes =
            LocalCluster.up(
                root.resolve("cluster"),
                new ClusterSpec(1, rules, Plan.ADAPTIVE),
                System.err::println)) {
      broker.create("calls", "dead");
      produce(broker);
      TestCluster cluster = new TestCluster(root.resolve("cluster"), nodes);
      String source =
          SOURCE.formatted(broker.address, Address.loopback(registry.getAddress().getPort()));

      assertThat(
              cluster
                  .run("connectors", "put", "calls", cluster.file("calls.json", source), "--json")
                  .out())
          .doesNotContain("registrys-token");

      Caller site = new Caller(nodes.token(), List.of(nodes.node("s0a").url()));
      Caller.await(() -> site.events().size() >= RECORDS && !broker.read("dead").isEmpty());
      assertThat(
              site.events().stream()
                  .map(it -> it.get("caller").asText() + " " + it.get("n"))
                  .sorted())
          .isEqualTo(
              IntStream.range(0, RECORDS).mapToObj(n -> "+" + n + " " + n).sorted().toList());
      assertThat(broker.read("dead"))
          .map(letter -> new String(letter.headers().lastHeader("insitu-reason").value(), UTF_8))
          .allMatch(reason -> reason.startsWith("the value does not fit its schema 1"));
    } finally {
      registry.stop(0);
    }
  }

  private void produce(Broker broker) throws IOException {
    Map<String, Object> settings = Map.of("bootstrap.servers", broker.address);
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int n = 0; n < RECORDS; n++) {
        var unused = producer.send(new ProducerRecord<>("calls", valueOf(n)));
      }
      var unused = producer.send(new ProducerRecord<>("calls", new byte[] {0, 0, 0, 0, 1, 100}));
    }
  }

  /** The registry has the Protobuf schema as 0, Avro's as 1, and a JSON schema as 2. */
  private byte[] valueOf(int n) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(new byte[] {0, 0, 0, 0, (byte) (n % 3)});
    if (n % 3 == 0) {
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      out.writeSInt32NoTag(0);
      out.writeString(1, "+" + n);
      if (n > 0) {
        out.writeInt64(2, n);
      }
      out.flush();
    } else if (n % 3 == 1) {
      new GenericDatumWriter<>(avro)
          .write(
              new GenericRecordBuilder(avro).set("src", "+" + n).set("n", (long) n).build(),
              EncoderFactory.get().directBinaryEncoder(bytes, null));
    } else {
      bytes.write("{\"src\": \"+%d\", \"n\": %1$d}".formatted(n).getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private void answer(HttpExchange call) throws IOException {
    int id = Integer.parseInt(call.getRequestURI().getPath().replaceAll("\\D", ""));
    boolean serves =
        "Bearer the-registrys-token".equals(call.getRequestHeaders().getFirst("Authorization"))
            && (id != 1 || outages.getAndDecrement() <= 0);
    call.sendResponseHeaders(serves ? 200 : 503, 0);
    Caller.JSON.writeValue(
        call.getResponseBody(),
        serves
            ? Map.of(
                "schemaType",
                List.of("PROTOBUF", "AVRO", "JSON").get(id),
                "schema",
                List.of(PROTO, AVRO, "{}").get(id))
            : Map.of());
  }
}
