package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Seat;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.FlagModel;
import dev.insitu.protocol.codec.coding.NumberModel;
import dev.insitu.protocol.codec.coding.TextModel;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.Message;
import java.util.List;

/** Codes heartbeats. A member's status that has not changed takes a fraction of a bit. */
final class HeartbeatModel {
  private static final MemberStatus BLANK = MemberStatus.blank("");

  private enum Field {
    SEAT,
    EPOCH,
    ACTIVE_LOCATION,
    SLACK,

    HEARD_BEAT,
    TICK,
    STANDBY_TURN,
    STANDBY_LOCATION,
    SHARDS,
    BEHIND
  }

  private enum Flag {
    UNCHANGED,
    SAME_NODE,
    DRAINING,
    DEGRADED,
    HEARS_ACTIVE,
    FIT,
    COMMITS,
    SAME_SITES,
    CURRENT,
    ASKS_HANDOVER
  }

  private final NumberModel numbers;
  private final NumberModel counts;
  private final boolean hasStandby;
  private final FlagModel flags;
  private final Lazy<TextModel> names;

  /** Each status is coded against the one that had its position in the last heartbeat. */
  private List<MemberStatus> last = List.of();

  private int position;
  private long tick = Message.Heartbeat.UNTIMED;

  HeartbeatModel(Coder coder) {
    this.numbers = new NumberModel(coder, Field.values().length);
    this.hasStandby = coder.format() >= FeatureLevel.V15.linkFormat();
    this.counts = new NumberModel(coder, 2);
    this.flags = new FlagModel(coder, Flag.values().length);
    this.names = new Lazy<>(() -> new TextModel(coder, 1));
  }

  Message.Heartbeat code(Message.Heartbeat given) {
    position = 0;
    last = counts.list(0, given.members(), BLANK, this::status);
    tick = number(Field.TICK, tick, given.tick());
    return new Message.Heartbeat(last, tick);
  }

  private MemberStatus status(MemberStatus given) {
    MemberStatus before = position < last.size() ? last.get(position) : BLANK;
    position++;
    if (flag(Flag.UNCHANGED, given.equals(before))) {
      return before;
    }
    return new MemberStatus(
        flag(Flag.SAME_NODE, given.node().equals(before.node()))
            ? before.node()
            : name(given.node()),
        new Seat(
            (int) number(Field.SEAT, before.seat().number(), given.seat().number()),
            flag(Flag.DRAINING, given.seat().draining())),
        flag(Flag.DEGRADED, given.degraded()),
        number(Field.EPOCH, before.epoch(), given.epoch()),
        (int) number(Field.ACTIVE_LOCATION, before.activeLocation(), given.activeLocation()),
        flag(Flag.HEARS_ACTIVE, given.hearsActive()),
        flag(Flag.FIT, given.fit()),
        number(Field.SLACK, before.slackMs(), given.slackMs()),
        sites(before.silent(), given.silent()),
        ingress(before.ingress(), given.ingress()),
        sites(before.answering(), given.answering()),
        flag(Flag.COMMITS, given.commits()),
        hasStandby ? standby(before.standby(), given.standby()) : MemberStatus.Standby.NOBODY,
        hasStandby ? holding(before.holding(), given.holding()) : MemberStatus.Holding.NOTHING);
  }

  private MemberStatus.Standby standby(MemberStatus.Standby before, MemberStatus.Standby given) {
    return new MemberStatus.Standby(
        (int) number(Field.STANDBY_TURN, before.turn(), given.turn()),
        (int) number(Field.STANDBY_LOCATION, before.location(), given.location()));
  }

  private MemberStatus.Holding holding(MemberStatus.Holding before, MemberStatus.Holding given) {
    return new MemberStatus.Holding(
        number(Field.SHARDS, before.shards(), given.shards()),
        number(Field.BEHIND, before.behindMs(), given.behindMs()),
        flag(Flag.CURRENT, given.isCurrent()),
        flag(Flag.ASKS_HANDOVER, given.asksHandover()));
  }

  private MemberStatus.Ingress ingress(MemberStatus.Ingress before, MemberStatus.Ingress given) {
    return new MemberStatus.Ingress(
        number(Field.HEARD_BEAT, before.heardBeat(), given.heardBeat()),
        sites(before.overdue(), given.overdue()),
        sites(before.unreachable(), given.unreachable()),
        sites(before.unheard(), given.unheard()));
  }

  private List<String> sites(List<String> before, List<String> given) {
    return flag(Flag.SAME_SITES, given.equals(before))
        ? before
        : counts.list(1, given, "", this::name);
  }

  private String name(String given) {
    return names.get().code(0, given);
  }

  private boolean flag(Flag flag, boolean given) {
    return flags.code(flag.ordinal(), given);
  }

  private long number(Field field, long before, long given) {
    return numbers.near(field.ordinal(), before, given);
  }
}
