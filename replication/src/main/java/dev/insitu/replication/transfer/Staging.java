package dev.insitu.replication.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.Folders;
import dev.insitu.replication.disk.LogFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The folder in which fetched files wait until their snapshot is whole. Each is named for its
 * content, so it serves any later snapshot that has the same file, also after a restart. A file
 * that is too short is the beginning of that content.
 */
final class Staging {
  private static final String SOURCE = "source";

  private final Path folder;

  /** Those that this process has checked. A crash may have torn any other. */
  private final Set<ListedFile> whole = new HashSet<>();

  Staging(Path folder) {
    this.folder = folder;
  }

  Path pathOf(ListedFile file) {
    return folder.resolve(file.checksum() + "-" + file.bytes() + "-" + file.name());
  }

  long bytesOf(ListedFile file) throws IOException {
    return Files.exists(pathOf(file)) ? Files.size(pathOf(file)) : 0;
  }

  Optional<String> source() throws IOException {
    Path note = folder.resolve(SOURCE);
    return Files.exists(note)
        ? Optional.of(new String(Files.readAllBytes(note), UTF_8))
        : Optional.empty();
  }

  /** Drops all that this source's snapshot has no use for. */
  void keepOnly(String source, List<ListedFile> files) throws IOException {
    Set<Path> wanted = files.stream().map(this::pathOf).collect(Collectors.toSet());
    whole.retainAll(new HashSet<>(files));
    for (Path file : LogFolder.list(Files.createDirectories(folder))) {
      if (!wanted.contains(file)) {
        Files.delete(file);
      }
    }
    Files.writeString(folder.resolve(SOURCE), source);
  }

  /**
   * Whether the file is here in full, perhaps by a link to one of the same name in a snapshot that
   * this node has. A copy that is damaged is dropped.
   */
  boolean has(ListedFile file, Optional<Path> ownSnapshot) throws IOException {
    Path own = ownSnapshot.map(it -> it.resolve(file.name())).filter(Files::exists).orElse(null);
    if (own != null && !Files.exists(pathOf(file)) && Files.size(own) == file.bytes()) {
      Files.createLink(pathOf(file), own);
    }
    if (!whole.contains(file) && Files.exists(pathOf(file)) && bytesOf(file) >= file.bytes()) {
      finish(file, ListedFile.checksumOf(pathOf(file)).getValue());
    }
    return whole.contains(file);
  }

  /** Returns whether the file, which has this checksum, is right. If not, it is dropped. */
  boolean finish(ListedFile file, long checksum) throws IOException {
    if (checksum != file.checksum() || bytesOf(file) != file.bytes()) {
      Files.delete(pathOf(file));
      return false;
    }
    whole.add(file);
    return true;
  }

  void discard() throws IOException {
    whole.clear();
    Folders.delete(folder);
  }
}
