import com.alipay.sofa.jraft.*;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Needs only jraft-core and its default dependencies. Takes: memory or signal. */
public class JRaftBugs {
  static final String MEMBERS = "127.0.0.1:9881,127.0.0.1:9882,127.0.0.1:9883";

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("memory")) {
      memory();
    } else {
      signal();
    }
    Runtime.getRuntime().halt(0);
  }

  /** With maxLogsInMemoryBytes set, a restarted leader can never fill a follower that it needs. */
  static void memory() throws Exception {
    List<Path> folders = List.of(folder(), folder(), folder());
    List<RaftGroupService> first = List.of(start(0, folders.get(0)), start(1, folders.get(1)));
    Node leader = leaderOf(first);
    for (int i = 0; i < 30; i++) {
      CompletableFuture<Status> done = new CompletableFuture<>();
      leader.apply(new Task(ByteBuffer.allocate(1 << 20), done::complete));
      done.get();
    }
    for (RaftGroupService service : first) {
      service.shutdown();
      service.join();
    }
    // No disk was lost. The third member has simply been down so far, and now the second is.
    List<RaftGroupService> second = List.of(start(0, folders.get(0)), start(2, folders.get(2)));
    leader = leaderOf(second);
    Thread.sleep(15_000);
    System.out.printf(
        "after 15 s the leader has %d entries and has committed %d; its follower has %d%n",
        leader.getLastLogIndex(),
        leader.getLastCommittedIndex(),
        second.get(1).getRaftNode().getLastLogIndex());
  }

  /** Run it with -XX:StartFlightRecording:settings=profile in an empty working directory. */
  static void signal() throws Exception {
    start(0, folder());
    for (long end = System.currentTimeMillis() + 5000; System.currentTimeMillis() < end; ) {
      new ArrayList<>(List.of(end)).hashCode();
    }
    System.out.println("files in the working directory: " + Files.list(Path.of("")).count());
  }

  static Node leaderOf(List<RaftGroupService> services) throws Exception {
    for (; ; Thread.sleep(100)) {
      for (RaftGroupService service : services) {
        if (service.getRaftNode().isLeader()) {
          return service.getRaftNode();
        }
      }
    }
  }

  static RaftGroupService start(int member, Path folder) {
    NodeOptions options = new NodeOptions();
    options.setInitialConf(JRaftUtils.getConfiguration(MEMBERS));
    options.setLogUri(folder + "/log");
    options.setRaftMetaUri(folder + "/meta");
    options.getRaftOptions().setMaxLogsInMemoryBytes(10 << 20);
    options.getRaftOptions().setMaxReplicatorInflightMsgs(4);
    options.setFsm(
        new StateMachineAdapter() {
          @Override
          public void onApply(Iterator entries) {
            for (; entries.hasNext(); entries.next()) {
              if (entries.done() != null) {
                entries.done().run(Status.OK());
              }
            }
          }
        });
    PeerId self = PeerId.parsePeer(MEMBERS.split(",")[member]);
    RaftGroupService service = new RaftGroupService("group", self, options);
    service.start();
    return service;
  }

  static Path folder() throws Exception {
    return Files.createTempDirectory("jraft");
  }
}
