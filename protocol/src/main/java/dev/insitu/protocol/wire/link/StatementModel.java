package dev.insitu.protocol.wire.link;

import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Statement.Allowance;
import dev.insitu.protocol.Statement.Claim;
import dev.insitu.protocol.Statement.Lift;
import dev.insitu.protocol.Statement.Limit;
import dev.insitu.protocol.Statement.Push;
import dev.insitu.protocol.Statement.Release;
import dev.insitu.protocol.Statement.Restate;
import dev.insitu.protocol.Statement.Survey;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import dev.insitu.protocol.wire.coding.Coder;
import dev.insitu.protocol.wire.coding.NumberModel;
import dev.insitu.protocol.wire.coding.SymbolModel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Codes what a site reports. Times are relative to the report's beat. */
final class StatementModel extends BatchModel<Statement> {
  private static final List<Statement> KEYED =
      List.of(
          new Claim(0, "", 0, 0),
          new Push(0, "", 0, 0, 0, List.of()),
          new Limit(0, "", 0, 0, 0),
          new Release(0, "", 0, 0),
          new Lift(0, "", 0, 0),
          new Restate(0, "", Terms.SILENT),
          new Statement.Resend(0, "", 0, 0));
  private static final List<Statement> UNKEYED =
      List.of(new Allowance(0, Steps.NONE), new Survey(0, List.of()));

  /** The fields that have odds of their own. */
  private enum Field {
    CLAIM,
    LIMIT,
    RELEASE,
    LIFT,
    SURVEY,
    RESEND,
    CHANGE,
    /** The start of a claim, in a beat that began in the grain before. */
    STRADDLING_CLAIM
  }

  private static final int FIELDS = Field.values().length;

  // Whose steps they are.
  private static final int CLAIMED = 0;
  private static final int LIMITED = 1;
  private static final int ALLOWED = 2;

  private final int beatMs;
  private final Lazy<PushModel> pushes;
  private final TimeModel starts;
  private final TimeModel ends;
  private final SymbolModel levels;
  private final StepsModel steps;
  private final NumberModel surveySizes;
  private long closedBeat;

  StatementModel(Coder coder, RecordMeter meter, int beatMs) {
    super(coder, meter, KEYED, UNKEYED);
    this.beatMs = beatMs;
    this.pushes = new Lazy<>(() -> new PushModel(coder, beatMs));
    this.starts = new TimeModel(coder, FIELDS);
    this.ends = new TimeModel(coder, FIELDS);
    this.levels = new SymbolModel(coder, StepsModel.LEVEL_BITS, FIELDS * LANE_CONTEXTS);
    this.steps = new StepsModel(coder, ALLOWED + 1);
    this.surveySizes = new NumberModel(coder, 1);
  }

  List<Statement> code(long closedBeat, boolean answers, List<Statement> given) {
    this.closedBeat = closedBeat;
    return codeBatch(answers, given);
  }

  @Override
  int laneOf(Statement statement) {
    return statement.lane();
  }

  @Override
  @Nullable String keyOf(Statement statement) {
    return statement instanceof Statement.OfKey ofKey ? ofKey.key() : null;
  }

  @Override
  Statement codeFields(int lane, String key, @Nullable Statement before, Statement given) {
    long nowMs = closedBeat * beatMs;
    if (given instanceof Push push) {
      return pushes.get().code(lane, key, closedBeat, before instanceof Push p ? p : null, push);
    } else if (given instanceof Claim claim) {
      Field field = nowMs - Time.floor(nowMs) < beatMs ? Field.STRADDLING_CLAIM : Field.CLAIM;
      return new Claim(
          lane, key, start(field, claim.fromMs()), level(Field.CLAIM, lane, claim.level()));
    } else if (given instanceof Limit limit) {
      long fromMs = start(Field.LIMIT, limit.fromMs());
      long untilMs = end(Field.LIMIT, fromMs, limit.untilMs());
      return new Limit(lane, key, fromMs, untilMs, level(Field.LIMIT, lane, limit.level()));
    } else if (given instanceof Release release) {
      long fromMs = start(Field.RELEASE, release.fromMs());
      return new Release(lane, key, fromMs, level(Field.RELEASE, lane, release.level()));
    } else if (given instanceof Lift lift) {
      long fromMs = start(Field.LIFT, lift.fromMs());
      return new Lift(lane, key, fromMs, end(Field.LIFT, fromMs, lift.untilMs()));
    } else if (given instanceof Restate restate) {
      Steps claimed = steps.code(CLAIMED, nowMs, restate.terms().claimed());
      Steps limit = steps.code(LIMITED, nowMs, restate.terms().limit());
      return new Restate(lane, key, new Terms(claimed, limit));
    } else if (given instanceof Statement.Resend resend) {
      return new Statement.Resend(
          lane,
          key,
          start(Field.RESEND, resend.fromMs()),
          start(Field.CHANGE, resend.changedFromMs()));
    } else if (given instanceof Allowance allowance) {
      return new Allowance(lane, steps.code(ALLOWED, nowMs, allowance.level()));
    }
    List<Integer> surveyed = ((Survey) given).levels();
    return new Survey(
        lane, surveySizes.list(0, surveyed, 0, one -> level(Field.SURVEY, lane, one)));
  }

  private long start(Field field, long fromMs) {
    return starts.code(field.ordinal(), closedBeat * beatMs, fromMs);
  }

  private long end(Field field, long fromMs, long untilMs) {
    return ends.code(field.ordinal(), TimeModel.finiteOr(fromMs, closedBeat * beatMs), untilMs);
  }

  private int level(Field field, int lane, int level) {
    return levels.code(field.ordinal() * LANE_CONTEXTS + contextOf(lane), level);
  }
}
