package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import dev.insitu.protocol.codec.Abridging;
import dev.insitu.replication.Uptime;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.peers.Peers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Spares one of two followers the sites' events. An append that has some is held until the other
 * follower and the leader have committed it, and then goes {@linkplain Abridging abridged}. So no
 * commit ever rests on an abridged entry, and Raft's choice of a leader needs no change.
 *
 * <p>If that commit is late, the append goes whole, and so do all later ones at once, until a
 * commit has been in time again. Only the network's thread uses this, but for {@link #poll}.
 */
final class SparedVoter {
  /** A commit may take so much longer than the other follower's quickest answer. */
  private static final long SLACK_MS = 100;

  /**
   * Or so much, while that follower keeps accepting entries. It is then only working off a burst,
   * which a second copy would make longer.
   */
  private static final long BUSY_SLACK_MS = 300;

  private record Held(
      AppendEntriesRequest request, long sinceMs, Consumer<AppendEntriesRequest> send) {
    long end() {
      return Followers.endOf(request);
    }
  }

  /** An append that went whole, and when. */
  private record Trial(long term, long end, long sinceMs) {}

  private final Followers.Follower own;
  private final Followers.Follower other;
  private final Peers peers;
  private final Supplier<LogPosition> committed;
  private final Uptime clock;
  private final Deque<Held> held = new ArrayDeque<>();
  private Trial trial = new Trial(0, 0, 0);
  private boolean isOtherInTime;
  private boolean hasTimer;
  private volatile boolean isSpared;

  SparedVoter(
      Followers.Follower own,
      Followers.Follower other,
      Peers peers,
      Uptime clock,
      Supplier<LogPosition> committed) {
    this.own = own;
    this.other = other;
    this.peers = peers;
    this.clock = clock;
    this.committed = committed;
  }

  void setSpared(boolean spared) {
    isSpared = spared;
  }

  /** Hands the requests on in their order, on the network's thread. */
  void pass(AppendEntriesRequest request, Consumer<AppendEntriesRequest> send) {
    peers.execute(
        () -> {
          held.add(new Held(request, clock.nowMs(), send));
          sendDue();
        });
  }

  /** Call it when more is committed, or the other follower has answered. */
  void poll() {
    if (isSpared) {
      peers.execute(this::sendDue);
    }
  }

  private void sendDue() {
    long nowMs = clock.nowMs();
    if (trial.end() > 0 && isSafe(trial.term(), trial.end())) {
      isOtherInTime = nowMs <= trial.sinceMs() + other.quickestMs() + SLACK_MS;
      trial = new Trial(0, 0, 0);
    }
    while (!held.isEmpty()) {
      Held next = held.element();
      AppendEntriesRequest request = next.request();
      List<byte[]> entries = isSpared ? AppendModel.entriesOf(request) : List.of();
      if (entries.stream().anyMatch(Abridging::isAbridgeable)) {
        if (isSafe(request.getTerm(), next.end())) {
          request = abridged(request, entries);
        } else if (mayWait(next, nowMs)) {
          lookAgainIn(dueMs(next) - nowMs);
          return;
        }
      }
      held.remove().send().accept(withLatestCommit(request));
    }
  }

  private boolean mayWait(Held next, long nowMs) {
    long term = next.request().getTerm();
    isOtherInTime &= nowMs < dueMs(next) && other.hasAccepted(term, 1) && other.isAsNearAs(own);
    if (!isOtherInTime && trial.term() != term) {
      trial = new Trial(term, next.end(), next.sinceMs());
    }
    return isOtherInTime;
  }

  private long dueMs(Held next) {
    long earliestMs = next.sinceMs() + other.quickestMs();
    return Math.min(
        Math.max(earliestMs, other.advancedMs()) + SLACK_MS, earliestMs + BUSY_SLACK_MS);
  }

  /** Later appends are due later, so one timer will do. */
  private void lookAgainIn(long delayMs) {
    if (!hasTimer) {
      hasTimer = true;
      peers.schedule(
          () -> {
            hasTimer = false;
            sendDue();
          },
          delayMs);
    }
  }

  /** Whether the other two voters have the entries that this term's leader has up to an index. */
  private boolean isSafe(long term, long index) {
    LogPosition last = committed.get();
    return last.term() == term && last.index() >= index && other.hasAccepted(term, index);
  }

  /** The follower then needs no notice of the commit for which the request has waited. */
  private AppendEntriesRequest withLatestCommit(AppendEntriesRequest request) {
    LogPosition last = committed.get();
    return last.term() == request.getTerm() && last.index() > request.getCommittedIndex()
        ? request.toBuilder().setCommittedIndex(last.index()).build()
        : request;
  }

  private static AppendEntriesRequest abridged(AppendEntriesRequest request, List<byte[]> entries) {
    AppendEntriesRequest.Builder brief = request.toBuilder();
    ByteString.Output data = ByteString.newOutput();
    for (int i = 0; i < entries.size(); i++) {
      byte[] entry = Abridging.abridge(entries.get(i));
      data.write(entry, 0, entry.length);
      if (entry.length > 0) {
        brief.getEntriesBuilder(i).setDataLen(entry.length);
      }
    }
    return brief.setData(data.toByteString()).build();
  }
}
