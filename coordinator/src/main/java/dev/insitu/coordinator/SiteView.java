package dev.insitu.coordinator;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Message.Reports;
import dev.insitu.protocol.Time;
import java.util.ArrayDeque;

/** How far this coordinator has read one site's reports, and whether the site can be heard. */
final class SiteView {
  /** A site that owes something for this long is looked for by other paths. */
  static final long OVERDUE_MS = 200;

  /** Reports this old or this large show that the site's line is busy. */
  private static final long LAGGING_MS = 800;

  private static final int BULK = 512;

  /** An answer is owed only after the time that a request needs to get there and back. */
  private static final long ROUND_TRIP_MS = 200;

  private static final long NO_CURSOR = Message.Subscribe.SNAPSHOT;

  enum Fit {
    /** The reports carry on where the last ones ended. */
    NEXT,
    /** They begin a snapshot, which replaces all that the site has said. */
    FRESH_START,
    REPEAT,
    /** Something is missing before them. */
    OUT_OF_ORDER
  }

  final int index;
  final String name;

  /** Whether this coordinator is its team's gateway for the site. */
  final boolean isOwn;

  /** Reports that have arrived, and can not be taken in yet. */
  final ArrayDeque<Message.Relay> early = new ArrayDeque<>();

  /** The next report wanted. */
  long cursor = NO_CURSOR;

  long closedBeat = Long.MIN_VALUE;
  long catalog;
  boolean reachable = true;
  long progressMs;

  /** Unlike {@link #progressMs}, this is never moved forward to give the site a fresh start. */
  long heardMs = Time.DAWN;

  /** Whether it fell silent while this team was itself out of contact. */
  boolean unproven;

  /** Whether it was lost again soon after its last return, and when it was last late since. */
  boolean flaps;

  long shakyMs;

  /** While it is unreachable, when it was last silent. */
  long silentMs;

  /** When it last became reachable or unreachable. */
  long returnedMs = Time.DAWN;

  /** When the oldest urgent request was sent that has no answer yet. */
  long askedMs = Time.FOREVER;

  /** When the site last had a new leader or a new path. Requests from before may be lost. */
  long reconnectedMs = Time.DAWN;

  private long snapshotNext = NO_CURSOR;
  private int snapshotEdition;
  private long snapshotPart;

  SiteView(int index, String name, boolean isOwn) {
    this.isOwn = isOwn;
    this.index = index;
    this.name = name;
  }

  /** Where a subscription should carry on. */
  long wanted() {
    return snapshotNext == NO_CURSOR ? cursor : Message.Subscribe.SNAPSHOT - snapshotPart;
  }

  boolean isInSnapshot() {
    return snapshotNext != NO_CURSOR;
  }

  boolean hasCursor() {
    return cursor != NO_CURSOR;
  }

  /** Since when the site has owed a report or an answer. */
  long owingSinceMs(int beatMs) {
    return Math.min(progressMs + beatMs, askedMs + ROUND_TRIP_MS);
  }

  boolean isOverdue(int beatMs, long nowMs) {
    return nowMs - owingSinceMs(beatMs) > OVERDUE_MS;
  }

  /** What the site owes is held up for a known reason, so it is not late yet. */
  void excuse(long nowMs) {
    progressMs = nowMs;
    askedMs = askedMs == Time.FOREVER ? Time.FOREVER : nowMs;
  }

  /** A gateway weeds out repeats, so its teammates start afresh whenever it does. */
  Fit fit(Reports reports, boolean gateway) {
    boolean had = hasCursor() && reports.next() <= cursor;
    if (reports.kind() == Reports.Kind.STREAM) {
      return reports.first() == cursor ? Fit.NEXT : had ? Fit.REPEAT : Fit.OUT_OF_ORDER;
    }
    if (gateway && had) {
      return Fit.REPEAT;
    }
    if (reports.first() == 0) {
      return Fit.FRESH_START;
    }
    if (reports.next() != snapshotNext || reports.edition() != snapshotEdition) {
      // Unless this part is of an older snapshot, its sender can't finish the one that was begun.
      snapshotNext = reports.next() >= snapshotNext ? NO_CURSOR : snapshotNext;
      return Fit.OUT_OF_ORDER;
    }
    return reports.first() == snapshotPart
        ? Fit.NEXT
        : reports.first() < snapshotPart ? Fit.REPEAT : Fit.OUT_OF_ORDER;
  }

  /**
   * Takes reports as a sign of life. An empty stretch shows only that the site lived when it last
   * closed.
   */
  void hear(Reports reports, long closedMs, long nowMs) {
    long aliveMs =
        reports.kind() != Reports.Kind.STREAM || reports.next() > reports.first()
            ? nowMs
            : Math.min(nowMs, closedMs + OVERDUE_MS / 2);
    progressMs = Math.max(progressMs, aliveMs);
    heardMs = Math.max(heardMs, aliveMs);
    // An answer can't pass the reports before it. To probe for it would only have them sent twice.
    boolean queued =
        aliveMs == nowMs && (closedMs < nowMs - LAGGING_MS || reports.statements().size() > BULK);
    askedMs =
        reports.answers() || askedMs == Time.FOREVER ? Time.FOREVER : queued ? nowMs : askedMs;
  }

  void advance(Reports reports) {
    catalog = reports.catalog();
    if (reports.kind() == Reports.Kind.SNAPSHOT_PART) {
      forget();
      snapshotNext = reports.next();
      snapshotEdition = reports.edition();
      snapshotPart = reports.first() + 1;
    } else {
      cursor = reports.next();
      closedBeat = reports.closedBeat();
      snapshotNext = NO_CURSOR;
    }
  }

  void forget() {
    cursor = NO_CURSOR;
    closedBeat = Long.MIN_VALUE;
    snapshotNext = NO_CURSOR;
  }
}
