package dev.insitu.node.replication.peers;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Raft takes accepting entries and adding them to the log for one step, but Ratis does the second
 * later, on another thread. A follower that votes in between overlooks those entries, and if it
 * then confirms them, they are acknowledged by one leader and overwritten by the next.
 */
final class FollowerWrites {
  private static final long LOOK_EVERY_NANOS = 50_000;

  /** Returns once the entries are in the log, so that the next request is held against them. */
  synchronized CompletableFuture<AppendEntriesReplyProto> write(
      RaftServer.Division follower, AppendEntriesRequestProto request) throws IOException {
    var reply = follower.getRaftServer().appendEntriesAsync(request);
    if (request.getEntriesCount() == 0) {
      return reply;
    }
    TermIndex last = TermIndex.valueOf(request.getEntries(request.getEntriesCount() - 1));
    while (!reply.isDone() && !follower.getRaftLog().contains(last)) {
      LockSupport.parkNanos(LOOK_EVERY_NANOS);
    }
    return reply.thenApply(
        answer -> {
          if (answer.getResult() == AppendResult.SUCCESS
              && !mayConfirm(follower, request.getLeaderTerm(), last)) {
            throw new IllegalStateException("cannot confirm " + last);
          }
          return answer;
        });
  }

  /** The disk is checked too: after a truncation or a repeat, Ratis answers before its fsync. */
  private static boolean mayConfirm(RaftServer.Division follower, long term, TermIndex last) {
    // Ratis votes under this lock, so any vote after this check takes the entries into account.
    synchronized (follower) {
      RaftLog log = follower.getRaftLog();
      return follower.getInfo().getCurrentTerm() == term
          && log.contains(last)
          && log.getFlushIndex() >= last.getIndex();
    }
  }
}
