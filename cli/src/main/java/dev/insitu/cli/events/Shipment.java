package dev.insitu.cli.events;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import dev.insitu.ingest.BatchFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The rows of one file on their way to sites. Each batch has its own idempotency key, so it is
 * saved once however often it is tried. All sites' batches leave together, to stay near time order.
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
  private String header;
  private final Map<String, Batch> batches = new LinkedHashMap<>();
  private final Map<String, Long> saved = new TreeMap<>();
  private long characters;
  private long sentCharacters;
  private int heldRows;
  private boolean inDoubt;

  private record Row(long fileLine, String text) {}

  private record Batch(String site, Nodes members, List<Row> rows) {}

  Shipment(Path file, Target target, String stream, BatchFormat format, String header) {
    this.file = file;
    this.target = target;
    this.path = "/v1/streams/" + Nodes.segment(stream) + "/events";
    this.format = format;
    this.header = header;
  }

  /** For a header that is known only once the file is open. Call it before the first row. */
  void setHeader(String header) {
    this.header = header;
  }

  void add(String site, long fileLine, String row) throws IOException, InterruptedException {
    if (!batches.containsKey(site)) {
      if (!target.isLocal() && !batches.isEmpty()) {
        throw new Rejected(
            ("%s, line %d: the rows are of %s and of %s, but --url reaches one site;"
                    + " send each site's rows to it with --only-site")
                .formatted(file, fileLine, batches.keySet().iterator().next(), site));
      }
      batches.put(site, new Batch(site, target.nodesOf(site), new ArrayList<>()));
    }
    batches.get(site).rows.add(new Row(fileLine, row));
    characters += row.length();
    if (++heldRows == MOST_ROWS || characters - sentCharacters >= MOST_CHARACTERS) {
      flush();
    }
  }

  long characters() {
    return characters;
  }

  /** Sends the rest, and returns how many events each site has saved. */
  Map<String, Long> finish() throws IOException, InterruptedException {
    flush();
    return saved;
  }

  private void flush() throws IOException, InterruptedException {
    for (Batch batch : batches.values()) {
      if (!batch.rows.isEmpty()) {
        send(batch);
        batch.rows.clear();
      }
    }
    heldRows = 0;
    sentCharacters = characters;
  }

  private void send(Batch batch) throws IOException, InterruptedException {
    try {
      if (!send(batch, UUID.randomUUID().toString())) {
        throw new IOException("the site has saved another batch under this one's key");
      }
    } catch (IOException unconfirmed) {
      inDoubt = true;
      throw unconfirmed;
    }
  }

  /**
   * Returns false if another batch was saved under this key. A batch's first part has the batch's
   * own key, so an unanswered try of the whole and its parts are never both saved.
   */
  private boolean send(Batch batch, String key) throws IOException, InterruptedException {
    try {
      return post(batch, key);
    } catch (Nodes.Overloaded tooCostly) {
      int count = batch.rows.size();
      int most = tooCostly.maxEvents;
      if (most >= count) {
        throw new Rejected(Objects.requireNonNull(tooCostly.getMessage()));
      }
      if (!send(new Batch(batch.site, batch.members, batch.rows.subList(0, most)), key)) {
        return post(batch, key);
      }
      for (int from = most; from < count; from += most) {
        send(
            new Batch(
                batch.site, batch.members, batch.rows.subList(from, Math.min(count, from + most))));
      }
      return true;
    }
  }

  private boolean post(Batch batch, String key) throws IOException, InterruptedException {
    String[] headers = {"Content-Type", format.mediaType(), "Idempotency-Key", key};
    // If the file names no site, all of it must at least go where its first batch went.
    String site = batch.site.isEmpty() ? saved.keySet().stream().findAny().orElse("") : batch.site;
    String query = site.isEmpty() ? "" : "?site=" + Nodes.segment(site);
    String body = batch.rows.stream().map(Row::text).collect(joining("", header, ""));
    try {
      JsonNode receipt = batch.members.call("POST", path + query, body, headers);
      saved.merge(receipt.get("site").asText(), receipt.get("count").asLong(), Long::sum);
      return true;
    } catch (Nodes.Refused refused) {
      if (refused.problem.path("status").asInt() == KEY_IS_TAKEN) {
        return false;
      }
      throw new Rejected(describe(refused.problem, batch));
    }
  }

  private String describe(JsonNode problem, Batch batch) {
    int index = problem.path("line").asInt() - 1 - (header.isEmpty() ? 0 : 1);
    List<Long> fileLines =
        batch.rows.stream().flatMap(row -> row.text.lines().map(line -> row.fileLine)).toList();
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
