package dev.insitu.cli.events;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.TimeUnit;

/**
 * The texts that change whenever a followed file does: its date, size, name and place on the disk.
 * A place is the file's inode and the time of its creation, since the inode alone goes to a new
 * file once the old one is deleted.
 */
final class Stamp {
  private Stamp() {}

  static String of(Path file, BasicFileAttributes attributes, BasicFileAttributes folder) {
    // Where Java knows no time of creation, it gives that of the last change.
    boolean knowsBirth = !folder.creationTime().equals(folder.lastModifiedTime());
    return attributes.lastModifiedTime().toMillis()
        + " "
        + attributes.size()
        + " "
        + file.getFileName()
        + " "
        + attributes.fileKey()
        + (knowsBirth ? "@" + attributes.creationTime().to(TimeUnit.MICROSECONDS) : "");
  }

  /** A name that was listed a while ago may since have gone to another file, as by a rotation. */
  static void requireSameFile(Path file, String listed) throws IOException {
    String present =
        of(
            file,
            Files.readAttributes(file, BasicFileAttributes.class),
            Files.readAttributes(file.resolveSibling("."), BasicFileAttributes.class));
    if (!placeIn(present).equals(placeIn(listed))) {
      throw new NoSuchFileException(file.toString());
    }
  }

  static String placeIn(String stamp) {
    return stamp.substring(stamp.lastIndexOf(' ') + 1);
  }

  /** Whether both are of one file, which may have been renamed, or moved to another disk as is. */
  static boolean areOfOneFile(String earlier, String present) {
    String[] one = inodeAndBirthIn(earlier);
    String[] other = inodeAndBirthIn(present);
    return (one[0].equals(other[0])
            && (one.length == 1 || other.length == 1 || one[1].equals(other[1])))
        || withoutPlace(earlier).equals(withoutPlace(present));
  }

  /** A device's number may change when it is mounted again. */
  private static String[] inodeAndBirthIn(String stamp) {
    return placeIn(stamp).replaceFirst("dev=\\w+,", "").split("@", -1);
  }

  private static String withoutPlace(String stamp) {
    return stamp.substring(0, stamp.lastIndexOf(' ') + 1);
  }
}
