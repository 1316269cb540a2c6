package dev.insitu.coordinator.state;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Packs a {@link KeyState} into bytes: the key, its flags, its last beat, its parties and its
 * events. A phone with one claim takes about 20 bytes, and a pushed event about 25 more.
 */
final class KeyStateCodec {
  static final int NOTABLE = 1;
  static final int HAS_EVENTS = 2;

  /** Nothing in it can expire: it has only standing claims. */
  static final int PERMANENT = 4;

  static final int PARKED = 8;
  static final int AWAITS_VERDICT = 16;

  // The forms of a party.
  private static final int PLAIN_CLAIM = 0;
  private static final int CONTRIBUTOR = 1;
  private static final int BYSTANDER = 2;

  /** Most parties and events take no more. */
  private static final int USUAL_BYTES = 24;

  private static final Projection NO_COLUMNS = Projection.of(List.of());

  private KeyStateCodec() {}

  /** The start of the key's packed state, by which it is found. */
  static byte[] prefix(String key) {
    ByteWriter text = new ByteWriter(USUAL_BYTES);
    text.writeKey(key);
    ByteWriter out = new ByteWriter(text.size() + USUAL_BYTES);
    out.writeBytes(text.toByteArray());
    return out.toByteArray();
  }

  static byte[] prefixOf(byte[] packed) {
    return Arrays.copyOf(packed, prefixLength(packed));
  }

  static int prefixLength(byte[] packed) {
    ByteReader in = new ByteReader(packed);
    return in.readVarInt() + in.position();
  }

  static String keyOf(byte[] packed) {
    return new ByteReader(new ByteReader(packed).readBytes()).readKey();
  }

  /** Whether it is only a prefix, which stands for a key of which nothing is known. */
  static boolean isBlank(byte[] packed) {
    return prefixLength(packed) == packed.length;
  }

  static int flagsOf(byte[] packed) {
    return packed[prefixLength(packed)];
  }

  /** See {@link KeyState#lastBeat}. */
  static long lastBeatOf(byte[] packed) {
    return new ByteReader(packed, prefixLength(packed) + 1).readSignedLong();
  }

  /** The seat of the {@link KeyState#chargedSite}. */
  static int chargedSeatOf(byte[] packed) {
    ByteReader in = new ByteReader(packed, prefixLength(packed) + 1);
    in.readSignedLong();
    in.readVarInt();
    return in.readVarInt();
  }

  static int flagsOf(KeyState state) {
    boolean permanent = state.events().isEmpty() && !state.notable;
    for (KeyState.Party party : state.parties) {
      permanent = permanent && plainClaim(party) != null;
    }
    return (state.notable ? NOTABLE : 0)
        | (state.events().isEmpty() ? 0 : HAS_EVENTS)
        | (permanent ? PERMANENT : 0)
        | (state.parked == null ? 0 : PARKED)
        | (state.parked != null && state.parked.awaited() == KeyState.Parked.Awaited.VERDICT
            ? AWAITS_VERDICT
            : 0);
  }

  static byte[] pack(KeyState state) {
    ByteWriter out =
        new ByteWriter(
            state.name.prefix.length
                + USUAL_BYTES * (1 + state.parties.size() + state.events.size()));
    out.writeRaw(state.name.prefix, 0, state.name.prefix.length);
    if (state.parties.isEmpty()) {
      return out.toByteArray();
    }
    out.writeByte(flagsOf(state));
    long beat = state.lastBeat();
    out.writeSignedLong(beat);
    out.writeVarLong(state.parties.size());
    if (state.parties.size() > 1) {
      out.writeVarLong(state.chargedSite().seat());
    }
    state.parties.forEach(party -> writeParty(out, party));
    writeEvents(out, state.key, beat, state.events());
    if (state.parked != null) {
      writeParked(out, state.parked);
    }
    return out.toByteArray();
  }

  /** The first event's beat is written as its distance from the given one. */
  static void writeEvents(ByteWriter out, String name, long nearBeat, List<PushedEvent> events) {
    out.writeVarLong(events.size());
    long beat = nearBeat;
    long timeMs = 0;
    Projection columns = NO_COLUMNS;
    Value key = new Value.Text(name);
    for (PushedEvent pushed : events) {
      out.writeVarLong(pushed.site().seat());
      out.writeSignedLong(pushed.timeMs() - timeMs);
      out.writeSignedLong(pushed.savedBeat() - beat);
      out.writeSignedLong(pushed.seq());
      boolean differs = !pushed.columns().equals(columns);
      out.writeVarLong(2L * pushed.units() + (differs ? 1 : 0));
      if (differs) {
        Plain.writeProjection(out, pushed.columns());
      }
      out.writeBytes(PackedValues.pack(key, pushed.event().values()));
      columns = pushed.columns();
      timeMs = pushed.timeMs();
      beat = pushed.savedBeat();
    }
  }

  /** What a site that this coordinator does not know has said is left out. */
  static KeyState unpack(String key, byte[] packed, SiteIds sites) {
    return unpack(new KeyState(key), packed, sites);
  }

  /** The same into the key's blank state. */
  static KeyState unpack(KeyState state, byte[] packed, SiteIds sites) {
    ByteReader in = new ByteReader(packed, state.name.prefix.length);
    int flags = in.readByte();
    state.notable = (flags & NOTABLE) != 0;
    long beat = in.readSignedLong();
    int parties = in.readCount();
    if (parties > 1) {
      in.readVarInt();
    }
    for (int left = parties; left > 0; left--) {
      SiteId site = sites.atSeat(in.readVarInt());
      KeyState.Party party =
          site == null ? new KeyState.Party(new SiteId(0, "")) : state.partyOf(site);
      readParty(in, party);
    }
    readEvents(in, state.key, beat, sites::atSeat, state.events);
    state.recount();
    state.parked = (flags & PARKED) == 0 ? null : readParked(in);
    return state;
  }

  /** Adds the events of the sites that the function knows by their seats to a list. */
  static void readEvents(
      ByteReader in,
      String key,
      long nearBeat,
      IntFunction<@Nullable SiteId> sites,
      List<PushedEvent> events) {
    long beat = nearBeat;
    long timeMs = 0;
    Projection columns = NO_COLUMNS;
    Value keyValue = new Value.Text(key);
    for (int left = in.readCount(); left > 0; left--) {
      SiteId site = sites.apply(in.readVarInt());
      timeMs += in.readSignedLong();
      beat += in.readSignedLong();
      long seq = in.readSignedLong();
      int unitsAndFlag = in.readVarInt();
      columns = unitsAndFlag % 2 == 1 ? Plain.readProjection(in) : columns;
      List<Value> values = new PackedValues(keyValue, in.readBytes(), unitsAndFlag / 2);
      if (site != null) {
        events.add(
            new PushedEvent(new Event(timeMs, site.name(), values), site, beat, seq, columns));
      }
    }
  }

  private static void writeParked(ByteWriter out, KeyState.Parked parked) {
    out.writeSignedLong(parked.ends().firstMs());
    out.writeSignedLong(parked.ends().lastMs());
    out.writeLong(parked.sinceBeat());
    out.writeSignedLong(parked.owedFromMs());
    out.writeSignedLong(parked.rule());
    out.writeSignedLong(parked.awaitedBeat());
    out.writeVarLong(parked.listedRules().size());
    parked.listedRules().forEach(out::writeVarLong);
    out.writeByte(parked.awaited().ordinal());
    out.writeVarLong(parked.epoch());
  }

  private static KeyState.Parked readParked(ByteReader in) {
    Span ends = new Span(in.readSignedLong(), in.readSignedLong());
    return new KeyState.Parked(
        ends,
        in.readLong(),
        in.readSignedLong(),
        (int) in.readSignedLong(),
        in.readSignedLong(),
        Stream.generate(in::readVarInt).limit(in.readVarInt()).toList(),
        KeyState.Parked.Awaited.values()[in.readByte()],
        in.readVarInt());
  }

  private static void writeParty(ByteWriter out, KeyState.Party party) {
    out.writeVarLong(party.site.seat());
    Statement.Claim claim = plainClaim(party);
    if (claim != null) {
      out.writeByte(PLAIN_CLAIM);
      out.writeSignedLong(claim.fromMs());
      out.writeByte(claim.level());
    } else {
      out.writeByte(party.contributes ? CONTRIBUTOR : BYSTANDER);
      out.writeSignedLong(party.knownFromMs == Time.MIN_TIME ? 0 : 2 * party.knownFromMs + 1);
      Plain.writeTerms(out, party.terms);
    }
  }

  private static void readParty(ByteReader in, KeyState.Party party) {
    int form = in.readByte();
    party.contributes = form != BYSTANDER;
    if (form == PLAIN_CLAIM) {
      party.terms =
          Terms.SILENT.after(
              new Statement.Claim(0, "", Statement.ALL_RULES, in.readSignedLong(), in.readByte()));
    } else {

      long known = in.readSignedLong();
      party.knownFromMs = known == 0 ? Time.MIN_TIME : known >> 1;
      party.terms = Plain.readTerms(in);
    }
  }

  private static Statement.@Nullable Claim plainClaim(KeyState.Party party) {
    return party.knownFromMs == Time.MIN_TIME ? party.terms.asClaim(0, "") : null;
  }
}
