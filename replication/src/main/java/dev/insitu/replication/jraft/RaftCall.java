package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.Message;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.peers.Call;
import java.util.List;

/** One of the library's calls, with an empty instance of its request and of its response. */
record RaftCall(Call call, Message request, Message response) {
  /** In the order of {@link Call}. */
  private static final List<RaftCall> ALL =
      List.of(
          new RaftCall(
              Call.APPEND_ENTRIES,
              AppendEntriesRequest.getDefaultInstance(),
              AppendEntriesResponse.getDefaultInstance()),
          new RaftCall(
              Call.REQUEST_VOTE,
              RequestVoteRequest.getDefaultInstance(),
              RequestVoteResponse.getDefaultInstance()),
          new RaftCall(
              Call.TIMEOUT_NOW,
              TimeoutNowRequest.getDefaultInstance(),
              TimeoutNowResponse.getDefaultInstance()),
          new RaftCall(
              Call.INSTALL_SNAPSHOT,
              InstallSnapshotRequest.getDefaultInstance(),
              InstallSnapshotResponse.getDefaultInstance()),
          new RaftCall(
              Call.GET_SNAPSHOT_FILE,
              GetFileRequest.getDefaultInstance(),
              GetFileResponse.getDefaultInstance()));

  static RaftCall of(Call call) {
    return ALL.get(call.ordinal());
  }

  static RaftCall of(Message request) {
    Message type = request.getDefaultInstanceForType();
    return ALL.stream().filter(kind -> kind.request.equals(type)).findFirst().orElseThrow();
  }

  static LogPosition lastEntryOf(InstallSnapshotRequest request) {
    var meta = request.getMeta();
    return new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
  }

  static LogPosition lastEntryOf(RequestVoteRequest request) {
    return new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
  }
}
