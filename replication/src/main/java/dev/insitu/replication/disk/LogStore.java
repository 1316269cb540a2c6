package dev.insitu.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.Optional;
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

  /**
   * The last run in which these files were known to be current, or 0 if they may be a copy or have
   * lost something.
   */
  public final long previousRun;

  /** How many runs have opened these files since {@link #previousRun}, this one included. */
  public final int laterRuns;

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
  private final boolean onlyRebooted;
  private volatile LogIdentity identity = LogIdentity.NONE;
  private volatile long term;
  private volatile long durableTerm;
  private volatile String vote = "";
  private final WriteMark mark;

  /** A second copy, so that the loss of one mark hides no loss of entries. */
  private final WriteMark endMark;

  /** A third, which shows a rollback of the disk. */
  private final Optional<WriteMark> memoryMark;

  private final boolean restorable;
  private volatile boolean current;

  /** While the log is being cut, the entry at which it will end. */
  private volatile @Nullable LogPosition cutAt;

  /**
   * Opens and checks the files. The caller has checked the snapshot, which ends at that entry.
   *
   * @param restorable whether the group goes on by itself after a loss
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
    this.restorable = restorable;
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
      identity = identityIn(folder);
      WriteMark.Content left = WriteMark.read(markFile());
      WriteMark.Content end = WriteMark.read(endFile());
      memoryMark = MemoryMark.open(folder);
      LogPosition remembered =
          memoryMark.isPresent() ? WriteMark.read(memoryMark.get().path).last() : LogPosition.NONE;
      boolean lostEntries = left.last().max(end.last()).max(remembered).compareTo(last()) > 0;
      boolean lostMarks = left.equals(WriteMark.Content.NONE) && end.equals(WriteMark.Content.NONE);
      if (lostEntries || lostMarks || WriteMark.wasPutBack(markFile())) {
        intactMark.remove();
      }
      intact = intactMark.isValid();
      onlyRebooted = intactMark.predatesBoot();
      previousRun = lostEntries || left.term() > term ? 0 : left.trustedRun();
      laterRuns = left.laterRuns() + 1;
      mark = new WriteMark(markFile());
      endMark = new WriteMark(endFile());
      updateMark();
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  private void loadTerm() throws IOException {
    if (Files.exists(termFile()) || !last().equals(LogPosition.NONE)) {
      LogRecord saved = load(termFile());
      term = saved.position().term();
      durableTerm = term;
      vote = UTF_8.decode(saved.payload()).toString();
    }
  }

  private static LogRecord load(Path file) throws IOException {
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    return LogRecord.decode(bytes, 0, 0)
        .orElseThrow(() -> new DamagedFileException(file, "it holds no sound record"));
  }

  private void save(Path file, LogRecord record) throws IOException {
    Path next = Files.write(file.resolveSibling(file.getFileName() + ".next"), record.encode());
    LogFolder.sync(next);
    Files.move(next, file, ATOMIC_MOVE);
    LogFolder.sync(folder.current());
  }

  /** Which log these files are of. They need not be open. */
  public static LogIdentity identityIn(LogFolder folder) throws IOException {
    Path file = identityFile(folder);
    return Files.exists(file) ? LogIdentity.readFrom(load(file).payload()) : LogIdentity.NONE;
  }

  public LogIdentity identity() {
    return identity;
  }

  /** Only one thread may call it. */
  public void saveIdentity(LogIdentity later) throws IOException {
    if (!later.equals(identity)) {
      ByteBuffer bytes = later.writeTo(ByteBuffer.allocate(LogIdentity.BYTES)).flip();
      save(identityFile(folder), new LogRecord(LogPosition.NONE, false, bytes));
      identity = later;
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
          save(termFile(), record);
          durableTerm = newTerm;
        });
  }

  /** The last entry that is durable here, in the log or in a snapshot. */
  public LogPosition last() {
    return log.last().max(snapshot);
  }

  /** Drops the later entries. The mark goes back first, or a crash would look like their loss. */
  public boolean truncateAfter(long index) {
    return change(
        () -> {
          cutAt = log.read(index).map(LogRecord::position).orElse(snapshot);
          updateMark();
          syncMark();
          log.truncateAfter(index);
          cutAt = null;
        });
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
      LogPosition before = log.last();
      change.run();
      updateMark();
      if (!restorable && log.last().compareTo(before) > 0) {
        // Damage to these entries must not pass for a torn write, even after a power cut. A
        // restorable group takes any reboot for a loss.
        folder.sync(endMark);
      }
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

  /** Whether they would have had one at the start, but for a reboot. */
  public boolean wasOnlyRebooted() {
    return onlyRebooted;
  }

  /** Call once all that these files may have lost is either back, or given up by the operator. */
  public void markAsIntact() throws IOException {
    if (!intact) {
      syncMark();
      intactMark.write();
      intact = true;
    }
  }

  /**
   * Writes the marks again if something like {@code chown} has touched them. While the files that
   * are open are still the ones in the folder, this member knows that they are its own. If an older
   * copy was written over them, the new marks name entries that it lacks.
   */
  public void renewMarks() throws IOException {
    if (current
        && (!intactMark.isValid() || WriteMark.wasPutBack(markFile()))
        && mark.isInPlace()
        && endMark.isInPlace()) {
      updateMark();
      syncMark();
      intactMark.write();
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
    if (!current) {
      markAsIntact();
      current = true;
      updateMark();
    }
  }

  /** Lets the mark of the last entry outlive a power cut. */
  public void syncMark() throws IOException {
    folder.sync(mark);
    folder.sync(endMark);
  }

  /** A run that is not yet trusted hands on the proof that it found, in case it ends early. */
  private void updateMark() throws IOException {
    // The values are read under the lock, so that older ones can't overwrite newer ones.
    synchronized (mark) {
      LogPosition last = Objects.requireNonNullElseGet(cutAt, this::last);
      WriteMark.Content content =
          current
              ? new WriteMark.Content(run, 0, durableTerm, last)
              : new WriteMark.Content(previousRun, laterRuns, durableTerm, last);
      mark.write(content);
      endMark.write(content);
      if (memoryMark.isPresent()) {
        memoryMark.get().write(content);
      }
    }
  }

  private Path termFile() {
    return folder.current().resolve("term");
  }

  private static Path identityFile(LogFolder folder) {
    return folder.current().resolve("identity");
  }

  private Path markFile() {
    return folder.current().resolve("mark");
  }

  private Path endFile() {
    return folder.current().resolve("end");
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
    mark.close();
    endMark.close();
    if (memoryMark.isPresent()) {
      memoryMark.get().close();
    }
  }
}
