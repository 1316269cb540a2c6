package dev.insitu.coordinator.gateway;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListHeld;
import dev.insitu.protocol.proto.ListHolding;
import dev.insitu.protocol.proto.ListHoldings;
import dev.insitu.protocol.proto.ListQuestion;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.protocol.proto.NoteListsHeld;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A gateway's side of the lists. It sends its sites what they lack, and logs which versions they
 * hold.
 */
public final class ListSender {
  /** For how long the updates that a {@link SiteWindow} lets through may take up a line. */
  public static final long MOST_QUEUE_MS = 250;

  /** All pieces of large lists together. They share the links' threads with the reports. */
  private static final int BULK_BYTES_PER_MS = 8 << 10;

  private static final int BULK_BURST_BYTES = 16 * BULK_BYTES_PER_MS;

  /**
   * A site tells of its lists by itself. It is asked in case that was lost, and sooner if nothing
   * is known of a list.
   */
  private static final long ASK_EVERY_MS = 600_000;

  private static final long ASK_UNKNOWN_EVERY_MS = 2_000;

  /** How often all sites are looked at, besides when a list changes. */
  private static final long REVIEW_EVERY_MS = 250;

  /** While edits keep coming, the sites' versions are logged only so often. */
  private static final long LOG_TRICKLE_EVERY_MS = 5_000;

  /** The way to one site's leader. */
  public interface Line {
    /** A request that follows the message is given the time to wait behind it. */
    void sendPaced(Message message, long awakeMs);

    boolean isCongested();
  }

  private static final class Follower {
    final Map<String, ListTransfer> lists = new TreeMap<>();
    SiteWindow window = new SiteWindow();
    long askedMs;

    Follower(long nowMs) {
      askedMs = nowMs;
    }
  }

  private record Due(String site, ListTransfer transfer) {}

  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final Map<String, Follower> sites = new TreeMap<>();

  /** The transfers that are behind. They take turns, and a new one is first. */
  private final ArrayDeque<Due> due = new ArrayDeque<>();

  private final List<AlertProposer.Ticket> tickets = new ArrayList<>();
  private final Map<ListTransfer.Span, ListEdits> recentEdits = new HashMap<>();
  private long reviewedChanges = -1;
  private long reviewedMs = Time.MIN_TIME;
  private long polledMs = Time.MIN_TIME;
  private long loggedAllMs = Time.MIN_TIME;
  private long bulkBytes;

  public ListSender(AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  public void receive(String site, ListHoldings holdings, long nowMs) {
    Follower follower = sites.computeIfAbsent(site, unused -> new Follower(nowMs));
    if (!holdings.getAcknowledges()) {
      follower.lists.clear();
      follower.window = new SiteWindow();
      reviewedChanges = -1;
    }
    for (ListHolding holding : holdings.getListsList()) {
      if (filled().contains(holding.getList())) {
        follower
            .lists
            .computeIfAbsent(
                holding.getList(),
                unused -> new ListTransfer(alertLog.lists(), holding, follower.window, recentEdits))
            .onAcknowledged(holding, nowMs);
      }
    }
  }

  /**
   * @param lines of the sites whose gateway this coordinator is
   * @param lead whether this is the one coordinator that lets entries expire
   */
  public void poll(Map<String, ? extends Line> lines, boolean lead, long nowMs, long awakeMs) {
    if (filled().isEmpty()) {
      return;
    }
    long changes = alertLog.lists().changes();
    if (changes != reviewedChanges || Math.abs(nowMs - reviewedMs) >= REVIEW_EVERY_MS) {
      reviewedChanges = changes;
      reviewedMs = nowMs;
      recentEdits.clear();
      review(lines, nowMs, awakeMs);
      tickets.removeIf(AlertProposer.Ticket::isDone);
      if (tickets.isEmpty()) {
        logHoldings(nowMs);
        if (lead) {
          expireEntries(nowMs);
        }
      }
    }
    bulkBytes =
        Math.min(
            BULK_BURST_BYTES,
            bulkBytes + Math.min(1_000, Math.abs(nowMs - polledMs)) * BULK_BYTES_PER_MS);
    polledMs = nowMs;
    for (boolean sent = true; sent; ) {
      sent = sendOneEach(lines, nowMs, awakeMs);
    }
  }

  /** A transfer that has sent goes to the back, so that all get the same share of the bulk. */
  private boolean sendOneEach(Map<String, ? extends Line> lines, long nowMs, long awakeMs) {
    List<Due> served = new ArrayList<>();
    for (Iterator<Due> each = due.iterator(); each.hasNext(); ) {
      Due next = each.next();
      Line line = lines.get(next.site());
      ListUpdate update =
          line == null ? null : next.transfer().next(bulkBytes > 0 && !line.isCongested(), nowMs);
      if (line != null && update != null) {
        bulkBytes -=
            update.getPiece().getChanges().size() + update.getExpiries().getSerializedSize();
        line.sendPaced(
            new Message.Envelope(MessageBody.newBuilder().setListUpdate(update).build()), awakeMs);
        each.remove();
        served.add(next);
      }
    }
    return due.addAll(served);
  }

  private void review(Map<String, ? extends Line> lines, long nowMs, long awakeMs) {
    sites.keySet().retainAll(lines.keySet());
    Set<Due> behind = new LinkedHashSet<>();
    lines.forEach(
        (site, line) -> {
          Follower follower = sites.computeIfAbsent(site, unused -> new Follower(nowMs));
          if (Math.abs(nowMs - follower.askedMs)
              >= (follower.lists.size() < filled().size() ? ASK_UNKNOWN_EVERY_MS : ASK_EVERY_MS)) {
            follower.askedMs = nowMs;
            line.sendPaced(
                new Message.Envelope(
                    MessageBody.newBuilder()
                        .setListQuestion(ListQuestion.getDefaultInstance())
                        .build()),
                awakeMs);
          }
          follower.lists.values().stream()
              .filter(ListTransfer::hasWork)
              .forEach(transfer -> behind.add(new Due(site, transfer)));
        });
    due.removeIf(old -> !behind.remove(old));
    behind.forEach(due::addFirst);
  }

  private void logHoldings(long nowMs) {
    boolean all = Math.abs(nowMs - loggedAllMs) >= LOG_TRICKLE_EVERY_MS;
    loggedAllMs = all ? nowMs : loggedAllMs;
    NoteListsHeld.Builder note = NoteListsHeld.newBuilder();
    sites.forEach(
        (site, follower) ->
            follower.lists.forEach(
                (list, transfer) -> {
                  if ((all || !transfer.isTrickling(nowMs))
                      && !transfer.held().equals(alertLog.lists().heldBy(site, list))) {
                    note.addHeld(
                        ListHeld.newBuilder()
                            .setList(list)
                            .setSite(site)
                            .setVersion(transfer.held()));
                  }
                }));
    if (note.getHeldCount() > 0) {
      propose(CommandBody.newBuilder().setNoteListsHeld(note));
    }
  }

  private void expireEntries(long nowMs) {
    for (ListHead head : alertLog.lists().heads()) {
      if (head.hasNextExpiryMs() && head.getNextExpiryMs() <= nowMs) {
        propose(
            CommandBody.newBuilder()
                .setExpireListEntries(
                    ExpireListEntries.newBuilder().setList(head.getName()).setAtMs(nowMs)));
      }
    }
  }

  private void propose(CommandBody.Builder body) {
    tickets.add(proposer.propose(new Command.Envelope(body.build())));
  }

  private List<String> filled() {
    return alertLog.catalog().extras().getFilledListsList();
  }
}
