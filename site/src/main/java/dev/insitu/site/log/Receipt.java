package dev.insitu.site.log;

/** The site's answer to a {@link Batch}. */
public sealed interface Receipt {
  /** The batch is saved, now or by an earlier try. */
  record Saved(long firstSeq, int count, long savedAtMs, long shiftMs) implements Receipt {}

  /**
   * Another body was saved under the same idempotency key.
   *
   * @param count how many events that had. The log does not keep it, so it is 0 in an answer that
   *     has come through the log.
   */
  record KeyReused(int count) implements Receipt {
    public KeyReused() {
      this(0);
    }
  }

  /** The batch's bookmark was not where it expected: another reader has been there first. */
  record Overtaken() implements Receipt {}

  /** The batch waited so long on its way that one of its events is now over an hour old. */
  record TooOld() implements Receipt {}

  /**
   * The entry met a checkpoint or was far behind the log, and the batch was not saved. It should go
   * into a new entry.
   */
  record TryAgain() implements Receipt {}
}
