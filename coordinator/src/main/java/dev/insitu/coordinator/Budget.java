package dev.insitu.coordinator;

import dev.insitu.protocol.Time;
import java.util.List;

/**
 * Keeps a coordinator within its memory. Nothing that a site has said can be dropped early without
 * risking a match, so over the budget the sites that hold more than an equal share of it are told
 * to save no more. The others may still fill their shares: together they stay under twice the
 * budget, but for what was saved and not yet heard of.
 */
final class Budget {
  private static final long CHECK_EVERY_MS = 250;

  private final long budgetBytes;
  private final List<SiteView> sites;
  private final Docket docket;
  private final Uplinks uplinks;
  private long checkedMs = Time.DAWN;

  Budget(long budgetBytes, List<SiteView> sites, Docket docket, Uplinks uplinks) {
    this.budgetBytes = budgetBytes;
    this.sites = sites;
    this.docket = docket;
    this.uplinks = uplinks;
  }

  long heldBytes() {
    return sites.stream().mapToLong(this::heldBytes).sum();
  }

  void poll(long nowMs) {
    if (Math.abs(nowMs - checkedMs) < CHECK_EVERY_MS) {
      return;
    }
    checkedMs = nowMs;
    if (heldBytes() > budgetBytes) {
      sites.stream()
          .filter(site -> heldBytes(site) > budgetBytes / sites.size())
          .forEach(site -> uplinks.throttle(site, nowMs));
    }
  }

  private long heldBytes(SiteView site) {
    long bytes = 0;
    for (Judge judge : docket.judges()) {
      bytes += judge.board().heldBytes(site);
    }
    return bytes;
  }
}
