package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.host.config.Digests;
import dev.insitu.protocol.clock.Time;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The batches that one site gets from a file or a parcel below feature level 15, where rows have no
 * ids.
 *
 * <p>A batch is an unbroken run of rows. Its idempotency key is a digest of all rows up to its
 * first, as in versions before 0.8.0. So the site can tell how many rows it has from any place on,
 * however they were batched and whichever version sent them.
 */
final class KeyedBatches {
  private static final int MOST_UNDIGESTED_BYTES = 16 << 10;
  private static final int KEY_IS_TAKEN = 422;

  private final Sites sites;
  private final Destination to;
  private final Shipment.Listener listener;
  private final Origin origin;
  private final ByteArrayOutputStream passed = new ByteArrayOutputStream();

  /** An older row can't be saved, nor begin a batch that the site remembers. */
  private long forgottenMs = Long.MIN_VALUE;

  private int mostRows = Integer.MAX_VALUE;

  /**
   * Where the rows come from.
   *
   * @param salt is in each key
   * @param isFile whether they may differ from those that were sent under the same keys
   * @param savedLines those that are known to be saved, in batches that may be no unbroken runs
   */
  record Origin(String salt, boolean isFile, Set<Long> savedLines) {}

  KeyedBatches(Sites sites, Destination to, Origin origin, Shipment.Listener listener) {
    this.sites = sites;
    this.to = to;
    this.origin = origin;
    this.listener = listener;
    pass(sites.path() + to.columns.header());
  }

  /** Counts the first rows of a file as repeats as far as the site has them, and says how many. */
  int passSaved(List<Row> rows) throws IOException, InterruptedException {
    int done = 0;
    while (done < rows.size() && rows.stream().anyMatch(Row::timed)) {
      int count = repeat(rows.subList(done, rows.size()), keyAt(rows.get(done), origin.salt()));
      if (count <= 0) {
        break;
      }
      rows.subList(done, done + count).forEach(row -> pass(row.text()));
      done += count;
    }
    return done;
  }

  void send(List<Row> rows) throws IOException, InterruptedException {
    boolean areNew = origin.isFile() && rows.stream().noneMatch(Row::timed);
    String salt = areNew ? UUID.randomUUID().toString() : origin.salt();
    mostRows = Integer.MAX_VALUE;
    for (int done = 0; done < rows.size(); ) {
      int count = settleFirst(rows.subList(done, rows.size()), keyAt(rows.get(done), salt));
      rows.subList(done, done + count).forEach(row -> pass(row.text()));
      done += count;
    }
  }

  /** Returns how many of the first rows are saved or rejected now. */
  private int settleFirst(List<Row> rows, String key) throws IOException, InterruptedException {
    Row first = rows.get(0);
    if (origin.savedLines().contains(first.line())) {
      listener.onSaved(to.site, 1, 0);
      return 1;
    } else if (first.timeMs() < forgottenMs) {
      String reason = "time %s is too old: over an hour ago";
      listener.onRejected(first.rejected(reason.formatted(Instant.ofEpochMilli(first.timeMs()))));
      return 1;
    }
    int known = repeat(rows, key);
    if (known < 0) {
      throw new IllegalArgumentException(
          ("from line %d on, the file differs from one with the same start that the site has; only"
                  + " after 'insitu upgrade' can a site tell which rows are new")
              .formatted(first.line()));
    } else if (known > 0) {
      return known;
    }
    Reject unknown = to.columns.rejectIfUnknown(first).orElse(null);
    if (unknown != null) {
      listener.onRejected(unknown);
      return 1;
    }
    return post(
        rows.stream()
            .limit(mostRows)
            .takeWhile(row -> !origin.savedLines().contains(row.line()))
            .takeWhile(row -> to.columns.rejectIfUnknown(row).isEmpty())
            .toList(),
        key);
  }

  /** How many of the first rows the site has under the key, or -1 if it has others. */
  private int repeat(List<Row> rows, String key) throws IOException, InterruptedException {
    int count = sites.savedUnder(to.site, key);
    if (count == 0) {
      return 0;
    } else if (count > rows.size()) {
      return -1;
    } else if (!origin.isFile()) {
      listener.onSaved(to.site, count, 0);
      return count;
    }
    try {
      JsonNode receipt = sites.post(to.site, bodyOf(rows.subList(0, count)), key);
      listener.onSaved(receipt.get("site").asText(), 0, count);
      return count;
    } catch (Nodes.Refused refused) {
      if (refused.problem.path("status").asInt() != KEY_IS_TAKEN) {
        throw refused;
      }
      return -1;
    }
  }

  private int post(List<Row> batch, String key) throws IOException, InterruptedException {
    try {
      JsonNode receipt = sites.post(to.site, bodyOf(batch), key);
      listener.onSaved(receipt.get("site").asText(), batch.size(), 0);
      mostRows = (int) Math.min(Integer.MAX_VALUE, 2L * mostRows);
      return batch.size();
    } catch (Nodes.Overloaded tooCostly) {
      mostRows = Shipment.partSize(tooCostly, batch);
      return 0;
    } catch (Nodes.Refused refused) {
      int status = refused.problem.path("status").asInt();
      if (Refusal.isOfRows(status)) {
        return onRefused(batch, Refusal.of(refused.problem));
      } else if (status == KEY_IS_TAKEN) {
        // A try that was held up has arrived meanwhile.
        return 0;
      }
      throw refused;
    }
  }

  private int onRefused(List<Row> batch, Refusal refusal) throws IOException {
    if (to.columns.learnFrom(refusal) || refusal.agedWhileItWaited()) {
      return 0;
    }
    refusal.nowMs().ifPresent(nowMs -> forgottenMs = nowMs - Time.LATEST_MS - Time.KEPT_MS);
    int blamed = refusal.blamedAmong(Refusal.linesOf(batch));
    if (blamed > 0) {
      listener.stopIfDue(batch.get(blamed), refusal);
      mostRows = blamed;
      return 0;
    }
    List<Row> bad = blamed == 0 ? batch.subList(0, 1) : batch;
    for (Row row : bad) {
      to.reject(row, refusal);
    }
    // Bad rows tend to come in runs, and each costs a request.
    mostRows = bad.size();
    return bad.size();
  }

  private String bodyOf(List<Row> batch) {
    StringBuilder body = new StringBuilder(to.columns.header());
    batch.forEach(row -> body.append(to.columns.cut(row.text())));
    return body.toString();
  }

  private String keyAt(Row first, String salt) {
    byte[] rest = (salt + " 0 " + first.text()).getBytes(UTF_8);
    return HexFormat.of().formatHex(Digests.sha256(passed.toByteArray(), rest));
  }

  private void pass(String row) {
    passed.writeBytes(row.getBytes(UTF_8));
    if (passed.size() > MOST_UNDIGESTED_BYTES) {
      byte[] digest = Digests.sha256(passed.toByteArray());
      passed.reset();
      passed.writeBytes(digest);
    }
  }
}
