package dev.insitu.protocol.list;

import dev.insitu.protocol.proto.ListVersion;

/** Compares versions of a list that come from different histories, as after a loss. */
public final class ListVersions {
  private ListVersions() {}

  /** When a user made the last change that it holds. Expiries and restores don't move that. */
  public static long editedMs(ListVersion version) {
    return version.hasEditedMs() ? version.getEditedMs() : version.getChangedMs();
  }
}
