package dev.insitu.coordinator.ingress;

import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Shards;
import dev.insitu.protocol.Time;
import java.util.ArrayDeque;

/** An owner's place in one site's reports. Only the {@link ReportReceiver} changes it. */
final class SiteStream {
  final SiteId site;

  /** Messages that wait for the alert log to reach their catalog. */
  final ArrayDeque<Message> early = new ArrayDeque<>();

  final SiteRecovery missed = new SiteRecovery(Message.Recover.Scope.MISSED);
  final SiteRecovery allKeys = new SiteRecovery(Message.Recover.Scope.ALL);

  /** The next report wanted. */
  long cursor = Message.Subscribe.LATEST;

  long closedBeat = Message.Recover.EVERYTHING;
  boolean heard = true;
  long changedMs = Time.MIN_TIME;
  long reconnectedMs = Time.MIN_TIME;
  long busyMs = Time.MIN_TIME;

  /** Whether answers may be among what was missed. A restatement does not stand in for them. */
  boolean missedAnswers;

  /** The shards that came with only a directory, whose recent events are yet to be asked for. */
  long withoutRecent;

  SiteStream(SiteId site) {
    this.site = site;
  }

  /**
   * Whether this coordinator has all that the site has said of its shards, up to the closed beat.
   */
  boolean isComplete() {
    return cursor != Message.Subscribe.LATEST && missed.shards() == Shards.NONE;
  }

  /** Every report that closed an earlier beat has been taken in for every shard. */
  long completeBeat() {
    return missed.shards() == Shards.NONE ? closedBeat : missed.from();
  }

  SitePosition position() {
    return new SitePosition(heard, closedBeat, missed.shards(), changedMs, reconnectedMs, busyMs);
  }
}
