package dev.insitu.coordinator.state;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Rows outside the heap, sorted by their names as unsigned bytes. They need not outlive the
 * process. Safe for concurrent use. A write that fails, as on a full disk, changes nothing and
 * returns false.
 */
public interface KeyDisk {
  byte @Nullable [] get(byte[] name);

  /** Shows the visitor each name and value in {@code [from, until)}, until it returns false. */
  void scan(byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor);

  boolean put(byte[] name, byte[] value);

  boolean delete(byte[] name);

  /** Frees the room of the rows in {@code [from, until)}, which will never be read again. */
  void discard(byte[] from, byte[] until);
}
