package dev.insitu.api.routes;

import dev.insitu.api.http.ArrivalClock;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Request;
import dev.insitu.host.config.Caller;
import dev.insitu.protocol.clock.Time;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * Who asks for a change, which request it is, and when it was asked.
 *
 * @param key the same for every try of the request: its Idempotency-Key, or else a random one
 * @param firstTryMs cluster time before the client's first try, if it has sent Asked-At
 */
public record ChangeRequest(
    Caller by, String key, ArrivalClock.Arrival arrival, OptionalLong firstTryMs) {
  static ChangeRequest of(Request request) {
    return new ChangeRequest(
        request.caller(),
        request
            .header("Idempotency-Key")
            .filter(key -> !key.isEmpty())
            .orElseGet(() -> UUID.randomUUID().toString()),
        request.arrival(),
        request.header("Asked-At").stream().mapToLong(ChangeRequest::instant).findAny());
  }

  private static long instant(String header) {
    long askedMs = Request.number("Asked-At", header);
    if (Time.looksLikeEpochSeconds(askedMs)) {
      throw Problem.badRequest("Asked-At looks like epoch seconds, but must be milliseconds");
    }
    return askedMs;
  }
}
