package dev.insitu.connectors;

import java.io.IOException;
import java.util.concurrent.ExecutionException;

/**
 * Carries records between a node's log and another system. The node that leads the log does it, but
 * only to save work: a connector must stay right when several nodes run it at once.
 */
public interface Connector {
  /**
   * No wait for records is longer, so that a connector soon notices when its turn begins or ends.
   */
  long POLL_MS = 250;

  /** How long the other system may take to answer, and the longest wait before another try. */
  long TIMEOUT_MS = 10_000;

  /** How often a connector records its position at the least, or looks for new partitions. */
  long CHECKPOINT_MS = 5_000;

  /** A turn at the work. */
  interface Assignment {
    boolean lasts();

    /** Notes that so many more records have been dealt with for good. */
    void carried(int records);

    /** Notes that a record which kept failing holds up the others no longer. */
    default void passedOver() {}

    /** Notes that no record waits that is older than this instant of cluster time. */
    void reached(long timeMs);

    /** Notes that no record waits. */
    void caughtUp();

    /** Notes what the other system makes it wait for, or with an empty text that nothing does. */
    void waitsFor(String obstacle);

    /** Notes that so many more records can't be saved, and go to this topic. */
    void refused(int records, String topic);

    /** Tells the operator that records were or may be lost, in words that follow its name. */
    void warn(String loss);
  }

  /** Names it in the log and in metrics. */
  String name();

  /**
   * Finds out how far the work has come, and goes on from there. It may block. After it returns or
   * throws, it is called again.
   */
  void work(Assignment assignment) throws IOException, ExecutionException, InterruptedException;

  /** Frees what it has kept between its turns, after the last. */
  default void close() {}
}
