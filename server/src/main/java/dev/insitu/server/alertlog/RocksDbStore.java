package dev.insitu.server.alertlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.host.Folders;
import dev.insitu.replication.disk.DamagedFileException;
import dev.insitu.replication.disk.FileScrubber;
import dev.insitu.server.runtime.RocksDbFiles;
import dev.insitu.site.log.Batch;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.RocksObject;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The alert log's tables in RocksDB, one column family each.
 *
 * <p>There is no write-ahead log, because the replicated log is one. All tables are flushed
 * together, so both a crash and a snapshot leave the state after some whole batch.
 *
 * <p>The latest batches wait on the heap as {@link UnwrittenRows}. No reader can tell: a lookup
 * goes there first, and whatever else needs them merges them in or has them written.
 */
public final class RocksDbStore implements KeyValueStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbStore.class);
  private static final long CACHE_BYTES = 32 << 20;
  private static final long MEMTABLE_BYTES = 16 << 20;
  private static final int CHECK_OPEN_FILES = 32;
  private static final int CHECKPOINT_TRIES = 4;
  private static final int BLOOM_BITS_PER_KEY = 10;

  // With so many unwritten rows another thread writes them, and with the most the writer waits.
  private static final long USUAL_UNWRITTEN_BYTES = 1 << 20;
  private static final long MOST_UNWRITTEN_BYTES = 4 << 20;

  /** The file that marks the contents as wrong. */
  private static final String REJECTED = "rejected";

  private interface Call<T> {
    T on(RocksDB db) throws RocksDBException, IOException;
  }

  private final Path folder;
  private final Path live;
  private final List<RocksObject> resources = new ArrayList<>();
  private final DBOptions options;
  private final WriteOptions writeOptions;
  private final List<ColumnFamilyDescriptor> tables = new ArrayList<>();

  /** Using a closed database would crash the process, so every use holds the read lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final FileScrubber scrubber = new FileScrubber(this::tableFiles, this::checkLiveFile);
  private final CompletableFuture<IOException> failed = new CompletableFuture<>();
  private final Set<Frozen> frozen = ConcurrentHashMap.newKeySet();
  private final UnwrittenRows unwritten = new UnwrittenRows();

  /** Held while unwritten rows go to RocksDB, so that they reach it in their order. */
  private final Object writing = new Object();

  private final ExecutorService background =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("alert-store", true));
  private final AtomicBoolean isCatchingUp = new AtomicBoolean();
  private volatile @Nullable Thread writer;
  private @Nullable RocksDB db;

  /** Opens the store in a folder of its own, with what it held before or empty. */
  public RocksDbStore(Path folder, boolean keepContents) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.live = folder.resolve("live");
    RocksDbFiles.loadLibrary(folder);
    options =
        own(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAtomicFlush(true)
            .setMaxBackgroundJobs(3)
            .setMaxFileOpeningThreads(2)
            // Large writes that are synced at once would hold up the syncs of the replicated log.
            .setBytesPerSync(1 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setStatsDumpPeriodSec(0);
    writeOptions = own(new WriteOptions()).setDisableWAL(true);
    LRUCache cache = own(new LRUCache(CACHE_BYTES));
    for (Table table : Table.values()) {
      tables.add(describe(table, cache));
    }
    if (!keepContents || Files.exists(folder.resolve(REJECTED)) || !reopen()) {
      Folders.delete(live);
      open();
    }
    Files.deleteIfExists(folder.resolve(REJECTED));
  }

  private ColumnFamilyDescriptor describe(Table table, LRUCache cache) {
    BlockBasedTableConfig format = new BlockBasedTableConfig().setBlockCache(cache);
    ColumnFamilyOptions family = own(new ColumnFamilyOptions());
    if (table == Table.ALERTED_ENDS || table == Table.UNREVISED || table == Table.MARKS) {
      format.setFilterPolicy(own(new BloomFilter(BLOOM_BITS_PER_KEY)));
      family.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.02);
    } else {
      format.setBlockSize(16 << 10);
    }

    return new ColumnFamilyDescriptor(
        table == Table.STATE
            ? RocksDB.DEFAULT_COLUMN_FAMILY
            : table.name().toLowerCase(Locale.ROOT).getBytes(UTF_8),
        family
            .setTableFormatConfig(format)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(4));
  }

  private <T extends RocksObject> T own(T resource) {
    resources.add(resource);
    return resource;
  }

  /** A damaged store is no loss, since another coordinator has the same. */
  private boolean reopen() {
    try {
      open();
      Objects.requireNonNull(db).verifyChecksum();
      return true;
    } catch (IOException | RocksDBException damaged) {
      LOG.warn("The alert store is damaged, and will be fetched anew: {}", damaged.getMessage());
      closeDatabase();
      return false;
    }
  }

  private void open() throws IOException {
    try {
      db = RocksDB.open(options, live.toString(), tables, handles);
    } catch (RocksDBException failure) {
      throw explain(failure);
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    Write latest = unwritten.find(table, key);
    if (latest == null) {
      return use(db -> db.get(handle(table), key));
    }
    return latest instanceof Put put ? put.value() : null;
  }

  @Override
  public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    NavigableMap<byte[], Write> latest = unwritten.between(table, from, until);
    use(
        db -> {
          // Nothing changes while the writer reads. Any other thread needs RocksDB's snapshot.
          if (!latest.isEmpty() && !Thread.currentThread().equals(writer)) {
            catchUp(db);
            latest.clear();
          }
          BiPredicate<byte[], byte[]> merging =
              (key, value) ->
                  showBefore(key, latest, visitor)
                      && (latest.containsKey(key) || visitor.test(key, value));
          return RocksDbFiles.scan(db, handle(table), from, until, merging)
              && showBefore(until, latest, visitor);
        });
  }

  /** Shows and removes the rows before a key, and returns whether the visitor wanted them all. */
  private static boolean showBefore(
      byte[] key, NavigableMap<byte[], Write> rows, BiPredicate<byte[], byte[]> visitor) {
    while (!rows.isEmpty() && Arrays.compareUnsigned(rows.firstKey(), key) < 0) {
      if (rows.pollFirstEntry().getValue() instanceof Put put
          && !visitor.test(put.key(), put.value())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void write(Batch batch) {
    writer = Thread.currentThread();
    use(
        db -> {
          if (deletesRange(batch)) {
            // An unwritten row would hide what this batch does to it.
            catchUp(db);
            writeAll(db, List.of(batch.writes()));
            return true;
          }
          long bytes = unwritten.add(batch);
          if (bytes >= MOST_UNWRITTEN_BYTES) {
            catchUp(db);
          } else if (bytes >= USUAL_UNWRITTEN_BYTES && !isCatchingUp.getAndSet(true)) {
            background.execute(this::catchUpInBackground);
          }
          return true;
        });
  }

  private void catchUpInBackground() {
    try {
      use(
          db -> {
            catchUp(db);
            return true;
          });
    } catch (UncheckedIOException closedOrFailed) {
      // The rows stay, so the writer is soon told the same.
      LOG.debug("The alert store takes no writes", closedOrFailed);
    } finally {
      isCatchingUp.set(false);
    }
  }

  private static boolean deletesRange(Batch batch) {
    for (Write write : batch.writes()) {
      if (write instanceof DeleteRange) {
        return true;
      }
    }
    return false;
  }

  private void catchUp(RocksDB db) throws RocksDBException {
    synchronized (writing) {
      writeAll(db, unwritten.handOver());
      unwritten.onWritten();
    }
  }

  private void writeAll(RocksDB db, List<Collection<Write>> parts) throws RocksDBException {
    if (!parts.isEmpty()) {
      try (WriteBatch atomic = new WriteBatch()) {
        for (Collection<Write> writes : parts) {
          add(writes, atomic);
        }
        db.write(writeOptions, atomic);
      }
    }
  }

  private void add(Collection<Write> writes, WriteBatch atomic) throws RocksDBException {
    for (Write write : writes) {
      if (write instanceof Put put) {
        atomic.put(handle(put.table()), put.key(), put.value());
      } else if (write instanceof Delete delete) {
        atomic.delete(handle(delete.table()), delete.key());
      } else if (write instanceof DeleteRange range) {
        atomic.deleteRange(handle(range.table()), range.from(), range.until());
      }
    }
  }

  /** The tables as they are now, whatever is written later. */
  public Frozen freeze() {
    return use(
        db -> {
          catchUp(db);
          Frozen view = new Frozen(db.getSnapshot());
          frozen.add(view);
          return view;
        });
  }

  /** It can be read until it is closed, or the store's contents are replaced. */
  public final class Frozen implements KeyValueStore, AutoCloseable {
    private final Snapshot snapshot;

    private Frozen(Snapshot snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return use(
          db -> {
            try (ReadOptions then = new ReadOptions()) {
              return db.get(handle(table), then.setSnapshot(held()), key);
            }
          });
    }

    @Override
    public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      use(db -> RocksDbFiles.scan(db, held(), handle(table), from, until, visitor));
    }

    @Override
    public void write(Batch batch) {
      throw new UnsupportedOperationException();
    }

    private Snapshot held() throws IOException {
      if (!frozen.contains(this)) {
        throw new IOException("this view of the alert store is closed");
      }
      return snapshot;
    }

    /** No thread may be reading it. */
    @Override
    public void close() {
      lock.readLock().lock();
      try {
        if (frozen.remove(this)) {
          Objects.requireNonNull(db).releaseSnapshot(snapshot);
        }
      } finally {
        lock.readLock().unlock();
      }
    }
  }

  /**
   * Fills an empty folder with a snapshot, mostly of hard links. Writes go on meanwhile, and it has
   * at least those that came before the call.
   *
   * @return the index of the last entry that it holds, wholly or in part, or -1
   */
  public synchronized long saveSnapshot(Path target) {
    return use(
        db -> {
          catchUp(db);
          Path fresh = folder.resolve("checkpoint");
          long lastEntry = checkpoint(db, fresh);
          for (Path file : Folders.list(fresh)) {
            Files.move(file, target.resolve(file.getFileName()));
          }
          return lastEntry;
        });
  }

  /**
   * Returns the last entry of a new checkpoint. When RocksDB waits for an atomic flush, it mixes up
   * the tables' buffer numbers, and so may wait only for an earlier flush that is under way. The
   * checkpoint is then whole, but lacks the latest writes. The next one has them, which it has not
   * if the list of files has lost its end.
   */
  private long checkpoint(RocksDB db, Path target) throws RocksDBException, IOException {
    long lastWrite = db.getLatestSequenceNumber();
    for (int tries = 0; tries < CHECKPOINT_TRIES; tries++) {
      Folders.delete(target);
      try (Checkpoint checkpoint = Checkpoint.create(db)) {
        checkpoint.createCheckpoint(target.toString());
      }
      OptionalLong lastEntry = checkAndFindLastEntry(target, lastWrite);
      if (lastEntry.isPresent()) {
        return lastEntry.getAsLong();
      }
      LOG.info("A checkpoint of the alert store lacks its latest writes, and is made again");
    }
    throw new RocksDBException("the list of its files has lost its end");
  }

  /** A checkpoint copies the list of table files, which a running database never reads again. */
  private OptionalLong checkAndFindLastEntry(Path checkpoint, long lastWrite)
      throws RocksDBException {
    List<ColumnFamilyHandle> opened = new ArrayList<>();
    try (DBOptions frugal = new DBOptions(options).setMaxOpenFiles(CHECK_OPEN_FILES);
        RocksDB copy = RocksDB.openReadOnly(frugal, checkpoint.toString(), tables, opened)) {
      try (RocksIterator entries = copy.newIterator(opened.get(Table.ENTRIES.ordinal()))) {
        if (copy.getLatestSequenceNumber() < lastWrite) {
          return OptionalLong.empty();
        }
        entries.seekToLast();
        entries.status();
        return OptionalLong.of(entries.isValid() ? Rows.number(entries.key(), 1) : -1);
      } finally {
        opened.forEach(ColumnFamilyHandle::close);
      }
    }
  }

  void checkFile(Path file) throws IOException {
    RocksDbFiles.check(file);
  }

  /** Rereads the next few table files. Call it once a second, always on the same thread. */
  void scrub() {
    try {
      scrubber.step();
    } catch (IOException damage) {
      fail(damage);
    }
  }

  /** The folder also has files that are still being written. */
  private List<Path> tableFiles() {
    return use(
        db ->
            db.getLiveFilesMetaData().stream()
                .map(table -> Path.of(live + "/" + table.fileName()))
                .toList());
  }

  /** A snapshot that was loaded since the file was listed may be writing another of that name. */
  private void checkLiveFile(Path file) throws IOException {
    try {
      checkFile(file);
    } catch (DamagedFileException suspected) {
      if (tableFiles().contains(file)) {
        checkFile(file);
      }
    }
  }

  /** Completes once the store is damaged or its disk has failed, and it must be made anew. */
  CompletableFuture<IOException> failure() {
    return failed.copy();
  }

  /** Has the store open empty the next time. */
  void reject() throws IOException {
    Files.writeString(folder.resolve(REJECTED), "");
  }

  void fail(IOException cause) {
    failed.complete(cause);
  }

  /** Replaces the contents with a snapshot, whose folder may be deleted afterwards. */
  public synchronized void loadSnapshot(Path source) {
    lock.writeLock().lock();
    try {
      closeDatabase();
      Path incoming = folder.resolve("incoming");
      Folders.delete(incoming);
      RocksDbFiles.copy(source, Files.createDirectory(incoming));
      Folders.delete(live);
      Files.move(incoming, live);
      open();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      lock.writeLock().unlock();
    }
  }

  private ColumnFamilyHandle handle(Table table) {
    return handles.get(table.ordinal());
  }

  private <T> T use(Call<T> call) {
    Lock shared = lock.readLock();
    shared.lock();
    try {
      if (db == null) {
        throw new IOException("the alert store is closed");
      }
      return call.on(db);
    } catch (RocksDBException failure) {
      IOException explained = explain(failure);
      fail(explained);
      throw new UncheckedIOException(explained);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      shared.unlock();
    }
  }

  private IOException explain(RocksDBException failure) {
    return new IOException(
        "the alert store in %s failed: %s. If the disk is full, make room"
            .formatted(folder, failure.getMessage()),
        failure);
  }

  private void closeDatabase() {
    unwritten.clear();
    frozen.forEach(Frozen::close);
    handles.forEach(ColumnFamilyHandle::close);
    handles.clear();
    if (db != null) {
      db.close();
      db = null;
    }
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      if (db != null) {
        catchUp(db);
      }
    } catch (RocksDBException failure) {
      // As after a crash, the log brings those batches again.
      LOG.warn("The alert store has not kept its latest writes: {}", failure.getMessage());
    } finally {
      background.shutdown();
      closeDatabase();
      resources.forEach(RocksObject::close);
      lock.writeLock().unlock();
    }
  }
}
