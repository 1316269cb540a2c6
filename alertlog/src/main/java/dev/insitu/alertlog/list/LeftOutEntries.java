package dev.insitu.alertlog.list;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListRun;

/**
 * The entries that a list's uploads have removed. Each upload brings them as a run, which is kept
 * for as long as an alert can come for a window from before it.
 */
final class LeftOutEntries {
  private final KeyValueStore store;
  private final ListRows rows;

  LeftOutEntries(KeyValueStore store, ListRows rows) {
    this.store = store;
    this.rows = rows;
  }

  void add(Batch batch, ListHead.Builder head, ListRun run, long removedMs) {
    if (run.getChanges() == 0) {
      rows.dropRun(batch, run.getId());
      return;
    }
    batch.put(STATE, rows.leftOutKey(removedMs, run.getId()), run.toByteArray());
    if (!head.hasFirstLeftOutMs() || removedMs < head.getFirstLeftOutMs()) {
      head.setFirstLeftOutMs(removedMs);
    }
  }

  /** It reads one piece of each upload since, so an alert that is on time mostly reads none. */
  boolean wasRemovedAfter(ListHead head, String entry, long atMs) {
    boolean[] found = {false};
    if (head.hasFirstLeftOutMs()) {
      store.scan(
          STATE,
          rows.leftOutKey(atMs + 1),
          rows.leftOutKey(Long.MAX_VALUE),
          (key, row) -> {
            ListRun run = Protos.parse(ListRun.parser(), row);
            found[0] = rows.find(run, entry.getBytes(UTF_8)).isPresent();
            return !found[0];
          });
    }
    return found[0];
  }

  ListHead.Builder expire(Batch batch, ListHead.Builder head, long horizonMs) {
    head.clearFirstLeftOutMs();
    store.scan(
        STATE,
        rows.leftOutKey(Long.MIN_VALUE),
        rows.leftOutKey(Long.MAX_VALUE),
        (key, row) -> {
          long removedMs = Rows.number(key, 2);
          if (removedMs >= horizonMs) {
            head.setFirstLeftOutMs(removedMs);
            return false;
          }
          rows.dropRun(batch, Rows.number(key, 1));
          batch.delete(STATE, key);
          return true;
        });
    return head;
  }
}
