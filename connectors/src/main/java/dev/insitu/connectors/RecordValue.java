package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.insitu.connectors.registry.UnreadableValue;
import dev.insitu.ingest.RecordJson;
import dev.insitu.rules.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Takes the JSON of a record out of what Schema Registry and Kafka Connect wrap it in. */
final class RecordValue {
  /** A zero, and the id of the schema. */
  static final int FRAME_BYTES = 5;

  private static final int START_BYTES = 32;
  private static final int MOST_DECIMAL_BYTES = 64;
  private static final Pattern OBJECT = Pattern.compile("\\s*\\{");
  private static final Set<String> ENVELOPE = Set.of("schema", "payload");

  /** How the schema that Connect writes can begin. */
  private static final Set<JsonToken> SCHEMAS =
      EnumSet.of(JsonToken.START_OBJECT, JsonToken.VALUE_NULL);

  private static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** Reads what follows a frame. */
  interface Frames {
    /** For a source without a registry. */
    Frames PLAIN = (schemaId, body) -> RecordJson.withoutSchema(body);

    RecordJson jsonOf(int schemaId, byte[] body) throws UnreadableValue;
  }

  private RecordValue() {}

  static RecordJson unwrap(byte[] value, Schema stream, Frames frames) throws UnreadableValue {
    RecordJson json = RecordJson.withoutSchema(value);
    if (value.length >= FRAME_BYTES && value[0] == 0) {
      json =
          frames.jsonOf(
              ByteBuffer.wrap(value).getInt(1),
              Arrays.copyOfRange(value, FRAME_BYTES, value.length));
      if (!begins(json.json(), OBJECT)) {
        throw new UnreadableValue(
            "the record has a Schema Registry frame but no JSON object; for Avro and Protobuf, give the source a registry");
      }
    }
    return beginsWithEnvelope(json.json(), stream)
        ? RecordJson.withoutSchema(payloadsOf(json.json()))
        : json;
  }

  /** An envelope has just the fields "schema" and "payload", which can't be an event's columns. */
  private static boolean beginsWithEnvelope(byte[] json, Schema stream) {
    Map<String, JsonToken> fields = new HashMap<>();
    try (JsonParser parser = JSON.createParser(json)) {
      parser.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION).nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        if (!ENVELOPE.contains(name)) {
          return false;
        }
        fields.put(name, parser.nextToken());
        parser.skipChildren();
      }
    } catch (IOException malformed) {
      // The decoder of events says what is wrong, and in which line.
      return false;
    }
    boolean mayBeEvent =
        stream.indexOf("payload") >= 0
            && (stream.indexOf("schema") >= 0 || !SCHEMAS.contains(fields.get("schema")));
    return fields.keySet().equals(ENVELOPE) && !mayBeEvent;
  }

  private static boolean begins(byte[] json, Pattern start) {
    return start
        .matcher(new String(json, 0, Math.min(START_BYTES, json.length), ISO_8859_1))
        .lookingAt();
  }

  private static byte[] payloadsOf(byte[] json) throws UnreadableValue {
    ByteArrayOutputStream payloads = new ByteArrayOutputStream();
    try (JsonParser parser =
        JSON.createParser(UTF_8.newDecoder().decode(ByteBuffer.wrap(json)).toString())) {
      while (parser.nextToken() != null) {
        payloads.write(JSON.writeValueAsBytes(payloadOf(JSON.readTree(parser))));
        payloads.write('\n');
      }
    } catch (IOException | NumberFormatException | ArithmeticException malformed) {
      throw new UnreadableValue("the Connect envelope holds malformed JSON, UTF-8 or decimals");
    }
    return payloads.toByteArray();
  }

  private static ObjectNode payloadOf(JsonNode envelope) throws IOException, UnreadableValue {
    if (envelope.size() != ENVELOPE.size() || !ENVELOPE.stream().allMatch(envelope::has)) {
      throw new UnreadableValue("a Connect envelope is followed by JSON that is no envelope");
    }
    if (!(envelope.get("payload") instanceof ObjectNode payload)) {
      throw new UnreadableValue("the payload of the Connect envelope is no JSON object");
    }
    for (JsonNode field : envelope.get("schema").path("fields")) {
      String name = field.path("field").asText();
      if (field.path("name").asText().equals(DECIMAL) && payload.path(name).isTextual()) {
        payload.putRawValue(name, new RawValue(decimal(payload.get(name).binaryValue(), field)));
      }
    }
    return payload;
  }

  /** Connect writes the unscaled value in Base64. */
  private static String decimal(byte[] unscaled, JsonNode field) {
    if (unscaled.length > MOST_DECIMAL_BYTES) {
      throw new NumberFormatException();
    }
    int scale = Byte.parseByte(field.at("/parameters/scale").asText());
    return new BigDecimal(new BigInteger(unscaled), scale).toPlainString();
  }
}
