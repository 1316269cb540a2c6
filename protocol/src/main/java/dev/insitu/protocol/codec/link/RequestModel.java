package dev.insitu.protocol.codec.link;

import static dev.insitu.protocol.codec.WireException.require;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.SteadyModel;
import dev.insitu.protocol.codec.coding.SymbolModel;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Request.Pull;
import dev.insitu.protocol.message.Request.Rest;
import dev.insitu.protocol.message.Request.Shrink;
import dev.insitu.protocol.message.Request.Tally;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Codes what a coordinator asks. Requests carry no clock, so a span starts near the last one. */
final class RequestModel extends BatchModel<Request> {
  private static final List<Request> KEYED =
      List.of(
          new Pull(0, "", 0, 0, 0, 0, 0),
          new Shrink(0, "", 0),
          new Rest(0, "", 0, 0, 0),
          new Request.Fetch(0, "", 0, 0, false),
          new Request.Exhibit(0, "", 0, 0));
  private static final List<Request> UNKEYED =
      List.of(new Tally(0, 0, 0), new Request.Pause(0, 0, false));

  private static final int PULL = 0;
  private static final int SHRINK = 1;
  private static final int REST = 2;
  private static final int FETCH = 3;
  private static final int TALLY = 4;
  private static final int CONTEXTS = 5;

  private final List<Request.OfKey> unanswered;
  private final FlagModel remembers;
  private final TimeModel starts;
  private final TimeModel ends;
  private final SymbolModel levels;
  private final SteadyModel quotas;
  private final NumberModel tallies;
  private final NumberModel rules;
  private final FlagModel urgency;

  /** Null before link format 25. */
  private final @Nullable Lazy<PullModel> pulls;

  private long lastStartMs;

  RequestModel(Coder coder, RecordMeter meter, List<Request.OfKey> unanswered) {
    super(coder, meter, KEYED, UNKEYED);
    this.unanswered = unanswered;
    this.pulls =
        coder.format() >= FeatureLevel.V17.linkFormat()
            ? new Lazy<>(() -> new PullModel(coder))
            : null;
    this.remembers = new FlagModel(coder, 1);
    this.starts = new TimeModel(coder, CONTEXTS, true);
    this.ends = new TimeModel(coder, CONTEXTS * LANE_CONTEXTS, true);
    this.levels = new SymbolModel(coder, StepsModel.LEVEL_BITS, CONTEXTS);
    this.rules = new NumberModel(coder, 2 * CONTEXTS * LANE_CONTEXTS);
    this.quotas = new SteadyModel(coder, 1);
    this.urgency = new FlagModel(coder, 2);
    this.tallies = new NumberModel(coder, 1);
  }

  /** The sender's list is never the shorter one, so it decides whether there is room. */
  @Override
  void end(List<Request> coded) {
    List<Request.OfKey> answerable =
        coded.stream()
            .filter(request -> request instanceof Pull || request instanceof Shrink)
            .map(Request.OfKey.class::cast)
            .toList();
    boolean fits = unanswered.size() + answerable.size() <= LinkContext.CAPACITY;
    if (!answerable.isEmpty() && remembers.code(0, fits)) {
      require(fits, "too many requests are unanswered");
      unanswered.addAll(answerable);
    }
  }

  @Override
  int laneOf(Request request) {
    return request.lane();
  }

  @Override
  @Nullable String keyOf(Request request) {
    return request instanceof Request.OfKey ofKey ? ofKey.key() : null;
  }

  @Override
  Request codeFields(int lane, String key, @Nullable Request before, Request given) {
    if (given instanceof Pull pull) {
      int rule = rule(PULL, lane, before instanceof Pull last ? last.rule() : -1, pull.rule());
      return pulls != null
          ? pulls.get().code(lane, key, rule, pull)
          : new Pull(
              lane,
              key,
              rule,
              start(PULL, pull.fromMs()),
              end(PULL, lane, pull.untilMs()),
              levels.code(PULL, pull.level()),
              (int) quotas.code(0, pull.quota()));
    } else if (given instanceof Shrink shrink) {
      return new Shrink(lane, key, levels.code(SHRINK, shrink.level()));
    } else if (given instanceof Request.Fetch fetch) {
      return new Request.Fetch(
          lane,
          key,
          start(FETCH, fetch.fromMs()),
          end(FETCH, lane, fetch.untilMs()),
          urgency.code(0, fetch.urgent()));
    } else if (given instanceof Rest rest) {
      return new Rest(
          lane,
          key,
          rule(REST, lane, -1, rest.rule()),
          start(REST, rest.fromMs()),
          end(REST, lane, rest.untilMs()));
    } else if (given instanceof Request.Exhibit exhibit) {
      return new Request.Exhibit(
          lane, key, rule(REST, lane, -1, exhibit.rule()), start(REST, exhibit.timeMs()));
    } else if (given instanceof Request.Pause pause) {
      return new Request.Pause(
          lane, rule(TALLY, lane, -1, pause.rule()), urgency.code(1, pause.onlyIfLagging()));
    }
    Tally tally = (Tally) given;
    return new Tally(
        lane, rule(TALLY, lane, -1, tally.rule()), (int) tallies.code(0, tally.pulls()));
  }

  /** The pulls of one key go through the rules in order. */
  private int rule(int kind, int lane, int before, int given) {
    return (int)
        rules.near(
            2 * (kind * LANE_CONTEXTS + contextOf(lane)) + (before < 0 ? 0 : 1),
            Math.max(0, before),
            given);
  }

  private long start(int context, long givenMs) {
    long fromMs = starts.code(context, lastStartMs, givenMs);
    lastStartMs = TimeModel.finiteOr(fromMs, lastStartMs);
    return fromMs;
  }

  private long end(int context, int lane, long givenMs) {
    return ends.code(context * LANE_CONTEXTS + contextOf(lane), lastStartMs, givenMs);
  }
}
