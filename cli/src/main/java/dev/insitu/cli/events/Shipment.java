package dev.insitu.cli.events;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.ingest.BatchFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The rows of one file on their way to sites. Each batch is saved once however often it is tried,
 * and so is a file with times however often it is sent: see {@link BatchKeys}. All sites' batches
 * leave together, to stay near time order.
 */
final class Shipment {
  private static final int MOST_ROWS = 5_000;
  private static final int MOST_CHARACTERS = 1 << 20;
  private static final int KEY_IS_TAKEN = 422;

  /** A site refused a batch. The message has the line of the file. */
  static final class Rejected extends IllegalArgumentException {
    Rejected(String message) {
      super(message);
    }
  }

  private final Path file;
  private final Target target;
  private final String path;
  private final BatchFormat format;
  private final Consumer<String> notes;
  private String header = "";
  private final Map<String, Destination> destinations = new LinkedHashMap<>();
  private final Map<String, Long> saved = new TreeMap<>();
  private long heldCharacters;
  private int heldRows;
  private boolean inDoubt;

  private boolean hasUntimedRow;

  private record Row(long fileLine, String text, boolean timed) {}

  /** One site, and the rows that wait for it. */
  private static final class Destination {
    final String site;
    final Nodes members;
    final BatchKeys keys;
    final List<Row> rows = new ArrayList<>();

    /** The most rows that the site takes at once. */
    int mostRows = MOST_ROWS;

    /** Names the last receipt, so that a site which has lost that batch notices. */
    String seen = "";

    Destination(String site, Nodes members, BatchKeys keys) {
      this.site = site;
      this.members = members;
      this.keys = keys;
    }
  }

  /** The site has saved another body under the key. It had so many events, or 0 if not known. */
  private static final class KeyIsTaken extends Exception {
    final int count;

    KeyIsTaken(int count) {
      this.count = count;
    }
  }

  Shipment(Path file, Target target, String stream, BatchFormat format, Consumer<String> notes) {
    this.file = file;
    this.target = target;
    this.path = "/v1/streams/" + Nodes.segment(stream) + "/events";
    this.format = format;
    this.notes = notes;
  }

  /** For a header that is known only once the file is open. Call it before the first row. */
  void setHeader(String header) {
    this.header = header;
  }

  void add(String site, long fileLine, String row, boolean timed)
      throws IOException, InterruptedException {
    if (!destinations.containsKey(site)) {
      if (!target.isLocal() && !destinations.isEmpty()) {
        throw new Rejected(
            ("%s, line %d: the rows are of %s and of %s, but --url reaches one site;"
                    + " send each site's rows to it with --only-site")
                .formatted(file, fileLine, destinations.keySet().iterator().next(), site));
      }
      destinations.put(
          site, new Destination(site, membersOf(site, fileLine), new BatchKeys(path + header)));
    }
    if (!timed && !hasUntimedRow) {
      hasUntimedRow = true;
      notes.accept(
          "%s, line %d: the event has no time, so it is dated by its arrival, like any other without one"
              .formatted(file, fileLine));
    }
    destinations.get(site).rows.add(new Row(fileLine, row, timed));
    heldCharacters += row.length();
    if (++heldRows == MOST_ROWS || heldCharacters >= MOST_CHARACTERS) {
      flush();
    }
  }

  private Nodes membersOf(String site, long fileLine) throws IOException {
    try {
      return target.nodesOf(site);
    } catch (IllegalArgumentException unknown) {
      throw new Rejected("%s, line %d: %s".formatted(file, fileLine, unknown.getMessage()));
    }
  }

  /** Sends the rest, and returns how many events each site has saved. */
  Map<String, Long> finish() throws IOException, InterruptedException {
    flush();
    return saved;
  }

  private void flush() throws IOException, InterruptedException {
    for (Destination to : destinations.values()) {
      while (!to.rows.isEmpty()) {
        List<Row> done = to.rows.subList(0, saveFirstRows(to));
        to.keys.onSaved(textOf(done));
        done.clear();
      }
      to.mostRows = MOST_ROWS;
    }
    heldRows = 0;
    heldCharacters = 0;
  }

  /** Returns how many of the waiting rows are saved now. */
  private int saveFirstRows(Destination to) throws IOException, InterruptedException {
    boolean repeatable = to.rows.stream().anyMatch(Row::timed);
    for (int variant = 0; ; variant++) {
      int count = saveUnder(to.keys.next(to.rows.get(0).text, repeatable, variant), to);
      if (count > 0) {
        if (variant > 0) {
          notes.accept(
              ("warning: %s: another file was the same up to line %d and differed later, so"
                      + " rows that both have from there on are saved twice")
                  .formatted(file, to.rows.get(0).fileLine));
        }
        return count;
      }
    }
  }

  /**
   * Every batch that starts at this row has this key, so only one of them is ever saved. That may
   * be a try that was not answered, or a batch of another length from an earlier run.
   *
   * @return its number of rows, or 0 if it is of another file
   */
  private int saveUnder(String key, Destination to) throws IOException, InterruptedException {
    Set<Integer> ruledOut = new HashSet<>();
    int count = Math.min(to.mostRows, to.rows.size());
    while (true) {
      try {
        post(to, to.rows.subList(0, count), key);
        return count;
      } catch (Nodes.Overloaded tooCostly) {
        if (tooCostly.maxEvents >= count) {
          throw new Rejected(Objects.requireNonNull(tooCostly.getMessage()));
        }
        count = tooCostly.maxEvents;
        to.mostRows = count;
      } catch (KeyIsTaken taken) {
        ruledOut.add(count);
        count =
            IntStream.of(taken.count, to.rows.size())
                .filter(other -> other > 0 && other <= to.rows.size() && !ruledOut.contains(other))
                .findFirst()
                .orElse(0);
        if (count == 0) {
          return 0;
        }
      } catch (IOException unconfirmed) {
        inDoubt = true;
        throw unconfirmed;
      }
    }
  }

  private void post(Destination to, List<Row> rows, String key)
      throws IOException, InterruptedException, KeyIsTaken {
    List<String> headers =
        new ArrayList<>(List.of("Content-Type", format.mediaType(), "Idempotency-Key", key));
    if (!to.seen.isEmpty()) {
      headers.addAll(List.of("Last-Seen", to.seen));
    }
    // If the file names no site, all of it must at least go where its first batch went.
    String site = to.site.isEmpty() ? saved.keySet().stream().findAny().orElse("") : to.site;
    String query = site.isEmpty() ? "" : "?site=" + Nodes.segment(site);
    try {
      JsonNode receipt =
          to.members.call(
              "POST", path + query, header + textOf(rows), headers.toArray(String[]::new));
      saved.merge(receipt.get("site").asText(), receipt.get("count").asLong(), Long::sum);
      to.seen = receipt.path("seen").asText(to.seen);
    } catch (Nodes.Refused refused) {
      if (refused.problem.path("status").asInt() == KEY_IS_TAKEN) {
        throw new KeyIsTaken(refused.problem.path("count").asInt());
      }
      throw new Rejected(describe(refused.problem, rows));
    }
  }

  private static String textOf(List<Row> rows) {
    return rows.stream().map(Row::text).collect(joining());
  }

  private String describe(JsonNode problem, List<Row> rows) {
    int index = problem.path("line").asInt() - 1 - (header.isEmpty() ? 0 : 1);
    List<Long> fileLines =
        rows.stream().flatMap(row -> row.text.lines().map(line -> row.fileLine)).toList();
    return index < 0 || index >= fileLines.size()
        ? problem.path("detail").asText()
        : "%s, line %d: %s".formatted(file, fileLines.get(index), problem.path("reason").asText());
  }

  /** A line for whoever must decide what to send again. */
  String savedSoFar() {
    return "%n  %,d events were saved".formatted(saved.values().stream().mapToLong(n -> n).sum())
        + (inDoubt ? ", and one batch may be" : "");
  }
}
