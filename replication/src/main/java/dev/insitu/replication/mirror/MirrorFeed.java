package dev.insitu.replication.mirror;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's side of mirroring. It pushes each applied entry to every {@link MirrorLog} that follows
 * it, and appends for them. Only a few messages to a mirror are ever unacknowledged, so a slow
 * mirror costs no memory here or there: it falls behind in the {@link EntryTail}.
 */
public final class MirrorFeed implements Mirroring {
  /** A message takes no further entry once it has reached this size. */
  static final int BATCH_BYTES = 64 << 10;

  static final int MOST_UNACKNOWLEDGED = 16;

  /** The disk gets this long a rest after a snapshot has failed. */
  static final long SNAPSHOT_RETRY_MS = 5000;

  private static final Logger LOG = LoggerFactory.getLogger(MirrorFeed.class);

  private static final class Follower {
    /** Whether the mirror's last entry is known to be in the tail, so that it can be fed. */
    boolean matched;

    long sentIndex;
    long heardMs;

    /** The last index in each message that is unacknowledged. */
    final Queue<Long> unacknowledged = new ArrayDeque<>();

    final NavigableSet<Long> openCalls = new TreeSet<>();
    @Nullable SnapshotUpload upload;
    long noUploadBeforeMs = Time.MIN_TIME;

    /** A barrier that shows whether entries that only the mirror has were ever committed. */
    @Nullable CompletableFuture<Void> barrier;

    long barrierForIndex;

    void discardUpload() {
      if (upload != null) {
        upload.discard();
        upload = null;
      }
    }
  }

  private final MirrorContext context;
  private final EntryTail tail;
  private final ReplicatedLog log;
  private final Executor executor;
  private final Predicate<String> mayMirror;
  private final Map<String, Follower> followers = new HashMap<>();

  /** The executor is the replica's. Nodes that may not be mirrors are ignored. */
  public MirrorFeed(
      MirrorContext context, ReplicatedLog log, Executor executor, Predicate<String> mayMirror) {
    this.mayMirror = mayMirror;
    this.context = context;
    this.tail = context.tail();
    this.log = log;
    this.executor = executor;
  }

  @Override
  public void receive(String from, Message.OfLog message) {
    begin(from, message).run();
  }

  @Override
  public Runnable begin(String from, Message.OfLog message) {
    if (!mayMirror.test(from)) {
      return () -> {};
    } else if (message instanceof Message.Append append) {
      byte[] entry = append.entry().array();
      CompletableFuture<?> call = entry.length == 0 ? log.barrier() : log.append(entry);
      return () -> answerWhenDone(from, append.id(), call);
    }
    return () -> take(from, heard(from), message);
  }

  private Follower heard(String mirror) {
    Follower follower = followers.computeIfAbsent(mirror, unused -> new Follower());
    follower.heardMs = context.nowMs();
    return follower;
  }

  private void take(String from, Follower follower, Message.OfLog message) {
    if (message instanceof Message.Follow follow) {
      follow(from, follower, follow);
    } else if (message instanceof Message.FetchSnapshot fetch
        && follower.upload != null
        && follower.upload.idIfReady() == fetch.id()) {
      follower.upload.read(fetch.part()).ifPresent(part -> context.network().send(from, part));
    }
  }

  private void follow(String mirror, Follower follower, Message.Follow follow) {
    if (follow.rewind()
        || !follower.matched
        || follow.applied() > follower.sentIndex
        || (follow.applied() >= tail.firstIndex()
            && !tail.has(follow.applied(), follow.checksum()))) {
      match(follower, follow);
    }
    follower.unacknowledged.removeIf(index -> index <= follow.applied());
    feed(mirror, follower);
    long finishedCall =
        follower.openCalls.isEmpty()
            ? follow.lastCall()
            : Math.min(follow.lastCall(), follower.openCalls.first() - 1);
    context
        .network()
        .send(
            mirror,
            new Message.VoterStatus(
                follower.matched ? follower.sentIndex : Message.VoterStatus.UNMATCHED,
                tail.lastIndex(),
                log.isCaughtUp(),
                log.unavailability().orElse(""),
                finishedCall,
                follower.upload == null ? 0 : follower.upload.idIfReady()));
  }

  /** Goes on from the mirror's last entry if the tail has it, and otherwise offers a snapshot. */
  private void match(Follower follower, Message.Follow follow) {
    boolean ahead = follow.applied() > tail.lastIndex();
    follower.matched = !ahead && tail.has(follow.applied(), follow.checksum());
    follower.sentIndex = follow.applied();
    follower.unacknowledged.clear();
    if (follower.matched) {
      follower.discardUpload();
    } else if (follower.upload == null
        && context.nowMs() >= follower.noUploadBeforeMs
        && log.isCaughtUp()
        && (!ahead || wasNeverCommitted(follower, follow.applied()))) {
      follower.upload = new SnapshotUpload(context.folder(), context.replica());
    }
  }

  /**
   * A mirror is usually ahead only because it has followed a quicker voter. If it is still ahead
   * after a barrier, its entry is of a log that all voters have lost.
   */
  private boolean wasNeverCommitted(Follower follower, long index) {
    if (follower.barrier == null
        || follower.barrier.isCompletedExceptionally()
        || follower.barrierForIndex != index) {
      follower.barrier = log.barrier();
      follower.barrierForIndex = index;
      return false;
    }
    return follower.barrier.isDone() && !follower.barrier.isCompletedExceptionally();
  }

  private void answerWhenDone(String mirror, long id, CompletableFuture<?> call) {
    Follower follower = heard(mirror);
    follower.openCalls.add(id);
    call.whenCompleteAsync(
        (result, failure) -> {
          follower.openCalls.remove(id);
          context
              .network()
              .send(mirror, new Message.Outcome(id, failure == null, tail.lastIndex()));
        },
        executor);
  }

  @Override
  public void onApplied() {
    followers.forEach(this::feed);
    // A mirror will need every entry that follows the snapshot which it is fetching.
    if (followers.values().stream().allMatch(follower -> follower.upload == null)) {
      tail.trim();
    }
  }

  @Override
  public void poll() {
    followers.forEach(this::discardFailedUpload);
    for (var all = followers.values().iterator(); all.hasNext(); ) {
      Follower follower = all.next();
      if (context.nowMs() - follower.heardMs >= MirrorLog.STALE_MS) {
        follower.discardUpload();
        all.remove();
      }
    }
  }

  private void discardFailedUpload(String mirror, Follower follower) {
    Optional.ofNullable(follower.upload)
        .flatMap(SnapshotUpload::failure)
        .ifPresent(
            failure -> {
              LOG.warn(
                  "The snapshot for {} has failed, and will be made again: {}",
                  mirror,
                  failure.toString());
              follower.discardUpload();
              follower.noUploadBeforeMs = context.nowMs() + SNAPSHOT_RETRY_MS;
            });
  }

  private void feed(String mirror, Follower follower) {
    follower.matched &= follower.sentIndex >= tail.firstIndex();
    while (follower.matched
        && follower.sentIndex < tail.lastIndex()
        && follower.unacknowledged.size() < MOST_UNACKNOWLEDGED) {
      List<Message.Entries.Entry> entries = tail.after(follower.sentIndex, BATCH_BYTES);
      context.network().send(mirror, new Message.Entries(follower.sentIndex, entries));
      follower.sentIndex = entries.get(entries.size() - 1).index();
      follower.unacknowledged.add(follower.sentIndex);
    }
  }
}
