package dev.insitu.cli.events;

import dev.insitu.ingest.file.Cells;
import dev.insitu.ingest.file.EventFile;
import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of a file ready for their sites.
 *
 * @param onlySite null unless the rows of all other sites are left out
 * @param source the name of the rows' writer, or empty
 * @param shiftMs if present, is added to all times
 * @param checked whether bad values are looked for here, and not only by the site
 */
record RowMaker(
    Sites sites, @Nullable String onlySite, String source, OptionalLong shiftMs, boolean checked) {
  /** Only a site knows the time, but this machine's clock is hardly that wrong. */
  private static final long SURELY_AHEAD_MS = TimeUnit.DAYS.toMillis(1);

  static String headerOf(EventFile file) {
    return "time" + file.cellNames();
  }

  RowIds idsForAFile() {
    return new RowIds(source, shiftMs.isPresent());
  }

  /** Refuses a file whose rows could not be given to any site. */
  void checkHeader(EventFile file) {
    if (!file.hasSite() && needsSite()) {
      file.require("site");
    }
  }

  private boolean needsSite() {
    return onlySite != null || !sites.reachesOnlyOne();
  }

  /** The file's present row, or null if that is left out. */
  @Nullable Row of(EventFile file, RowIds.Id id) throws IOException {
    String site = file.hasSite() || needsSite() ? file.site() : "";
    if (onlySite != null && !onlySite.equals(site)) {
      return null;
    }
    try {
      sites.membersOf(site);
    } catch (IllegalArgumentException unknown) {
      throw file.mistake(Objects.requireNonNull(unknown.getMessage()));
    }
    StringBuilder text = new StringBuilder(128);
    long timeMs = Row.UNTIMED;
    if (file.hasTime()) {
      timeMs = file.timeMs() + shiftMs.orElse(0);
      text.append(timeMs);
      if (checked && timeMs > System.currentTimeMillis() + SURELY_AHEAD_MS) {
        throw file.mistake("time " + Instant.ofEpochMilli(timeMs) + " is in the future");
      }
    }
    file.appendCells(text, checked);
    return new Row(
        site,
        file.line(),
        timeMs,
        text.toString(),
        file.written(),
        id.equalRows(),
        id.text(),
        extraOf(file));
  }

  private static @Nullable String extraOf(EventFile file) {
    String object = file.extraCells();
    if (object == null) {
      return null;
    }
    StringBuilder cell = new StringBuilder(2 * object.length());
    Cells.append(cell, object);
    return cell.toString();
  }
}
