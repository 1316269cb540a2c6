package dev.insitu.alertlog.change;

import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;

import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.CommandBody;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The audit records, newest first. They lie only in the store, and any thread may search them. */
public final class AuditTrail implements StateHandler {
  private static final byte[] PREFIX = Rows.of("audit/");

  /** A page ends after so many records, however few of them have matched. */
  static final int MOST_READ = 100_000;

  /**
   * It also ends with the record that takes it past this size. One can hold a rule's whole text.
   */
  static final int PAGE_BYTES = 1 << 20;

  /** A record's place in the trail. */
  public record Cursor(long atMs, long serial) {
    /** The place just ahead of all records of this instant. */
    public static Cursor aheadOf(long atMs) {
      return new Cursor(atMs, Long.MAX_VALUE);
    }

    private static Cursor of(AuditRecord record) {
      return new Cursor(record.getAtMs(), record.getSerial());
    }
  }

  public record Search(Cursor after, long sinceMs, Predicate<AuditRecord> wanted, int limit) {}

  public record Page(List<AuditRecord> records, Optional<Cursor> next) {}

  private final KeyValueStore store;

  public AuditTrail(KeyValueStore store) {
    this.store = store;
  }

  @Override
  public void register(CommandRouter router) {
    router.on(CommandBody.KindCase.AUDIT, (batch, body) -> add(batch, body.getAudit()));
  }

  public static void add(Batch batch, AuditRecord record) {
    batch.put(STATE, row(record.getAtMs(), record.getSerial()), record.toByteArray());
  }

  public boolean holds(AuditRecord record) {
    return store.get(STATE, row(record.getAtMs(), record.getSerial())) != null;
  }

  public Page search(Search search) {
    Scan scan = new Scan(search);
    if (search.sinceMs() <= search.after().atMs()) {
      store.scan(
          STATE,
          row(search.after().atMs(), search.after().serial() - 1),
          row(search.sinceMs(), -1),
          (key, value) -> scan.take(Protos.parse(AuditRecord.parser(), value)));
    }
    return new Page(scan.found, scan.next);
  }

  private static byte[] row(long atMs, long serial) {
    return Rows.of(PREFIX, -atMs, -serial);
  }

  private static final class Scan {
    private final Search search;
    private final List<AuditRecord> found = new ArrayList<>();
    private Optional<Cursor> next = Optional.empty();
    private Cursor last;
    private int read;
    private int bytes;

    Scan(Search search) {
      this.search = search;
      last = search.after();
    }

    boolean take(AuditRecord record) {
      if (found.size() == search.limit() || bytes >= PAGE_BYTES || read++ == MOST_READ) {
        next = Optional.of(last);
      } else if (search.wanted().test(record)) {
        found.add(record);
        bytes += record.getSerializedSize();
      }
      last = Cursor.of(record);
      return next.isEmpty();
    }
  }
}
