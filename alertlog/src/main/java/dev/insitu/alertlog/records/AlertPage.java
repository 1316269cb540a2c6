package dev.insitu.alertlog.records;

import dev.insitu.protocol.message.Command;
import java.util.List;

/**
 * The records that one read found.
 *
 * @param next where to read on. Every record before it that is not in this page did not match.
 */
public record AlertPage(List<Item> items, long next) {
  public record Item(long offset, Command.Published record) {}

  /** Where to read on, for a reader who has taken only so many of the items. */
  public long nextAfter(int taken) {
    return taken < items.size() ? items.get(taken).offset() : next;
  }
}
