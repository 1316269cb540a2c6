package dev.insitu.coordinator.publish;

import dev.insitu.protocol.clock.Time;

/**
 * What a verdict took for granted. The log refuses it if that has not come true.
 *
 * @param readPosition how far its owner had read the sites' events in the log. That of a revision
 *     is the offset of the record that it replaces.
 * @param followsMs the end of a proposed alert that it counts on to stand for earlier hits
 */
public record Premises(long readPosition, long followsMs) {
  /** In place of an end, for a verdict that counts on no proposed alert. */
  public static final long ALONE = Time.MIN_TIME;
}
