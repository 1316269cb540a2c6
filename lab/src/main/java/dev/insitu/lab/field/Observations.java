package dev.insitu.lab.field;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.lab.client.Answers;
import dev.insitu.lab.history.History;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.lab.traffic.Traffic;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import dev.insitu.site.store.SavedEvent;
import java.util.ArrayList;
import java.util.List;

/** The encoding of what clients saw, on its way into the {@link History} of whoever checks it. */
public final class Observations {
  private static final int CALL = 0;
  private static final int RECORD = 1;
  private static final int STATUS = 2;
  private static final int UNKNOWN = 3;

  /** Most generated scores have four decimals. */
  private static final double SCORE_STEPS = 10_000;

  /** Stands before the bits of any other score. */
  private static final int FINER = 10_001;

  /** Its acknowledgement's time counts from the start of the run. */
  private record Call(SavedEvent saved, long ackedAtMs) {}

  private final List<String> sites;
  private final long startMs;

  Observations(Fleet fleet, Programme programme) {
    this(
        fleet.deployment.topology().sites().stream().map(Topology.Group::name).toList(),
        programme.startMs());
  }

  public Observations(List<String> sites, long startMs) {
    this.sites = sites;
    this.startMs = startMs;
  }

  /** A generated call, as it was saved under this receipt. */
  byte[] call(int site, long seq, Event call, Mediation mediation, Receipt receipt) {
    Event dated = mediation.recordOf(call, receipt.offsetMs());
    return call(site, new SavedEvent(seq, receipt.savedAtMs(), dated), receipt.ackedAtMs());
  }

  /** The time of the acknowledgement counts from the start of the run. */
  public byte[] call(int site, SavedEvent saved, long ackedAtMs) {
    Event call = saved.event();
    ByteWriter out = new ByteWriter(48);
    out.writeByte(CALL);
    out.writeSignedLong(saved.savedAtMs() - startMs);
    out.writeSignedLong(ackedAtMs);
    out.writeSignedLong(call.time() - saved.savedAtMs());
    out.writeVarLong(site);
    out.writeVarLong(saved.seq());
    for (Value value : call.values()) {
      if (value instanceof Value.Text number) {
        out.writeVarLong(Long.parseLong(number.text()));
      } else if (value instanceof Value.Chance score) {
        writeScore(score.probability(), out);
      } else {
        out.writeVarLong(((Value.Int) value).number());
      }
    }
    return out.toByteArray();
  }

  private static void writeScore(double score, ByteWriter out) {
    long steps = Math.round(score * SCORE_STEPS);
    if (steps / SCORE_STEPS == score) {
      out.writeVarLong(steps);
    } else {
      out.writeVarLong(FINER);
      out.writeVarLong(Double.doubleToLongBits(score));
    }
  }

  private static Value readScore(ByteReader in) {
    long steps = in.readVarLong();
    return new Value.Chance(
        steps == FINER ? Double.longBitsToDouble(in.readVarLong()) : steps / SCORE_STEPS);
  }

  /** Says that a key has a call whose receipt is lost, so that it can't be checked. */
  static byte[] unknown(String key) {
    ByteWriter out = new ByteWriter(24);
    out.writeByte(UNKNOWN);
    out.writeString(key);
    return out.toByteArray();
  }

  static boolean isUnknown(byte[] parcel) {
    return parcel[0] == UNKNOWN;
  }

  /** The key of a call, of an alert, or of a call that is unknown. */
  String keyOf(byte[] parcel, Rule keying) {
    ByteReader in = new ByteReader(parcel);
    return switch (in.readByte()) {
      case CALL -> keying.keyOf(readCall(in).saved().event());
      case RECORD -> ((Command.Alert) readRecord(in)).key();
      default -> in.readString();
    };
  }

  byte[] record(String coordinator, long offset, Command.Published record, long seenAtMs) {
    ByteWriter out = new ByteWriter();
    out.writeByte(RECORD);
    out.writeBytes(CommandCodec.encode(List.of(record)));
    out.writeString(coordinator);
    out.writeVarLong(offset);
    out.writeSignedLong(seenAtMs - startMs);
    return out.toByteArray();
  }

  static Command.Published recordIn(byte[] parcel) {
    return readRecord(new ByteReader(parcel, 1));
  }

  byte[] status(JsonNode rule, long askedMs, long answeredMs) {
    ByteWriter out = new ByteWriter();
    out.writeByte(STATUS);
    out.writeString(rule.path("name").asText());
    out.writeBoolean(rule.path("status").asText().equals("pending"));
    out.writeList(Answers.names(rule.path("unreachable")), out::writeString);
    out.writeSignedLong(askedMs - startMs);
    out.writeSignedLong(answeredMs - startMs);
    return out.toByteArray();
  }

  /**
   * Enters one observation.
   *
   * @param originMs the start of the run in cluster time
   */
  public void enter(byte[] parcel, History history, long originMs) {
    ByteReader in = new ByteReader(parcel);
    switch (in.readByte()) {
      case CALL -> {
        Call call = readCall(in);
        history.saved(Traffic.CALLS.name(), List.of(call.saved()), originMs + call.ackedAtMs());
      }
      case RECORD -> {
        Command.Published record = readRecord(in);
        history.seen(in.readString(), in.readVarLong(), record, originMs + in.readSignedLong());
      }
      default ->
          history.ruleStatus(
              in.readString(),
              in.readBoolean(),
              in.readList(in::readString),
              originMs + in.readSignedLong(),
              originMs + in.readSignedLong());
    }
  }

  /**
   * Cluster time may be seconds from the observers' clocks. A call is acknowledged a moment after
   * it is saved, so the median of the difference tells how many.
   */
  long startInClusterTime(List<byte[]> parcels) {
    long[] leadsMs =
        parcels.stream()
            .filter(Observations::isCall)
            .mapToLong(Observations::leadMs)
            .sorted()
            .toArray();
    return startMs + (leadsMs.length == 0 ? 0 : leadsMs[leadsMs.length / 2]);
  }

  private static long leadMs(byte[] call) {
    ByteReader in = new ByteReader(call, 1);
    long savedAtMs = in.readSignedLong();
    long ackedAtMs = in.readSignedLong();
    return savedAtMs - ackedAtMs;
  }

  static boolean isCall(byte[] parcel) {
    return parcel[0] == CALL;
  }

  private Call readCall(ByteReader in) {
    long savedAtMs = startMs + in.readSignedLong();
    long ackedAtMs = in.readSignedLong();
    long timeMs = savedAtMs + in.readSignedLong();
    String site = sites.get(in.readVarInt());
    long seq = in.readVarLong();
    List<Value> values =
        new ArrayList<>(
            List.of(
                new Value.Text("+" + in.readVarLong()),
                new Value.Text("+" + in.readVarLong()),
                new Value.Int(in.readVarLong()),
                readScore(in),
                readScore(in)));
    if (in.hasMore()) {
      values.add(new Value.Int(in.readVarLong()));
    }
    return new Call(new SavedEvent(seq, savedAtMs, new Event(timeMs, site, values)), ackedAtMs);
  }

  private static Command.Published readRecord(ByteReader in) {
    return (Command.Published) CommandCodec.decode(in.readBytes()).get(0);
  }
}
