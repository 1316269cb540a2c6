package dev.insitu.server.site;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.Pages;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the newest pages in memory, and the others in files that are never synced and are thrown
 * away at the next start. Another thread writes them, so that the core need not wait for the disk.
 * Pages that can't be written stay in memory, where they count toward the member being full. A page
 * that comes back changed is an error, which stops the node before it can give a wrong answer.
 */
public final class ScratchPages implements Pages, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchPages.class);
  private static final int PAGES_PER_FILE = 128;

  /** Most reads are of one row, so a page is checked in blocks, each followed by its CRC32C. */
  private static final int BLOCK_BYTES = 1024;

  private static final int STORED_BLOCK_BYTES = BLOCK_BYTES + Integer.BYTES;
  private static final int BLOCKS_PER_PAGE = PAGE_BYTES / BLOCK_BYTES;

  private final Path folder;
  private final long memoryBytes;

  /** By file, if they are read through memory. */
  private final @Nullable Map<Long, ByteBuffer> mappings;

  private final HeapPages newest = new HeapPages();
  private final NavigableMap<Long, FileChannel> files = new ConcurrentSkipListMap<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("scratch", true));

  /** The only write in flight. It gives the first page that is still needed in memory. */
  private CompletableFuture<Long> writing = CompletableFuture.completedFuture(0L);

  private volatile boolean failing;

  /** Only the writer uses it. */
  private final ByteBuffer stored = ByteBuffer.allocate(BLOCKS_PER_PAGE * STORED_BLOCK_BYTES);

  // The blocks that were last read from a file. A read that goes on from them takes the page's
  // rest.
  private final ByteBuffer loaded = ByteBuffer.allocate(BLOCKS_PER_PAGE * STORED_BLOCK_BYTES);
  private long loadedPage = -1;
  private int loadedFrom;
  private int loadedUntil;

  public ScratchPages(Path folder, long memoryBytes) {
    this(folder, memoryBytes, null);
  }

  /**
   * For pages that are read at random for every event, where a system call would cost more than all
   * else. They are mapped, so the kernel's cache of them counts toward the process.
   */
  public static ScratchPages mapped(Path folder, long memoryBytes) {
    return new ScratchPages(folder, memoryBytes, new ConcurrentHashMap<>());
  }

  private ScratchPages(Path folder, long memoryBytes, @Nullable Map<Long, ByteBuffer> mappings) {
    this.mappings = mappings;
    this.folder = folder;
    this.memoryBytes = memoryBytes;
    writer.execute(this::removeLeftovers);
  }

  @Override
  public void add(byte[] page) {
    newest.add(page);
    // A replay can outrun the disk, and then has to wait for it.
    if (writing.isDone() || newest.heldBytes() > 2 * memoryBytes) {
      newest.recycleBefore(writing.join());
      long excess = (newest.heldBytes() - memoryBytes) / PAGE_BYTES;
      if (excess > 0) {
        long first = newest.first();
        List<byte[]> pages =
            LongStream.range(first, first + Math.min(excess, PAGES_PER_FILE))
                .mapToObj(newest::get)
                .toList();
        writing = CompletableFuture.supplyAsync(() -> write(first, pages), writer);
      }
    }
  }

  @Override
  public void read(long page, int offset, byte[] target, int targetOffset, int length) {
    if (page >= newest.first()) {
      newest.read(page, offset, target, targetOffset, length);
      return;
    }
    int firstBlock = offset / BLOCK_BYTES;
    int endBlock = Math.floorDiv(offset + length - 1, BLOCK_BYTES) + 1;
    boolean goesOn = page == loadedPage && firstBlock >= loadedFrom && firstBlock <= loadedUntil;
    if (!goesOn || endBlock > loadedUntil) {
      load(page, firstBlock, goesOn && mappings == null ? BLOCKS_PER_PAGE : endBlock);
    }
    for (int done = 0; done < length; ) {
      int skipped = (offset + done) % BLOCK_BYTES;
      int count = Math.min(length - done, BLOCK_BYTES - skipped);
      int start = ((offset + done) / BLOCK_BYTES - loadedFrom) * STORED_BLOCK_BYTES;
      loaded.get(start + skipped, target, targetOffset + done, count);
      done += count;
    }
  }

  private void load(long page, int fromBlock, int untilBlock) {

    loadedPage = -1;
    loaded.clear().limit((untilBlock - fromBlock) * STORED_BLOCK_BYTES);
    try {
      fill(page / PAGES_PER_FILE, placeOf(page, fromBlock));
      for (int block = fromBlock, start = 0;
          block < untilBlock;
          block++, start += STORED_BLOCK_BYTES) {
        if (loaded.getInt(start + BLOCK_BYTES) != checksum(page, block, loaded.array(), start)) {
          throw new IOException("its checksum is wrong");
        }
      }
      loadedPage = page;
      loadedFrom = fromBlock;
      loadedUntil = untilBlock;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "can't read %s: %s. A restart rebuilds it from the log"
              .formatted(pathOf(page / PAGES_PER_FILE), e.getMessage()),
          e);
    }
  }

  private void fill(long number, long place) throws IOException {
    ByteBuffer mapping = mappings == null ? null : mappings.get(number);
    if (mapping != null) {
      mapping.get((int) place, loaded.array(), 0, loaded.limit());
      return;
    }
    FileChannel file = Objects.requireNonNull(files.get(number));
    while (loaded.hasRemaining()) {
      if (file.read(loaded, place + loaded.position()) < 0) {
        throw new EOFException("it has been cut short");
      }
    }
  }

  @Override
  public int touch(long page, int offset) {
    return newest.touch(page, offset);
  }

  /**
   * A private mapping of an empty file is plain memory that no disk ever sees. Unlike a direct
   * buffer, it does not count against the limit that the links need.
   */
  @Override
  public ByteBuffer allocate(int bytes) {
    try {
      Path empty = Files.createTempFile(Files.createDirectories(folder), "memory", "");
      try (FileChannel file =
          FileChannel.open(empty, READ, WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
        return file.map(FileChannel.MapMode.PRIVATE, 0, bytes);
      }
    } catch (IOException noRoom) {
      return ByteBuffer.allocateDirect(bytes);
    }
  }

  @Override
  public void discardBefore(long page) {
    newest.discardBefore(page);
    if (!files.headMap(page / PAGES_PER_FILE).isEmpty()) {
      writer.execute(() -> remove(files.headMap(page / PAGES_PER_FILE)));
    }
  }

  /** Pages that are on their way to the disk, as after a replay, must not get senders refused. */
  @Override
  public long heldBytes() {
    return failing ? newest.heldBytes() : Math.min(newest.heldBytes(), memoryBytes);
  }

  /** Removes the files, but does not wait long for a disk that has stalled. */
  @Override
  public void close() {
    if (!writer.isShutdown()) {
      CompletableFuture<Void> removal = CompletableFuture.runAsync(() -> remove(files), writer);
      writer.shutdown();
      removal.completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
    }
  }

  private long write(long first, List<byte[]> pages) {
    long page = first;
    try {
      for (byte[] bytes : pages) {
        FileChannel file = open(page / PAGES_PER_FILE);
        for (ByteBuffer buffer = withChecksums(page, bytes); buffer.hasRemaining(); ) {
          file.write(buffer, placeOf(page, 0) + buffer.position());
        }
        page++;
      }
      failing = false;
    } catch (IOException e) {
      complain(e);
    }
    return page;
  }

  private FileChannel open(long number) throws IOException {
    FileChannel file = files.get(number);
    if (file == null) {
      Files.createDirectories(folder);
      file = FileChannel.open(pathOf(number), CREATE, READ, WRITE);
      files.put(number, file);
      if (mappings != null) {
        mappings.put(
            number,
            file.map(
                FileChannel.MapMode.READ_ONLY,
                0,
                (long) PAGES_PER_FILE * BLOCKS_PER_PAGE * STORED_BLOCK_BYTES));
      }
    }
    return file;
  }

  private void remove(Map<Long, FileChannel> unwanted) {
    try {
      for (Map.Entry<Long, FileChannel> file : unwanted.entrySet()) {
        if (mappings != null && mappings.remove(file.getKey()) != null) {
          // The mapping would keep its room on the disk until it is collected.
          file.getValue().truncate(0);
        }
        file.getValue().close();
        Files.deleteIfExists(pathOf(file.getKey()));
        files.remove(file.getKey());
      }
    } catch (IOException e) {
      complain(e);
    }
  }

  private void removeLeftovers() {
    try (Stream<Path> listed = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      for (Path leftover : listed.toList()) {
        Files.deleteIfExists(leftover);
      }
    } catch (IOException e) {
      complain(e);
    }
  }

  private void complain(IOException failure) {
    if (!failing) {
      LOG.warn("Can't write in {}, so events stay in memory: {}", folder, failure.getMessage());
    }
    failing = true;
  }

  private Path pathOf(long number) {
    return folder.resolve("pages-" + number);
  }

  private static long placeOf(long page, int block) {
    return (page % PAGES_PER_FILE * BLOCKS_PER_PAGE + block) * STORED_BLOCK_BYTES;
  }

  private ByteBuffer withChecksums(long page, byte[] bytes) {
    stored.clear();
    for (int block = 0; block < BLOCKS_PER_PAGE; block++) {
      stored.put(bytes, block * BLOCK_BYTES, BLOCK_BYTES);
      stored.putInt(checksum(page, block, bytes, block * BLOCK_BYTES));
    }
    return stored.flip();
  }

  /** The block's number is mixed in, so that a sound block in the wrong place is noticed too. */
  private static int checksum(long page, int block, byte[] bytes, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, BLOCK_BYTES);
    return (int) (checksum.getValue() + page * BLOCKS_PER_PAGE + block);
  }
}
