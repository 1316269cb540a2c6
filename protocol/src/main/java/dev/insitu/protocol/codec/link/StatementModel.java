package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SymbolModel;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.message.Statement.Allowance;
import dev.insitu.protocol.message.Statement.Claim;
import dev.insitu.protocol.message.Statement.Lift;
import dev.insitu.protocol.message.Statement.Limit;
import dev.insitu.protocol.message.Statement.Push;
import dev.insitu.protocol.message.Statement.Release;
import dev.insitu.protocol.message.Statement.Restate;
import dev.insitu.protocol.message.Statement.Survey;
import dev.insitu.rules.ColumnRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Codes what a site reports. Times are relative to the report's beat. */
final class StatementModel extends BatchModel<Statement> {
  private static final List<Statement> KEYED =
      List.of(
          new Claim(0, "", 0, 0, 0),
          new Push(0, "", 0, 0, 0, List.of()),
          new Limit(0, "", 0, 0, 0, 0),
          new Release(0, "", 0, 0, List.of()),
          new Lift(0, "", 0, 0, 0),
          new Restate(0, "", Terms.SILENT),
          new Statement.Resend(0, "", 0, 0, false, 0));
  private static final List<Statement> UNKEYED =
      List.of(new Allowance(0, 0, Steps.NONE), new Survey(0, 0, List.of()));
  private static final Statement.RuleLevel BLANK_EXCEPTION = new Statement.RuleLevel(0, 0);
  private static final ColumnRange BLANK_RANGE = new ColumnRange(0, 0, 0);
  private static final Terms.OfRule BLANK_TERMS = new Terms.OfRule(0, Steps.NONE, Steps.NONE);

  /** The fields that have odds of their own. */
  private enum Field {
    CLAIM,
    LIMIT,
    RELEASE,
    LIFT,
    SURVEY,
    RESEND,
    CHANGE,
    EXCEPTION,
    RESTATE,
    ALLOWANCE,
    /** A limit with a lower level than was asked for. */
    LOWER_LIMIT,
    /** A claim for one rule only. */
    OWN_CLAIM,
    /** The start of a claim, in a beat that began in the grain before. */
    STRADDLING_CLAIM
  }

  private static final int FIELDS = Field.values().length;

  // Whose steps they are.
  private static final int CLAIMED = 0;
  private static final int LIMITED = 1;
  private static final int ALLOWED = 2;

  private final int beatMs;
  private final AnswerModel answers;
  private final FlagModel asAsked;
  private final Lazy<PushModel> pushes;
  private final @Nullable PushedKeys pushedKeys;
  private final FlagModel hasRuns;
  private final @Nullable Lazy<ClaimRunModel> runs;
  private final TimeModel starts;
  private final TimeModel ends;
  private final FlagModel cutShort;
  private final TimeModel releases;
  private final SymbolModel levels;
  private final StepsModel steps;
  private final NumberModel sizes;
  private final NumberModel rules;
  private final TimeModel keptFrom;
  private final FlagModel lags;
  private final NumberModel watermarks;
  private final FlagModel isViolation;
  private final NumberModel violations;
  private final NumberModel ranges;
  private int lastRule;
  private long closedBeat;

  /** A model for restatements remembers no keys, since each of those comes once. */
  StatementModel(
      Coder coder, RecordMeter meter, int beatMs, List<Request.OfKey> unanswered, boolean isLive) {
    super(coder, meter, KEYED, UNKEYED);
    this.pushedKeys =
        isLive && coder.format() >= FeatureLevel.V15.linkFormat()
            ? new PushedKeys(coder, KEYED.size() * LANE_CONTEXTS)
            : null;
    this.hasRuns = new FlagModel(coder, 2);
    this.runs =
        isLive && coder.format() >= FeatureLevel.V17.linkFormat()
            ? new Lazy<>(() -> new ClaimRunModel(coder, meter))
            : null;
    this.answers = new AnswerModel(coder, unanswered);
    this.asAsked = new FlagModel(coder, 4);
    this.beatMs = beatMs;
    this.pushes = new Lazy<>(() -> new PushModel(coder, beatMs, pushedKeys));
    this.starts = new TimeModel(coder, FIELDS);
    this.releases = new TimeModel(coder, 1, true);
    this.cutShort = new FlagModel(coder, 1);
    this.ends = new TimeModel(coder, FIELDS);
    this.levels = new SymbolModel(coder, StepsModel.LEVEL_BITS, FIELDS * LANE_CONTEXTS);
    this.steps = new StepsModel(coder, ALLOWED + 1);
    this.sizes = new NumberModel(coder, FIELDS);
    this.keptFrom = new TimeModel(coder, 1);
    this.lags = new FlagModel(coder, 1);
    this.watermarks = new NumberModel(coder, 3);
    this.isViolation = new FlagModel(coder, FIELDS);
    this.violations = new NumberModel(coder, FIELDS);
    this.ranges = new NumberModel(coder, 2);
    this.rules = new NumberModel(coder, 2 * FIELDS * LANE_CONTEXTS);
  }

  List<Statement> code(long closedBeat, boolean urgent, List<Statement> given) {
    this.closedBeat = closedBeat;
    if (pushedKeys != null) {
      pushedKeys.advance(closedBeat * beatMs);
    }
    if (runs == null) {
      return codeBatch(urgent, given);
    }
    ClaimRunModel.Parts parts = ClaimRunModel.split(sorted(given));
    if (!hasRuns.code(urgent ? 1 : 0, !parts.runs().isEmpty())) {
      return codeSorted(urgent, parts.others());
    }
    List<BatchEntry<Statement>> all = runs.get().code(closedBeat * beatMs, parts.runs());
    codeSorted(urgent, parts.others()).forEach(other -> all.add(entryOf(other)));
    require(all.size() <= LinkDecoder.MAX_BATCH, "too many statements in one message");
    all.sort(null);
    return BatchEntry.itemsOf(all);
  }

  @Override
  @Nullable String codeKnownKey(int context, @Nullable String before, int runLength, String given) {
    return pushedKeys == null ? null : pushedKeys.code(context, before, runLength, given);
  }

  @Override
  void begin(boolean urgent, boolean encoding) {
    answers.begin(urgent, encoding);
  }

  @Override
  void end(List<Statement> coded) {
    answers.end();
  }

  @Override
  Request.@Nullable OfKey codeByRequest(int givenLane, @Nullable String givenKey) {
    return answers.codeKey(givenLane, givenKey);
  }

  @Override
  int laneOf(Statement statement) {
    return statement.lane();
  }

  @Override
  @Nullable String keyOf(Statement statement) {
    Statement.OfKey ofKey = statement.ofKey();
    return ofKey == null ? null : ofKey.key();
  }

  @Override
  Statement codeFields(int lane, String key, @Nullable Statement before, Statement given) {
    long nowMs = closedBeat * beatMs;
    lastRule = before == null ? Statement.ALL_RULES : lastRule;
    if (given instanceof Push push) {
      return pushes.get().code(lane, key, closedBeat, before instanceof Push p ? p : null, push);
    } else if (given instanceof Claim claim) {
      Field field = nowMs - Time.floor(nowMs) < beatMs ? Field.STRADDLING_CLAIM : Field.CLAIM;
      int rule = rule(before == null ? Field.CLAIM : Field.OWN_CLAIM, lane, claim.rule());
      long fromMs = start(field, claim.fromMs());
      Field kind = rule == Statement.ALL_RULES ? Field.CLAIM : Field.OWN_CLAIM;
      int level = level(kind, lane, claim.level());
      return new Claim(lane, key, rule, fromMs, level, violation(kind, nowMs, claim));
    } else if (given instanceof Limit limit) {
      Request.Pull pull = answers.codePull(limit, before instanceof Limit);
      if (pull != null) {
        return answer(pull, limit);
      }
      int rule = rule(Field.LIMIT, lane, limit.rule());
      long fromMs = start(Field.LIMIT, limit.fromMs());
      long untilMs = end(Field.LIMIT, fromMs, limit.untilMs());
      return new Limit(lane, key, rule, fromMs, untilMs, level(Field.LIMIT, lane, limit.level()));
    } else if (given instanceof Release release) {
      return new Release(
          lane,
          key,
          releases.code(0, nowMs, release.fromMs()),
          level(Field.RELEASE, lane, release.level()),
          sizes.list(
              Field.EXCEPTION.ordinal(),
              release.exceptions(),
              BLANK_EXCEPTION,
              one ->
                  new Statement.RuleLevel(
                      rule(Field.EXCEPTION, lane, one.rule()),
                      level(Field.EXCEPTION, lane, one.level()))));
    } else if (given instanceof Lift lift) {
      int rule = rule(Field.LIFT, lane, lift.rule());
      long fromMs = start(Field.LIFT, lift.fromMs());
      long untilMs = end(Field.LIFT, fromMs, lift.untilMs());
      return new Lift(lane, key, rule, fromMs, untilMs, violation(Field.LIFT, fromMs, lift));
    } else if (given instanceof Restate restate) {
      return new Restate(lane, key, terms(lane, nowMs, restate.terms()));
    } else if (given instanceof Statement.Resend resend) {
      return new Statement.Resend(
          lane,
          key,
          start(Field.RESEND, resend.fromMs()),
          end(Field.RESEND, Time.MIN_TIME, resend.untilMs()),
          cutShort.code(0, resend.cutShort()),
          start(Field.CHANGE, resend.changedFromMs()));
    } else if (given instanceof Allowance allowance) {
      return new Allowance(
          lane,
          rule(Field.ALLOWANCE, lane, allowance.rule()),
          steps.code(ALLOWED, nowMs, allowance.level()),
          watermark(allowance.watermark()),
          keptFrom.code(0, nowMs, allowance.keptFromMs()));
    }
    Survey survey = (Survey) given;
    return new Survey(
        lane,
        rule(Field.SURVEY, lane, survey.rule()),
        sizes.list(
            Field.SURVEY.ordinal(), survey.levels(), 0, one -> level(Field.SURVEY, lane, one)),
        ranges.list(0, survey.ranges(), BLANK_RANGE, this::range));
  }

  private ColumnRange range(ColumnRange given) {
    int column = (int) ranges.code(0, given.column());
    long low = ranges.code(1, given.low());
    return new ColumnRange(column, low, ranges.near(1, low, given.high()));
  }

  private long violation(Field field, long nearMs, Statement.Raise given) {
    return isViolation.code(field.ordinal(), given.violationMs() != Statement.Raise.NO_VIOLATION)
        ? violations.near(field.ordinal(), nearMs, given.violationMs())
        : Statement.Raise.NO_VIOLATION;
  }

  private RuleWatermark watermark(RuleWatermark given) {
    int pushRate = (int) watermarks.code(0, given.pushRate());
    return lags.code(0, given.lags())
        ? new RuleWatermark(
            watermarks.near(1, closedBeat, given.beat()),
            (int) watermarks.code(2, given.percent()),
            pushRate)
        : RuleWatermark.current(pushRate);
  }

  /** Most limits are just what was asked for, or go down to nothing. */
  private Limit answer(Request.Pull pull, Limit given) {
    boolean binds = asAsked.code(0, given.untilMs() == pull.untilMs());
    long untilMs = binds ? pull.untilMs() : end(Field.LIMIT, pull.fromMs(), given.untilMs());
    int context = pull.level() == WeightLevel.NONE ? 1 : binds ? 2 : 3;
    int level =
        asAsked.code(context, given.level() == pull.level())
            ? pull.level()
            : level(binds ? Field.LOWER_LIMIT : Field.LIMIT, pull.lane(), given.level());
    lastRule = pull.rule();
    return new Limit(pull.lane(), pull.key(), pull.rule(), pull.fromMs(), untilMs, level);
  }

  private Terms terms(int lane, long nowMs, Terms given) {
    return new Terms(
        steps.code(CLAIMED, nowMs, given.shared()),
        sizes.list(
            Field.RESTATE.ordinal(),
            given.own(),
            BLANK_TERMS,
            own ->
                new Terms.OfRule(
                    rule(Field.RESTATE, lane, own.rule()),
                    steps.code(CLAIMED, nowMs, own.claimed()),
                    steps.code(LIMITED, nowMs, own.limit()))));
  }

  /** A key's statements mostly go through the rules in order. */
  private int rule(Field field, int lane, int given) {
    int context =
        2 * (field.ordinal() * LANE_CONTEXTS + contextOf(lane))
            + (lastRule == Statement.ALL_RULES ? 0 : 1);
    lastRule = (int) rules.near(context, lastRule, given);
    return lastRule;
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
