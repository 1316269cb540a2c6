package dev.insitu.protocol.message;

/** What a coordinator asks of a site. The site answers with statements; repeats are harmless. */
public sealed interface Request {
  /** Requests that are not urgent are gathered for this long, to share a message. */
  long LINGER_MS = 10_000;

  int lane();

  sealed interface OfKey extends Request {
    String key();
  }

  /**
   * Push what it takes to stay under this level in this span: every event, for {@code
   * WeightLevel#NONE}. A site that could reach another level only by pushing most of its events
   * answers with the level that it needs instead. So does every site if the span is empty: it then
   * pushes nothing, and only cuts its claim from that instant on. Either way it answers with a
   * {@link Statement.Limit}.
   *
   * @param quota if above 0, stop after about so many events, the earliest, and limit only their
   *     span
   */
  record Pull(int lane, String key, int rule, long fromMs, long untilMs, int level, int quota)
      implements OfKey {}

  /**
   * Say again the key's terms, and its pushed events in this span, or the latest of them if they
   * are many. It is urgent if an alert or a client waits for it.
   */
  record Fetch(int lane, String key, long fromMs, long untilMs, boolean urgent) implements OfKey {}

  /**
   * The key has many claimants: release the claim, or make do with this level if that is enough.
   * With {@code WeightLevel#NONE} a crowd of sites has it: push what the allowances don't hold.
   */
  record Shrink(int lane, String key, int level) implements OfKey {}

  /** An alert stands for this span, so the limits in it may be lifted. */
  record Rest(int lane, String key, int rule, long fromMs, long untilMs) implements OfKey {}

  /** An alert would show too little, so send what was pushed for this instant again, in full. */
  record Exhibit(int lane, String key, int rule, long timeMs) implements OfKey {}

  /** So many pulls since the last tally would have reached this site, had it an allowance. */
  record Tally(int lane, int rule, int pulls) implements Request {}

  /**
   * A coordinator is overloaded, and this rule is to give way: do no work for it for a moment, and
   * then go on more slowly. It is repeated while the overload lasts.
   *
   * @param onlyIfLagging it is meant for the site's backlog, and is void if that has ended
   *     meanwhile
   */
  record Pause(int lane, int rule, boolean onlyIfLagging) implements Request {}
}
