package dev.insitu.host;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a node can unpack native libraries. Hardened hosts mount some folders noexec. */
public final class NativeFolder {
  private NativeFolder() {}

  /** Whether code in this folder may run. Without room to try that, it is taken to be so. */
  public static boolean runsCode(Path folder) {
    try {
      Path probe = Files.createTempFile(folder, "probe", "");
      try {
        return probe.toFile().setExecutable(true) && Files.isExecutable(probe);
      } finally {
        Files.delete(probe);
      }
    } catch (IOException unwritable) {
      return true;
    }
  }

  /** The temporary folder if it runs code, and otherwise the data folder. */
  public static Path forLibraries(Path data) {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    return runsCode(temporary) ? temporary : data;
  }

  /** Has Netty unpack its libraries in the data folder, if the temporary one can't run them. */
  public static void offerToNetty(Path data) {
    if (forLibraries(data).equals(data)) {
      System.getProperties().putIfAbsent("io.netty.native.workdir", data.toString());
    }
  }

  /**
   * Refuses a data folder unless it or the temporary one runs code. A node asks at its start, since
   * all members of a site first need a library at the same moment.
   */
  public static void require(Path data) throws IOException {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    if (!runsCode(data) && !(Files.isWritable(temporary) && runsCode(temporary))) {
      throw new FileSystemException(
          data.toString(),
          null,
          "it is mounted noexec, and %s can't take a library either. Name a folder that can, with INSITU_JAVA_OPTIONS=-Djava.io.tmpdir=DIR"
              .formatted(temporary));
    }
  }
}
