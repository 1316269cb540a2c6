package dev.insitu.cli.events;

import dev.insitu.cli.Failures;
import dev.insitu.cli.events.Destination.Held;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * What the follower of a folder and a plain {@code send} of the same user tell each other, so that
 * neither saves a row with a time that the other has saved.
 */
final class SharedLogs {
  /** Only a log that is no longer written to expires. */
  private static final Duration RENEWAL = Duration.ofMinutes(10);

  /** The logs of a file that was sent by hand, and how far each site's rows have matched them. */
  private record ByHand(List<String> state, Map<String, SentRows> bySite) {}

  private final Sites sites;
  private final Consumer<String> notes;
  private final SentFiles sent;
  private final Map<Long, ByHand> byHand = new HashMap<>();
  private final Map<Long, BatchLog> logs = new HashMap<>();
  private SentFiles own = SentFiles.none();
  private long renewalNanos = System.nanoTime();

  SharedLogs(Sites sites, Path rejects, Consumer<String> notes) throws IOException {
    this.sites = sites.forAnotherThread();
    this.notes = notes;
    this.sent = SentFiles.ofUser(System.getenv(), rejects, notes);
  }

  /** The parcel without the rows that their sites confirm to have got by hand. */
  Parcel withoutSaved(Parcel parcel) throws IOException, InterruptedException {
    FileTop top = new FileTop(sites, parcel.bookmark());
    SentFiles ofFile = sent.readAgain(top);
    // What has matched counts only if all sites answer.
    ByHand known = byHand.remove(parcel.bookmark().start());
    if (ofFile.all().isEmpty()) {
      return parcel;
    }
    List<String> state = ofFile.all().stream().map(it -> it.log().stamp()).toList();
    if (known == null || !known.state().equals(state)) {
      known = new ByHand(state, new HashMap<>());
    }
    BitSet saved = new BitSet();
    for (Map.Entry<String, List<Held>> site : timedRowsOf(parcel).entrySet()) {
      List<Held> rows = site.getValue();
      SentRows earlier = known.bySite().get(site.getKey());
      if (earlier == null) {
        earlier = new SentRows(ofFile, "", top, sites, site.getKey());
        earlier.recognizesPath(rows);
        known.bySite().put(site.getKey(), earlier);
      }
      earlier.findSaved(rows).stream().forEach(position -> saved.set(rows.get(position).index()));
    }
    byHand.put(parcel.bookmark().start(), known);
    if (!saved.isEmpty()) {
      notes.accept(
          "%s: %,d rows were saved already, by another 'insitu send'"
              .formatted(parcel.bookmark().name(), saved.cardinality()));
    }
    List<Row> rest =
        IntStream.range(0, parcel.rows().size())
            .filter(index -> !saved.get(index))
            .mapToObj(parcel.rows()::get)
            .toList();
    return new Parcel(
        parcel.id(), parcel.readMs(), parcel.header(), rest, parcel.rejects(), parcel.bookmark());
  }

  private static Map<String, List<Held>> timedRowsOf(Parcel parcel) {
    Map<String, List<Held>> bySite = new HashMap<>();
    for (int index = 0; index < parcel.rows().size(); index++) {
      Row row = parcel.rows().get(index);
      if (row.timed()) {
        bySite
            .computeIfAbsent(row.site(), site -> new ArrayList<>())
            .add(new Held(row, row.fingerprint(), index, Integer.MAX_VALUE));
      }
    }
    return bySite;
  }

  /** The follower does not need this log itself, so it goes on without. */
  synchronized void onSending(Bookmark file, String key, List<Held> batch) {
    try {
      if (System.nanoTime() - renewalNanos >= 0) {
        renewalNanos = System.nanoTime() + RENEWAL.toNanos();
        logs.clear();
        own = sent.ofFollowers();
      }
      BatchLog log = logs.get(file.start());
      if (log == null) {
        log = own.begin(file.start(), 0, 0, 0, new FileTop(sites, file).origin());
        logs.put(file.start(), log);
      }
      if (log != null) {
        long[] rows = batch.stream().mapToLong(held -> held.row().fingerprint()).toArray();
        log.append(key, Fingerprints.of(sites.addresses()), rows);
      }
    } catch (IOException failure) {
      goOnWithoutLogs(failure);
    }
  }

  synchronized void onSaved(Bookmark file, String site) {
    BatchLog log = logs.get(file.start());
    try {
      if (log != null && !site.isEmpty()) {
        log.nameSite(site);
      }
    } catch (IOException failure) {
      goOnWithoutLogs(failure);
    }
  }

  private void goOnWithoutLogs(IOException failure) {
    logs.clear();
    own = SentFiles.none();
    notes.accept(
        "warning: %s; a followed file that is also sent by hand may be saved twice"
            .formatted(Failures.describe(failure)));
  }
}
