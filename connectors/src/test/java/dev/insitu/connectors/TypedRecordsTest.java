package dev.insitu.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.connectors.registry.SchemaRegistry;
import dev.insitu.host.config.HttpEndpoint;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.RowForm;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the formats' own libraries write is saved as it was, or refused with its true reason. */
class TypedRecordsTest {
  private static final long NOW_MS = 1_799_000_000_000L;
  private static final long DAY_MS = 86_400_000;
  private static final String STAMP = "{'type': 'long', 'logicalType': 'timestamp-%s'}";

  private interface Writer {
    void write(CodedOutputStream out) throws IOException;
  }

  /** A field for a column of that type. */
  private record AvroField(String type, Object written, String column, Value saved) {}

  private record ProtoField(String declared, Writer writer, String column, Value saved) {}

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Map<Integer, Map<String, Object>> schemas = new ConcurrentHashMap<>();
  private final SchemaRegistry registry;
  private RowForm form = RowForm.PLAIN;

  TypedRecordsTest() throws IOException {
    server.createContext("/", this::answer);
    server.start();
    URI url = URI.create("http://localhost:" + server.getAddress().getPort());
    registry =
        new SchemaRegistry(
            new HttpEndpoint(url, Optional.empty(), Optional.empty()), Optional.empty(), "calls");
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void drawnAvroRecordsKeepTheirValues() throws IOException {
    Random random = new Random(1);
    for (int run = 0; run < 60; run++) {
      List<AvroField> fields = IntStream.range(0, 4).mapToObj(i -> avroField(random, i)).toList();
      List<String> declared = new ArrayList<>();
      List<String> columns = new ArrayList<>();
      for (AvroField field : fields) {
        String type = random.nextBoolean() ? field.type() : "['null', " + field.type() + "]";
        declared.add("{'name': 'f%d', 'type': %s}".formatted(columns.size(), type));
        columns.add("f%d %s NULL".formatted(columns.size(), field.column()));
      }
      Object[] values = fields.stream().map(AvroField::written).toArray();

      assertThat(
              valuesOf(read(String.join(", ", columns), avro(String.join(",", declared), values))))
          .isEqualTo(fields.stream().map(AvroField::saved).toList());
    }
  }

  private static AvroField avroField(Random random, int place) {
    long number = random.nextLong() >> random.nextInt(64);
    UUID id = new UUID(random.nextLong(), number);
    String uuid = "{'type': 'fixed', 'name': 'Id%d', 'size': 16, 'logicalType': 'uuid'}";
    byte[] idBytes =
        ByteBuffer.allocate(16).putLong(id.getMostSignificantBits()).putLong(number).array();
    return switch (random.nextInt(5)) {
      case 0 -> new AvroField("'long'", number, "INT", new Value.Int(number));
      case 1 -> new AvroField("'string'", "ž" + number, "TEXT", new Value.Text("ž" + number));
      case 2 ->
          new AvroField(
              STAMP.formatted("micros"), number, "INT", new Value.Int(Math.floorDiv(number, 1000)));
      case 3 ->
          new AvroField(
              uuid.formatted(place),
              new GenericData.Fixed(
                  parseAvro(uuid.formatted(place).replace("Id", "card-events.v1.Id")), idBytes),
              "TEXT",
              new Value.Text(id.toString()));
      default ->
          new AvroField(
              "{'type': 'map', 'values': 'double'}",
              new TreeMap<>(Map.of("-1" + (number & 0xffff), 0.5, "98", 0.5)),
              "UNCERTAIN INT",
              halves(new Value.Int(Long.parseLong("-1" + (number & 0xffff))), new Value.Int(98)));
    };
  }

  @Test
  void drawnProtobufMessagesKeepTheirValues() throws IOException {
    Random random = new Random(1);
    for (int run = 0; run < 60; run++) {
      List<ProtoField> fields = IntStream.range(1, 5).mapToObj(i -> protoField(random, i)).toList();
      List<String> declared = new ArrayList<>();
      List<String> columns = new ArrayList<>();
      ByteString body = ByteString.EMPTY;
      for (ProtoField field : fields) {
        int tag = columns.size() + 1;
        declared.add("%s f%d = %d;".formatted(field.declared(), tag, tag));
        columns.add("f%d %s NULL".formatted(tag, field.column()));
        body = body.concat(bytesOf(field.writer()));
      }

      assertThat(
              valuesOf(read(String.join(", ", columns), proto(String.join(" ", declared), body))))
          .isEqualTo(fields.stream().map(ProtoField::saved).toList());
    }
  }

  private static ProtoField protoField(Random random, int tag) {
    int bits = random.nextInt();
    Value unsigned = new Value.Int(Integer.toUnsignedLong(bits));
    String map =
        random.nextBoolean()
            ? "map<uint32, double>"
            : "message E%d { option map_entry = true; uint32 key = 1; double value = 2; } repeated E%d"
                .formatted(tag, tag);
    Writer entry =
        out -> {
          out.writeUInt32(1, bits);
          out.writeDouble(2, 0.5);
        };
    return switch (random.nextInt(6)) {
      case 0 -> new ProtoField("fixed32", out -> out.writeFixed32(tag, bits), "INT", unsigned);
      case 1 ->
          new ProtoField("sint64", out -> out.writeSInt64(tag, bits), "INT", new Value.Int(bits));
      case 2 ->
          new ProtoField(
              "google.type.DayOfWeek",
              out -> out.writeEnum(tag, 7),
              "TEXT",
              new Value.Text("SUNDAY"));
      case 3 -> new ProtoField(map, out -> {}, "UNCERTAIN INT", Value.ABSENT);
      case 4 ->
          new ProtoField(
              map,
              out -> {
                out.writeBytes(tag, bytesOf(entry));
                out.writeBytes(tag, bytesOf(zero -> zero.writeDouble(2, 0.5)));
              },
              "UNCERTAIN INT",
              halves(unsigned, new Value.Int(0)));
      default -> new ProtoField("optional string", out -> {}, "TEXT", Value.ABSENT);
    };
  }

  @Test
  void aValueOfATypeThatNobodyHasDeclaredIsNotMadeMissing() throws IOException {
    byte[] value = proto("other.Kind kind = 1;", bytesOf(out -> out.writeEnum(1, 7)));
    assertThat(reasonOf(read("kind TEXT NULL", value)))
        .contains("kind has a value of another type");
  }

  @ParameterizedTest
  @ValueSource(strings = {"s", "ms", "us"})
  void aTimestampHasItsOwnUnit(String unit) throws IOException {
    form = RowForm.of(Map.of("at", "time"), Optional.of(unit), Optional.empty(), Optional.empty());
    String fields = "{'name': 'at', 'type': %s}".formatted(STAMP.formatted("micros"));
    Timestamp time = Timestamp.newBuilder().setSeconds(NOW_MS / 1000 - 1).build();

    assertThat(
            read(
                    "n INT NULL",
                    avro(fields, 1000 * (NOW_MS - 1000)),
                    proto(
                        "google.protobuf.Timestamp at = 1;",
                        bytesOf(it -> it.writeMessage(1, time))))
                .events())
        .extracting(Event::time)
        .containsExactly(NOW_MS - 1000, NOW_MS - 1000);
  }

  @Test
  void aRecordsOwnTimeIsNeverReplacedByNowHoweverOldOrDeep() throws IOException {
    String old = "{'name': 'occurred', 'type': %s}".formatted(STAMP.formatted("millis"));
    byte[] nested =
        "{\"header\": {\"hops\": [{\"sent\": \"2027-01-01T00:00:00Z\"}]}}"
            .getBytes(StandardCharsets.UTF_8);

    assertThat(reasonOf(read("n INT NULL", avro(old, NOW_MS - 400 * DAY_MS))))
        .contains("'occurred'");
    assertThat(reasonOf(read("n INT NULL", nested))).contains("'header.hops.sent'");
    assertThat(read("n INT NULL", avro(old, NOW_MS - 500), avro(old, 0L)).events()).hasSize(2);
    form = new RowForm(Map.of("occurred", "", "header", ""), null);
    assertThat(read("n INT NULL", avro(old, DAY_MS), nested).events()).hasSize(2);
  }

  @Test
  void eachIdHasItsOwnTimeAndThoseOfRubbishRunTogether() throws Exception {
    byte[] known = avro("{'name': 'n', 'type': 'long'}", 1L);
    byte[][] rubbish =
        IntStream.range(100, 120).mapToObj(id -> framed(id, new byte[1])).toArray(byte[][]::new);
    assertThat(read("n INT", known, rubbish[0]).records()).isOne();
    assertThatThrownBy(() -> read("n INT", rubbish)).isInstanceOf(UncheckedIOException.class);
    Thread.sleep(3_100);

    assertThat(read("n INT", rubbish).deadLetters()).hasSize(rubbish.length);
    assertThatThrownBy(() -> read("n INT", framed(7, new byte[1])))
        .hasMessageContaining("schema 7 yet");
  }

  private static Value halves(Value one, Value other) {
    return new Value.Choice(List.of(new Value.Outcome(one, 0.5), new Value.Outcome(other, 0.5)));
  }

  private static List<Value> valuesOf(PartitionBatch batch) {
    assertThat(batch.deadLetters()).extracting(PartitionBatch.DeadLetter::reason).isEmpty();
    return batch.events().get(0).values();
  }

  private static String reasonOf(PartitionBatch batch) {
    assertThat(batch.events()).isEmpty();
    return batch.deadLetters().get(0).reason();
  }

  private PartitionBatch read(String columns, byte[]... values) {
    Intake intake =
        new Intake("s0", Script.parseStream("CREATE STREAM s (" + columns + ")"), NOW_MS, 0);
    return PartitionBatch.of(
        IntStream.range(0, values.length)
            .mapToObj(offset -> new ConsumerRecord<>("t", 0, offset, new byte[0], values[offset]))
            .toList(),
        intake.inForm(form),
        registry::jsonOf,
        ReadTrail.NONE,
        Map.of());
  }

  private static Schema parseAvro(String text) {
    return new Schema.Parser(NameValidator.NO_VALIDATION).parse(text.replace('\'', '"'));
  }

  private byte[] avro(String fields, Object... values) throws IOException {
    Schema schema =
        parseAvro(
            "{'type': 'record', 'name': 'R', 'namespace': 'card-events.v1', 'fields': [%s]}"
                .formatted(fields));
    GenericData.Record record = new GenericData.Record(schema);
    IntStream.range(0, values.length).forEach(i -> record.put(i, values[i]));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(record, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return registered("AVRO", schema.toString(), bytes.toByteArray());
  }

  private byte[] proto(String fields, ByteString body) {
    return registered(
        "PROTOBUF",
        "syntax = \"proto3\"; import \"google/type/dayofweek.proto\"; message M { " + fields + " }",
        ByteString.copyFrom(new byte[1]).concat(body).toByteArray());
  }

  private static ByteString bytesOf(Writer writer) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    writer.write(out);
    out.flush();
    return bytes.toByteString();
  }

  private byte[] registered(String type, String schema, byte[] body) {
    int id = schemas.size() + 1;
    schemas.put(id, Map.of("schemaType", type, "schema", schema));
    return framed(id, body);
  }

  private static byte[] framed(int id, byte[] body) {
    return ByteBuffer.allocate(5 + body.length).put((byte) 0).putInt(id).put(body).array();
  }

  private void answer(HttpExchange call) throws IOException {
    int id = Integer.parseInt(call.getRequestURI().getPath().substring("/schemas/ids/".length()));
    call.sendResponseHeaders(schemas.containsKey(id) ? 200 : 404, 0);
    new ObjectMapper()
        .writeValue(call.getResponseBody(), schemas.getOrDefault(id, Map.of("error_code", 40403)));
  }
}
