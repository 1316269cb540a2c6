package dev.insitu.api.http;

/**
 * What a server spends on its clients at most.
 *
 * @param bodyBytes the size of one request's body
 * @param heldBytes the size of all unanswered bodies, and likewise of all unsent answers
 * @param timeoutMs how long a client may take to begin a request, to send it, or to take an answer
 * @param stallMs how far a transfer may fall behind the lowest useful rate before it counts as
 *     stalled. That is the rate at which the largest body arrives within the timeout.
 */
public record HttpLimits(
    int connections, int bodyBytes, long heldBytes, long timeoutMs, long stallMs) {
  public static final HttpLimits DEFAULT = new HttpLimits(2048, 4 << 20, 32 << 20, 60_000, 1_000);
}
