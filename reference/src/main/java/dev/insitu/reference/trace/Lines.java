package dev.insitu.reference.trace;

import dev.insitu.ingest.TextFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** The lines of a user's file, which may be compressed with gzip, and may still be growing. */
public final class Lines implements Closeable {
  public static final Path STANDARD_INPUT = Path.of("-");

  private static final int LONGEST_LINE = 1 << 20;
  private static final int BUFFER_SIZE = 16 << 10;
  private static final byte[] GZIP_MARK = {0x1f, (byte) 0x8b};

  /**
   * A place between two lines.
   *
   * @param checksum of all lines before it if the file is followed, and otherwise 0
   */
  public record Place(long lines, long checksum) {
    public static final Place START = new Place(0, 0);
  }

  /**
   * @param before the line break between it and the line before
   * @param flaw why its text is not what the file has, if it is not
   */
  record Line(Place start, Place end, String before, String text, @Nullable String flaw) {}

  private final String source;
  private final Reader text;
  private final boolean compressed;
  private final char[] buffer = new char[BUFFER_SIZE];
  private int position;
  private int limit;
  private boolean followed;
  private boolean growing;

  // The line that is being read.
  private final StringBuilder begun = new StringBuilder();
  private String before = "";
  private @Nullable String flaw;

  private Place newest = Place.START;
  private Place taken = Place.START;
  private final ArrayDeque<Line> ahead = new ArrayDeque<>();

  /**
   * @param source names the text in messages
   */
  Lines(String source, Reader text, boolean compressed) {
    this.source = source;
    this.text = text;
    this.compressed = compressed;
  }

  public static Lines open(Path file) throws IOException {
    return open(nameOf(file), bytesOf(file));
  }

  public static InputStream bytesOf(Path file) throws IOException {
    if (file.equals(STANDARD_INPUT)) {
      return System.in;
    } else if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a folder; name the files in it");
    }
    return Files.newInputStream(file);
  }

  public static Lines open(String source, InputStream bytes) throws IOException {
    PushbackInputStream input =
        new PushbackInputStream(bytes, GZIP_MARK.length) {
          /** Java's gzip would otherwise stop between two members, if a pipe is empty just then. */
          @Override
          public int available() {
            return 1;
          }
        };
    try {
      byte[] start = input.readNBytes(GZIP_MARK.length);
      input.unread(start);
      boolean compressed = Arrays.equals(start, GZIP_MARK);
      InputStream plain = compressed ? new GZIPInputStream(input, BUFFER_SIZE) : input;
      return new Lines(source, new TextFile(source, plain), compressed);
    } catch (IOException failure) {
      bytes.close();
      throw explain(source, 1, failure);
    }
  }

  public static String nameOf(Path file) {
    return file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
  }

  /** A pipe would be found empty the second time. */
  public static boolean isRereadable(Path file) {
    return !file.equals(STANDARD_INPUT) && Files.isRegularFile(file);
  }

  public String source() {
    return source;
  }

  public boolean isCompressed() {
    return compressed;
  }

  /**
   * Call it before the first line is read. While a file is growing, its last line counts only once
   * it has ended. A file that is not compressed can then be read on after it has given no line.
   */
  public void follow(boolean growing) {
    this.followed = true;
    this.growing = growing;
  }

  boolean isGrowing() {
    return growing;
  }

  /** Null at the end. */
  @Nullable Line next() {
    Line line = ahead.isEmpty() ? read() : ahead.remove();
    taken = line == null ? taken : line.end();
    return line;
  }

  /** The place after the last line that was taken. */
  public Place place() {
    return taken;
  }

  /** Whether the last line that was taken had no line break after it. */
  public boolean isInLastLine() {
    return before.isEmpty() && ahead.isEmpty() && taken.lines() > 0;
  }

  /** Whether something was read, or is still compressed, that makes no line that was taken. */
  public boolean hasRest() {
    return !begun.isEmpty() || !ahead.isEmpty() || (compressed && growing);
  }

  /** Passes over the lines before a place, and tells whether the file has that many. */
  public boolean skipTo(Place place) {
    while (taken.lines() < place.lines()) {
      if (next() == null) {
        return false;
      }
    }
    return true;
  }

  /** Has the lines that were taken last come again. */
  void giveBack(List<Line> lines) {
    for (int i = lines.size() - 1; i >= 0; i--) {
      ahead.addFirst(lines.get(i));
      taken = lines.get(i).start();
    }
  }

  /** The next lines, of about so many characters, which are not taken. */
  String peek(int characters) {
    List<Line> lines = new ArrayList<>();
    StringBuilder start = new StringBuilder();
    for (Line line; start.length() < characters && (line = next()) != null; ) {
      lines.add(line);
      start.append(line.text()).append('\n');
    }
    giveBack(lines);
    return start.toString();
  }

  private @Nullable Line read() {
    while (position < limit || fill()) {
      if (buffer[position] == '\n' && before.equals("\r") && begun.isEmpty()) {
        before = "\r\n";
        position++;
      }
      int start = position;
      while (position < limit && buffer[position] != '\n' && buffer[position] != '\r') {
        position++;
      }
      String part = new String(buffer, start, position - start);
      if (position < limit && begun.isEmpty()) {
        return end(part, buffer[position++] == '\n' ? "\n" : "\r");
      } else if (begun.length() < LONGEST_LINE) {
        begun.append(part);
      } else {
        flaw = "the line has over a million characters";
      }
      if (position < limit) {
        return end(begun.toString(), buffer[position++] == '\n' ? "\n" : "\r");
      }
    }
    return growing || begun.isEmpty() ? null : end(begun.toString(), "");
  }

  private Line end(String line, String lineBreak) {
    Place start = newest;
    long checksum = followed ? (start.checksum() + line.hashCode() + 1) * 0x9E3779B97F4A7C15L : 0;
    newest = new Place(start.lines() + 1, checksum);
    Line ended = new Line(start, newest, before, line, flaw);
    before = lineBreak;
    flaw = null;
    begun.setLength(0);
    return ended;
  }

  private boolean fill() {
    position = 0;
    limit = 0;
    try {
      limit = Math.max(0, text.read(buffer));
      growing &= !compressed || limit > 0;
    } catch (TextFile.Malformed malformed) {
      if (!malformed.isCutShort() || (!growing && flaw == null)) {
        flaw = malformed.reason();
        buffer[limit++] = '\ufffd';
      }
    } catch (IOException failure) {
      if (!growing || !(failure instanceof EOFException)) {
        throw explain(source, newest.lines() + 1, failure);
      }
    }
    return limit > 0;
  }

  private static RuntimeException explain(String source, long line, IOException failure) {
    return failure instanceof EOFException || failure instanceof ZipException
        ? new TraceException(source, line, "the gzip data is cut short or damaged")
        : new UncheckedIOException(failure);
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
