package dev.insitu.lab.simulator;

import java.util.ArrayList;
import java.util.List;

/** Counts the traffic between locations, by the minute. All before time 0 counts in the first. */
final class Meter {
  private static final int TLS_RECORD_BYTES = 22;
  private static final int TLS_RECORD_PAYLOAD = 16_384;
  private static final int TCP_IP_BYTES = 52;
  private static final int SEGMENT_PAYLOAD = 1448;

  private final Timeline timeline;
  private final List<Usage> minutes = new ArrayList<>();

  Meter(Timeline timeline) {
    this.timeline = timeline;
  }

  List<Usage> minutes() {
    return minutes;
  }

  Usage now() {
    int minute = (int) Math.max(0, timeline.nowMs() / 60_000);
    while (minutes.size() <= minute) {
      minutes.add(new Usage());
    }
    return minutes.get(minute);
  }

  /**
   * The wire size of a payload: TLS records, segments, and a bare acknowledgement for every two.
   */
  static int wireBytes(int payloadBytes) {
    int sealed = payloadBytes + TLS_RECORD_BYTES * (1 + payloadBytes / TLS_RECORD_PAYLOAD);
    int segments = (sealed + SEGMENT_PAYLOAD - 1) / SEGMENT_PAYLOAD;
    return sealed + TCP_IP_BYTES * (segments + (segments + 1) / 2);
  }

  void count(int frames, long wireBytes, int records, int recordBytes, boolean amongCoordinators) {
    Usage usage = now();
    usage.frames += frames;
    usage.records += records;
    usage.recordBytes += recordBytes;
    usage.upkeepBytes += wireBytes - recordBytes;
    usage.coordinatorBytes += amongCoordinators ? wireBytes : 0;
  }
}
