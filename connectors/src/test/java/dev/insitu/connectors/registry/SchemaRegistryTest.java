package dev.insitu.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Int64Value;
import com.google.protobuf.Timestamp;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.host.config.HttpEndpoint;
import dev.insitu.protocol.proto.ListPage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Values that the formats' own libraries have written, against a stand-in for a registry. */
class SchemaRegistryTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String KIND =
      "{\"type\": \"enum\", \"name\": \"Kind\", \"symbols\": [\"VOICE\", \"SMS\"]}";
  private static final String AVRO =
      """
      {"type": "record", "name": "Call", "fields": [
        {"name": "caller", "type": "string"}, {"name": "cell", "type": ["null", "long"]}, {"name": "kind", "type": "Kind"},
        {"name": "time", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "charge", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
        {"name": "premium", "type": "float"}, {"name": "land", "type": {"type": "map", "values": "double"}},
        {"name": "flags", "type": {"type": "array", "items": "null"}}]}
      """;
  private static final String PROTO =
      """
      syntax = "proto3";
      package telco.v1;
      import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto";
      import "confluent/meta.proto"; import "kinds.proto";
      option java_multiple_files = true;
      message Other { string name = 1; }
      message Outer {
        map<string, string> labels = 1;
        enum Unused { NONE = 0; }
        message First {}
        message Call { // the one that is sent
          string caller = 1 [(confluent.field_meta) = {doc: "who"}];
          int32 duration = 2;
          optional int64 cell = 3;
          google.protobuf.Timestamp time = 4;
          google.protobuf.Int64Value limit = 5;
          shared.Kind kind = 6;
          map<string, double> land = 7;
          oneof target { string callee = 8; uint64 service = 9; }
          repeated sint32 hops = 10;
          reserved 11 to 20;
        }
      }
      """;

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Map<String, JsonNode> schemas = new ConcurrentHashMap<>();
  private final AtomicInteger calls = new AtomicInteger();
  private final SchemaRegistry registry;

  SchemaRegistryTest() throws IOException {
    server.createContext("/", this::answer);
    server.start();
    registry = at("ana:secret@", "/sr/");
    schemas.put("/sr/schemas/ids/1", schema(AVRO, "Kind", "kind"));
    schemas.put("/sr/subjects/kind/versions/3", schema(KIND));
    schemas.put(
        "/sr/schemas/ids/2",
        schema(PROTO, "kinds.proto", "shared/kinds").put("schemaType", "PROTOBUF"));
    schemas.put(
        "/sr/subjects/shared%2Fkinds/versions/3",
        schema("syntax = \"proto3\"; package shared; enum Kind { VOICE = 0; SMS = 1; }"));
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void readsAvroAndAsksForItsSchemaOnce() throws Exception {
    for (int i = 0; i < 3; i++) {
      assertThat(read(1, avroCall()))
          .isEqualTo(
              "{'caller':'+38ž','cell':null,'kind':'SMS','time':1799000000123,'charge':-1.50,'premium':0.9,'land':{'HR':0.25},'flags':[]}");
    }
    assertThat(calls).hasValue(2);
  }

  @Test
  void readsProtobufWithTheDefaultsThatAProducerLeavesOut() throws Exception {
    assertThat(read(2, protobufCall()))
        .isEqualTo(
            "{'service':18446744073709551615,'caller':'+38','duration':0,'time':1799000000123,'limit':0,'kind':'SMS','hops':[]}");
    assertThat(read(2, new byte[] {0, 10, 1, 'a'})).isEqualTo("{'name':'a'}");
  }

  @Test
  void readsAFileAndAMessageThatProtocHasMade() throws Exception {
    ObjectNode lists = schema(Files.readString(Path.of("../protocol/src/main/proto/lists.proto")));
    schemas.put("/sr/schemas/ids/3", lists.put("schemaType", "PROTOBUF"));
    ListPage page = ListPage.newBuilder().setId(7).putExpiries("+1", -5).build();
    ByteString position =
        ByteString.copyFrom(new byte[] {2, (byte) (2 * ListPage.getDescriptor().getIndex())});

    assertThat(read(3, position.concat(page.toByteString()).toByteArray()))
        .contains("'id':7", "'expiries':{'+1':-5}");
  }

  @Test
  @Timeout(60)
  void aDamagedValueIsJsonOrUnreadable() throws Exception {
    Random random = new Random(1);
    List<byte[]> sound = List.of(avroCall(), protobufCall());
    int unreadable = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] value = Arrays.copyOf(sound.get(i % 2), sound.get(i % 2).length - random.nextInt(2));
      for (int at = random.nextInt(value.length), left = random.nextInt(5);
          left >= 0 && at < value.length;
          left--) {
        value[at++] = (byte) (random.nextBoolean() ? 0xfe : random.nextInt());
      }
      try {
        assertThat(JSON.readTree(registry.jsonOf(1 + i % 2, value).json()).isObject()).isTrue();
      } catch (UnreadableValue expected) {
        unreadable++;
      }
    }
    assertThat(unreadable).isBetween(5_000, 19_900);
  }

  @Test
  void aFewBytesCannotFillTheHeap() {
    schemas.put("/sr/schemas/ids/4", schema("{\"type\": \"array\", \"items\": \"null\"}"));
    schemas.put(
        "/sr/schemas/ids/5",
        schema(
            "{\"type\": \"record\", \"name\": \"R\", \"fields\": [{\"name\": \"r\", \"type\": \"R\"}]}"));
    byte[] aBillion = {(byte) 0x80, (byte) 0xa8, (byte) 0xd6, (byte) 0xb9, 7};
    for (int id : new int[] {1, 4, 5}) {
      assertThatThrownBy(() -> read(id, aBillion)).isInstanceOf(UnreadableValue.class);
    }
  }

  @Test
  void aRegistrysFaultMakesNoDeadLetter() throws Exception {
    assertThatThrownBy(() -> at("", "/sr").jsonOf(1, avroCall()))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("401");
    assertThatThrownBy(() -> read(9, avroCall())).isInstanceOf(UncheckedIOException.class);
    SchemaRegistry misspelt = at("ana:secret@", "/rs");
    assertThatThrownBy(() -> misspelt.jsonOf(1, avroCall()))
        .isInstanceOf(UncheckedIOException.class);
    Thread.sleep(3_100);

    assertThatThrownBy(() -> misspelt.jsonOf(1, avroCall()))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageNotContaining("secret");
    assertThatThrownBy(() -> read(9, avroCall()))
        .isInstanceOf(UnreadableValue.class)
        .hasMessageContaining("no schema 9");
    server.stop(0);
    assertThatThrownBy(() -> read(1, avroCall())).isInstanceOf(UncheckedIOException.class);
  }

  private static byte[] avroCall() throws IOException {
    Schema.Parser parser = new Schema.Parser();
    Schema kind = parser.parse(KIND);
    Schema call = parser.parse(AVRO);
    GenericRecordBuilder record =
        new GenericRecordBuilder(call)
            .set("caller", "+38ž")
            .set("cell", null)
            .set("kind", new GenericData.EnumSymbol(kind, "SMS"))
            .set("time", 1_799_000_000_123_456L)
            .set("charge", ByteBuffer.wrap(BigInteger.valueOf(-150).toByteArray()))
            .set("premium", 0.9f)
            .set("land", Map.of("HR", 0.25))
            .set("flags", List.of());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(call)
        .write(record.build(), EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  @Test
  void aSchemaInAnotherContextIsFoundByTheTopicsSubject() throws Exception {
    schemas.put(
        "/sr/schemas/ids/77?subject=calls-value",
        schema("{\"type\": \"record\", \"name\": \"Empty\", \"fields\": []}"));

    assertThat(read(77, new byte[0])).isEqualTo("{}");
  }

  private static byte[] protobufCall() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    for (int countAndPositions : new int[] {2, 1, 1}) {
      out.writeSInt32NoTag(countAndPositions);
    }
    out.writeString(1, "+38");
    out.writeMessage(
        4, Timestamp.newBuilder().setSeconds(1_799_000_000).setNanos(123_456_789).build());
    out.writeMessage(5, Int64Value.of(0));
    out.writeEnum(6, 1);
    out.writeUInt64(9, -1);
    out.writeString(99, "of a later schema");
    out.flush();
    return bytes.toByteArray();
  }

  private String read(int id, byte[] value) throws UnreadableValue {
    return new String(registry.jsonOf(id, value).json(), UTF_8).replace('"', '\'');
  }

  private SchemaRegistry at(String user, String path) {
    URI url = URI.create("http://" + user + "localhost:" + server.getAddress().getPort() + path);
    return new SchemaRegistry(
        new HttpEndpoint(url, Optional.empty(), Optional.empty()), Optional.empty(), "calls");
  }

  private static ObjectNode schema(String text) {
    return JSON.createObjectNode().put("schema", text);
  }

  private static ObjectNode schema(String text, String name, String subject) {
    ObjectNode schema = schema(text);
    schema
        .putArray("references")
        .addObject()
        .put("name", name)
        .put("subject", subject)
        .put("version", 3);
    return schema;
  }

  private void answer(HttpExchange call) throws IOException {
    calls.incrementAndGet();
    String path = call.getRequestURI().getRawPath();
    boolean isKnown =
        "Basic YW5hOnNlY3JldA==".equals(call.getRequestHeaders().getFirst("Authorization"));
    JsonNode refusal =
        JSON.createObjectNode()
            .put("error_code", !isKnown ? 401 : path.startsWith("/sr/") ? 40403 : 404);
    JsonNode body =
        isKnown
            ? schemas.getOrDefault(
                path, schemas.getOrDefault(call.getRequestURI().toString(), refusal))
            : refusal;
    call.sendResponseHeaders(!isKnown ? 401 : body.has("schema") ? 200 : 404, 0);
    JSON.writeValue(call.getResponseBody(), body);
  }
}
