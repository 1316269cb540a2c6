package dev.insitu.replication.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** One line of a snapshot's manifest. Two files with the same line have the same content. */
public record ListedFile(String name, long bytes, long checksum) {
  /** Its first line has the term and the index of the last entry, and each other lists a file. */
  public static final String MANIFEST = "log.manifest";

  public static ListedFile of(Path file) throws IOException {
    long checksum = checksumOf(file).getValue();
    return new ListedFile(file.getFileName().toString(), Files.size(file), checksum);
  }

  static ListedFile parse(String line) throws IOException {
    String[] words = line.split(" ", -1);
    if (words.length != 3 || !line.matches("[^/\\\\\\x00]+ \\d{1,18} \\d{1,10}")) {
      throw new IOException("a snapshot can't list a file as " + line);
    }
    return new ListedFile(words[0], Long.parseLong(words[1]), Long.parseLong(words[2]));
  }

  static CRC32C checksumOf(Path file) throws IOException {
    CRC32C checksum = new CRC32C();
    try (InputStream bytes = Files.newInputStream(file)) {
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = bytes.read(buffer)) >= 0; ) {
        checksum.update(buffer, 0, count);
      }
    }
    return checksum;
  }

  public String line() {
    return name + " " + bytes + " " + checksum;
  }
}
