package dev.insitu.coordinator.state;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a coordinator puts the events of keys that are too large for its heap. The pages need not
 * outlive the process, since the sites can send their events again. Safe for concurrent use.
 */
public interface PageStore {
  /** Stands in for a disk in simulations. */
  PageStore SIMULATED = page -> () -> page;

  /** A disk that is full. */
  PageStore FULL = page -> null;

  /**
   * Keeps a page for as long as the result, which reads it, is referred to. Returns null if there
   * is no room.
   */
  @Nullable Supplier<byte[]> write(byte[] page);
}
