package dev.insitu.protocol.codec.link;

import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import java.util.List;

/** Measures the part of a message that concerns keys and events. All the rest is upkeep. */
final class RecordMeter {
  private final RecordObserver observer;
  private int records;
  private double bits;

  RecordMeter(RecordObserver observer) {
    this.observer = observer;
  }

  void itemize(Object record, int lane, double itsBits) {
    observer.encoded(record, lane, ruleOf(record), itsBits / Byte.SIZE);
  }

  /** Adds a run of claims for all rules of one lane, and the bits that it took. */
  void addRun(int lane, List<Statement> run, double itsBits) {
    add(run.size(), itsBits);
    observer.encodedAlike(run, lane, Statement.ALL_RULES, itsBits / Byte.SIZE);
  }

  private static int ruleOf(Object record) {
    if (record instanceof RecentPushes.Repeat repeat) {
      return repeat.push().cause();
    } else if (record instanceof Statement.Push push) {
      return push.cause();
    } else if (record instanceof Statement.Claim claim) {
      return claim.rule();
    } else if (record instanceof Statement.Limit limit) {
      return limit.rule();
    } else if (record instanceof Statement.Lift lift) {
      return lift.rule();
    } else if (record instanceof Request.Pull pull) {
      return pull.rule();
    } else if (record instanceof Request.Exhibit exhibit) {
      return exhibit.rule();
    }
    return record instanceof Request.Rest rest ? rest.rule() : Statement.ALL_RULES;
  }

  void reset() {
    records = 0;
    bits = 0;
  }

  /** Adds records and the bits that they took. With no record, the bits are upkeep. */
  void add(int moreRecords, double theirBits) {
    if (moreRecords > 0) {
      records += moreRecords;
      bits += theirBits;
    }
  }

  /** Adds bits that belong to records which have been counted. */
  void extend(double moreBits) {
    bits += moreBits;
  }

  int records() {
    return records;
  }

  int bytes() {
    return (int) Math.ceil(bits / Byte.SIZE);
  }
}
