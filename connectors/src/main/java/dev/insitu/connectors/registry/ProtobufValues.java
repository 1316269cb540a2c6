package dev.insitu.connectors.registry;

import com.fasterxml.jackson.core.JsonGenerator;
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
import java.util.List;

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
  public void write(byte[] value, JsonGenerator json) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(value);
    int depth = in.readSInt32();
    Descriptor type = file.getMessageTypes().get(depth == 0 ? 0 : in.readSInt32());
    for (int level = 1; level < depth; level++) {
      type = type.getNestedTypes().get(in.readSInt32());
    }
    write(DynamicMessage.parseFrom(type, in), json);
    in.checkLastTagWas(0);
  }

  private static void write(Message message, JsonGenerator json) throws IOException {
    Descriptor type = message.getDescriptorForType();
    if (type.getFullName().equals(Timestamp.getDescriptor().getFullName())) {
      Timestamp time = Timestamp.parseFrom(message.toByteString());
      json.writeNumber(Instant.ofEpochSecond(time.getSeconds(), time.getNanos()).toEpochMilli());
      return;
    } else if (type.getFile().getName().equals("google/protobuf/wrappers.proto")) {
      write(type.getFields().get(0), message.getField(type.getFields().get(0)), json);
      return;
    }
    json.writeStartObject();
    for (FieldDescriptor field : type.getFields()) {
      if (!field.hasPresence() || field.hasDefaultValue() || message.hasField(field)) {
        json.writeFieldName(field.getName());
        writeAll(field, message.getField(field), json);
      }
    }
    json.writeEndObject();
  }

  private static void writeAll(FieldDescriptor field, Object values, JsonGenerator json)
      throws IOException {
    if (field.isMapField()) {
      List<FieldDescriptor> parts = field.getMessageType().getFields();
      json.writeStartObject();
      for (Object pair : (List<?>) values) {
        json.writeFieldName(((Message) pair).getField(parts.get(0)).toString());
        write(parts.get(1), ((Message) pair).getField(parts.get(1)), json);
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

  private static void write(FieldDescriptor field, Object value, JsonGenerator json)
      throws IOException {
    switch (field.getType()) {
      case MESSAGE, GROUP -> write((Message) value, json);
      case ENUM -> json.writeString(((EnumValueDescriptor) value).getName());
      case BYTES -> json.writeBinary(((ByteString) value).toByteArray());
      case UINT32, FIXED32 -> json.writeNumber(Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 -> json.writeNumber(Long.toUnsignedString((Long) value));
      default -> json.writeObject(value);
    }
  }
}
