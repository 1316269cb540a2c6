package dev.insitu.host;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is made of a few small files, and made anew when they change. Files that are unfit change
 * nothing.
 */
public final class Reloaded<T> implements Supplier<T>, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Reloaded.class);
  private static final long POLL_MS = 2_000;
  private static final ScheduledExecutorService THREAD =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("reload", true));

  /** Reads the files. */
  public interface Loader<T> {
    T load() throws IOException;
  }

  /** Throws if changed files must not take the place of those in use. */
  public interface Guard {
    void check() throws IOException;
  }

  private final List<Path> files;
  private final Loader<T> loader;
  private final Guard guard;
  private final Future<?> polls;
  private volatile T value;
  private List<String> loaded;
  private String trouble = "";

  public Reloaded(List<Path> files, Loader<T> loader, Guard guard) throws IOException {
    this.files = files;
    this.loader = loader;
    this.guard = guard;
    loaded = contents();
    value = loader.load();
    polls = Timers.repeat(THREAD, this::poll, POLL_MS, POLL_MS);
  }

  /** It never waits for a file. */
  @Override
  public T get() {
    return value;
  }

  /** Looks at the files now, as it does by itself from time to time. */
  public synchronized void poll() {
    try {
      List<String> found = contents();
      if (!found.equals(loaded)) {
        guard.check();
        T later = loader.load();
        // They may still be being copied.
        if (contents().equals(found)) {
          value = later;
          loaded = found;
          LOG.info("Read {} again", files.get(0));
        }
      }
      trouble = "";
    } catch (IOException | RuntimeException unfit) {
      if (!trouble.equals(unfit.toString())) {
        trouble = unfit.toString();
        LOG.warn("Keeping the earlier {}: {}", files.get(0), unfit.getMessage());
      }
    }
  }

  private List<String> contents() throws IOException {
    List<String> contents = new ArrayList<>();
    for (Path file : files) {
      contents.add(Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "");
    }
    return contents;
  }

  @Override
  public void close() {
    polls.cancel(false);
  }
}
