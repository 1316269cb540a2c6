package dev.insitu.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.insitu.host.Folders;
import dev.insitu.host.config.Caller;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ForcedVote;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's votes that were forced, until the audit trail has them. They are given while a log takes
 * nothing, or while a site is cut off, so they wait in the data folder. Safe for concurrent use.
 */
public final class ForcedVotes {
  private static final Logger LOG = LoggerFactory.getLogger(ForcedVotes.class);
  private static final String PREFIX = "forced-vote-";
  private static final long AGAIN_MS = 1_000;

  private final NodeRuntime runtime;
  private final ConcurrentNavigableMap<Long, ForcedVote> waiting = new ConcurrentSkipListMap<>();
  private volatile long dueMs = Long.MIN_VALUE;

  public ForcedVotes(NodeRuntime runtime) {
    this.runtime = runtime;
    try {
      for (Path file : Folders.list(runtime.config().data())) {
        if (file.getFileName().toString().startsWith(PREFIX)) {
          ForcedVote vote = ForcedVote.parseFrom(Files.readAllBytes(file));
          if (file.equals(fileOf(vote))) {
            waiting.put(vote.getAtMs(), vote);
          }
        }
      }
    } catch (IOException failure) {
      LOG.warn("The audit trail may lack a forced vote: {}", failure.getMessage());
    }
  }

  public void add(Caller by) {
    ForcedVote vote =
        ForcedVote.newBuilder()
            .setAtMs(runtime.clock().isSet() ? runtime.nowMs() : System.currentTimeMillis())
            .setUser(by.user())
            .setToken(by.token())
            .build();
    try {
      Files.write(fileOf(vote), vote.toByteArray(), CREATE, WRITE, DSYNC);
      LogFolder.sync(runtime.config().data());
    } catch (IOException failure) {
      LOG.warn(
          "The forced vote enters the audit trail only if this node runs on: {}",
          failure.getMessage());
    }
    waiting.put(vote.getAtMs(), vote);
  }

  /** The oldest, at most once a second. */
  Optional<ForcedVote> due() {
    if (waiting.isEmpty() || runtime.monotonicMs() < dueMs) {
      return Optional.empty();
    }
    dueMs = runtime.monotonicMs() + AGAIN_MS;
    return Optional.ofNullable(waiting.firstEntry()).map(Map.Entry::getValue);
  }

  /** A site's member calls it often. */
  public void tellCoordinators() {
    due()
        .map(ForcedVotes::messageOf)
        .ifPresent(
            message ->
                runtime.topology().voters().forEach(node -> runtime.links().send(node, message)));
  }

  static Message messageOf(ForcedVote vote) {
    return new Message.Envelope(MessageBody.newBuilder().setForcedVote(vote).build());
  }

  /** Takes a coordinator's word that the trail has it. */
  public void confirm(String coordinator, ForcedVote vote) {
    if (runtime.topology().coordinators().contains(coordinator)
        && waiting.remove(vote.getAtMs(), vote)) {
      try {
        Files.deleteIfExists(fileOf(vote));
      } catch (IOException failure) {
        LOG.warn(
            "A forced vote will be reported again, which does no harm: {}", failure.getMessage());
      }
    }
  }

  private Path fileOf(ForcedVote vote) {
    return runtime.config().data().resolve(PREFIX + vote.getAtMs());
  }
}
