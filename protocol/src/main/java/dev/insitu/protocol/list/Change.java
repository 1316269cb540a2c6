package dev.insitu.protocol.list;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.rules.KeyedHash;
import java.util.Arrays;
import java.util.Comparator;

/**
 * An entry of a list in UTF-8, and whether the list has it. Entries sort as unsigned bytes.
 *
 * @param values those of a table's row; a list's entry has none
 */
@SuppressWarnings("ArrayRecordComponent") // Millions pass, and none is compared by equals.
public record Change(byte[] entry, boolean present, byte[] values) {
  public static final Comparator<Change> ORDER =
      (one, other) -> Arrays.compareUnsigned(one.entry, other.entry);

  static final byte[] NO_VALUES = {};

  public Change(byte[] entry, boolean present) {
    this(entry, present, NO_VALUES);
  }

  public static Change of(String text, boolean present) {
    return new Change(text.getBytes(UTF_8), present);
  }

  public static Change of(ListEntry edit) {
    return new Change(
        edit.getTextBytes().toByteArray(), edit.getPresent(), edit.getValues().toByteArray());
  }

  public ListEntry.Builder toEdit() {
    return ListEntry.newBuilder()
        .setText(text())
        .setPresent(present)
        .setValues(ByteString.copyFrom(values));
  }

  public String text() {
    return new String(entry, UTF_8);
  }

  /** What it adds to the digest of its list. All nodes and builds agree on that. */
  public long digest() {
    return KeyedHash.shared(
        values.length == 0 ? text() : text() + "\n" + new String(values, ISO_8859_1));
  }
}
