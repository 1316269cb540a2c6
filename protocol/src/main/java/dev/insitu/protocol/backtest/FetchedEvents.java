package dev.insitu.protocol.backtest;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.FetchedKey;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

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

  /**
   * The first events, at most so many. They have their key back, and lack the columns that were not
   * sent.
   */
  public static List<Command.Exhibit> unpack(
      FetchedKey fetched, String site, Rule rule, int[] columns, long most) {
    Value[] blank = new Value[rule.stream().columns().size()];
    Arrays.fill(blank, Value.ABSENT);
    rule.key().restore(keyOf(fetched), blank);
    int[] places = new int[blank.length];
    Arrays.fill(places, -1);
    for (int place = 0; place < columns.length; place++) {
      places[columns[place]] = place;
    }
    List<Command.Exhibit> events = new ArrayList<>();
    ByteReader in = new ByteReader(fetched.getEvents().toByteArray());
    long seq = 0;
    long timeMs = 0;
    while (in.hasMore() && events.size() < most) {
      seq += in.readSignedLong();
      timeMs += in.readSignedLong();
      Value[] sent = new Value[columns.length];
      for (int place = 0; place < sent.length; place++) {
        sent[place] = in.readValue();
      }
      events.add(
          new Command.Exhibit(seq, new Event(timeMs, site, new SparseRow(blank, places, sent))));
    }
    return events;
  }

  /** A row that takes heap only for the columns that were sent, however wide its stream is. */
  private static final class SparseRow extends AbstractList<Value> implements RandomAccess {
    private final Value[] blank;

    /** By column, its place among those that were sent, or -1. */
    private final int[] places;

    private final Value[] sent;

    SparseRow(Value[] blank, int[] places, Value[] sent) {
      this.blank = blank;
      this.places = places;
      this.sent = sent;
    }

    @Override
    public Value get(int column) {
      return places[column] < 0 ? blank[column] : sent[places[column]];
    }

    @Override
    public int size() {
      return blank.length;
    }
  }
}
