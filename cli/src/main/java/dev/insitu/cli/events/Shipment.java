package dev.insitu.cli.events;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.protocol.clock.Time;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one file on their way to sites. Each batch is saved once however often it is tried,
 * and so is a file with times however often it is sent: see {@link BatchKeys}. All sites' batches
 * leave together, to stay near time order. Rows that are too old are passed over.
 */
final class Shipment {
  private static final int MOST_ROWS = 5_000;
  private static final int MOST_CHARACTERS = 1 << 20;
  private static final int BAD_BATCH = 400;
  private static final int KEY_IS_TAKEN = 422;
  private static final Pattern TOO_OLD =
      Pattern.compile("time -?\\d+ is too old: over an hour before now, (\\d+) .*");

  /** Learns what became of the rows. */
  interface Listener {
    default void onSaved(String site, long rows) {}

    void onRejected(Reject reject) throws IOException;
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

  private long heldCharacters;
  private int heldRows;

  /**
   * @param index counts the rows that leave together
   * @param reach a batch that begins with this row ends before that index
   */
  private record Held(Row row, int index, int reach) {}

  /** One site, and the rows that wait for it. */
  private static final class Destination {
    final String site;
    final BatchKeys keys;
    final List<Held> rows = new ArrayList<>();

    /** The most rows that the site takes at once. */
    int mostRows = MOST_ROWS;

    /** The site is known to refuse what is older. */
    long oldestMs = Long.MIN_VALUE;

    Destination(String site, BatchKeys keys) {
      this.site = site;
      this.keys = keys;
    }

    Row row(int position) {
      return rows.get(position).row();
    }

    boolean isTooOld(int position) {
      return row(position).timeMs() < oldestMs;
    }

    boolean reaches(int first, int last) {
      return last < rows.size() && rows.get(last).index() < rows.get(first).reach();
    }
  }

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
    this.parcel = parcel;
    this.listener = listener;
    this.notes = notes;
    this.run = parcel == null ? UUID.randomUUID().toString() : parcel;
  }

  void add(Row row) throws IOException, InterruptedException {
    Destination to = destinations.get(row.site());
    if (to == null) {
      checkSite(row);
      to = new Destination(row.site(), new BatchKeys(sites.path() + header));
      destinations.put(row.site(), to);
    }
    to.rows.add(new Held(row, heldRows, reachAfter(to.rows)));
    heldCharacters += row.text().length();
    if (++heldRows == MOST_ROWS || heldCharacters >= MOST_CHARACTERS) {
      flush();
    }
  }

  /**
   * Batches are aligned to powers of two. So a later run, for which the first keys have expired,
   * need try only 13 rows to find the start of the batch that holds a given one.
   */
  private int reachAfter(List<Held> before) {
    if (before.isEmpty()) {
      return MOST_ROWS;
    }
    int length = Integer.highestOneBit(heldRows ^ before.get(before.size() - 1).index());
    return (heldRows & -length) + length;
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
      while (!to.rows.isEmpty()) {
        List<Held> done = to.rows.subList(0, settleFirstRows(to));
        done.forEach(held -> to.keys.pass(held.row().text()));
        done.clear();
      }
      to.mostRows = MOST_ROWS;
    }
    heldRows = 0;
    heldCharacters = 0;
  }

  /** Returns how many of the waiting rows are saved or rejected now. */
  private int settleFirstRows(Destination to) throws IOException, InterruptedException {
    boolean repeatable = parcel == null && to.rows.stream().anyMatch(held -> held.row().timed());
    for (int variant = 0; ; variant++) {
      String key = to.keys.next(to.row(0).text(), (repeatable ? "" : run) + " " + variant);
      int count = settleUnder(key, to);
      if (count > 0) {
        if (variant > 0) {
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
   * @return the number of rows that are settled, or 0 if the key is another file's
   */
  private int settleUnder(String key, Destination to) throws IOException, InterruptedException {
    Set<Integer> ruledOut = new HashSet<>();
    int count = 1;
    while (count < to.mostRows && !to.isTooOld(0) && to.reaches(0, count) && !to.isTooOld(count)) {
      count++;
    }
    while (count > 0) {
      try {
        post(to, count, key);
        return count;
      } catch (Nodes.Overloaded tooCostly) {
        if (tooCostly.maxEvents >= count) {
          throw new IllegalArgumentException(tooCostly.getMessage(), tooCostly);
        }
        count = tooCostly.maxEvents;
        to.mostRows = count;
      } catch (Nodes.Refused refused) {
        JsonNode problem = refused.problem;
        if (problem.path("status").asInt() == KEY_IS_TAKEN) {
          ruledOut.add(count);
          count =
              IntStream.of(problem.path("count").asInt(), to.rows.size())
                  .filter(
                      other -> other > 0 && other <= to.rows.size() && !ruledOut.contains(other))
                  .findFirst()
                  .orElse(0);
        } else if (problem.path("status").asInt() != BAD_BATCH) {
          throw refused;
        } else if (!agedWhileItWaited(problem)) {
          int blamed = blamedRow(problem, to);
          learnFrom(refused, blamed, to);
          if (blamed <= 0) {
            return to.isTooOld(0) ? rejectOldRows(to) : rejectAll(to, problem);
          }
          count = blamed;
        }
      }
    }
    return 0;
  }

  private void post(Destination to, int count, String key)
      throws IOException, InterruptedException {
    StringBuilder body = new StringBuilder(header);
    to.rows.subList(0, count).forEach(held -> body.append(held.row().text()));
    JsonNode receipt = sites.post(to.site, body.toString(), key);
    listener.onSaved(receipt.get("site").asText(), receipt.get("count").asLong());
  }

  /** Such a refusal names no row, but that of the next try does. */
  private static boolean agedWhileItWaited(JsonNode problem) {
    return problem.path("detail").asText().startsWith("an event is too old");
  }

  /** Negative if the problem names no row. */
  private static int blamedRow(JsonNode problem, Destination to) {
    int position = -1;
    for (long line = 2; line <= problem.path("line").asLong() && position + 1 < to.rows.size(); ) {
      line += to.row(++position).text().lines().count();
    }
    return position;
  }

  private void learnFrom(Nodes.Refused refused, int blamed, Destination to) {
    String reason = refused.problem.path("reason").asText();
    Matcher tooOld = TOO_OLD.matcher(reason);
    if (blamed >= 0 && tooOld.matches()) {
      long nowMs = Long.parseLong(tooOld.group(1));
      to.oldestMs = Math.max(to.row(blamed).timeMs() + 1, nowMs - Time.LATEST_MS);
    } else if (parcel == null) {
      throw blamed < 0 ? refused : mistake(to.row(blamed), reason);
    }
  }

  /** Stops at any row with which an earlier run may have begun a batch that is not all too old. */
  private int rejectOldRows(Destination to) throws IOException {
    int young = 1;
    while (young < to.rows.size() && to.isTooOld(young)) {
      young++;
    }
    int count = 0;
    do {
      Row row = to.row(count++);
      listener.onRejected(
          row.rejected(
              "time " + Instant.ofEpochMilli(row.timeMs()) + " is too old: over an hour ago"));
    } while (count < young && !to.reaches(count, young));
    return count;
  }

  private int rejectAll(Destination to, JsonNode problem) throws IOException {
    String reason = problem.path("reason").asText(problem.path("detail").asText());
    String ofAny = reason.replaceFirst("^time \\d+", "time");
    for (Held held : to.rows) {
      listener.onRejected(held.row().rejected(ofAny));
    }
    return to.rows.size();
  }

  private IllegalArgumentException mistake(Row row, String reason) {
    return new IllegalArgumentException("%s, line %d: %s".formatted(source, row.line(), reason));
  }
}
