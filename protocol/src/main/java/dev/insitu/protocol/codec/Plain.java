package dev.insitu.protocol.codec;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.rules.Lateness;
import dev.insitu.rules.RuleException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stateless encoding of a site's own log, where each entry must be readable alone. */
public final class Plain {
  private static final int PUSH = 0;
  private static final int CLAIM = 1;
  private static final int LIMIT = 2;
  private static final int RELEASE = 3;
  private static final int LIFT = 4;
  private static final int RESTATE = 5;
  private static final int ALLOWANCE = 6;
  private static final int SURVEY = 7;
  private static final int RESEND = 8;

  /** Since level 10. */
  private static final int SURVEY_WITH_RANGES = 20;

  /** Since level 12: a push that has its number, but is no exhibit. */
  private static final int NUMBERED_PUSH = 21;

  /** Added to a kind, it says that the key is that of the statement before. */
  private static final int SAME_KEY = 64;

  /** Stands where a catalog of level 8 has its version, and says that the extras come first. */
  private static final long WITH_EXTRAS = -1;

  /** Since level 9, it stands before the plan of a long lane. */
  private static final int LONG_LANE = 64;

  private static final int WITH_GRACE = 65;

  private Plain() {}

  public static void writeStatement(ByteWriter out, Statement statement) {
    writeStatement(out, statement, null);
  }

  /** Leaves out a key that is the same as before, since a long one may have many statements. */
  public static void writeStatement(
      ByteWriter out, Statement statement, @Nullable Statement before) {
    if (statement instanceof Statement.Push push) {
      writeHead(out, push.needsLevel12() ? NUMBERED_PUSH : PUSH, push, before);
      out.writeSignedLong(push.timeMs());
      out.writeSignedLong(push.savedBeat());
      out.writeSignedLong(push.seq());
      out.writeList(push.values(), out::writeValue);
      writeProjection(out, push.columns());
      writeReplaced(out, push.replaces());
    } else if (statement instanceof Statement.Claim claim) {
      writeHead(out, CLAIM, claim, before);
      out.writeSignedLong(claim.rule());
      out.writeSignedLong(claim.fromMs());
      out.writeByte(claim.level());
      writeViolation(out, claim);
    } else if (statement instanceof Statement.Limit limit) {
      writeHead(out, LIMIT, limit, before);
      out.writeVarLong(limit.rule());
      out.writeSignedLong(limit.fromMs());
      out.writeSignedLong(limit.untilMs());
      out.writeByte(limit.level());
    } else if (statement instanceof Statement.Release release) {
      writeHead(out, RELEASE, release, before);
      out.writeSignedLong(release.fromMs());
      out.writeByte(release.level());
      out.writeList(
          release.exceptions(),
          exception -> {
            out.writeVarLong(exception.rule());
            out.writeByte(exception.level());
          });
    } else if (statement instanceof Statement.Lift lift) {
      writeHead(out, LIFT, lift, before);
      out.writeVarLong(lift.rule());
      out.writeSignedLong(lift.fromMs());
      out.writeSignedLong(lift.untilMs());
      writeViolation(out, lift);
    } else if (statement instanceof Statement.Restate restate) {
      writeHead(out, RESTATE, restate, before);
      writeTerms(out, restate.terms());
    } else if (statement instanceof Statement.Resend resend) {
      writeHead(out, RESEND, resend, before);
      out.writeSignedLong(resend.fromMs());
      out.writeSignedLong(resend.untilMs());
      out.writeBoolean(resend.cutShort());
      out.writeSignedLong(resend.changedFromMs());
    } else if (statement instanceof Statement.Allowance allowance) {
      writeHead(out, ALLOWANCE, allowance, before);
      out.writeVarLong(allowance.rule());
      writeSteps(out, allowance.level());
      out.writeSignedLong(allowance.watermark().beat());
      out.writeVarLong(allowance.watermark().percent());
      out.writeVarLong(allowance.watermark().pushRate());
      out.writeSignedLong(allowance.keptFromMs());
    } else {
      Statement.Survey survey = (Statement.Survey) statement;
      writeHead(out, survey.ranges().isEmpty() ? SURVEY : SURVEY_WITH_RANGES, statement, before);
      out.writeVarLong(survey.rule());
      out.writeList(survey.levels(), out::writeByte);
      if (!survey.ranges().isEmpty()) {
        RangeCodec.write(out, survey.ranges());
      }
    }
  }

  private static Statement.Push readPush(ByteReader in, int lane, String key) {
    return new Statement.Push(
        lane,
        key,
        in.readSignedLong(),
        in.readSignedLong(),
        in.readSignedLong(),
        in.readList(in::readValue),
        readProjection(in),
        readReplaced(in));
  }

  private static void writeViolation(ByteWriter out, Statement.Raise raise) {
    out.writeBoolean(raise.violationMs() != Statement.Raise.NO_VIOLATION);
    if (raise.violationMs() != Statement.Raise.NO_VIOLATION) {
      out.writeSignedLong(raise.violationMs());
    }
  }

  private static long readViolation(ByteReader in) {
    return in.readBoolean() ? in.readSignedLong() : Statement.Raise.NO_VIOLATION;
  }

  public static Statement readStatement(ByteReader in) {
    return readStatement(in, null);
  }

  public static Statement readStatement(ByteReader in, @Nullable Statement before) {
    int head = in.readByte();
    int kind = head & ~SAME_KEY;
    int lane = in.readVarInt();
    String key =
        kind == ALLOWANCE || kind == SURVEY || kind == SURVEY_WITH_RANGES
            ? ""
            : readKey(in, head != kind, before);
    return switch (kind) {
      case PUSH -> readPush(in, lane, key);
      case NUMBERED_PUSH -> readPush(in, lane, key).withExhibit(false);
      case CLAIM ->
          new Statement.Claim(
              lane,
              key,
              (int) in.readSignedLong(),
              in.readSignedLong(),
              readLevel(in),
              readViolation(in));
      case LIMIT ->
          new Statement.Limit(
              lane, key, in.readVarInt(), in.readSignedLong(), in.readSignedLong(), readLevel(in));
      case RELEASE ->
          new Statement.Release(
              lane,
              key,
              in.readSignedLong(),
              readLevel(in),
              in.readList(() -> new Statement.RuleLevel(in.readVarInt(), readLevel(in))));
      case LIFT ->
          new Statement.Lift(
              lane,
              key,
              in.readVarInt(),
              in.readSignedLong(),
              in.readSignedLong(),
              readViolation(in));
      case RESTATE -> new Statement.Restate(lane, key, readTerms(in));
      case RESEND ->
          new Statement.Resend(
              lane,
              key,
              in.readSignedLong(),
              in.readSignedLong(),
              in.readBoolean(),
              in.readSignedLong());
      case ALLOWANCE ->
          new Statement.Allowance(
              lane,
              in.readVarInt(),
              readSteps(in),
              new RuleWatermark(in.readSignedLong(), in.readVarInt(), in.readVarInt()),
              in.readSignedLong());
      case SURVEY, SURVEY_WITH_RANGES ->
          new Statement.Survey(
              lane,
              in.readVarInt(),
              in.readList(() -> readLevel(in)),
              kind == SURVEY ? List.of() : RangeCodec.read(in));
      default -> throw new WireException("unknown kind of statement");
    };
  }

  public static void writeCatalog(ByteWriter out, Message.Catalog catalog) {
    if (catalog.level().allows(FeatureLevel.V9) || catalog.version() == WITH_EXTRAS) {
      out.writeVarLong(WITH_EXTRAS);
      out.writeBytes(catalog.extras().toByteArray());
    }
    out.writeVarLong(catalog.version());
    out.writeSignedLong(catalog.changedMs());
    out.writeSignedLong(catalog.beganMs());
    out.writeSignedLong(catalog.recoveredMs());
    writeStreams(out, catalog.streams());
    out.writeList(catalog.lanes(), lane -> writeLane(out, lane));
    out.writeVarLong(catalog.wantedWindowMs());
    out.writeString(catalog.signature());
  }

  public static Message.Catalog readCatalog(ByteReader in) {
    long first = in.readVarLong();
    CatalogExtras extras =
        first == WITH_EXTRAS ? parseExtras(in.readBytes()) : CatalogExtras.getDefaultInstance();
    return new Message.Catalog(
        first == WITH_EXTRAS ? in.readVarLong() : first,
        in.readSignedLong(),
        in.readSignedLong(),
        in.readSignedLong(),
        readStreams(in),
        in.readList(() -> readLane(in)),
        in.readVarLong(),
        in.readString(),
        extras);
  }

  /** Refuses the extras of a level that this build lacks. */
  public static CatalogExtras parseExtras(byte[] bytes) {
    CatalogExtras extras = Protos.parse(CatalogExtras.parser(), bytes);
    if (bytes.length > 0) {
      require(FeatureLevel.of(extras.getLevel()).allows(FeatureLevel.V9), "level 8 has no extras");
    }
    return extras;
  }

  static void writeStreams(ByteWriter out, List<Schema> streams) {
    out.writeList(streams, stream -> out.writeString(stream.storedText()));
  }

  static List<Schema> readStreams(ByteReader in) {
    return in.readList(() -> parseStream(in.readString()));
  }

  /** Reads a {@link Schema#text} that came over a link or from a log. */
  public static Schema parseStream(String text) {
    try {
      return Script.parseStoredStream(text);
    } catch (RuleException malformed) {
      throw new WireException("a stream's declaration is malformed");
    }
  }

  public static void writeTerms(ByteWriter out, Terms terms) {
    writeSteps(out, terms.shared());
    out.writeList(
        terms.own(),
        own -> {
          out.writeVarLong(own.rule());
          writeSteps(out, own.claimed());
          writeSteps(out, own.limit());
        });
  }

  public static Terms readTerms(ByteReader in) {
    return new Terms(
        readSteps(in),
        in.readList(() -> new Terms.OfRule(in.readVarInt(), readSteps(in), readSteps(in))));
  }

  public static void writeProjection(ByteWriter out, Projection projection) {
    out.writeBytes(projection.columns().toByteArray());
  }

  public static Projection readProjection(ByteReader in) {
    return new Projection(BitSet.valueOf(in.readBytes()));
  }

  public static void writeReplaced(ByteWriter out, @Nullable Projection replaced) {
    out.writeBoolean(replaced != null);
    if (replaced != null) {
      writeProjection(out, replaced);
    }
  }

  public static @Nullable Projection readReplaced(ByteReader in) {
    return in.readBoolean() ? readProjection(in) : null;
  }

  public static void writeSteps(ByteWriter out, Steps steps) {
    out.writeVarLong(steps.size() - 1);
    out.writeByte(steps.level(0));
    for (int step = 1; step < steps.size(); step++) {
      out.writeSignedLong(steps.start(step) - (step == 1 ? 0 : steps.start(step - 1)));
      out.writeByte(steps.level(step));
    }
  }

  public static Steps readSteps(ByteReader in) {
    int changes = in.readCount();
    int[] levels = new int[changes + 1];
    long[] changesMs = new long[changes];
    levels[0] = readLevel(in);
    for (int i = 0; i < changes; i++) {
      changesMs[i] = (i == 0 ? 0 : changesMs[i - 1]) + in.readSignedLong();

      levels[i + 1] = readLevel(in);
    }
    return Steps.of(levels, changesMs);
  }

  private static void writeHead(
      ByteWriter out, int kind, Statement statement, @Nullable Statement before) {
    Statement.OfKey ofKey = statement.ofKey();
    Statement.OfKey last = before == null ? null : before.ofKey();
    String key = ofKey == null ? null : ofKey.key();
    boolean same = last != null && last.key().equals(key);
    out.writeByte(same ? kind | SAME_KEY : kind);
    out.writeVarLong(statement.lane());
    if (key != null && !same) {
      out.writeKey(key);
    }
  }

  private static String readKey(ByteReader in, boolean same, @Nullable Statement before) {
    if (same && before instanceof Statement.OfKey last) {
      return last.key();
    }
    require(!same, "no key came before");
    return in.readKey();
  }

  private static int readLevel(ByteReader in) {
    int level = in.readByte();
    require(level <= WeightLevel.UNLIMITED, "unknown level");
    return level;
  }

  private static void writeLane(ByteWriter out, LaneSpec lane) {
    out.writeVarLong(lane.id());
    if (lane.graceMs() > 0) {
      out.writeByte(WITH_GRACE);
      out.writeVarLong(lane.graceMs());
    }
    LaneSpec.Keep keep = lane.keep();
    if (keep != null) {
      out.writeByte(LONG_LANE);
      out.writeString(keep.text());
      out.writeSignedLong(keep.countsFromMs());
    }
    out.writeByte(lane.plan().ordinal());

    out.writeList(lane.members(), member -> writeMember(out, member));
  }

  private static LaneSpec readLane(ByteReader in) {
    int id = in.readVarInt();
    int first = in.readByte();
    long graceMs = first == WITH_GRACE ? in.readVarLong() : 0;
    require(graceMs >= 0 && graceMs <= Lateness.LONGEST_MS, "no SETTLE is that long");
    first = first == WITH_GRACE ? in.readByte() : first;
    LaneSpec.Keep keep =
        first == LONG_LANE ? new LaneSpec.Keep(in.readString(), in.readSignedLong()) : null;
    int plan = keep == null ? first : in.readByte();
    require(plan >= 0 && plan < Plan.values().length, "there is no such plan");
    return new LaneSpec(id, Plan.values()[plan], in.readList(() -> readMember(in)), keep, graceMs);
  }

  private static void writeMember(ByteWriter out, LaneSpec.Member member) {
    out.writeVarLong(member.id());
    out.writeString(member.text());
    out.writeVarLong(member.version());
    RangeCodec.writeFiltering(out, member.filter(), member.ranges());
    out.writeSignedLong(member.fromMs());
    out.writeSignedLong(member.untilMs());
    out.writeBoolean(member.preparing());
  }

  private static LaneSpec.Member readMember(ByteReader in) {
    int id = in.readVarInt();
    String text = in.readString();
    int version = in.readVarInt();
    RangeCodec.Filtering by = RangeCodec.readFiltering(in);
    return new LaneSpec.Member(
        id,
        text,
        version,
        by.filter(),
        in.readSignedLong(),
        in.readSignedLong(),
        in.readBoolean(),
        by.ranges());
  }
}
