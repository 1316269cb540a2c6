package dev.insitu.lab.cluster;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * What has crossed between places, as counted outside the nodes. A place is a site, or a location
 * of coordinators.
 *
 * @param elapsedMs for how long it was counted
 * @param busiestLink the place and direction that had the fullest second, such as "s3 out"
 * @param peakSecondBytes what that link carried in that second, headers included
 * @param lagMs the longest that the network's own process was kept from its work
 */
public record Traffic(
    long elapsedMs, List<Flow> flows, String busiestLink, long peakSecondBytes, long lagMs) {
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

  /** Of several parts of one network. */
  static Traffic sum(List<Traffic> parts) {
    Traffic busiest = Collections.max(parts, Comparator.comparingLong(Traffic::peakSecondBytes));
    return new Traffic(
        busiest.elapsedMs,
        parts.stream().flatMap(part -> part.flows.stream()).toList(),
        busiest.busiestLink,
        busiest.peakSecondBytes,
        parts.stream().mapToLong(Traffic::lagMs).max().orElse(0));
  }

  public long wireBytes() {
    return flows.stream().mapToLong(Flow::wireBytes).sum();
  }
}
