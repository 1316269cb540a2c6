package dev.insitu.node.http;

/**
 * What a server spends on its clients at most.
 *
 * @param bodyBytes the size of one request's body
 * @param heldBytes the size of all bodies that have not been answered yet
 * @param patienceMs how long a client may take to send its next request whole, or to take an answer
 */
public record HttpLimits(int connections, int bodyBytes, long heldBytes, long patienceMs) {
  public static final HttpLimits DEFAULT = new HttpLimits(2048, 4 << 20, 32 << 20, 60_000);
}
