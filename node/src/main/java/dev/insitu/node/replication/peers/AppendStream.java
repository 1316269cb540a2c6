package dev.insitu.node.replication.peers;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceStub;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** A leader's stream to one follower, whose replies wait here for the sender's own thread. */
final class AppendStream implements StreamObserver<AppendEntriesReplyProto>, AutoCloseable {
  private static final int MAX_REPLIES = 256;

  private final Queue<AppendEntriesReplyProto> replies = new ArrayBlockingQueue<>(MAX_REPLIES);
  private final Runnable wake;
  private final StreamObserver<AppendEntriesRequestProto> requests;
  private volatile boolean ended;

  AppendStream(RaftServerProtocolServiceStub follower, Runnable wake) {
    this.wake = wake;
    this.requests = follower.appendEntries(this);
  }

  void send(AppendEntriesRequestProto request) {
    requests.onNext(request);
  }

  void takeReplies(Consumer<AppendEntriesReplyProto> taker) {
    for (AppendEntriesReplyProto reply; (reply = replies.poll()) != null; ) {
      taker.accept(reply);
    }
  }

  boolean hasEnded() {
    return ended;
  }

  @Override
  public void onNext(AppendEntriesReplyProto reply) {
    if (!replies.offer(reply)) {
      ended = true;
    }
    wake.run();
  }

  @Override
  public void onError(Throwable failure) {
    onCompleted();
  }

  @Override
  public void onCompleted() {
    ended = true;
    wake.run();
  }

  @Override
  public void close() {
    requests.onError(Status.CANCELLED.asException());
  }
}
