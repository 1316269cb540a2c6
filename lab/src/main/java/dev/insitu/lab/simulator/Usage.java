package dev.insitu.lab.simulator;

import java.util.List;

/** What crossed between sites in one simulated minute. */
public final class Usage {
  public long events;
  public long records;
  public long recordBytes;
  public long frames;
  public long upkeepBytes;

  /** The part of all bytes that went from one coordinator to another. */
  public long coordinatorBytes;

  public static Usage sum(List<Usage> minutes) {
    Usage sum = new Usage();
    for (Usage minute : minutes) {
      sum.events += minute.events;
      sum.records += minute.records;
      sum.recordBytes += minute.recordBytes;
      sum.frames += minute.frames;
      sum.upkeepBytes += minute.upkeepBytes;
      sum.coordinatorBytes += minute.coordinatorBytes;
    }
    return sum;
  }
}
