package dev.insitu.protocol.list;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;

/** An entry of a list in UTF-8, and whether the list has it. Entries sort as unsigned bytes. */
@SuppressWarnings("ArrayRecordComponent") // Millions pass, and none is compared by equals.
public record Change(byte[] entry, boolean present) {
  public static final Comparator<Change> ORDER =
      (one, other) -> Arrays.compareUnsigned(one.entry, other.entry);

  public static Change of(String text, boolean present) {
    return new Change(text.getBytes(UTF_8), present);
  }

  public String text() {
    return new String(entry, UTF_8);
  }
}
