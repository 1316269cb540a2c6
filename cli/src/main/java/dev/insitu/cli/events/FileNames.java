package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.cli.client.Nodes;
import java.net.URI;
import java.nio.file.Path;

/**
 * Reads and writes the names of files as UTF-8. It goes by URIs, which hold a name's bytes, because
 * Java can make no path of a string with an accent if the process has no locale, as under cron.
 */
final class FileNames {
  private static final int LONGEST_BYTES = 255;
  private static final int KEPT_CHARACTERS = 50;

  private FileNames() {}

  static String of(Path file) {
    String path = file.toUri().getPath();
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** A name that leaves no room for the suffix is cut, and gets a digest to keep it apart. */
  static Path in(Path folder, String name, String suffix) {
    String whole = name + suffix;
    if (whole.getBytes(UTF_8).length > LONGEST_BYTES) {
      String start = name.substring(0, name.offsetByCodePoints(0, KEPT_CHARACTERS));
      whole = "%s-%016x%s".formatted(start, Fingerprints.of(name), suffix);
    }
    return folder.resolve(Path.of(URI.create("file:///" + Nodes.segment(whole))).getFileName());
  }
}
