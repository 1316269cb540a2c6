package dev.insitu.coordinator.work;

/** What an {@code Obligation} waits for. */
public enum Blocker {
  /** A worker. */
  TURN,
  /** The heard sites' reports of a beat. */
  BEAT,
  /** The watermark of a rule that some heard site is behind with, or has yet to open. */
  BACKLOG,
  /** The verdicts of the version that its rule has replaced. */
  VERSION,
  /** The answers to a pull or a fetch. */
  ANSWER,
  /** The lookup of a key with news, after a takeover. */
  LOOKUP,
  /** The lookup of a key that a replay has named, and that the last owner may have decided. */
  REPLAY,
  /** The lookup of a key whose pending windows the log has already. */
  RELISTING,
  /** The key's own cost: an evaluation in the background, or a flood of events. */
  COSTLY_KEY,
  /** The alert log's answer to an alert. */
  COMMIT,
  /** The return of an unheard site. */
  SITE,
  /** The activation of a rule that is preparing, or its first watermark. */
  ACTIVATION
}
