package dev.insitu.replication.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Shows that a member has caught up on these files, and that they have not been copied or cut short
 * since. It proves less than a {@link WriteMark}, but it can outlive a reboot.
 *
 * <p>The file {@code intact} holds the change time of the file {@code origin}. The kernel sets that
 * time, so a copy can't keep it.
 */
final class IntactMark {
  private final Path folder;
  private final Path origin;
  private final Path mark;
  private final boolean forOneBoot;

  /**
   * The mark of these files.
   *
   * @param forOneBoot whether a reboot voids it, and so does another device under the files. A
   *     snapshot of the volume that was put in its place shows no more than that, so a group that
   *     can afford to record a loss takes either for one.
   */
  IntactMark(LogFolder files, boolean forOneBoot) {
    this.forOneBoot = forOneBoot;
    folder = files.current();
    origin = folder.resolve("origin");
    mark = files.intactMark();
  }

  boolean isValid() throws IOException {
    return Files.exists(origin)
        && Files.exists(mark)
        && Files.readString(mark, ISO_8859_1).equals(content());
  }

  /** Whether nothing but a reboot has voided it. That may also give its device another number. */
  boolean predatesBoot() throws IOException {
    if (!forOneBoot || Files.notExists(origin) || Files.notExists(mark)) {
      return false;
    }
    String found = Files.readString(mark, ISO_8859_1);
    return found.startsWith(changeTime()) && !found.contains(WriteMark.bootId());
  }

  void write() throws IOException {
    if (!isValid()) {
      LogFolder.sync(Files.writeString(origin, "The change time of this file is in 'intact'.\n"));
      LogFolder.sync(Files.writeString(mark, content()));
      LogFolder.sync(folder);
    }
  }

  void remove() throws IOException {
    Files.deleteIfExists(mark);
    LogFolder.sync(folder);
  }

  private String content() throws IOException {
    return changeTime() + (forOneBoot ? volume() : "");
  }

  private String changeTime() throws IOException {
    return Files.getAttribute(origin, "unix:ctime").toString();
  }

  private String volume() throws IOException {
    return WriteMark.bootId() + "device " + Files.getAttribute(origin, "unix:dev");
  }
}
