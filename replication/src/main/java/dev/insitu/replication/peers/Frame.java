package dev.insitu.replication.peers;

/**
 * A call, or its outcome.
 *
 * @param type the ordinal of a {@link Call}, which this release may not know, or one of the two
 *     outcomes
 * @param number counts the calls that one end of a connection makes
 */
@SuppressWarnings("ArrayRecordComponent") // A body may be megabytes, and is only passed on.
public record Frame(int type, int number, byte[] body) {
  /** The number of a call that wants no answer. Builds before 0.4.0 give one all the same. */
  public static final int UNANSWERED = 0;

  public static final int ANSWER = -1;
  public static final int REFUSAL = -2;

  public boolean isCall() {
    return type >= 0;
  }
}
