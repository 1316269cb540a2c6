package dev.insitu.site;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.DatedAhead;
import dev.insitu.protocol.proto.MessageBody;
import java.util.Optional;

/**
 * Tells the coordinators that this site is sent events which are dated ahead. If it ever loses
 * some, windows that begin after the loss may lack them too.
 */
final class DatesAhead {
  /** Nobody confirms the notice, so it is repeated for a while. */
  private static final long REPEAT_EVERY_MS = 5_000;

  private static final long REPEAT_FOR_MS = 600_000;

  private long savedAtMs = Time.MIN_TIME;
  private long toldMs = Time.MIN_TIME;

  void onSaved(long newestMs, long atMs) {
    if (newestMs > atMs + Time.CLOCKS_DIFFER_MS) {
      savedAtMs = atMs;
    }
  }

  /** The notice that the leader should send now. */
  Optional<Message> poll(long nowMs) {
    if (nowMs - savedAtMs > REPEAT_FOR_MS || Math.abs(nowMs - toldMs) < REPEAT_EVERY_MS) {
      return Optional.empty();
    }
    toldMs = nowMs;
    DatedAhead.Builder notice = DatedAhead.newBuilder().setSavedAtMs(savedAtMs);
    return Optional.of(
        new Message.Envelope(MessageBody.newBuilder().setDatedAhead(notice).build()));
  }
}
