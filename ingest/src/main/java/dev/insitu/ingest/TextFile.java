package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a user's file, which is UTF-8 unless a byte order mark says otherwise. It stops at the line
 * of any other bytes, because a replacement character would quietly merge different keys.
 */
public final class TextFile extends Reader {
  private static final int BUFFER_SIZE = 64 << 10;
  private static final String BYTE_ORDER_MARK = "\ufeff";
  private static final int LONGEST_MARK = 4;

  /** The mark of UTF-32LE begins with that of UTF-16LE, so it comes first. */
  private static final List<Charset> MARKED =
      List.of(UTF_8, Charset.forName("UTF-32LE"), Charset.forName("UTF-32BE"), UTF_16LE, UTF_16BE);

  /** The message has the file and the line. The text after the bad bytes can still be read. */
  public static final class Malformed extends CharacterCodingException {
    private final String place;
    private final String reason;
    private final boolean cutShort;

    private Malformed(String place, String reason, boolean cutShort) {
      this.place = place;
      this.reason = reason;
      this.cutShort = cutShort;
    }

    public String reason() {
      return reason;
    }

    /** Whether the file just ends within a character, as one that is being written may. */
    public boolean isCutShort() {
      return cutShort;
    }

    @Override
    public String getMessage() {
      return place + ": " + reason;
    }
  }

  private final String source;
  private final PushbackInputStream input;
  private final CharsetDecoder decoder;
  private final ByteBuffer bytes = ByteBuffer.allocate(BUFFER_SIZE).flip();
  private final CharBuffer decoded = CharBuffer.allocate(BUFFER_SIZE).flip();
  private long line = 1;

  public TextFile(Path file) throws IOException {
    this(file.toString(), Files.newInputStream(file));
  }

  public TextFile(String source, InputStream content) throws IOException {
    this.source = source;
    input = new PushbackInputStream(content, LONGEST_MARK);
    decoder = skipMark(input).newDecoder();
  }

  public static String readWhole(Path file) throws IOException {
    try (Reader text = new TextFile(file)) {
      StringWriter whole = new StringWriter();
      text.transferTo(whole);
      return whole.toString();
    }
  }

  private static Charset skipMark(PushbackInputStream input) throws IOException {
    byte[] start = input.readNBytes(LONGEST_MARK);
    for (Charset charset : MARKED) {
      byte[] mark = BYTE_ORDER_MARK.getBytes(charset);
      if (Arrays.equals(mark, Arrays.copyOf(start, Math.min(start.length, mark.length)))) {
        input.unread(start, mark.length, start.length - mark.length);
        return charset;
      }
    }
    input.unread(start);
    return UTF_8;
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    while (!decoded.hasRemaining()) {
      if (!decodeMore()) {
        return -1;
      }
    }
    int count = Math.min(length, decoded.remaining());
    decoded.get(into, offset, count);
    for (int i = offset; i < offset + count; i++) {
      line += into[i] == '\n' ? 1 : 0;
    }
    return count;
  }

  /** What comes before a mistake is given out first, so that its line is known. */
  private boolean decodeMore() throws IOException {
    CoderResult result = decoder.decode(bytes, decoded.clear(), false);
    if (decoded.flip().hasRemaining() || (!result.isError() && readMore())) {
      return true;
    } else if (bytes.hasRemaining()) {
      bytes.position(bytes.position() + (result.isError() ? result.length() : 0));
      throw new Malformed(
          source + ", line " + line,
          "the text is not "
              + decoder.charset()
              + ": save the file as UTF-8, which a spreadsheet calls CSV UTF-8",
          !result.isError());
    }
    return false;
  }

  private boolean readMore() throws IOException {
    bytes.compact();
    try {
      int count = input.read(bytes.array(), bytes.position(), bytes.remaining());
      bytes.position(bytes.position() + Math.max(0, count));
      return count >= 0;
    } finally {
      bytes.flip();
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
