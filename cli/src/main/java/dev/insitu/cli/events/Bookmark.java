package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.reference.trace.Lines;
import java.util.UUID;

/**
 * How far a followed file has been read.
 *
 * @param start the checksum of its lines through the first good row, by which it is known under
 *     another name too, or 0 while it has none
 * @param tail a row after {@code place} that was taken without its line break, or else empty
 * @param tailSent whether that row was good
 * @param stamp the file's identity, size and date if all of it was read, or else empty
 */
record Bookmark(
    String name, long start, Lines.Place place, String tail, boolean tailSent, String stamp) {

  String id() {
    return UUID.nameUUIDFromBytes((start + " " + name).getBytes(UTF_8)).toString();
  }
}
