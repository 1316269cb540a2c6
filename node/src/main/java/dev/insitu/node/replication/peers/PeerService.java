package dev.insitu.node.replication.peers;

import dev.insitu.node.replication.election.Standing;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.protobuf.ProtoUtils;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;

/** The two calls that members make to each other besides Ratis's own, on the same connections. */
public final class PeerService {
  private static final String NAME = "insitu.Log";

  public static final MethodDescriptor<BytesValue, BytesValue> STANDING = method("standing");
  static final MethodDescriptor<BytesValue, BytesValue> APPEND = method("append");

  private PeerService() {}

  public static ServerServiceDefinition serve(
      Function<String, Standing> standing,
      Function<ByteString, CompletableFuture<ByteString>> append) {
    return ServerServiceDefinition.builder(NAME)
        .addMethod(
            STANDING,
            handler(
                caller ->
                    CompletableFuture.completedFuture(caller.toStringUtf8())
                        .thenApply(standing)
                        .thenApply(Standing::encode)))
        .addMethod(APPEND, handler(append))
        .build();
  }

  private static ServerCallHandler<BytesValue, BytesValue> handler(
      Function<ByteString, CompletableFuture<ByteString>> work) {
    return ServerCalls.asyncUnaryCall(
        (request, caller) ->
            work.apply(request.getValue())
                .whenComplete(
                    (answer, failure) -> {
                      if (failure == null) {
                        caller.onNext(BytesValue.of(answer));
                        caller.onCompleted();
                      } else {
                        caller.onError(Status.fromThrowable(failure).asException());
                      }
                    }));
  }

  private static MethodDescriptor<BytesValue, BytesValue> method(String name) {
    var bytes = ProtoUtils.marshaller(BytesValue.getDefaultInstance());
    return MethodDescriptor.newBuilder(bytes, bytes)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(NAME, name))
        .build();
  }
}
