package dev.insitu.protocol.list;

import dev.insitu.protocol.proto.ListVersion;
import java.util.Comparator;

/** Compares versions of a list that come from different histories, as after a loss. */
public final class ListVersions {
  /** The earlier first. Only versions of one history share a date. */
  public static final Comparator<ListVersion> ORDER =
      Comparator.comparingLong(ListVersion::getChangedMs).thenComparingLong(ListVersion::getNumber);

  private ListVersions() {}

  public static boolean isAfter(ListVersion version, ListVersion other) {
    return ORDER.compare(version, other) > 0;
  }

  /** When a user made the last change that it holds. Expiries and restores don't move that. */
  public static long editedMs(ListVersion version) {
    return version.hasEditedMs() ? version.getEditedMs() : version.getChangedMs();
  }
}
