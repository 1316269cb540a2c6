package dev.insitu.server.coordinator;

import dev.insitu.coordinator.state.PageStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the pages of large keys in one file, which is never synced and is emptied at the next
 * start. An evaluation may read a page long after its key has dropped it, so its blocks are free
 * only once the collector has found it unused. The file leaves half of the disk's free space to the
 * alert log. A page that comes back changed is an error, which stops the node before it can give a
 * wrong answer.
 */
final class ScratchFile implements PageStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchFile.class);
  private static final Cleaner CLEANER = Cleaner.create();
  private static final int BLOCK_BYTES = 512;

  private final class Page implements Supplier<byte[]> {
    private final int firstBlock;
    private final int length;
    private final int checksum;

    Page(int firstBlock, byte[] bytes) {
      this.firstBlock = firstBlock;
      this.length = bytes.length;
      this.checksum = checksum(bytes);
    }

    @Override
    public byte[] get() {
      try {
        byte[] bytes = read(firstBlock, length);
        if (checksum(bytes) != checksum) {
          throw new IOException("its checksum is wrong");
        }
        return bytes;
      } catch (IOException e) {
        throw new UncheckedIOException(
            "can't read %s: %s. After a restart the sites send its events again"
                .formatted(path, e.getMessage()),
            e);
      } finally {
        Reference.reachabilityFence(this);
      }
    }
  }

  private final Path path;
  private final LongSupplier freeBytes;
  private final RandomAccessFile file;
  private final BitSet used = new BitSet();

  /** The search for room begins here. It goes back whenever blocks are freed. */
  private int nextBlock;

  private long fileBytes;
  private boolean failing;

  ScratchFile(Path path) throws IOException {
    this(path, path.toFile()::getUsableSpace);
  }

  ScratchFile(Path path, LongSupplier freeBytes) throws IOException {
    this.path = path;
    this.freeBytes = freeBytes;
    Files.createDirectories(path.toAbsolutePath().getParent());
    file = new RandomAccessFile(path.toFile(), "rw");
    file.setLength(0);
  }

  @Override
  public synchronized @Nullable Supplier<byte[]> write(byte[] bytes) {
    int blocks = bytes.length / BLOCK_BYTES + 1;
    int first = findRoom(blocks);
    long endBytes = (long) BLOCK_BYTES * first + bytes.length;
    try {
      if (endBytes > fileBytes
          && (endBytes > freeBytes.getAsLong() || first > Integer.MAX_VALUE / 2)) {
        throw new IOException("it has taken half of the free space");
      }
      file.seek((long) BLOCK_BYTES * first);
      file.write(bytes);
    } catch (IOException e) {
      complain(e);
      return null;
    }
    failing = false;
    fileBytes = Math.max(fileBytes, endBytes);
    used.set(first, first + blocks);
    nextBlock = first + blocks;
    Page page = new Page(first, bytes);
    CLEANER.register(page, () -> free(first, blocks));
    return page;
  }

  @Override
  public synchronized void close() {
    try {
      file.close();
      Files.deleteIfExists(path);
    } catch (IOException e) {
      complain(e);
    }
  }

  private int findRoom(int blocks) {
    int first = used.nextClearBit(nextBlock);
    for (int taken; (taken = used.nextSetBit(first)) >= 0 && taken - first < blocks; ) {
      first = used.nextClearBit(taken);
    }
    return first;
  }

  private synchronized byte[] read(int firstBlock, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek((long) BLOCK_BYTES * firstBlock);
    file.readFully(bytes);
    return bytes;
  }

  private synchronized void free(int firstBlock, int blocks) {
    used.clear(firstBlock, firstBlock + blocks);
    nextBlock = Math.min(nextBlock, used.previousSetBit(firstBlock) + 1);
    long neededBytes = (long) BLOCK_BYTES * used.length();
    try {
      if (neededBytes < fileBytes / 2 && file.getFD().valid()) {
        file.setLength(neededBytes);
        fileBytes = neededBytes;
      }
    } catch (IOException e) {
      complain(e);
    }
  }

  private void complain(IOException failure) {
    if (!failing) {
      LOG.warn(
          "Can't write {}, so the largest keys get no verdict: {}", path, failure.getMessage());
    }
    failing = true;
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
