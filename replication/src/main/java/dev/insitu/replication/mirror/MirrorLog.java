package dev.insitu.replication.mirror;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The alert log as a coordinator without a vote sees it: a copy of what one voter has applied, fed
 * by that voter's {@link MirrorFeed}. Entries have the same index at every voter, so it can change
 * voters at any moment.
 *
 * <p>The replica of that log answers nothing, so neither does an append.
 */
public final class MirrorLog implements ReplicatedLog, Mirroring {
  /** How often a mirror tells its voter where it stands. The answer shows any lost message. */
  static final long HEARTBEAT_MS = 200;

  /** Calls to a voter that has been silent for this long fail, so that callers can try again. */
  static final long SILENCE_MS = 4 * HEARTBEAT_MS;

  /** A mirror that has not been level with its voter for this long stops serving. */
  static final long STALE_MS = 3000;

  /** One that is further behind is not just working off a burst. */
  static final long MOST_BEHIND_MS = 10 * STALE_MS;

  private final Supplier<String> chosenVoter;
  private final MirrorContext context;
  private final EntryTail tail;
  private final SnapshotIntake download;
  private final MirrorCalls calls = new MirrorCalls(this::send);

  private long followedMs = Time.MIN_TIME;
  private boolean rewind = true;

  /** Until a voter has answered, it may be feeding the disk that this node last ran on. */
  private boolean checked;

  // The voter had this entry at this time, so the mirror is level as of then once it has it too.
  private long targetIndex;
  private long targetMs = Time.MIN_TIME;

  private volatile String voter;
  private volatile String voterTrouble = "";
  private volatile long heardMs = Time.MIN_TIME;
  private volatile long levelMs = Time.MIN_TIME;
  private volatile boolean closed;

  /** The supplier names the voter to follow now. It is asked at every poll. */
  public MirrorLog(Supplier<String> voter, MirrorContext context, Optional<BulkDownload> bulk) {
    this.chosenVoter = voter;
    this.voter = voter.get();
    this.context = context;
    this.tail = context.tail();
    this.download = new SnapshotIntake(context, bulk, this::send);
  }

  @Override
  public CompletableFuture<byte[]> append(byte[] entry) {
    return entry.length == 0
        ? CompletableFuture.failedFuture(new IllegalArgumentException("an entry can't be empty"))
        : call(entry);
  }

  @Override
  public CompletableFuture<byte[]> appendAsLeader(byte[] entry) {
    return CompletableFuture.failedFuture(new IOException("a mirror never leads"));
  }

  @Override
  public CompletableFuture<Void> barrier() {
    return call(new byte[0]).thenAccept(nothing -> {});
  }

  private CompletableFuture<byte[]> call(byte[] entry) {
    return closed || isVoterSilent()
        ? CompletableFuture.failedFuture(new IOException(voter + " does not answer"))
        : calls.start(entry);
  }

  @Override
  public void receive(String from, Message.OfLog message) {
    if (closed || !from.equals(voter)) {
      return;
    }
    heardMs = context.nowMs();
    if (message instanceof Message.Entries entries) {
      take(entries);
    } else if (message instanceof Message.VoterStatus status) {
      take(status);
    } else if (message instanceof Message.Outcome outcome) {
      calls.take(outcome);
    } else if (message instanceof Message.SnapshotPart part && download.take(part)) {
      rewind = true;
      follow();
    }
    calls.onApplied(tail.lastIndex());
    if (targetMs != Time.MIN_TIME && tail.lastIndex() >= targetIndex) {
      levelMs = targetMs;
      targetMs = Time.MIN_TIME;
    }
  }

  private void take(Message.Entries entries) {
    if (!checked || entries.after() > tail.lastIndex()) {
      rewind = true;
      return;
    }
    for (Message.Entries.Entry entry : entries.entries()) {
      if (entry.index() > tail.lastIndex()) {
        context.replica().apply(entry.index(), entry.bytes().array());
      }
    }
    follow();
  }

  private void take(Message.VoterStatus status) {
    checked |= status.sent() != Message.VoterStatus.UNMATCHED;
    voterTrouble = status.trouble();
    rewind |= status.sent() > tail.lastIndex();
    calls.failUpTo(status.finishedCall());
    download.onStatus(voter, status);
    if (!status.caughtUp() || status.snapshot() != 0) {
      levelMs = Time.MIN_TIME;
      targetMs = Time.MIN_TIME;
    } else if (status.sent() != Message.VoterStatus.UNMATCHED
        && (targetMs == Time.MIN_TIME || tail.lastIndex() >= status.applied())) {
      targetIndex = status.applied();
      targetMs = heardMs;
    }
  }

  @Override
  public void onApplied() {
    tail.trim();
  }

  @Override
  public void poll() {
    if (!closed && download.poll()) {
      rewind = true;
      follow();
    }
    String chosen = chosenVoter.get();
    if (!chosen.equals(voter)) {
      voter = chosen;
      calls.failAll();
      heardMs = context.nowMs();
      rewind = true;
      follow();
    } else if (context.nowMs() - followedMs >= HEARTBEAT_MS) {
      follow();
    }
    if (isVoterSilent()) {
      calls.failAll();
    }
  }

  private void follow() {
    followedMs = context.nowMs();
    send(new Message.Follow(tail.lastIndex(), tail.lastChecksum(), rewind, calls.lastId()));
    rewind = false;
  }

  private void send(Message message) {
    context.network().send(voter, message);
  }

  private boolean isVoterSilent() {
    return context.nowMs() - heardMs >= SILENCE_MS;
  }

  private boolean isStale(long sinceMs) {
    return context.nowMs() - sinceMs >= STALE_MS;
  }

  @Override
  public boolean isCaughtUp() {
    return !closed && !isStale(levelMs);
  }

  @Override
  public boolean isMerelyBehind() {
    return !closed
        && isStale(levelMs)
        && !isStale(heardMs)
        && context.nowMs() - levelMs < MOST_BEHIND_MS;
  }

  /** There is nothing to forget. */
  @Override
  public void trimBefore(long index) {}

  @Override
  public Optional<String> leader() {
    return Optional.empty();
  }

  @Override
  public long term() {
    return 0;
  }

  @Override
  public Optional<String> failure() {
    return isStale(heardMs)
        ? Optional.of("this node gets the log from " + voter + ", which does not answer")
        : Optional.empty();
  }

  /** A mirror knows no leader. Its voter says whether the group has a majority. */
  @Override
  public Optional<String> unavailability() {
    String trouble = voterTrouble;
    if (failure().isPresent()) {
      return failure();
    } else if (!trouble.isEmpty()) {
      return Optional.of("this node gets the log from " + voter + ", which says: " + trouble);
    }
    String progress = download.progress().map(", and "::concat).orElse("");
    return isCaughtUp()
        ? Optional.empty()
        : Optional.of("this node is catching up with " + voter + progress);
  }

  @Override
  public void close() {
    closed = true;
    download.close();
    calls.failAll();
  }
}
