package dev.insitu.protocol.wire.link;

/** Measures the part of a message that concerns keys and events. All the rest is upkeep. */
final class RecordMeter {
  private final RecordObserver observer;
  private int records;
  private double bits;

  RecordMeter(RecordObserver observer) {
    this.observer = observer;
  }

  void itemize(Object record, int lane, double itsBits) {
    observer.encoded(record, lane, RecordObserver.SHARED, itsBits / Byte.SIZE);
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
