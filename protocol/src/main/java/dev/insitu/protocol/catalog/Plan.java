package dev.insitu.protocol.catalog;

/** How sites decide what to tell the coordinators. Every plan gives the same alerts. */
public enum Plan {
  /** Allowances, claims and pulls, mixed according to their measured cost. */
  ADAPTIVE,
  /**
   * An equal share of the threshold for each site, and a pull from all on a violation.
   *
   * <p>At four sites its median alert took 354 ms against 652 ms, but only nine were timed in each
   * run, and the bytes were the same. It is not the default because each share shrinks and each
   * pull widens as sites are added: its records cost 44 bytes per 1,000 events at 4 sites, and
   * 1,866 at 400. Choose it as a baseline, or for a handful of sites. See journal/baseline.md and
   * journal/who-holds-the-slack.md.
   */
  EVEN,
  /**
   * Every relevant event is sent.
   *
   * <p>It needs no pulls, but no gain from that was measured: at four sites its slowest alert took
   * 823 ms against 796 ms. It is not the default because it sent 3,956 bytes on the sites' links
   * for 1,000 events, against 78. Choose it to measure what filtering saves. See
   * journal/comparison.md.
   */
  CENTRAL
}
