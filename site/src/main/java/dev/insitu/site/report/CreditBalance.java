package dev.insitu.site.report;

import dev.insitu.protocol.message.Credits;
import java.util.ArrayDeque;

/**
 * What a feed has left of its gateway's last grant. A grant counts from the first report that the
 * gateway lacked, so one that is lost or repeated does no harm.
 */
final class CreditBalance {
  private record Sent(long next, long credits) {}

  private final ArrayDeque<Sent> sinceGrant = new ArrayDeque<>();
  private long granted = Credits.UNLIMITED;
  private long spent;

  void onGrant(long fromReport, long credits) {
    granted = credits;
    while (!sinceGrant.isEmpty() && sinceGrant.element().next() <= fromReport) {
      spent -= sinceGrant.remove().credits();
    }
  }

  /** A message has been sent that ends before this report. */
  void onSent(long next, long credits) {
    if (credits > 0 && granted != Credits.UNLIMITED) {
      sinceGrant.add(new Sent(next, credits));
      spent += credits;
    }
  }

  /** What has been sent will be sent again. */
  void onRewound() {
    sinceGrant.clear();
    spent = 0;
  }

  /** A report can't be split, so the last one may overdraw this. */
  long left() {
    return granted - spent;
  }
}
