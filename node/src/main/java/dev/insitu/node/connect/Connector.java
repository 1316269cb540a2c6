package dev.insitu.node.connect;

import java.io.IOException;
import java.util.concurrent.ExecutionException;

/**
 * Carries records between a node's log and another system. The node that leads the log does it, but
 * only to save work: a connector must stay right when several nodes run it at once.
 */
public interface Connector {
  /** A turn at the work. */
  interface Shift {
    boolean lasts();

    /** Notes that so many more records have been dealt with for good. */
    void carried(int records);
  }

  /** Names it in the log and in metrics. */
  String name();

  /**
   * Finds out how far the work has come, and goes on from there. It may block. After it returns or
   * throws, it is called again.
   */
  void work(Shift shift) throws IOException, ExecutionException, InterruptedException;
}
