package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.insitu.replication.disk.LogPosition;
import java.util.List;

/**
 * A member's log up to an entry that is committed. Raft takes for granted that every later leader
 * has those entries. That fails once the others have gone on from old disks without this member.
 */
record CommittedPrefix(LogPosition last) {
  /** Terms never fall along a log, so a later term at or before the last entry is another log's. */
  boolean conflictsWith(LogPosition leadersEntry) {
    return leadersEntry.index() <= last.index() && leadersEntry.term() > last.term();
  }

  boolean conflictsWith(AppendEntriesRequest request) {
    long index = request.getPrevLogIndex();
    boolean conflicts = conflictsWith(new LogPosition(request.getPrevLogTerm(), index));
    for (EntryMeta entry : request.getEntriesList()) {
      conflicts |= conflictsWith(new LogPosition(entry.getTerm(), ++index));
    }
    return conflicts;
  }

  /**
   * The request without the entries that this prefix has. The library would refuse one that begins
   * within a snapshot, and the leader would then search backwards, one round trip for each entry.
   */
  AppendEntriesRequest skipIn(AppendEntriesRequest request) {
    long known = last.index() - request.getPrevLogIndex();
    if (known <= 0) {
      return request;
    }
    List<EntryMeta> entries = request.getEntriesList();
    int skipped = (int) Math.min(known, entries.size());
    long bytes = entries.subList(0, skipped).stream().mapToLong(EntryMeta::getDataLen).sum();
    return request.toBuilder()
        .setPrevLogIndex(last.index())
        .setPrevLogTerm(skipped == known ? entries.get(skipped - 1).getTerm() : last.term())
        .clearEntries()
        .addAllEntries(entries.subList(skipped, entries.size()))
        .setData(request.getData().substring((int) bytes))
        .build();
  }
}
