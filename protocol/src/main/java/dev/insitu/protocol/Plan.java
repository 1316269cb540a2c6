package dev.insitu.protocol;

/** How sites decide what to tell the coordinators. Every plan gives the same alerts. */
public enum Plan {
  /** Allowances, claims and pulls, mixed according to their measured cost. */
  ADAPTIVE,
  /** An equal share of the threshold for each site, and a pull from all on a violation. */
  EVEN,
  /** Every relevant event is sent. */
  CENTRAL
}
