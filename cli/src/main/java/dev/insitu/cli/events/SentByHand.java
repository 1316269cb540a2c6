package dev.insitu.cli.events;

import dev.insitu.cli.events.Destination.Held;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the rows of one try at a parcel that a plain {@code send} has saved. It goes on from the
 * matches of the file's earlier parcels, so each saved row stands for one row of the file.
 */
final class SentByHand {
  private final Map<String, SentRows> bySite = new HashMap<>();
  private final Map<String, SentRows.Matches> matches;

  /** By their lines, the rows of which a beginning may have been sent. */
  private final Map<Long, SentFiles.UnendedRow> grown = new HashMap<>();

  private final List<Reject> rejected = new ArrayList<>();
  private final String header;
  private int passedOver;

  SentByHand(
      Parcel parcel, String path, SentFiles sent, Sites sites, Map<String, SentRows.Matches> before)
      throws IOException {
    header = parcel.header();
    matches = new HashMap<>(before);
    if (sent.all().isEmpty()) {
      return;
    }
    FileTop top = new FileTop(sites, parcel.bookmark());
    Map<Long, SentFiles.UnendedRow> unended = sent.unendedRowsOf(path, top.origin());
    Map<String, List<Held>> rows = new HashMap<>();
    long rowBefore = 0;
    for (Row row : parcel.rows().stream().sorted(Comparator.comparingLong(Row::line)).toList()) {
      SentFiles.UnendedRow.startOf(row, rowBefore, unended)
          .ifPresent(cut -> grown.put(row.line(), cut));
      rows.computeIfAbsent(row.site(), site -> new ArrayList<>()).add(asLogged(row));
      rowBefore = row.fingerprint();
    }
    Bookmark end = parcel.bookmark();
    long firstLine = end.place().lines() - end.loggedLines() + end.startLine();
    boolean areFirst = parcel.rows().stream().anyMatch(row -> row.line() <= firstLine);
    if (areFirst) {
      sent.markNewRows();
    }
    for (Map.Entry<String, List<Held>> site : rows.entrySet()) {
      SentRows earlier = new SentRows(sent, path, top, sites, site.getKey());
      earlier.goOnFrom(
          before.getOrDefault(site.getKey(), SentRows.Matches.NONE), site.getValue(), areFirst);
      bySite.put(site.getKey(), earlier);
    }
  }

  private Held asLogged(Row row) {
    SentFiles.UnendedRow cut = grown.get(row.line());
    return new Held(row, cut == null ? row.fingerprint() : cut.fingerprint(), 0, 0);
  }

  /** The positions of the saved ones among these rows of a site. */
  synchronized BitSet findSaved(String site, List<Row> rows)
      throws IOException, InterruptedException {
    SentRows earlier = bySite.get(site);
    if (earlier == null) {
      return new BitSet();
    }
    BitSet saved = earlier.findSaved(rows.stream().map(this::asLogged).toList(), header);
    for (Row row : saved.stream().mapToObj(rows::get).toList()) {
      SentFiles.UnendedRow cut = grown.get(row.line());
      if (cut == null && earlier.isKnownOnlyByRows()) {
        rejected.add(row.rejected(SentRows.MAY_BE_SAVED));
      } else if (cut == null) {
        passedOver++;
      } else {
        rejected.add(cut.rejection(row));
      }
    }
    return saved;
  }

  synchronized int passedOver() {
    return passedOver;
  }

  /**
   * The rows whose beginnings were saved, or whose equals were saved from what may be another file.
   */
  synchronized List<Reject> rejected() {
    return rejected;
  }

  /** By site, with those of this parcel. */
  synchronized Map<String, SentRows.Matches> matches() {
    bySite.forEach((site, earlier) -> matches.put(site, earlier.matches()));
    matches.values().removeIf(SentRows.Matches.NONE::equals);
    return matches;
  }
}
