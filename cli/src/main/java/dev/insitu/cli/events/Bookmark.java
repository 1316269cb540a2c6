package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.ingest.file.Lines;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How far a followed file has been read.
 *
 * @param key null before 0.8.0
 * @param start the fingerprint of its first good row, or 0 while it has none
 * @param tail a row after {@code place} that was taken without its line break, or else empty
 * @param tailSent whether that row was good
 * @param stamp the file's {@link Stamp} if all of it was read, or else at most its place
 * @param body null in a bookmark of 0.4.0, which has no {@link LineLog}, and whose {@code start} is
 *     the checksum of all lines through the first good row
 * @param keyedMs when rows of the file were last saved without ids, by the wall clock, or 0
 */
record Bookmark(
    @Nullable String key,
    String name,
    long start,
    Lines.Place place,
    String tail,
    boolean tailSent,
    String stamp,
    @Nullable Body body,
    long keyedMs) {

  /**
   * The file from its header on. A title above that may change with each export.
   *
   * @param lines how many of its lines were read
   * @param startLine the one on which the first good row begins
   * @param startText how that row begins
   * @param generation counts the files that have had this bookmark
   * @param lastLocalMs decides a local time that came twice, as the clocks went back
   */
  record Body(long lines, long startLine, String startText, long generation, long lastLocalMs) {}

  String id() {
    return key != null
        ? key
        : UUID.nameUUIDFromBytes((start + " " + name).getBytes(UTF_8)).toString();
  }

  Bookmark keyedAt(long atMs) {
    return new Bookmark(
        key, name, start, place, tail, tailSent, stamp, body, Math.max(keyedMs, atMs));
  }

  /** The number of lines that its {@link LineLog} is sure to have. */
  long loggedLines() {
    return body == null ? 0 : body.lines();
  }

  long startLine() {
    return body == null ? 0 : body.startLine();
  }

  String startText() {
    return body == null ? "" : body.startText();
  }

  long generation() {
    return body == null ? 0 : body.generation();
  }

  long lastLocalMs() {
    return body == null ? 0 : body.lastLocalMs();
  }
}
