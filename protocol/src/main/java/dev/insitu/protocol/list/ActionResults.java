package dev.insitu.protocol.list;

import dev.insitu.protocol.proto.ActionOutcome;
import java.util.Locale;
import java.util.Optional;

/** What the results of an action mean. */
public final class ActionResults {
  private ActionResults() {}

  /** Whether the list has the entry. */
  public static boolean hasActed(ActionOutcome outcome) {
    return whyNot(outcome).isEmpty();
  }

  /** Whether it has not acted although the rule's author would have wanted it to. */
  public static boolean wasHindered(ActionOutcome outcome) {
    return !hasActed(outcome)
        && outcome.getResult() != ActionOutcome.Result.REMOVED
        && outcome.getResult() != ActionOutcome.Result.WITHDRAWN;
  }

  /**
   * As records spell it. Clients know a fixed set of words. To remove a rule's action is a person's
   * decision like that to remove an entry, and only the reason tells the two apart.
   */
  public static String word(ActionOutcome.Result result) {
    return result == ActionOutcome.Result.WITHDRAWN
        ? word(ActionOutcome.Result.REMOVED)
        : result.name().toLowerCase(Locale.ROOT);
  }

  public static Optional<String> whyNot(ActionOutcome outcome) {
    return Optional.ofNullable(
        switch (outcome.getResult()) {
          case ADDED, EXTENDED, PRESENT -> null;
          case LIMIT -> "the rule has reached its limit of new entries in an hour";
          case LIST_UNAVAILABLE -> "the list takes no edits until its lost changes are back";
          case LIST_FULL -> "the list is full, or the cluster has no room for another list";
          case INVALID_KEY -> "the key is no valid entry of a list";
          case REMOVED -> "a person has removed the entry since the window ended";
          case RESTORED -> "the window ended before a restore, which may have lost a removal";
          case WITHDRAWN -> "the rule has been deleted, or no longer adds to this list";
          case UNRECOGNIZED -> "its reason is known only to a later build";
        });
  }
}
