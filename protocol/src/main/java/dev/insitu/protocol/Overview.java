package dev.insitu.protocol;

import java.util.List;

/** What people are shown of the sites. No verdict depends on any of it. */
public record Overview(List<Site> sites, List<Sample> traffic) {
  public static final long UNKNOWN = -1;

  /**
   * One site, as its gateway knows it.
   *
   * @param lagMs the age of the last instant that it has reported on, or {@link #UNKNOWN}
   */
  public record Site(String name, boolean reachable, long lagMs, Message.Vitals vitals) {}

  /** The rates of the reachable sites, added up at one instant. */
  public record Sample(
      long timeMs, long eventsPerMinute, long bytesPerMinute, long centralBytesPerMinute) {
    public Sample plus(Sample other) {
      return new Sample(
          timeMs,
          eventsPerMinute + other.eventsPerMinute,
          bytesPerMinute + other.bytesPerMinute,
          centralBytesPerMinute + other.centralBytesPerMinute);
    }
  }
}
