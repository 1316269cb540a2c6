package dev.insitu.protocol.message;

import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.List;

/** An event that a site has looked up for a person, under its public number. */
public record FoundEvent(long seq, long savedAtMs, Event event) {
  /** A larger event goes without its last columns, since it would fill its site's line. */
  private static final int MOST_BYTES = 16 << 10;

  private static final FoundEvent ORIGIN = new FoundEvent(0, 0, new Event(0, "", List.of()));

  /** Packs the events of one key at one site. Each is relative to the last, and omits the key. */
  public static final class Packer {
    private final ByteWriter out = new ByteWriter();
    private final Value key;
    private FoundEvent last = ORIGIN;

    public Packer(String key) {
      this.key = new Value.Text(key);
    }

    public void add(FoundEvent found) {
      out.writeSignedLong(last.seq - found.seq);
      out.writeSignedLong(last.savedAtMs - found.savedAtMs);
      out.writeSignedLong(found.savedAtMs - found.event.time());
      List<Value> others = fitting(found.event.values());
      int keyColumn = others.indexOf(key);
      others.remove(key);
      out.writeList(others, out::writeValue);
      out.writeVarLong(keyColumn + 1L);
      last = found;
    }

    public int size() {
      return out.size();
    }

    public byte[] toByteArray() {
      return out.toByteArray();
    }

    private static List<Value> fitting(List<Value> values) {
      ByteWriter measure = new ByteWriter();
      List<Value> kept = new ArrayList<>();
      for (Value value : values) {
        measure.writeValue(value);
        if (measure.size() > MOST_BYTES) {
          break;
        }
        kept.add(value);
      }
      return kept;
    }
  }

  /** Throws a {@code WireException} if no {@link Packer} has made these bytes. */
  public static List<FoundEvent> unpack(byte[] packed, String site, String key) {
    ByteReader in = new ByteReader(packed);
    List<FoundEvent> events = new ArrayList<>();
    for (FoundEvent last = ORIGIN; in.hasMore(); events.add(last)) {
      long seq = last.seq - in.readSignedLong();
      long savedAtMs = last.savedAtMs - in.readSignedLong();
      long timeMs = savedAtMs - in.readSignedLong();
      List<Value> values = new ArrayList<>(in.readList(in::readValue));
      int keyColumn = in.readVarInt() - 1;
      if (keyColumn >= 0 && keyColumn <= values.size()) {
        values.add(keyColumn, new Value.Text(key));
      }
      last = new FoundEvent(seq, savedAtMs, new Event(timeMs, site, List.copyOf(values)));
    }
    return events;
  }
}
