package dev.insitu.coordinator.state;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.ByteReader;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.Plain;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Packs a {@link KeyState} into bytes: the key, its flags, its last beat, its parties and its
 * events. A pushed event takes about 25 bytes. A phone of which only standing claims are known has
 * nothing after its flags but those, and takes 9 bytes and 6 for each claim.
 *
 * <p>These bytes also cross links, so any change of them needs a new {@link CopiedPage#FORM}.
 */
final class KeyStateCodec {
  static final int NOTABLE = 1;
  static final int HAS_EVENTS = 2;

  /** Nothing in it can expire: it has only standing claims. */
  static final int PERMANENT = 4;

  static final int PARKED = 8;
  static final int AWAITS_VERDICT = 16;

  /** The flags are followed by nothing but its parties' claims. */
  static final int ONLY_CLAIMS = 32;

  // The forms of a party.
  static final int PLAIN_CLAIM = 0;
  private static final int CONTRIBUTOR = 1;
  private static final int BYSTANDER = 2;
  static final int FORMS = 4;

  /** Most parties and events take no more. */
  private static final int USUAL_BYTES = 24;

  private KeyStateCodec() {}

  /** The start of the key's packed state, by which it is found. */
  static byte[] prefix(String key) {
    ByteWriter text = new ByteWriter(USUAL_BYTES);
    text.writeByte(0);
    text.writeKey(key);
    byte[] bytes = text.toByteArray();
    if (bytes.length <= Byte.MAX_VALUE) {
      bytes[0] = (byte) (bytes.length - 1);
      return bytes;
    }
    ByteWriter out = new ByteWriter(bytes.length + USUAL_BYTES);
    out.writeBytes(Arrays.copyOfRange(bytes, 1, bytes.length));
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

  /** Of the packed state that begins at this offset. */
  static int flagsOf(byte[] bytes, int offset) {
    ByteReader in = new ByteReader(bytes, offset);
    return bytes[in.readVarInt() + in.position()];
  }

  /** See {@link KeyState#lastBeat}. */
  static long lastBeatOf(byte[] packed) {
    ByteReader in = new ByteReader(packed, prefixLength(packed));
    return (in.readByte() & ONLY_CLAIMS) != 0 ? 0 : in.readSignedLong();
  }

  /** The seat of the {@link KeyState#chargedSite}. */
  static int chargedSeatOf(byte[] packed) {
    ByteReader in = new ByteReader(packed, prefixLength(packed));
    if ((in.readByte() & ONLY_CLAIMS) != 0) {
      return in.readVarInt() >> 1;
    }
    in.readSignedLong();
    in.readVarInt();
    return in.readVarInt();
  }

  static int flagsOf(KeyState state) {
    boolean hasEvents = state.hasEvents();
    boolean isPlain = !hasEvents;
    for (int i = 0; i < state.parties.size() && isPlain; i++) {
      isPlain = isPlainClaim(state.parties.get(i));
    }
    return (state.notable ? NOTABLE : 0)
        | (hasEvents ? HAS_EVENTS : 0)
        | (isPlain && !state.notable ? PERMANENT : 0)
        | (isPlain && state.parked == null ? ONLY_CLAIMS : 0)
        | (state.parked == null ? 0 : PARKED)
        | (state.parked != null && state.parked.awaited() == KeyState.Parked.Awaited.VERDICT
            ? AWAITS_VERDICT
            : 0);
  }

  static byte[] pack(KeyState state) {
    ByteWriter out =
        new ByteWriter(
            state.name.prefix.length
                + USUAL_BYTES * (1 + state.parties.size() + state.heldEvents()));
    out.writeRaw(state.name.prefix, 0, state.name.prefix.length);
    if (state.parties.isEmpty()) {
      return out.toByteArray();
    }
    int flags = flagsOf(state);
    out.writeByte(flags);
    if ((flags & ONLY_CLAIMS) != 0) {
      state.parties.forEach(party -> writeClaim(out, party));
      return out.toByteArray();
    }
    out.writeSignedLong(state.hasEvents() ? state.lastBeat : 0);
    out.writeVarLong(state.parties.size());
    if (state.parties.size() > 1) {
      out.writeVarLong(state.chargedSite().seat());
    }
    state.parties.forEach(party -> writeParty(out, party));
    if (state.parked != null) {
      writeParked(out, state.parked);
    }
    if (state.hasEvents()) {
      out.writeSignedLong(state.crowdedMs());
      PackedEvents.write(out, state.key, state.eventsFrom(Time.MAX_TIME), state.older);
    }
    return out.toByteArray();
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
    if ((flags & ONLY_CLAIMS) != 0) {
      while (in.hasMore()) {
        readClaim(in, state, sites);
      }
      return state;
    }
    state.lastBeat = in.readSignedLong();
    int parties = in.readCount();
    if (parties > 1) {
      in.readVarInt();
    }
    for (int left = parties; left > 0; left--) {
      SiteId site = sites.atSeat(in.readVarInt());
      KeyState.Party party = new KeyState.Party(site == null ? new SiteId(0, "") : site);
      if (site != null) {
        state.parties.add(party);
      }
      readParty(in, party);
      state.eventUnits += site == null ? 0 : party.eventUnits;
    }
    state.parked = (flags & PARKED) == 0 ? null : readParked(in);
    if ((flags & HAS_EVENTS) != 0) {
      state.packedCrowdedMs = in.readSignedLong();
      state.older = new PackedEvents(state.key, packed, in.position(), sites::atSeat);
      // It could not count those of a removed site without reading them.
      state.eventsFrom(state.parties.size() < parties ? Long.MIN_VALUE : Time.MAX_TIME);
    }
    state.keepParked(sites);
    return state;
  }

  /** The usual claim is a standard one from a whole grain of time on, which takes four bytes. */
  private static void writeClaim(ByteWriter out, KeyState.Party party) {
    Steps claim = party.terms.shared();
    long fromMs = claim.start(claim.size() - 1);
    int grains = (int) (fromMs / Time.GRAIN_MS);
    boolean isUsual = claim.last() == Lane.STANDARD_CLAIM && grains * Time.GRAIN_MS == fromMs;
    out.writeVarLong(2L * party.site.seat() + (isUsual ? 0 : 1));
    if (isUsual) {
      for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
        out.writeByte(grains >> shift);
      }
    } else {
      out.writeSignedLong(fromMs);
      out.writeByte(claim.last());
    }
  }

  private static void readClaim(ByteReader in, KeyState state, SiteIds sites) {
    int seatAndForm = in.readVarInt();
    Terms terms;
    if (seatAndForm % 2 == 0) {
      int grains = 0;
      for (int i = 0; i < Integer.BYTES; i++) {
        grains = grains << Byte.SIZE | in.readByte();
      }
      terms = claimOf(grains * Time.GRAIN_MS, Lane.STANDARD_CLAIM);
    } else {
      terms = claimOf(in.readSignedLong(), in.readByte());
    }
    SiteId site = sites.atSeat(seatAndForm / 2);
    if (site != null) {
      KeyState.Party party = state.partyOf(site);
      party.terms = terms;
      party.contributes = true;
    }
  }

  private static Terms claimOf(long fromMs, int level) {
    return new Terms(Steps.NONE.set(fromMs, Time.MAX_TIME, level), List.of());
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
    if (isPlainClaim(party)) {
      Steps claim = party.terms.shared();
      out.writeVarLong(FORMS * party.eventUnits + PLAIN_CLAIM);
      out.writeSignedLong(claim.start(claim.size() - 1));
      out.writeByte(claim.last());
    } else {
      out.writeVarLong(FORMS * party.eventUnits + (party.contributes ? CONTRIBUTOR : BYSTANDER));
      out.writeSignedLong(party.knownFromMs == Time.MIN_TIME ? 0 : 2 * party.knownFromMs + 1);
      Plain.writeTerms(out, party.terms);
    }
  }

  private static void readParty(ByteReader in, KeyState.Party party) {
    long unitsAndForm = in.readVarLong();
    long form = unitsAndForm % FORMS;
    party.eventUnits = unitsAndForm / FORMS;
    party.contributes = form != BYSTANDER;
    if (form == PLAIN_CLAIM) {
      party.terms = claimOf(in.readSignedLong(), in.readByte());
    } else {

      long known = in.readSignedLong();
      party.knownFromMs = known == 0 ? Time.MIN_TIME : known >> 1;
      party.terms = Plain.readTerms(in);
    }
  }

  private static boolean isPlainClaim(KeyState.Party party) {
    return party.knownFromMs == Time.MIN_TIME && party.terms.isOneClaim();
  }
}
