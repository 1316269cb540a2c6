package dev.insitu.server.site;

import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.archive.SortedStore;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps its rows on the heap until it has been given too many, and from then on in files that are
 * thrown away at the next start. One thread writes, and any may read. No key may begin with the
 * highest byte.
 */
public final class SpillingStore implements SortedStore, AutoCloseable {
  /** What the heap takes for a row, besides its key and its value. */
  private static final int ROW_BYTES = 80;

  private static final byte[] AFTER_ALL = {(byte) 0xFF};

  private final long memoryBytes;
  private final ArchiveStore disk;

  /** Its lock guards it. */
  private final HeapStore heap = new HeapStore();

  private volatile boolean hasSpilled;
  private long writtenBytes;

  /** Opening the files can take a second, so another thread does it in good time. */
  private @Nullable CompletableFuture<Void> opening;

  public SpillingStore(Path folder, long memoryBytes) {
    this.memoryBytes = memoryBytes;
    disk = new ArchiveStore(folder);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    synchronized (heap) {
      if (!hasSpilled) {
        return heap.get(key);
      }
    }
    return disk.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
    synchronized (heap) {
      if (!hasSpilled) {
        heap.scan(from, until, visitor);
        return;
      }
    }
    disk.scan(from, until, visitor);
  }

  @Override
  public void write(List<Write> writes) {
    if (hasSpilled) {
      disk.write(writes);
      return;
    }
    synchronized (heap) {
      heap.write(writes);
    }
    for (Write write : writes) {
      writtenBytes +=
          write.value() == null ? 0 : ROW_BYTES + write.key().length + write.value().length;
    }
    if (opening == null && writtenBytes > memoryBytes / 2) {
      opening =
          CompletableFuture.runAsync(
              () -> disk.write(List.of()),
              task -> new DefaultThreadFactory("scratch", true).newThread(task).start());
    }
    if (opening != null && writtenBytes > memoryBytes) {
      // If that has failed, the first write tries again, and says why it can't.
      opening.exceptionally(failure -> null).join();
      spill();
    }
  }

  private void spill() {
    List<Write> rows = new ArrayList<>();
    heap.scan(new byte[0], AFTER_ALL, (key, value) -> rows.add(Write.put(key, value)));
    disk.write(rows);
    synchronized (heap) {
      hasSpilled = true;
      heap.clear();
    }
  }

  @Override
  public void clear() {
    write(List.of(new Write(new byte[0], null, AFTER_ALL)));
  }

  @Override
  public void close() {
    disk.close();
  }
}
