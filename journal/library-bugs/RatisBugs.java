import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.*;
import org.apache.ratis.protocol.*;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;

/** Needs only ratis-server, ratis-grpc and ratis-metrics-default. Takes: vote, refill or replay. */
public class RatisBugs {
  static final RaftGroupId GROUP = RaftGroupId.randomId();
  static final List<RaftPeer> PEERS = new ArrayList<>();

  public static void main(String[] arguments) throws Exception {
    for (int i = 0; i < (arguments[0].equals("replay") ? 1 : 3); i++) {
      PEERS.add(RaftPeer.newBuilder().setId("m" + i).setAddress("127.0.0.1:" + (9871 + i)).build());
    }
    switch (arguments[0]) {
      case "vote" -> vote();
      case "refill" -> refill();
      default -> replay();
    }
    Runtime.getRuntime().halt(0);
  }

  /** A follower confirms entry 2 to one leader, and elects another that lacks it. */
  static void vote() throws Exception {
    CompletableFuture<Void> slowDisk = new CompletableFuture<>();
    var machine =
        new BaseStateMachine() {
          @Override
          public CompletableFuture<Void> flush(long index) {
            return index == 1 ? slowDisk : CompletableFuture.completedFuture(null);
          }
        };
    RaftServer follower = start(0, folder(), machine);
    follower.appendEntriesAsync(entry(0)).get();
    follower.appendEntriesAsync(entry(1));
    Thread.sleep(50);
    var second = follower.appendEntriesAsync(entry(2));
    Thread.sleep(1000); // The follower stops regarding the leader as alive.
    var candidate =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from("m2"))
            .setCandidateTerm(2)
            .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(1).setIndex(1));
    boolean granted = follower.requestVote(candidate.build()).getServerReply().getSuccess();
    slowDisk.complete(null);
    System.out.printf(
        "vote for a log that ends at 1: %s; answer for entry 2: %s%n",
        granted, second.handle((reply, e) -> e != null ? e : reply.getResult()).get());
  }

  /** A follower returns with an empty disk, and its leader never fills it again. */
  static void refill() throws Exception {
    List<RaftServer> servers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      servers.add(start(i, folder(), new BaseStateMachine()));
    }
    write(20, 100);
    Thread.sleep(1000);
    int follower = servers.get(0).getDivision(GROUP).getInfo().isLeader() ? 1 : 0;
    servers.get(follower).close();
    RaftServer empty = start(follower, folder(), new BaseStateMachine());
    write(1, 100);
    Thread.sleep(15_000);
    System.out.println("entries after 15 s: " + empty.getDivision(GROUP).getRaftLog().getNextIndex());
  }

  /** After a restart, every segment that is replayed stays in the heap. */
  static void replay() throws Exception {
    File folder = folder();
    RaftServer server = start(0, folder, new BaseStateMachine());
    write(200, 1 << 20);
    server.close();
    server = start(0, folder, new BaseStateMachine());
    write(1, 100);
    Thread.sleep(5000);
    System.gc();
    long used = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    System.out.println("heap with a cache limit of 16 MB: " + (used >> 20) + " MB");
  }

  static RaftServer start(int member, File folder, BaseStateMachine machine) throws Exception {
    RaftProperties properties = new RaftProperties();
    GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
    GrpcConfigKeys.Server.setPort(properties, 9871 + member);
    RaftServerConfigKeys.setStorageDir(properties, List.of(folder));
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 1);
    RaftServerConfigKeys.Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("16MB"));
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(PEERS.get(member).getId())
            .setGroup(RaftGroup.valueOf(GROUP, PEERS))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(properties)
            .setStateMachine(machine)
            .build();
    server.start();
    return server;
  }

  static void write(int entries, int bytes) throws Exception {
    var builder = RaftClient.newBuilder().setRaftGroup(RaftGroup.valueOf(GROUP, PEERS));
    try (RaftClient client = builder.setProperties(new RaftProperties()).build()) {
      for (int i = 0; i < entries; i++) {
        client.io().send(Message.valueOf(ByteString.copyFrom(new byte[bytes])));
      }
    }
  }

  static AppendEntriesRequestProto entry(long index) {
    var data = StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("x"));
    data.setClientId(ClientId.randomId().toByteString());
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(from("m1"))
            .setLeaderTerm(1)
            .setLeaderCommit(-1)
            .addEntries(
                LogEntryProto.newBuilder().setTerm(1).setIndex(index).setStateMachineLogEntry(data));
    if (index > 0) {
      request.setPreviousLog(TermIndexProto.newBuilder().setTerm(1).setIndex(index - 1));
    }
    return request.build();
  }

  static RaftRpcRequestProto.Builder from(String member) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(member))
        .setReplyId(ByteString.copyFromUtf8("m0"))
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP));
  }

  static File folder() throws Exception {
    return Files.createTempDirectory("ratis").toFile();
  }
}
