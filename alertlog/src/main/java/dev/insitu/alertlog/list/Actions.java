package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.list.ListOrder.endOf;

import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.alertlog.handlers.AlertHandler;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.list.ActionResults;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.protocol.proto.ActionOutcome.Result;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.Claim;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.NotActed;
import dev.insitu.rules.Action;
import dev.insitu.rules.ListEntries;

/**
 * Carries out a rule's THEN. The entry, its audit record and the alert are one write, and follow
 * from the log alone, so no failure parts them and no coordinator has anything to send.
 */
public final class Actions implements AlertHandler.Actor {
  /** What the log may have lost. */
  public interface Losses {
    /** Up to this instant, it may lack a person's removal. */
    long unknownUntilMs();

    /** Whether it has yet to learn from the sites what it lacks. */
    boolean isRecovering(long nowMs);
  }

  private final ListHandler lists;
  private final Losses losses;
  private final ActionTallies tallies;

  public Actions(KeyValueStore store, StateMaps maps, ListHandler lists, Losses losses) {
    this.lists = lists;
    this.losses = losses;
    tallies = new ActionTallies(store, maps);
  }

  public ActionTallies tallies() {
    return tallies;
  }

  @Override
  public ActionOutcome act(Batch batch, long offset, Command.Alert alert, Action action) {
    ActionOutcome outcome = attempt(batch, alert, action).setList(action.list()).build();
    if (ActionResults.hasActed(outcome)) {
      AuditTrail.add(
          batch,
          AuditRecord.newBuilder()
              .setAtMs(alert.raisedAtMs())
              .setSerial(offset)
              .setUser("rule:" + alert.rule())
              .setKind("list")
              .setName(action.list())
              .setAction("add")
              .setDetail(alert.key())
              .build());
    } else {
      tallies.noteNotActed(
          batch,
          alert.rule(),
          NotActed.newBuilder()
              .setAtMs(alert.raisedAtMs())
              .setKey(shortened(alert.key()))
              .setOutcome(outcome)
              .build());
    }
    return outcome;
  }

  private ActionOutcome.Builder attempt(Batch batch, Command.Alert alert, Action action) {
    String list = action.list();
    long nowMs = alert.raisedAtMs();
    ListHead head = lists.head(list);
    if (lists.keepsOrder() && !lists.addsTo(alert.rule(), list)) {
      return outcome(Result.WITHDRAWN);
    } else if (ListEntries.refusal(alert.key()).isPresent()) {
      return outcome(Result.INVALID_KEY);
    } else if (alert.endMs() < losses.unknownUntilMs()) {
      return outcome(Result.RESTORED);
    } else if (losses.isRecovering(nowMs) || !lists.holdersOfLostChanges(head).isEmpty()) {
      return outcome(Result.LIST_UNAVAILABLE);
    }
    ListEntry old = lists.rows(list).find(head, alert.key()).orElse(null);
    long removedMs = lists.pasts().removedMs(head, alert.key(), old != null);
    boolean isNew = old == null || endOf(old) <= nowMs;
    if (alert.endMs() < removedMs
        || lists.leftOut(list).wasRemovedAfter(head, alert.key(), alert.endMs())) {
      return outcome(Result.REMOVED);
    } else if (!lists.hasRoomFor(list)
        || (old == null && head.getSize() >= ListHandler.MOST_ENTRIES)) {
      return outcome(Result.LIST_FULL);
    } else if (isNew && tallies.isAtLimit(alert.rule(), action.mostPerHour(), nowMs)) {
      return outcome(Result.LIMIT);
    } else if (isNew) {
      tallies.noteAdded(batch, alert.rule(), nowMs);
    }
    Claim claim = claimOf(alert, action);
    boolean stays = old != null && endOf(old) >= endOf(claim);
    ListEntry entry = old != null && stays ? old : ListOrder.entryOf(alert.key(), claim);
    // Without a claim, one from before a loss is written anew: the sites may bring its removal
    // back.
    if (!stays
        || (!lists.keepsOrder() && entry.getVersion().getChangedMs() < losses.unknownUntilMs())) {
      lists.addLater(batch, list, entry, old != null, nowMs);
    }
    long version = lists.head(list).getVersion().getNumber();
    if (lists.keepsOrder()) {
      claim = claim.toBuilder().setVersion(version).setAtMs(stays ? nowMs : 0).build();
      lists.pasts().noteClaimed(batch, head, alert.key(), claim, isNew, removedMs);
      if (stays) {
        lists.noteUnversioned(batch, head.toBuilder(), nowMs);
      }
    } else {
      lists.pasts().noteAdded(batch, list, alert.key(), version, removedMs);
    }
    ActionOutcome.Builder outcome =
        outcome(isNew ? Result.ADDED : stays ? Result.PRESENT : Result.EXTENDED)
            .setListVersion(version);
    return entry.hasExpiresMs() ? outcome.setExpiresMs(entry.getExpiresMs()) : outcome;
  }

  private static Claim claimOf(Command.Alert alert, Action action) {
    Claim.Builder claim =
        Claim.newBuilder()
            .setEndMs(alert.endMs())
            .setReason("alert " + alert.id())
            .setRule(alert.rule());
    action.lifeMs().ifPresent(lifeMs -> claim.setExpiresMs(alert.raisedAtMs() + lifeMs));
    return claim.build();
  }

  private static ActionOutcome.Builder outcome(Result result) {
    return ActionOutcome.newBuilder().setResult(result);
  }

  private static String shortened(String key) {
    return key.codePointCount(0, key.length()) <= ListEntries.MOST_BYTES
        ? key
        : key.substring(0, key.offsetByCodePoints(0, ListEntries.MOST_BYTES)) + "…";
  }
}
