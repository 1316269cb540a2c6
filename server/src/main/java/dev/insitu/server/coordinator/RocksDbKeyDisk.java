package dev.insitu.server.coordinator;

import dev.insitu.coordinator.state.KeyDisk;
import dev.insitu.host.Folders;
import dev.insitu.server.runtime.RocksDbFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that a coordinator has spilled, in a RocksDB of their own. It is emptied at every start,
 * and opened when the first key comes. A write never waits for the disk, but fails instead.
 */
final class RocksDbKeyDisk implements KeyDisk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbKeyDisk.class);

  /** So much of the disk is left to the alert log. */
  static final long RESERVE_BYTES = 1L << 30;

  private static final long CHECK_ROOM_EVERY = 1 << 10;
  private static final long CACHE_BYTES = 16 << 20;
  private static final long MEMTABLE_BYTES = 16 << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;

  private interface Write {
    void to(Database open) throws RocksDBException;
  }

  private static final class Database implements AutoCloseable {
    final LRUCache cache = new LRUCache(CACHE_BYTES);
    final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
    final WriteOptions writing = new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
    final Options options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(
                new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter))
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(3)
            .setAvoidFlushDuringShutdown(true)
            .setBytesPerSync(1 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0);
    final RocksDB rows;

    Database(Path folder) throws RocksDBException {
      try {
        rows = RocksDB.open(options, folder.toString());
      } catch (RocksDBException failure) {
        closeOptions();
        throw failure;
      }
    }

    @Override
    public void close() {
      rows.close();
      closeOptions();
    }

    private void closeOptions() {
      options.close();
      writing.close();
      filter.close();
      cache.close();
    }
  }

  private final Path folder;
  private final long reserveBytes;
  private final AtomicLong puts = new AtomicLong();
  private final AtomicBoolean warned = new AtomicBoolean();

  /** Using a closed database would crash the process, so every use holds the read lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private volatile @Nullable Database database;
  private volatile boolean hasRoom;
  private boolean closed;

  RocksDbKeyDisk(Path folder, long reserveBytes) throws IOException {
    Folders.delete(folder);
    this.folder = Files.createDirectories(folder);
    this.reserveBytes = reserveBytes;
    RocksDbFiles.loadLibrary(folder);
  }

  @Override
  public byte @Nullable [] get(byte[] name) {
    lock.readLock().lock();
    try {
      return requireOpen().get(name);
    } catch (RocksDBException failure) {
      throw unreadable(failure);
    } finally {
      lock.readLock().unlock();
    }
  }

  @Override
  public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    lock.readLock().lock();
    try (Slice bound = new Slice(until);
        ReadOptions bounded = new ReadOptions().setIterateUpperBound(bound);
        RocksIterator rows = requireOpen().newIterator(bounded)) {
      rows.seek(from);
      while (rows.isValid() && visitor.test(rows.key(), rows.value())) {
        rows.next();
      }
      rows.status();
    } catch (RocksDBException failure) {
      throw unreadable(failure);
    } finally {
      lock.readLock().unlock();
    }
  }

  @Override
  public boolean put(byte[] name, byte[] value) {
    if (puts.getAndIncrement() % CHECK_ROOM_EVERY == 0) {
      checkRoom();
    }
    return hasRoom && write(open -> open.rows.put(open.writing, name, value));
  }

  @Override
  public boolean delete(byte[] name) {
    return write(open -> open.rows.delete(open.writing, name));
  }

  @Override
  public void discard(byte[] from, byte[] until) {
    write(open -> open.rows.deleteRange(open.writing, from, until));
  }

  private synchronized void checkRoom() {
    try {
      if (Files.getFileStore(folder).getUsableSpace() <= reserveBytes) {
        throw new IOException("the disk is nearly full");
      } else if (database == null && !closed) {
        database = new Database(folder.resolve("keys"));
      }
      hasRoom = true;
    } catch (IOException | RocksDBException failure) {
      hasRoom = false;
      warnOnce(failure);
    }
  }

  private boolean write(Write write) {
    lock.readLock().lock();
    try {
      Database open = database;
      if (open != null) {
        write.to(open);
      }
      return open != null;
    } catch (RocksDBException failure) {
      warnOnce(failure);
      return false;
    } finally {
      lock.readLock().unlock();
    }
  }

  private void warnOnce(Exception failure) {
    if (!warned.getAndSet(true)) {
      LOG.warn("Keys stay on the heap while {} takes none: {}", folder, failure.getMessage());
    }
  }

  private RocksDB requireOpen() throws RocksDBException {
    Database open = database;
    if (open == null) {
      throw new RocksDBException("it is closed");
    }
    return open.rows;
  }

  /** No verdict can be trusted without these keys, so the node ends and another takes over. */
  private UncheckedIOException unreadable(RocksDBException failure) {
    return new UncheckedIOException(
        new IOException(
            "the keys in %s can't be read: %s".formatted(folder, failure.getMessage()), failure));
  }

  @Override
  public synchronized void close() {
    lock.writeLock().lock();
    try {
      Database open = database;
      closed = true;
      database = null;
      if (open != null) {
        open.close();
      }
    } finally {
      lock.writeLock().unlock();
    }
  }
}
