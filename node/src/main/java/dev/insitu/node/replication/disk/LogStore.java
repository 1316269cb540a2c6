package dev.insitu.node.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that Raft asks a member to remember, for one run of that member. Safe for concurrent use. */
public final class LogStore implements AutoCloseable {
  /** A change to the files. */
  public interface Change {
    void run() throws IOException;
  }

  /** Names this run to the other members, which remember it. It is never 0. */
  public final long run = new SecureRandom().nextLong() | 1;

  /** The run that last wrote these files, or 0 if they may be a copy or have lost something. */
  public final long previousRun;

  public final LogFolder folder;
  public final SegmentedLog log;
  private final Consumer<Throwable> onFailure;
  private final AtomicInteger changesUnderWay = new AtomicInteger();
  private final AtomicLong changesDone = new AtomicLong();

  /** Changes share it, and closing waits for them. */
  private final ReadWriteLock closing = new ReentrantReadWriteLock();

  private boolean closed;
  private volatile LogPosition snapshot;
  private final IntactMark intactMark;
  private volatile boolean intact;
  private volatile long term;
  private volatile String vote = "";
  private volatile @Nullable WriteMark mark;

  /**
   * Opens and checks the files. The caller has checked the snapshot, which ends at that entry.
   *
   * @param restorable whether the group goes on by itself after a loss. Only then does a log that
   *     has lost its end stop being intact, since torn writes must not stop a group.
   */
  public LogStore(
      LogFolder folder,
      LogPosition snapshot,
      boolean hasPeers,
      boolean restorable,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.folder = folder;
    this.intactMark = new IntactMark(folder, restorable);
    this.snapshot = snapshot;
    this.onFailure = onFailure;
    this.log = new SegmentedLog(folder);
    try {
      log.load(hasPeers);
      if (log.firstIndex() > snapshot.index() + 1) {
        throw new DamagedFileException(
            folder.current(), "the entries before " + log.firstIndex() + " are missing");
      }
      loadTerm();
      if (WriteMark.wasPutBack(markFile())
          || (restorable && WriteMark.isAhead(markFile(), last()))) {
        intactMark.remove();
      }
      intact = intactMark.isValid();
      previousRun = WriteMark.consume(markFile(), term, last()).orElse(0);
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  private void loadTerm() throws IOException {
    if (Files.exists(termFile()) || !last().equals(LogPosition.NONE)) {
      byte[] bytes = Files.exists(termFile()) ? Files.readAllBytes(termFile()) : new byte[0];
      LogRecord saved =
          LogRecord.decode(bytes, 0, 0)
              .orElseThrow(() -> new DamagedFileException(termFile(), "it holds no term"));
      term = saved.position().term();
      vote = UTF_8.decode(saved.payload()).toString();
    }
  }

  public long term() {
    return term;
  }

  /** The member that has this one's vote in the current term, or the empty string. */
  public String vote() {
    return vote;
  }

  public boolean saveTerm(long newTerm, String newVote) {
    term = newTerm;
    vote = newVote;
    var record =
        new LogRecord(new LogPosition(term, 0), false, ByteBuffer.wrap(vote.getBytes(UTF_8)));
    return change(
        () -> {
          Path next = Files.write(folder.current().resolve("term.next"), record.encode());
          LogFolder.sync(next);
          Files.move(next, termFile(), ATOMIC_MOVE);
          LogFolder.sync(folder.current());
        });
  }

  /** The last entry that is durable here, in the log or in a snapshot. */
  public LogPosition last() {
    return log.last().max(snapshot);
  }

  public LogPosition snapshot() {
    return snapshot;
  }

  /** A snapshot that ends at this entry has become durable. */
  public synchronized void onSnapshot(LogPosition position) {
    snapshot = snapshot.max(position);
  }

  /**
   * Makes a change and tells whether it worked. A failure is also reported to the member. Once the
   * store is closed the files may belong to the next run, so no change is made.
   */
  public boolean change(Change change) {
    closing.readLock().lock();
    changesUnderWay.incrementAndGet();
    try {
      if (closed) {
        return false;
      }
      change.run();
      updateMark();
      return true;
    } catch (IOException e) {
      onFailure.accept(e);
      return false;
    } finally {
      changesDone.incrementAndGet();
      changesUnderWay.decrementAndGet();
      closing.readLock().unlock();
    }
  }

  /** While a change is under way, a number that rises whenever one is done. */
  public OptionalLong progress() {
    return changesUnderWay.get() == 0 ? OptionalLong.empty() : OptionalLong.of(changesDone.get());
  }

  /** Whether the files have a valid {@link IntactMark}. */
  public boolean isIntact() {
    return intact;
  }

  /** Call once all that these files may have lost is either back, or given up by the operator. */
  public void markAsIntact() throws IOException {
    if (!intact) {
      intactMark.write();
      intact = true;
    }
  }

  /**
   * Notes that the operator has forced this member's vote, and tells whether that is durable. The
   * note outlives a crash, and a rebuild of damaged files, until {@link #clearForced}.
   */
  public boolean markAsForced() {
    return isForced()
        || change(
            () -> {
              LogFolder.sync(Files.createFile(folder.forcedMark()));
              folder.syncRoot();
            });
  }

  public boolean isForced() {
    return Files.exists(folder.forcedMark());
  }

  /** Call once the log has recorded the loss. */
  public void clearForced() throws IOException {
    if (Files.deleteIfExists(folder.forcedMark())) {
      folder.syncRoot();
    }
  }

  /** Call once the files are known to hold every promise of this member, and from then on. */
  public void markAsCurrent() throws IOException {
    if (mark == null) {
      markAsIntact();
      mark = new WriteMark(markFile());
      updateMark();
    }
  }

  private void updateMark() throws IOException {
    WriteMark current = mark;
    if (current != null) {
      // The values are read under the lock, so that an older pair can't overwrite a newer one.
      synchronized (current) {
        current.write(run, term, last());
      }
    }
  }

  private Path termFile() {
    return folder.current().resolve("term");
  }

  private Path markFile() {
    return folder.current().resolve("mark");
  }

  @Override
  public void close() throws IOException {
    closing.writeLock().lock();
    try {
      closed = true;
    } finally {
      closing.writeLock().unlock();
    }
    log.close();
    if (mark != null) {
      mark.close();
    }
  }
}
