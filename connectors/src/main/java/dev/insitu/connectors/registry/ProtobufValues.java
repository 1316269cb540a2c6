package dev.insitu.connectors.registry;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes Protobuf messages as JSON, under their fields' own names. A field that can't tell its
 * default from absence has that default, since a producer sends no 0 and no empty text.
 */
final class ProtobufValues implements SchemaRegistry.Transcoder {
  private final FileDescriptor file;

  ProtobufValues(FileDescriptor file) {
    this.file = file;
  }

  /** A value begins with the positions of its type in the file. None means the first. */
  @Override
  public void write(byte[] value, RecordWriter json) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(value);
    int depth = in.readSInt32();
    Descriptor type = file.getMessageTypes().get(depth == 0 ? 0 : in.readSInt32());
    for (int level = 1; level < depth; level++) {
      type = type.getNestedTypes().get(in.readSInt32());
    }
    write(DynamicMessage.parseFrom(type, in), json);
    in.checkLastTagWas(0);
  }

  private static void write(Message message, RecordWriter json) throws IOException {
    requireFit(message);
    Descriptor type = message.getDescriptorForType();
    if (type.getFullName().equals(Timestamp.getDescriptor().getFullName())) {
      Timestamp time = Timestamp.parseFrom(message.toByteString());
      json.writeTimestamp(Instant.ofEpochSecond(time.getSeconds(), time.getNanos()).toEpochMilli());
      return;
    } else if (type.getFile().getName().equals("google/protobuf/wrappers.proto")) {
      write(type.getFields().get(0), message.getField(type.getFields().get(0)), json);
      return;
    }
    json.writeStartObject();
    for (FieldDescriptor field : type.getFields()) {
      if (hasValue(message, field)) {
        json.writeFieldName(field.getName());
        writeAll(field, message.getField(field), json);
      }
    }
    json.writeEndObject();
  }

  /** A map can't be optional, so an empty one is the only way to send none. */
  private static boolean hasValue(Message message, FieldDescriptor field) {
    return field.isMapField()
        ? message.getRepeatedFieldCount(field) > 0
        : !field.hasPresence() || field.hasDefaultValue() || message.hasField(field);
  }

  private static void writeAll(FieldDescriptor field, Object values, RecordWriter json)
      throws IOException {
    if (field.isMapField()) {
      FieldDescriptor key = field.getMessageType().findFieldByNumber(1);
      FieldDescriptor value = field.getMessageType().findFieldByNumber(2);
      // Of two entries with one key, the later counts.
      Map<String, Message> entries = new LinkedHashMap<>();
      for (Object entry : (List<?>) values) {
        entries.put(textOf(key, ((Message) entry).getField(key)), (Message) entry);
      }
      json.writeStartObject();
      for (Map.Entry<String, Message> entry : entries.entrySet()) {
        requireFit(entry.getValue());
        json.writeFieldName(entry.getKey());
        write(value, entry.getValue().getField(value), json);
      }
      json.writeEndObject();
    } else if (field.isRepeated()) {
      json.writeStartArray();
      for (Object item : (List<?>) values) {
        write(field, item, json);
      }
      json.writeEndArray();
    } else {
      write(field, values, json);
    }
  }

  private static void write(FieldDescriptor field, Object value, RecordWriter json)
      throws IOException {
    switch (field.getType()) {
      case MESSAGE, GROUP -> write((Message) value, json);
      case ENUM -> json.writeString(((EnumValueDescriptor) value).getName());
      case BYTES -> json.writeBinary(((ByteString) value).toByteArray());
      case UINT32, FIXED32, UINT64, FIXED64 -> json.writeNumber(textOf(field, value));
      default -> json.writeObject(value);
    }
  }

  private static String textOf(FieldDescriptor field, Object scalar) {
    return switch (field.getType()) {
      case UINT32, FIXED32 -> Integer.toUnsignedString((Integer) scalar);
      case UINT64, FIXED64 -> Long.toUnsignedString((Long) scalar);
      default -> scalar.toString();
    };
  }

  /** The library takes a field of another type for an unknown one, and calls its own unset. */
  private static void requireFit(Message message) throws IOException {
    for (int number : message.getUnknownFields().asMap().keySet()) {
      FieldDescriptor field = message.getDescriptorForType().findFieldByNumber(number);
      if (field != null) {
        throw new IOException(
            "its field %s has a value of another type".formatted(field.getName()));
      }
    }
  }
}
