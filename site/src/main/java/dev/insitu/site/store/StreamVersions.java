package dev.insitu.site.store;

import dev.insitu.ingest.KeptFields;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.rules.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The versions of streams that saved batches follow. Each batch names its own columns, so it can be
 * read whatever becomes of the catalog. Rules see it with the columns of the current catalog.
 */
public final class StreamVersions {
  /** About what a value takes besides its text. */
  private static final int VALUE_BYTES = 4;

  private final Map<ByteBuffer, Version> byEncoding = new HashMap<>();
  private List<Schema> current = List.of();

  /** One version, which all of its batches share. */
  static final class Version {
    final Schema schema;
    final BitSet allColumns = new BitSet();
    private Schema shown;
    private UnaryOperator<Event> toShown = UnaryOperator.identity();
    private UnaryOperator<Event> toCurrent = UnaryOperator.identity();
    private int fixedBytes;
    private @Nullable Schema withTests;
    private boolean isCurrent;

    private Version(Schema schema) {
      this.schema = schema;
      this.shown = schema;
      allColumns.set(0, schema.columns().size());
    }

    /** Whether rules see its events as they were saved, but for any hidden columns. */
    boolean isCurrent() {
      return isCurrent;
    }

    /** The current stream, if that has hidden columns. */
    @Nullable Schema withTests() {
      return withTests;
    }

    /** How many columns rules see, if it is current. */
    int width() {
      return (withTests == null ? schema : withTests).columns().size();
    }

    /** The columns that were saved, and those that {@link KeptFields} fill. */
    Schema shown() {
      return shown;
    }

    Event toShown(Event saved) {
      return toShown.apply(saved);
    }

    /** A saved event with the current columns, of which the hidden ones are missing. */
    Event toCurrent(Event saved) {
      return toCurrent.apply(toShown(saved));
    }

    /** About what each event takes for its columns, and for the defaults of those added since. */
    int fixedBytes() {
      return fixedBytes;
    }

    private Version aimAt(List<Schema> streams) {
      shown = KeptFields.removeFrom(schema);
      Schema wanted = Schema.named(schema.name(), streams).orElse(shown);
      if (!shown.equals(schema)) {
        shown = SchemaEvolution.widen(shown, wanted);
        toShown = KeptFields.reading(schema, shown);
      }
      toCurrent = SchemaEvolution.projection(shown, wanted);
      withTests = wanted.version() < wanted.columns().size() ? wanted : null;
      isCurrent = Arrays.equals(encode(schema), encode(wanted.declared()));
      fixedBytes = VALUE_BYTES * Math.max(schema.columns().size(), wanted.columns().size());
      for (Schema.Column column : wanted.columns()) {
        if (column.whenMissing() instanceof Value.Text text && schema.indexOf(column.name()) < 0) {
          fixedBytes += text.text().length();
        }
      }
      return this;
    }
  }

  /** Defaults are left out, because the events already have them. */
  public static byte[] encode(Schema stream) {
    ByteWriter out = new ByteWriter();
    out.writeString(stream.name());
    out.writeList(
        stream.columns(),
        column -> {
          out.writeString(column.name());
          out.writeByte(column.type().ordinal());
          if (column.type() == Schema.Type.DECIMAL) {
            out.writeByte(column.precision());
            out.writeByte(column.scale());
          }
        });
    return out.toByteArray();
  }

  Version of(byte[] encoded) {
    return byEncoding.computeIfAbsent(
        ByteBuffer.wrap(encoded), unseen -> new Version(decode(encoded)).aimAt(current));
  }

  List<Schema> current() {
    return current;
  }

  void adopt(List<Schema> streams) {
    current = streams;
    byEncoding.values().forEach(version -> version.aimAt(streams));
  }

  private static Schema decode(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    return new Schema(in.readString(), in.readList(() -> decodeColumn(in)));
  }

  private static Schema.Column decodeColumn(ByteReader in) {
    String name = in.readString();
    Schema.Type type = Schema.Type.values()[in.readByte()];
    return type == Schema.Type.DECIMAL
        ? new Schema.Column(name, type, null, in.readByte(), in.readByte())
        : new Schema.Column(name, type);
  }
}
