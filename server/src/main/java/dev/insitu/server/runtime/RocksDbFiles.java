package dev.insitu.server.runtime;

import dev.insitu.host.Folders;
import dev.insitu.host.NativeFolder;
import dev.insitu.replication.disk.DamagedFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileReader;

/** What a node's RocksDB stores have in common. */
public final class RocksDbFiles {
  private static boolean isLoaded;

  private RocksDbFiles() {}

  /** By default each start would leave a copy of the library in the system's temporary folder. */
  public static synchronized void loadLibrary(Path folder) throws IOException {
    if (isLoaded) {
      return;
    }
    Path target = NativeFolder.runsCode(folder) ? folder : Files.createTempDirectory("insitu");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(target.toString());
      RocksDB.loadLibrary();
      isLoaded = true;
    } finally {
      if (!target.equals(folder)) {
        Folders.delete(target);
      }
    }
  }

  /**
   * Shows the visitor each row in {@code [from, until)}, and returns whether it wanted them all.
   */
  public static boolean scan(
      RocksDB db,
      ColumnFamilyHandle table,
      byte[] from,
      byte[] until,
      BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    return scan(db, null, table, from, until, visitor);
  }

  /** The same as of a snapshot, or without one of now. */
  public static boolean scan(
      RocksDB db,
      @Nullable Snapshot snapshot,
      ColumnFamilyHandle table,
      byte[] from,
      byte[] until,
      BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    try (Slice bound = new Slice(until);
        ReadOptions bounded = new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(bound);
        RocksIterator rows = db.newIterator(table, bounded)) {
      rows.seek(from);
      while (rows.isValid() && visitor.test(rows.key(), rows.value())) {
        rows.next();
      }
      rows.status();
      return !rows.isValid();
    }
  }

  /** Checks a table file by its blocks' checksums. The other files are checked by opening them. */
  public static void check(Path file) throws IOException {
    if (!isTable(file)) {
      return;
    }
    try (Options defaults = new Options();
        SstFileReader reader = new SstFileReader(defaults)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException damage) {
      throw new DamagedFileException(file, String.valueOf(damage.getMessage()));
    }
  }

  /** RocksDB never changes a table file, so the two folders can share those. */
  public static void copy(Path source, Path target) throws IOException {
    for (Path file : Folders.list(source)) {
      if (isTable(file)
          && Files.getAttribute(file, "unix:dev").equals(Files.getAttribute(target, "unix:dev"))) {
        Files.createLink(target.resolve(file.getFileName()), file);
      } else {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }

  private static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }
}
