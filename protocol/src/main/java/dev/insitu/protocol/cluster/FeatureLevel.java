package dev.insitu.protocol.cluster;

import dev.insitu.protocol.codec.UnknownFormatException;

/**
 * The formats and features that a cluster may use. A build reads the data of every level up to its
 * newest, and works at any from {@link #LOWEST} on. It writes only what the cluster's level allows.
 * So two builds work together, and a node can go back, until an operator raises that.
 *
 * <p>The level is a part of the catalog. So it lies in the alert log and in each site's log, and it
 * reaches a site no later than anything that depends on it.
 */
public enum FeatureLevel {
  V8(8, 16, "0.1.0"),
  V9(9, 17, "0.2.0"),
  V10(10, 18, "0.3.0"),
  V11(11, 19, "0.4.0"),
  V12(12, 20, "0.5.0"),
  V13(13, 21, "0.6.0"),
  V14(14, 22, "0.7.0"),
  V15(15, 23, "0.8.0"),
  V16(16, 24, "0.9.0"),
  V17(17, 25, "0.10.0");

  /** The oldest level whose data this build opens. */
  public static final FeatureLevel OLDEST = V8;

  /** The level below which this build does not work. */
  public static final FeatureLevel LOWEST = V14;

  /** The highest level of this build, at which a new cluster starts. */
  public static final FeatureLevel NEWEST = V17;

  private final int number;
  private final int linkFormat;
  private final String firstBuild;

  FeatureLevel(int number, int linkFormat, String firstBuild) {
    this.number = number;
    this.linkFormat = linkFormat;
    this.firstBuild = firstBuild;
  }

  /** Throws an {@link UnknownFormatException} if this build lacks the level. */
  public static FeatureLevel of(long number) {
    for (FeatureLevel level : values()) {
      if (level.number == number) {
        return level;
      }
    }
    throw new UnknownFormatException("feature level " + number);
  }

  /** Also the format of the data that is written at this level. */
  public int number() {
    return number;
  }

  /** The oldest link format that can carry all that is said at this level. */
  public int linkFormat() {
    return linkFormat;
  }

  /** The version of the first build that has this level. */
  public String firstBuild() {
    return firstBuild;
  }

  /** Whether a cluster at this level may use what the other level has brought. */
  public boolean allows(FeatureLevel needed) {
    return number >= needed.number;
  }

  public FeatureLevel max(FeatureLevel other) {
    return allows(other) ? this : other;
  }
}
