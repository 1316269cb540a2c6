package dev.insitu.protocol.backtest;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.FetchedKey;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Some columns of one key's events at one site. Each event is relative to the last. */
public final class FetchedEvents {
  private final ByteWriter out = new ByteWriter();
  private long lastSeq;
  private long lastMs;

  /** Returns how many bytes that took. */
  public int add(long seq, Event event, int[] columns) {
    int before = out.size();
    out.writeSignedLong(seq - lastSeq);
    out.writeSignedLong(event.time() - lastMs);
    for (int column : columns) {
      out.writeValue(event.values().get(column));
    }
    lastSeq = seq;
    lastMs = event.time();
    return out.size() - before;
  }

  public int size() {
    return out.size();
  }

  public FetchedKey under(String key) {
    ByteWriter name = new ByteWriter();
    name.writeKey(key);
    return FetchedKey.newBuilder()
        .setKey(ByteString.copyFrom(name.toByteArray()))
        .setEvents(ByteString.copyFrom(out.toByteArray()))
        .build();
  }

  public static String keyOf(FetchedKey fetched) {
    return new ByteReader(fetched.getKey().toByteArray()).readKey();
  }

  /** The events have their key back, and lack the columns that were not sent. */
  public static List<Command.Exhibit> unpack(
      FetchedKey fetched, String site, Rule rule, int[] columns) {
    Value[] blank = new Value[rule.stream().columns().size()];
    Arrays.fill(blank, Value.ABSENT);
    rule.key().restore(keyOf(fetched), blank);
    List<Command.Exhibit> events = new ArrayList<>();
    ByteReader in = new ByteReader(fetched.getEvents().toByteArray());
    long seq = 0;
    long timeMs = 0;
    while (in.hasMore()) {
      seq += in.readSignedLong();
      timeMs += in.readSignedLong();
      Value[] values = blank.clone();
      for (int column : columns) {
        values[column] = in.readValue();
      }
      events.add(new Command.Exhibit(seq, new Event(timeMs, site, Arrays.asList(values))));
    }
    return events;
  }
}
