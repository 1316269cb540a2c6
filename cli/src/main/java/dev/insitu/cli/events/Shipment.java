package dev.insitu.cli.events;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.events.Destination.Held;
import dev.insitu.protocol.clock.Time;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one file on their way to sites. Each batch is saved once however often it is tried,
 * and so is a file with times however often it is sent: see {@link SentRows} and {@link BatchKeys}.
 * All sites' batches leave together, to stay near time order. Rows that are too old are passed
 * over.
 */
final class Shipment {
  static final int MOST_ROWS = 5_000;
  private static final int MOST_CHARACTERS = 1 << 20;
  private static final int BAD_BATCH = 400;
  private static final int KEY_IS_TAKEN = 422;
  private static final int KEY_OF_ANOTHER_FILE = -1;
  private static final Pattern TOO_OLD =
      Pattern.compile("time -?\\d+ is too old: over an hour before now, (\\d+) .*");

  /** Learns what became of the rows. */
  interface Listener {
    default void onSaved(String site, long rows) throws IOException {}

    default void onSending(String key, List<Held> batch) throws IOException {}

    /** The positions of those that another sender has saved, among the rows that this has not. */
    default BitSet savedByOthers(String site, List<Row> rows)
        throws IOException, InterruptedException {
      return new BitSet();
    }

    void onRejected(Reject reject) throws IOException;
  }

  /** Reads the whole file once more. */
  interface Lookahead {
    void forEachTimedRow(Consumer<Row> visitor) throws IOException;
  }

  private final String source;
  private final Sites sites;
  private final String header;
  private final @Nullable String parcel;
  private final Listener listener;
  private final Consumer<String> notes;
  private final Map<String, Destination> destinations = new LinkedHashMap<>();

  /** Events that are dated by their arrival are new ones in every run. */
  private final String run;

  private final long runFingerprint;

  private final Map<Long, SentFiles.UnendedRow> sentAs = new HashMap<>();
  private SentFiles sentFiles = SentFiles.none();
  private String path = "";
  private FileTop top;
  private long heldCharacters;
  private int heldRows;
  private boolean sentBefore;
  private @Nullable Lookahead lookahead;

  /**
   * @param parcel null for a file, which stops at a row that a site refuses for more than its age.
   *     Otherwise the id of rows in time order, of which that row and the rest are rejected.
   */
  Shipment(
      String source,
      Sites sites,
      String header,
      @Nullable String parcel,
      Listener listener,
      Consumer<String> notes) {
    this.source = source;
    this.sites = sites;
    this.header = header;
    this.top = new FileTop(sites);
    this.parcel = parcel;
    this.listener = listener;
    this.notes = notes;
    this.run = parcel == null ? UUID.randomUUID().toString() : parcel;
    this.runFingerprint = Fingerprints.of(run);
  }

  /** Has it log its batches, and pass over the rows that were saved from this path before. */
  Shipment remembering(SentFiles sentFiles, String path, FileTop top) {
    this.sentFiles = sentFiles;
    this.top = top;
    this.path = path;
    return this;
  }

  /** Lets it find out whether a few old rows are there by chance, before it sends them. */
  void allow(Lookahead file) {
    lookahead = file;
  }

  /** Adds a row that is known by its place in the parcel. */
  void add(Row row) throws IOException, InterruptedException {
    add(row, runFingerprint + row.line());
  }

  void add(Row row, long fingerprint) throws IOException, InterruptedException {
    Destination to = destinations.get(row.site());
    if (to == null) {
      checkSite(row);
      to =
          new Destination(
              row.site(),
              new BatchColumns(header),
              new BatchKeys(sites.path() + header),
              new SentRows(sentFiles, path, top, sites, row.site()));
      destinations.put(row.site(), to);
    }
    to.add(row, fingerprint, heldRows);
    heldCharacters += row.text().length();
    if (++heldRows == MOST_ROWS || heldCharacters >= MOST_CHARACTERS) {
      flush();
    }
  }

  /** Adds a row that is known by its beginning, and is rejected if that was saved. */
  void addGrown(Row row, SentFiles.UnendedRow cut) throws IOException, InterruptedException {
    sentAs.put(row.line(), cut);
    add(row, cut.fingerprint());
  }

  private void checkSite(Row row) throws IOException {
    if (parcel == null && sites.reachesOnlyOne() && !destinations.isEmpty()) {
      throw mistake(
          row,
          ("the rows are of %s and of %s, but --url reaches one site;"
                  + " send each site's rows to it with --only-site")
              .formatted(destinations.keySet().iterator().next(), row.site()));
    }
  }

  /** Sends the rows that wait. */
  void flush() throws IOException, InterruptedException {
    for (Destination to : destinations.values()) {
      sentBefore |= isLogged(to) && to.sent.recognizesPath(to.rows);
    }
    if (!sentBefore
        && lookahead != null
        && destinations.values().stream().anyMatch(to -> to.sent.hasRowOfPath(to.rows))) {
      sentBefore = sharesRowsWithPath(lookahead);
      lookahead = null;
    }
    for (Destination to : destinations.values()) {
      if (sentBefore) {
        to.sent.adoptPath();
      }
      to.markSaved(isLogged(to) ? findSaved(to) : new BitSet());
      while (!to.rows.isEmpty()) {
        List<Held> done = to.rows.subList(0, settleFirstRows(to));
        done.forEach(held -> to.keys.pass(held.row().text()));
        done.clear();
      }
      to.mostRows = Integer.MAX_VALUE;
    }
    heldRows = 0;
    heldCharacters = 0;
  }

  private BitSet findSaved(Destination to) throws IOException, InterruptedException {
    BitSet saved = to.sent.findSaved(to.rows, header);
    int[] rest = IntStream.range(0, to.rows.size()).filter(it -> !saved.get(it)).toArray();
    listener.savedByOthers(to.site, Arrays.stream(rest).mapToObj(to::row).toList()).stream()
        .forEach(position -> saved.set(rest[position]));
    return saved;
  }

  private boolean sharesRowsWithPath(Lookahead file) throws IOException {
    LongSet unseen = new LongOpenHashSet();
    destinations.values().forEach(to -> unseen.addAll(to.sent.sampleOfPath()));
    long sampled = unseen.size();
    file.forEachTimedRow(row -> unseen.remove(row.fingerprint()));
    return Likeness.isTelling(sampled - unseen.size(), sampled);
  }

  private boolean isLogged(Destination to) {
    return hasTimes(to) || ((parcel != null || to.sent.hasBegun()) && !to.rows.isEmpty());
  }

  private static boolean hasTimes(Destination to) {
    return to.rows.stream().anyMatch(held -> held.row().timed());
  }

  /** Returns how many of the waiting rows are saved or rejected now. */
  private int settleFirstRows(Destination to) throws IOException, InterruptedException {
    int known = 0;
    while (known < to.rows.size()
        && (!to.isWanted(known) || (to.isBeforeSaved(known) && to.isTooOld(known)))) {
      passOver(to, known++);
    }
    if (known > 0) {
      return known;
    }
    boolean repeatable = parcel == null && hasTimes(to);
    for (int variant = 0; ; variant++) {
      String key =
          to.keys.next(to.row(0).text(), (repeatable ? to.sent.salt() : run) + " " + variant);
      int count = settleUnder(key, to);
      if (count != KEY_OF_ANOTHER_FILE) {
        if (variant > 0 && count > 0) {
          notes.accept(
              ("warning: %s: another file was the same up to line %d and differed later, so"
                      + " rows that both have from there on are saved twice")
                  .formatted(source, to.row(0).line()));
        }
        return count;
      }
    }
  }

  /**
   * Every batch that starts at this row has this key, so only one of them is ever saved. That may
   * be a try that was not answered, or a batch of another length from an earlier run.
   *
   * @return the number of rows that are settled, or {@link #KEY_OF_ANOTHER_FILE}
   */
  private int settleUnder(String key, Destination to) throws IOException, InterruptedException {
    for (int most = to.mostRows; ; ) {
      // An old row is sent only to learn whether its key is taken.
      List<Held> batch = to.isTooOld(0) ? to.pick(Long.MIN_VALUE, 1) : to.pick(to.oldestMs, most);
      try {
        return save(to, batch, key);
      } catch (Nodes.Overloaded tooCostly) {
        if (tooCostly.maxEvents >= batch.size()) {
          throw new IllegalArgumentException(tooCostly.getMessage(), tooCostly);
        }
        most = tooCostly.maxEvents;
        to.mostRows = most;
      } catch (Nodes.Refused refused) {
        JsonNode problem = refused.problem;
        if (problem.path("status").asInt() == KEY_IS_TAKEN) {
          int settled = repeatEarlier(key, to, problem.path("count").asInt());
          return settled > 0 ? settled : repeatEarlier(key, to, to.rows.size());
        } else if (problem.path("status").asInt() != BAD_BATCH) {
          throw refused;
        } else if (to.columns.learnFrom(problem.path("reason").asText())) {
          return 0;
        } else if (!agedWhileItWaited(problem)) {
          int blamed = blamedRow(problem, batch);
          Matcher tooOld = TOO_OLD.matcher(problem.path("reason").asText());
          if (blamed >= 0 && tooOld.matches()) {
            long nowMs = Long.parseLong(tooOld.group(1));
            to.oldestMs = Math.max(batch.get(blamed).row().timeMs() + 1, nowMs - Time.LATEST_MS);
            if (to.isTooOld(0)) {
              return rejectOldRows(to);
            }
          } else if (parcel == null) {
            throw blamed < 0
                ? refused
                : mistake(batch.get(blamed).row(), problem.path("reason").asText());
          } else if (blamed <= 0) {
            return rejectAll(to, problem);
          } else {
            most = blamed;
          }
        }
      }
    }
  }

  /**
   * Finds the batch of so many rows that has the key. Its run left out what was too old then, which
   * is not known, but was older than the first row.
   */
  private int repeatEarlier(String key, Destination to, int count)
      throws IOException, InterruptedException {
    List<Long> limits = new ArrayList<>(List.of(Long.MIN_VALUE));
    to.rows.stream()
        .map(held -> held.row().timeMs())
        .filter(timeMs -> timeMs <= to.row(0).timeMs())
        .distinct()
        .sorted(Comparator.reverseOrder())
        .forEach(limits::add);
    List<Held> tried = List.of();
    for (long oldestMs : limits) {
      List<Held> batch = to.pick(oldestMs, count);
      if (batch.size() == count && !batch.equals(tried)) {
        tried = batch;
        try {
          return save(to, batch, key);
        } catch (Nodes.Refused refused) {
          if (refused.problem.path("status").asInt() != KEY_IS_TAKEN) {
            throw refused;
          }
        }
      }
    }
    return KEY_OF_ANOTHER_FILE;
  }

  /** Rejects the rows that the batch passes over, and returns how many it settles in all. */
  private int save(Destination to, List<Held> batch, String key)
      throws IOException, InterruptedException {
    StringBuilder body = new StringBuilder(to.columns.cut(header));
    batch.forEach(held -> body.append(to.columns.cut(held.row().text())));
    // Once rows or columns were left out, a later try could not rebuild this batch from its key.
    boolean irregular =
        to.oldestMs > Long.MIN_VALUE
            || to.isBeforeSaved(0)
            || !to.columns.cut(header).equals(header);
    to.sent.onSending(key, batch, parcel != null && irregular);
    listener.onSending(key, batch);
    JsonNode receipt;
    try {
      receipt = sites.post(to.site, body.toString(), key);
    } catch (Nodes.Refused refused) {
      to.sent.onRefused();
      throw refused;
    }
    to.sent.onSaved(receipt.get("site").asText());
    listener.onSaved(receipt.get("site").asText(), receipt.get("count").asLong());
    int position = 0;
    for (Held saved : batch) {
      while (to.rows.get(position).index() < saved.index()) {
        passOver(to, position++);
      }
      position++;
    }
    return position;
  }

  /** Such a refusal names no row, but that of the next try does. */
  private static boolean agedWhileItWaited(JsonNode problem) {
    return problem.path("detail").asText().startsWith("an event is too old");
  }

  /** Negative if the problem names no row. */
  private static int blamedRow(JsonNode problem, List<Held> batch) {
    int position = -1;
    for (long line = 2; line <= problem.path("line").asLong() && position + 1 < batch.size(); ) {
      line += batch.get(++position).row().text().lines().count();
    }
    return position;
  }

  /** Stops at any row with which an earlier run may have begun a batch that is not all too old. */
  private int rejectOldRows(Destination to) throws IOException {
    int young = 1;
    while (young < to.rows.size() && to.isTooOld(young)) {
      young++;
    }
    int count = 0;
    do {
      passOver(to, count++);
    } while (count < young && !to.reaches(count, young));
    return count;
  }

  /** Settles a row that is in no batch, since it is not wanted or too old. */
  private void passOver(Destination to, int position) throws IOException {
    Row row = to.row(position);
    SentFiles.UnendedRow cut = sentAs.get(row.line());
    if (to.isSaved(position) && cut != null) {
      listener.onRejected(cut.rejection(row));
    } else if (to.isSaved(position) && to.sent.isKnownOnlyByRows()) {
      listener.onRejected(row.rejected(SentRows.MAY_BE_SAVED));
    } else if (to.isSaved(position)) {
      listener.onSaved(to.sent.siteName(), 1);
    } else {
      String reason =
          to.columns
              .unknownIn(row.text())
              .map(column -> "its site has not learned of the column '" + column + "' yet")
              .orElse(
                  "time " + Instant.ofEpochMilli(row.timeMs()) + " is too old: over an hour ago");
      listener.onRejected(row.rejected(reason));
    }
  }

  private int rejectAll(Destination to, JsonNode problem) throws IOException {
    String reason = problem.path("reason").asText(problem.path("detail").asText());
    String ofAny = reason.replaceFirst("^time \\d+", "time");
    for (int position = 0; position < to.rows.size(); position++) {
      if (!to.isSaved(position)) {
        listener.onRejected(to.row(position).rejected(ofAny));
      }
    }
    return to.rows.size();
  }

  private IllegalArgumentException mistake(Row row, String reason) {
    return new IllegalArgumentException("%s, line %d: %s".formatted(source, row.line(), reason));
  }
}
