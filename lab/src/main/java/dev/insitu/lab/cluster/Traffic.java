package dev.insitu.lab.cluster;

import java.util.List;

/**
 * What has crossed between places, as counted outside the nodes. A place is a site, or a location
 * of coordinators.
 *
 * @param elapsedMs for how long it was counted
 * @param busiestLink the place and direction that had the fullest second, such as "s3 out"
 * @param peakSecondBytes what that link carried in that second, headers included
 */
public record Traffic(long elapsedMs, List<Flow> flows, String busiestLink, long peakSecondBytes) {

  public enum Kind {
    LINK,
    REPLICATION
  }

  /**
   * One kind of traffic, in one direction between two places.
   *
   * @param payloadBytes all that TCP carried, TLS included; exact
   * @param segments TCP segments with a payload; estimated
   * @param headerBytes the IP and TCP headers of those segments, and of those that only open,
   *     acknowledge or close; estimated
   */
  public record Flow(
      String from,
      String to,
      Kind kind,
      long payloadBytes,
      long segments,
      long headerBytes,
      long peakSecondBytes) {

    public long wireBytes() {
      return payloadBytes + headerBytes;
    }
  }

  public long wireBytes() {
    return flows.stream().mapToLong(Flow::wireBytes).sum();
  }
}
