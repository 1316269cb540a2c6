package dev.insitu.connectors.registry;

import com.google.protobuf.AnyProto;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.TypeProto;
import com.google.protobuf.WrappersProto;
import com.google.type.CalendarPeriodProto;
import com.google.type.DateProto;
import com.google.type.DateTimeProto;
import com.google.type.DayOfWeekProto;
import com.google.type.DecimalProto;
import com.google.type.MoneyProto;
import com.google.type.MonthProto;
import com.google.type.TimeOfDayProto;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Makes descriptors of .proto files, with as much as it takes to read their messages. */
final class ProtoFiles {
  /** A registry has these built in, so no schema refers to them. */
  private static final List<FileDescriptor> WELL_KNOWN =
      List.of(
          TimestampProto.getDescriptor(),
          DurationProto.getDescriptor(),
          WrappersProto.getDescriptor(),
          StructProto.getDescriptor(),
          AnyProto.getDescriptor(),
          TypeProto.getDescriptor(),
          DescriptorProtos.getDescriptor(),
          CalendarPeriodProto.getDescriptor(),
          DayOfWeekProto.getDescriptor(),
          MonthProto.getDescriptor(),
          DateProto.getDescriptor(),
          DateTimeProto.getDescriptor(),
          DecimalProto.getDescriptor(),
          MoneyProto.getDescriptor(),
          TimeOfDayProto.getDescriptor());

  private static final Set<String> SCALARS =
      Set.of(
          "double float int32 int64 uint32 uint64 sint32 sint64 fixed32 fixed64 sfixed32 sfixed64 bool string bytes"
              .split(" ", -1));

  private ProtoFiles() {}

  /**
   * @param imported by name, each after those that it imports. The types of any other file are
   *     messages without fields.
   */
  static FileDescriptor describe(String text, Map<String, String> imported) {
    Map<String, FileDescriptor> files = new LinkedHashMap<>();
    WELL_KNOWN.forEach(file -> files.put(file.getName(), file));
    imported.forEach(
        (name, its) -> {
          if (!files.containsKey(name)) {
            files.put(name, describe(name, its, files));
          }
        });
    return describe("the schema", text, files);
  }

  private static FileDescriptor describe(
      String name, String text, Map<String, FileDescriptor> known) {
    ProtoFileElement parsed = ProtoParser.Companion.parse(Location.get(name), text);
    boolean isProto3 = parsed.getSyntax() == Syntax.PROTO_3;
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setName(name)
            .setSyntax(isProto3 ? "proto3" : "proto2")
            .setPackage(Objects.requireNonNullElse(parsed.getPackageName(), ""))
            .addAllDependency(known.keySet());
    // Without it, a text of proto2 would take replacement characters, and merge different keys.
    file.getOptionsBuilder().setJavaStringCheckUtf8(true);
    for (TypeElement type : parsed.getTypes()) {
      if (type instanceof MessageElement message) {
        file.addMessageType(message(message, isProto3));
      } else {
        file.addEnumType(values((EnumElement) type));
      }
    }
    try {
      return FileDescriptor.buildFrom(
          file.build(), known.values().toArray(FileDescriptor[]::new), true);
    } catch (DescriptorValidationException unsound) {
      throw new IllegalArgumentException(unsound.getMessage(), unsound);
    }
  }

  /** The types that maps need come last, since a record names its type by position. */
  private static DescriptorProto.Builder message(MessageElement parsed, boolean isProto3) {
    DescriptorProto.Builder message = DescriptorProto.newBuilder().setName(parsed.getName());
    // A registry writes a generated class's maps as lists of such messages.
    if (parsed.getOptions().stream()
        .anyMatch(it -> it.getName().equals("map_entry") && "true".equals(it.getValue()))) {
      message.getOptionsBuilder().setMapEntry(true);
    }
    for (TypeElement type : parsed.getNestedTypes()) {
      if (type instanceof MessageElement nested) {
        message.addNestedType(message(nested, isProto3));
      } else {
        message.addEnumType(values((EnumElement) type));
      }
    }
    for (OneOfElement choice : parsed.getOneOfs()) {
      addOneOf(choice.getName(), choice.getFields(), message);
    }
    for (FieldElement field : parsed.getFields()) {
      if (isProto3 && field.getLabel() == Field.Label.OPTIONAL) {
        addOneOf("_" + field.getName(), List.of(field), message);
      } else {
        message.addField(field(field, message));
      }
    }
    return message;
  }

  private static void addOneOf(
      String name, List<FieldElement> fields, DescriptorProto.Builder message) {
    fields.forEach(
        field ->
            message.addField(field(field, message).setOneofIndex(message.getOneofDeclCount())));
    message.addOneofDeclBuilder().setName(name);
  }

  private static FieldDescriptorProto.Builder field(
      FieldElement parsed, DescriptorProto.Builder owner) {
    ProtoType type = ProtoType.get(parsed.getType());
    String typeName = parsed.getType();
    if (type.isMap()) {
      typeName = "Map_of_" + parsed.getName();
      DescriptorProto.Builder entry = owner.addNestedTypeBuilder().setName(typeName);
      entry.addField(field("key", 1, String.valueOf(type.getKeyType())));
      entry.addField(field("value", 2, String.valueOf(type.getValueType())));
      entry.getOptionsBuilder().setMapEntry(true);
    }
    FieldDescriptorProto.Builder field = field(parsed.getName(), parsed.getTag(), typeName);
    if (parsed.getDefaultValue() != null) {
      field.setDefaultValue(parsed.getDefaultValue());
    }
    return type.isMap() || parsed.getLabel() == Field.Label.REPEATED
        ? field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED)
        : field;
  }

  private static FieldDescriptorProto.Builder field(String name, int number, String type) {
    FieldDescriptorProto.Builder field =
        FieldDescriptorProto.newBuilder()
            .setName(name)
            .setNumber(number)
            .setLabel(FieldDescriptorProto.Label.LABEL_OPTIONAL);
    return SCALARS.contains(type)
        ? field.setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type.toUpperCase(Locale.ROOT)))
        : field.setTypeName(type);
  }

  private static EnumDescriptorProto.Builder values(EnumElement parsed) {
    EnumDescriptorProto.Builder values = EnumDescriptorProto.newBuilder().setName(parsed.getName());
    parsed
        .getConstants()
        .forEach(it -> values.addValueBuilder().setName(it.getName()).setNumber(it.getTag()));
    return values;
  }
}
