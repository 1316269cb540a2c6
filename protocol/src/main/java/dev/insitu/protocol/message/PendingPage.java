package dev.insitu.protocol.message;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Some pending windows, in the order of the list.
 *
 * @param complete false while the sites have yet to restate keys of an overdue replay. Any of them
 *     may be a match that waits for no site, and that is then missing.
 */
public record PendingPage(List<PendingWindow> windows, boolean complete) {
  public static final PendingPage EMPTY = new PendingPage(List.of(), true);

  /** The first windows of both. */
  public PendingPage merge(PendingPage other, int limit) {
    return new PendingPage(
        Stream.concat(windows.stream(), other.windows.stream())
            .sorted(Comparator.comparing(PendingWindow::cursor))
            .limit(limit)
            .toList(),
        complete && other.complete);
  }
}
