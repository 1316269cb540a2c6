package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.config.Digests;
import dev.insitu.ingest.file.EventFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;

/**
 * Gives the rows of one file the ids by which sites drop repeats. A row with a time is known by its
 * source, its content, and the number of equal rows between it and its header. Any other is new.
 * Senders of all versions must agree on these ids, so they never change.
 */
final class RowIds implements Closeable {
  private static final int ID_BYTES = 16;

  /**
   * @param equalRows how many stand above it
   */
  record Id(String text, int equalRows) {}

  private final byte[] source;
  private final boolean allAreNew;
  private final UUID run = UUID.randomUUID();
  private EqualRows equalRows = new EqualRows();
  private long headerLine;

  RowIds(String source, boolean allAreNew) {
    this.source = (source.length() + " " + source).getBytes(UTF_8);
    this.allAreNew = allAreNew;
  }

  /** That of the file's present row. It must be asked once for each row from the top. */
  Id next(EventFile file) throws IOException {
    String time = file.timeText();
    if (allAreNew || time.isEmpty()) {
      return idOf(run.getMostSignificantBits(), run.getLeastSignificantBits() + file.line(), 0);
    }
    if (file.headerLine() != headerLine) {
      headerLine = file.headerLine();
      equalRows.close();
      equalRows = new EqualRows();
    }
    ByteBuffer digest = ByteBuffer.wrap(Digests.sha256(source, file.content().getBytes(UTF_8)));
    long high = digest.getLong();
    long low = digest.getLong();
    int above = equalRows.add(high, time);
    return idOf(high, low + above, above);
  }

  private static Id idOf(long high, long low, int equalRows) {
    byte[] bytes = ByteBuffer.allocate(ID_BYTES).putLong(high).putLong(low).array();
    return new Id(HexFormat.of().formatHex(bytes), equalRows);
  }

  @Override
  public void close() throws IOException {
    equalRows.close();
  }
}
