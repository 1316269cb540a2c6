package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.OverviewAnswer;
import dev.insitu.protocol.message.Message.OverviewQuery;
import dev.insitu.protocol.message.Message.Vitals;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.protocol.message.Overview;
import dev.insitu.protocol.proto.NodeBuild;

/** Codes what people are shown of the sites. Each number is coded against its last value. */
final class OverviewModel {
  private static final Overview.Site BLANK_SITE = new Overview.Site("", false, 0, Vitals.NONE);
  private static final Overview.Sample BLANK_SAMPLE = new Overview.Sample(0, 0, 0, 0);
  private static final Overview.RuleCost BLANK_COST = new Overview.RuleCost("", 0, 0);
  private static final Overview.CostlyKey BLANK_KEY = new Overview.CostlyKey("", "", 0, 0, "");

  private enum Field {
    ID,
    TIME,
    LAG,
    EVENTS,
    BYTES,
    CENTRAL_BYTES,
    CLOCK_OFFSET,
    WORK,
    KEYS,
    STATE
  }

  private final long[] last = new long[Field.values().length];
  private final NumberModel numbers;
  private final NumberModel counts;
  private final FlagModel flags;
  private final Lazy<TextModel> names;
  private final Lazy<ProtoModel> protos;

  OverviewModel(Coder coder) {
    this.numbers = new NumberModel(coder, last.length);
    this.counts = new NumberModel(coder, 1);
    this.flags = new FlagModel(coder, 2);
    this.protos = new Lazy<>(() -> new ProtoModel(coder));
    this.names = new Lazy<>(() -> new TextModel(coder, 1));
  }

  Message code(Message.ForPeople given) {
    if (given instanceof Vitals vitals) {
      return vitals(vitals);
    } else if (given instanceof OverviewQuery query) {
      return new OverviewQuery(
          number(Field.ID, query.id()),
          number(Field.TIME, query.sinceMs()),
          flags.code(1, query.costs()));
    } else if (given instanceof Message.HealthQuery query) {
      return new Message.HealthQuery(
          number(Field.ID, query.id()), text(query.asker()), text(query.node()));
    } else if (given instanceof Message.HealthAnswer answer) {
      return new Message.HealthAnswer(
          number(Field.ID, answer.id()), text(answer.asker()), status(answer.status()));
    }
    OverviewAnswer answer = (OverviewAnswer) given;
    return new OverviewAnswer(
        number(Field.ID, answer.id()),
        new Overview(
            counts.list(0, answer.part().sites(), BLANK_SITE, this::site),
            counts.list(0, answer.part().traffic(), BLANK_SAMPLE, this::sample),
            new Overview.Costs(
                counts.list(0, answer.part().costs().rules(), BLANK_COST, this::cost),
                counts.list(0, answer.part().costs().keys(), BLANK_KEY, this::key))));
  }

  private NodeStatus status(NodeStatus given) {
    String node = text(given.node());
    long state = number(Field.STATE, given.state().ordinal());
    WireException.require(state >= 0 && state < NodeStatus.State.values().length, "unknown state");
    return new NodeStatus(
        node,
        NodeStatus.State.values()[(int) state],
        text(given.detail()),
        text(given.note()),
        Protos.parse(NodeBuild.parser(), protos.get().code(given.build())));
  }

  private String text(String given) {
    return names.get().code(0, given);
  }

  private Vitals vitals(Vitals given) {
    return new Vitals(
        number(Field.EVENTS, given.eventsPerMinute()),
        number(Field.BYTES, given.bytesPerMinute()),
        number(Field.CENTRAL_BYTES, given.centralBytesPerMinute()),
        number(Field.CLOCK_OFFSET, given.clockOffsetMs()));
  }

  private Overview.Site site(Overview.Site given) {
    return new Overview.Site(
        text(given.name()),
        flags.code(0, given.reachable()),
        number(Field.LAG, given.lagMs()),
        vitals(given.vitals()));
  }

  private Overview.Sample sample(Overview.Sample given) {
    return new Overview.Sample(
        number(Field.TIME, given.timeMs()),
        number(Field.EVENTS, given.eventsPerMinute()),
        number(Field.BYTES, given.bytesPerMinute()),
        number(Field.CENTRAL_BYTES, given.centralBytesPerMinute()));
  }

  private Overview.RuleCost cost(Overview.RuleCost given) {
    return new Overview.RuleCost(
        text(given.rule()),
        number(Field.WORK, given.workMs()),
        number(Field.KEYS, given.backgroundKeys()));
  }

  private Overview.CostlyKey key(Overview.CostlyKey given) {
    return new Overview.CostlyKey(
        text(given.rule()),
        text(given.key()),
        number(Field.EVENTS, given.events()),
        number(Field.TIME, given.sinceMs()),
        text(given.coordinator()));
  }

  private long number(Field field, long given) {
    int index = field.ordinal();
    last[index] = numbers.near(index, last[index], given);
    return last[index];
  }
}
