package dev.insitu.lab.cluster.shaper;

import dev.insitu.transport.Datagrams;
import java.util.concurrent.TimeUnit;

/**
 * Counts what passes one way.
 *
 * <p>Loopback has neither the packet size nor the acknowledgements of a real path, so those are
 * modeled: IPv4 and TCP with timestamps, 1,500 bytes a packet, and one bare acknowledgement for
 * every two segments of a burst or for a lone one. That errs high where a reply would have carried
 * the acknowledgement, and low where two sends were read as one or a real path would lose packets.
 */
final class Meter {
  static final int SEGMENT_PAYLOAD_BYTES = 1448;
  static final int HEADER_BYTES = 52;

  private long payloadBytes;
  private long segments;
  private long headerBytes;
  private long second;
  private long secondBytes;
  private long peakSecondBytes;

  static int segmentsFor(int payloadBytes) {
    return (payloadBytes + SEGMENT_PAYLOAD_BYTES - 1) / SEGMENT_PAYLOAD_BYTES;
  }

  void count(int payload, int bareSegments) {
    add(payload, (segmentsFor(payload) + bareSegments) * HEADER_BYTES);
  }

  void countDatagram(int payload) {
    add(payload, Datagrams.HEADER_BYTES);
  }

  private void add(int payload, int headers) {
    long now = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    if (now != second) {
      second = now;
      secondBytes = 0;
    }

    payloadBytes += payload;
    segments += segmentsFor(payload);
    headerBytes += headers;
    secondBytes += payload + headers;
    peakSecondBytes = Math.max(peakSecondBytes, secondBytes);
  }

  void reset() {
    payloadBytes = 0;
    segments = 0;
    headerBytes = 0;
    secondBytes = 0;
    peakSecondBytes = 0;
  }

  long payloadBytes() {
    return payloadBytes;
  }

  long segments() {
    return segments;
  }

  long headerBytes() {
    return headerBytes;
  }

  long peakSecondBytes() {
    return peakSecondBytes;
  }
}
