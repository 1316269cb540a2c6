package dev.insitu.connectors;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.protocol.codec.CommandCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The last record that was copied of each history that the alert log has had. After a rollback two
 * histories can use the same offsets, and either may come back. A log that holds one of these
 * records has been copied exactly that far.
 */
final class CopiedEnds {
  /** How one is written in the metadata of the copy's position. */
  static final Pattern FORM = Pattern.compile(" (\\d{1,18})=(\\d{1,10})");

  private static final int MOST_ENDS = 20;

  private record End(long offset, long checksum) {
    static End of(AlertPage.Item item) {
      CRC32C checksum = new CRC32C();
      checksum.update(CommandCodec.encode(List.of(item.record())));
      return new End(item.offset(), checksum.getValue());
    }
  }

  /** The one that was copied last is at the end. */
  private final List<End> ends = new ArrayList<>();

  /** The end of the history that is being copied, if it has one yet. */
  private @Nullable End present;

  /** Takes the ends from the metadata, in place of any that it had. */
  void load(String metadata) {
    ends.clear();
    present = null;
    for (Matcher found = FORM.matcher(metadata); found.find(); ) {
      ends.add(new End(Long.parseLong(found.group(1)), Long.parseLong(found.group(2))));
    }
  }

  /** The offset after the furthest end that the log holds. The log must be wholly applied. */
  OptionalLong resumeIn(CoordinatorApi log) throws ExecutionException, InterruptedException {
    for (End end : ends) {
      if ((present == null || end.offset() > present.offset())
          && end.offset() >= log.firstOffset()
          && end.offset() < log.nextOffset()
          && log.records(AlertFilter.ALL, end.offset(), 1, 0).get().items().stream()
              .anyMatch(item -> End.of(item).equals(end))) {
        present = end;
      }
    }
    return present == null ? OptionalLong.empty() : OptionalLong.of(present.offset() + 1);
  }

  void onCopiedUpTo(AlertPage.Item item) {
    ends.remove(present);
    present = End.of(item);
    ends.add(present);
    if (ends.size() > MOST_ENDS) {
      ends.remove(0);
    }
  }

  void appendTo(StringBuilder metadata) {
    ends.forEach(
        end -> metadata.append(' ').append(end.offset()).append('=').append(end.checksum()));
  }
}
