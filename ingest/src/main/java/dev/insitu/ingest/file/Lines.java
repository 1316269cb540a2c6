package dev.insitu.ingest.file;

import dev.insitu.ingest.GzipMembers;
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
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** The lines of a user's file, which may be compressed with gzip, and may still be growing. */
public final class Lines implements Closeable {
  public static final Path STANDARD_INPUT = Path.of("-");

  private static final int LONGEST_LINE = 1 << 20;
  private static final int BUFFER_SIZE = 16 << 10;
  private static final long CHECKSUM_FACTOR = 0x9E3779B97F4A7C15L;

  /** What a sector reads as until it is written. It joins the start of a row to another's end. */
  private static final String HOLE = "\0".repeat(512);

  private static final byte[] GZIP_MARK = {0x1f, (byte) 0x8b};

  /**
   * A place between two lines.
   *
   * @param checksum of all lines before it if the file is followed, and otherwise 0
   */
  public record Place(long lines, long checksum) {
    public static final Place START = new Place(0, 0);

    /** This place as it would be if an earlier one had had another checksum. */
    public Place withChecksumAt(Place earlier, long otherChecksum) {
      long difference = otherChecksum - earlier.checksum;
      for (long line = earlier.lines; line < lines; line++) {
        difference *= CHECKSUM_FACTOR;
      }
      return new Place(lines, checksum + difference);
    }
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
  private boolean endsWithinGzip;
  private boolean endsWithinCharacter;
  private boolean beginsWithZeros;

  /** It is thrown only when the lines before it have been taken. */
  private @Nullable RuntimeException failure;

  private @Nullable ArrayDeque<Line> kept;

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
    return open(source, bytes, Long.MAX_VALUE);
  }

  /**
   * How much of a file can be trusted. Damaged gzip data may inflate to wrong text, which only the
   * checksum at the end of its member shows.
   */
  public static long soundBytes(InputStream bytes) throws IOException {
    PushbackInputStream input = new PushbackInputStream(bytes, GZIP_MARK.length);
    return isGzip(input) ? GzipMembers.soundBytes(input) : Long.MAX_VALUE;
  }

  private static boolean isGzip(PushbackInputStream input) throws IOException {
    byte[] start = input.readNBytes(GZIP_MARK.length);
    input.unread(start);
    return Arrays.equals(start, GZIP_MARK);
  }

  /**
   * @param soundBytes what {@link #soundBytes} has told of the same file
   */
  public static Lines open(String source, InputStream bytes, long soundBytes) throws IOException {
    PushbackInputStream input =
        new PushbackInputStream(bytes, GZIP_MARK.length) {
          /** The JDK's stream of a named pipe fails if it is asked. */
          @Override
          public int available() {
            return 0;
          }
        };
    try {
      boolean compressed = isGzip(input);
      InputStream plain = compressed ? new GzipMembers(input, soundBytes) : input;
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

  /** Whether zero bytes at the top of the file were passed over. */
  boolean beginsWithZeros() {
    return beginsWithZeros;
  }

  /** Null at the end. */
  @Nullable Line next() {
    Line line = nextBeforeFailure();
    if (line == null && failure != null) {
      throw failure;
    }
    return line;
  }

  /** The text of the next line, or null at the end. */
  public @Nullable String nextText() {
    Line line = next();
    return line == null ? null : line.text();
  }

  /** Like {@link #nextText}, but takes damage for the end. */
  public @Nullable String nextSoundText() {
    Line line = nextBeforeFailure();
    return line == null ? null : line.text();
  }

  private @Nullable Line nextBeforeFailure() {
    Line line = ahead.isEmpty() ? read() : ahead.remove();
    if (line != null) {
      taken = line.end();
      if (kept != null) {
        kept.add(line);
      }
    }
    return line;
  }

  /** From now on, keeps the lines that are taken for {@link #drainTaken}. */
  public void keepTaken() {
    kept = new ArrayDeque<>();
  }

  /** Hands over each line that was taken since the last call, but for the file's first few. */
  public void drainTaken(long firstLines, Consumer<String> texts) {
    for (Line line; kept != null && (line = kept.poll()) != null; ) {
      if (line.end().lines() > firstLines) {
        texts.accept(line.text());
      }
    }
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
    return !begun.isEmpty() || !ahead.isEmpty() || endsWithinGzip;
  }

  /** Passes over lines until so many are taken, or the file ends. */
  public void skipTo(long lines) {
    for (boolean more = true; more && taken.lines() < lines; ) {
      more = next() != null;
    }
  }

  /** Has all lines since {@link #keepTaken} come again, and keeps no more. */
  void rewind() {
    if (kept != null) {
      giveBack(List.copyOf(kept));
      kept = null;
    }
  }

  /** Has the lines that were taken last come again. */
  void giveBack(List<Line> lines) {
    for (int i = lines.size() - 1; i >= 0; i--) {
      ahead.addFirst(lines.get(i));
      taken = lines.get(i).start();
      if (kept != null) {
        kept.removeLast();
      }
    }
  }

  /** The next lines, of about so many characters, which are not taken. */
  String peek(int characters) {
    List<Line> lines = new ArrayList<>();
    StringBuilder start = new StringBuilder();
    for (Line line; start.length() < characters && (line = nextBeforeFailure()) != null; ) {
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
      // A log that is truncated under its writer has zeros in place of what it held.
      while (position < limit && buffer[position] == 0 && newest.lines() == 0 && begun.isEmpty()) {
        beginsWithZeros = true;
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
    boolean noLine = growing || failure != null || begun.chars().allMatch(next -> next == 0);
    return noLine ? null : end(begun.toString(), "");
  }

  private Line end(String line, String lineBreak) {
    if (flaw == null && line.contains(HOLE)) {
      flaw = "the line has a block of zero bytes, as where a part of the file is not written yet";
    }
    Place start = newest;
    long checksum = followed ? (start.checksum() + line.hashCode() + 1) * CHECKSUM_FACTOR : 0;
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
    if (failure != null || endsWithinGzip || endsWithinCharacter) {
      return false;
    }
    try {
      limit = Math.max(0, text.read(buffer));
    } catch (TextFile.Malformed malformed) {
      endsWithinCharacter = malformed.isCutShort() && !growing;
      if (!malformed.isCutShort() || (!growing && flaw == null)) {
        flaw = malformed.reason();
        buffer[limit++] = '\ufffd';
      }
    } catch (IOException unreadable) {
      endsWithinGzip = growing && unreadable instanceof EOFException;
      failure = endsWithinGzip ? null : explain(source, newest.lines() + 1, unreadable);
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
