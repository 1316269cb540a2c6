package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.api.http.ArrivalClock;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Request;
import dev.insitu.host.config.Digests;
import dev.insitu.ingest.SenderClocks;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.SenderShifts;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Works out each batch's shift from its {@code Source} and {@code Sent-At}. Each token has sources
 * of its own, since any client can claim any name. All calls come on the server's thread.
 */
final class ClockCorrections {
  private static final int MAX_SOURCE_LENGTH = 128;

  /** As a share of the time since 1970, this is about two days. */
  private static final double OTHER_UNIT_TOLERANCE = 1e-4;

  /**
   * How one batch's times are corrected.
   *
   * @param learn lets its request count for later ones. A batch that is refused must not.
   */
  record Correction(Batch.@Nullable Sender sender, long shiftMs, Runnable learn) {
    static final Correction NONE = new Correction(null, 0, () -> {});
  }

  private final SiteApi site;
  private final Map<String, SenderClocks> byToken = new HashMap<>();

  ClockCorrections(SiteApi site) {
    this.site = site;
  }

  Correction of(Request request, long nowMs) {
    Optional<String> source = request.header("Source");
    Optional<Long> sentAtMs =
        request.header("Sent-At").map(text -> Request.number("Sent-At", text));
    if (source.isEmpty() || sentAtMs.isEmpty()) {
      return Correction.NONE;
    }
    if (source.get().length() > MAX_SOURCE_LENGTH) {
      throw Problem.badRequest("Source is longer than " + MAX_SOURCE_LENGTH + " characters");
    }
    checkUnit(sentAtMs.get(), nowMs);
    return correct(request.token(), source.get(), sentAtMs.get(), request.arrival(), nowMs);
  }

  private Correction correct(
      String token, String source, long sentAtMs, ArrivalClock.Arrival arrival, long nowMs) {
    SenderClocks clocks =
        byToken.computeIfAbsent(
            token, unused -> new SenderClocks(SenderShifts.MAX_SOURCES, site::startedWithEvents));
    Batch.Sender sender = new Batch.Sender(digest(token).getInt(), digest(source).getLong());
    // Estimates are kept against the monotonic clock, so that they outlive a step of cluster time.
    long arrivedMs = arrival.monotonicMs();
    long offsetMs = nowMs - arrivedMs;
    site.lastShiftMs(sender)
        .ifPresent(lastMs -> clocks.adopt(source, lastMs - offsetMs, arrivedMs));
    boolean prompt =
        !clocks.isInBacklog(source, sentAtMs, arrivedMs, arrival.pause()) && arrival.prompt();
    Runnable learn = () -> clocks.shiftMs(source, sentAtMs, arrivedMs, prompt);
    OptionalLong shiftMs = clocks.previewShiftMs(source, sentAtMs, arrivedMs, prompt);
    if (shiftMs.isEmpty()) {
      // The retry will be held against this request, which can't lower the estimate.
      learn.run();
      throw Problem.unavailable(
          "this member can't tell yet how far the sender's clock is off, as the request may have been held up;"
              + " send it again with a new Sent-At");
    }
    return new Correction(sender, offsetMs + shiftMs.getAsLong(), learn);
  }

  private static ByteBuffer digest(String text) {
    return ByteBuffer.wrap(Digests.sha256(text.getBytes(UTF_8)));
  }

  /**
   * A clock in seconds would pass for one that is decades slow, and its times would be corrected
   * and saved, but a thousand times too close together.
   */
  private static void checkUnit(long sentAt, long nowMs) {
    for (double ratio : new double[] {1e-3, 1e3}) {
      if (Math.abs(sentAt / ratio / nowMs - 1) < OTHER_UNIT_TOLERANCE) {
        throw Problem.badRequest(
            "Sent-At looks like epoch %s; it and each time must be milliseconds"
                .formatted(ratio < 1 ? "seconds" : "microseconds"));
      }
    }
  }
}
