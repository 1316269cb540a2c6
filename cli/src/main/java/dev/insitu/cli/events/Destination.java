package dev.insitu.cli.events;

import com.fasterxml.jackson.databind.JsonNode;
import dev.insitu.cli.client.Nodes;
import dev.insitu.ingest.ExtraCells;
import dev.insitu.ingest.RowId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * Posts the rows that a file has for one site, with their ids. Any batch may be posted again, whole
 * or in parts, since the site drops the rows that it has.
 */
final class Destination {
  final String site;
  final BatchColumns columns;
  private final Sites sites;
  private final Shipment.Listener listener;

  /** The most rows that the site takes at once. */
  private int mostRows = Integer.MAX_VALUE;

  /** The keys of batches that timed out, and how many of their rows proved to be saved anyway. */
  private final List<String> unansweredKeys = new ArrayList<>();

  private long savedUnanswered;

  Destination(Sites sites, String site, String header, Shipment.Listener listener) {
    this.sites = sites;
    this.site = site;
    this.columns = new BatchColumns(header);
    this.listener = listener;
  }

  void send(List<Row> rows) throws IOException, InterruptedException {
    mostRows = Integer.MAX_VALUE;
    for (int done = 0; done < rows.size(); ) {
      int count = Math.min(sites.limitOf(site).rowsOf(rows.subList(done, rows.size())), mostRows);
      done += settle(rows.subList(done, done + count)) ? count : 0;
    }
  }

  /** False if the site has asked for another form, and nothing is settled. */
  private boolean settle(List<Row> rows) throws IOException, InterruptedException {
    List<Row> batch = new ArrayList<>();
    List<Reject> unknown = new ArrayList<>();
    boolean hasExtra =
        sites.takesExtraCells(site) && rows.stream().anyMatch(it -> it.extra() != null);
    StringBuilder body = new StringBuilder(RowId.FIELD + ",");
    body.append(hasExtra ? ExtraCells.FIELD + "," : "").append(columns.header());
    for (Row row : rows) {
      Optional<Reject> reject = columns.rejectIfUnknown(row);
      if (reject.isPresent()) {
        unknown.add(reject.get());
      } else {
        batch.add(row);
        body.append(row.id()).append(',');
        if (hasExtra) {
          body.append(Objects.requireNonNullElse(row.extra(), "")).append(',');
        }
        body.append(columns.cut(row.text()));
      }
    }
    if (!batch.isEmpty() && !post(batch, body.toString())) {
      return false;
    }
    for (Reject reject : unknown) {
      listener.onRejected(reject);
    }
    return true;
  }

  private boolean post(List<Row> batch, String body) throws IOException, InterruptedException {
    // With the key, the rows of a try whose answer was lost count as saved, and not as repeats.
    String key = UUID.randomUUID().toString();
    for (boolean skips = !listener.mayStop(); ; skips = true) {
      try {
        Optional<JsonNode> receipt = postInTime(batch, body, key, skips);
        if (receipt.isPresent()) {
          report(batch, receipt.get());
        }
        return receipt.isPresent();
      } catch (Nodes.Overloaded tooCostly) {
        mostRows = Shipment.partSize(tooCostly, batch);
        return false;
      } catch (Nodes.Refused refused) {
        int status = refused.problem.path("status").asInt();
        Refusal refusal = Refusal.of(refused.problem);
        int blamed = refusal.blamedAmong(Refusal.linesOf(batch));
        if (!Refusal.isOfRows(status)) {
          throw refused;
        } else if (refusal.isOfUnknownColumn(ExtraCells.FIELD)) {
          sites.onExtraCellsRefused(site);
          return false;
        } else if (columns.learnFrom(refusal) || refusal.agedWhileItWaited()) {
          return false;
        } else if (blamed < 0 && !sites.stillTakesIds(site)) {
          throw new IOException("the site is below feature level 15 again, or not yet at it");
        } else if (blamed < 0 || (skips && batch.size() == 1)) {
          for (Row row : batch) {
            reject(row, refusal);
          }
          return true;
        } else if (skips) {
          // It can't read past that row, so that must come alone.
          mostRows = batch.size() / 2;
          return false;
        }
        listener.stopIfDue(batch.get(blamed), refusal);
      }
    }
  }

  /** Empty if the site is there, but its line is too slow for so large a batch. */
  private Optional<JsonNode> postInTime(List<Row> batch, String body, String key, boolean skips)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try {
      JsonNode receipt = sites.post(site, body, key, skips);
      sites.limitOf(site).onSaved(batch, Duration.ofNanos(System.nanoTime() - startNanos));
      return Optional.of(receipt);
    } catch (IOException failure) {
      if (!BatchLimit.mayBeTooLarge(batch, failure)) {
        throw failure;
      }
      sites.confirm(site);
      unansweredKeys.add(key);
      sites.limitOf(site).onTooLarge(batch);
      return Optional.empty();
    }
  }

  private void report(List<Row> batch, JsonNode receipt) throws IOException, InterruptedException {
    long repeats = receipt.path("repeats").asLong();
    while (repeats > savedUnanswered && !unansweredKeys.isEmpty()) {
      savedUnanswered += sites.savedUnder(site, unansweredKeys.remove(0));
    }
    long ownRepeats = Math.min(repeats, savedUnanswered);
    savedUnanswered -= ownRepeats;
    listener.onSaved(
        receipt.get("site").asText(),
        receipt.get("count").asLong() + ownRepeats,
        repeats - ownRepeats);
    JsonNode rejected = receipt.path("rejected");
    List<Long> lines = rejected.isEmpty() ? List.of() : Refusal.linesOf(batch);
    for (JsonNode entry : rejected) {
      Refusal refusal = Refusal.of(entry);
      reject(batch.get(refusal.blamedAmong(lines)), refusal);
    }
  }

  void reject(Row row, Refusal refusal) throws IOException {
    listener.stopIfDue(row, refusal);
    listener.onRejected(row.rejected(refusal.reasonFor(row)));
  }
}
