package dev.insitu.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.UUID;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Writes Avro records as JSON. It walks the schema itself, since the library's reader allocates
 * whatever length a value announces.
 */
final class AvroValues implements SchemaRegistry.Transcoder {
  private static final int MOST_DECIMAL_BYTES = 64;

  private final Schema schema;

  AvroValues(String text, Collection<String> referenced) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    referenced.forEach(parser::parse);
    schema = parser.parse(text);
  }

  @Override
  public void write(byte[] value, RecordWriter json) throws IOException {
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(value, null);
    write(schema, in, value.length, json);
    if (!in.isEnd()) {
      throw new IOException("bytes are left over");
    }
  }

  private static void write(Schema type, BinaryDecoder in, int mostBytes, RecordWriter json)
      throws IOException {
    switch (type.getType()) {
      case RECORD -> {
        json.writeStartObject();
        for (Schema.Field field : type.getFields()) {
          json.writeFieldName(field.name());
          write(field.schema(), in, mostBytes, json);
        }
        json.writeEndObject();
      }
      case MAP -> {
        json.writeStartObject();
        for (long left = in.readMapStart(); left > 0; left = left == 1 ? in.mapNext() : left - 1) {
          json.writeFieldName(text(in, mostBytes));
          write(type.getValueType(), in, mostBytes, json);
        }
        json.writeEndObject();
      }
      case ARRAY -> {
        json.writeStartArray();
        for (long left = in.readArrayStart();
            left > 0;
            left = left == 1 ? in.arrayNext() : left - 1) {
          write(type.getElementType(), in, mostBytes, json);
        }
        json.writeEndArray();
      }
      case UNION -> write(type.getTypes().get(in.readIndex()), in, mostBytes, json);
      case ENUM -> json.writeString(type.getEnumSymbols().get(in.readEnum()));
      case STRING -> json.writeString(text(in, mostBytes));
      case BYTES -> write(type.getLogicalType(), bytes(in, in.readLong(), mostBytes), json);
      case FIXED -> write(type.getLogicalType(), bytes(in, type.getFixedSize(), mostBytes), json);
      case INT -> write(type.getLogicalType(), in.readInt(), json);
      case LONG -> write(type.getLogicalType(), in.readLong(), json);
      case FLOAT -> json.writeNumber(in.readFloat());
      case DOUBLE -> json.writeNumber(in.readDouble());
      case BOOLEAN -> json.writeBoolean(in.readBoolean());
      case NULL -> json.writeNull();
    }
  }

  private static void write(@Nullable LogicalType meaning, long number, RecordWriter json)
      throws IOException {
    String name = meaning == null ? "" : meaning.getName();
    long timeMs =
        Math.floorDiv(
            number, name.endsWith("-micros") ? 1_000 : name.endsWith("-nanos") ? 1_000_000 : 1);
    if (name.startsWith("timestamp-")) {
      json.writeTimestamp(timeMs);
    } else if (name.startsWith("local-timestamp-")) {
      json.writeString(
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
              Instant.ofEpochMilli(timeMs).atOffset(ZoneOffset.UTC)));
    } else if (name.equals("date")) {
      json.writeString(LocalDate.ofEpochDay(number).toString());
    } else {
      json.writeNumber(number);
    }
  }

  private static void write(@Nullable LogicalType meaning, byte[] bytes, RecordWriter json)
      throws IOException {
    if (meaning instanceof LogicalTypes.Decimal decimal && bytes.length <= MOST_DECIMAL_BYTES) {
      json.writeNumber(new BigDecimal(new BigInteger(bytes), decimal.getScale()));
    } else if (meaning instanceof LogicalTypes.Uuid) {
      ByteBuffer halves = ByteBuffer.wrap(bytes);
      json.writeString(new UUID(halves.getLong(), halves.getLong()).toString());
    } else {
      json.writeBinary(bytes);
    }
  }

  /** Strict, because a replacement character would quietly merge different keys. */
  private static String text(BinaryDecoder in, int mostBytes) throws IOException {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes(in, in.readLong(), mostBytes)))
          .toString();
    } catch (CharacterCodingException malformed) {
      throw new IOException("a text is not UTF-8");
    }
  }

  private static byte[] bytes(BinaryDecoder in, long length, int mostBytes) throws IOException {
    if (length < 0 || length > mostBytes) {
      throw new EOFException();
    }
    byte[] bytes = new byte[(int) length];
    in.readFixed(bytes);
    return bytes;
  }
}
