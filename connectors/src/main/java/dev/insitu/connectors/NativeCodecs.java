package dev.insitu.connectors;

import dev.insitu.host.Folders;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Loads the native libraries of zstd and snappy before Kafka's client needs them. It would do that
 * in a class initializer, which Java never runs again after a failure such as a full disk. Like the
 * libraries themselves, this state belongs to the process.
 */
public final class NativeCodecs {
  /** A static method that unpacks a library into the folder that a system property names. */
  private record Loader(String type, String method, String folderProperty) {}

  private static final Map<String, Loader> LOADERS =
      Map.of(
          "zstd",
          new Loader("com.github.luben.zstd.util.Native", "load", "ZstdTempFolder"),
          "snappy",
          new Loader(
              "org.xerial.snappy.SnappyLoader", "loadSnappyApi", "org.xerial.snappy.tempdir"));

  private static final Set<String> loaded = new HashSet<>();
  private static @Nullable Path folder;

  private NativeCodecs() {}

  /** Names a folder to use in place of the system's temporary one, which may be full or noexec. */
  public static synchronized void unpackInto(Path scratch) {
    folder = scratch;
  }

  /** Takes Kafka's name of a compression. It may be called again after a failure. */
  static synchronized void load(String compression) {
    Loader loader = LOADERS.get(compression);
    if (loader == null || loaded.contains(compression)) {
      return;
    }
    try {
      if (folder != null) {
        // A process that was killed has left its copy.
        Path own = folder.resolve(compression);
        Folders.delete(own);
        System.setProperty(loader.folderProperty(), Files.createDirectories(own).toString());
      }
      Method method = Class.forName(loader.type()).getDeclaredMethod(loader.method());
      method.setAccessible(true);
      method.invoke(null);
      loaded.add(compression);
    } catch (IOException | ReflectiveOperationException failure) {
      throw new KafkaException("the library for " + compression + " can't be loaded", failure);
    }
  }
}
