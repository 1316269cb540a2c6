package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.host.config.Digests;
import dev.insitu.ingest.BadBatch;
import dev.insitu.ingest.BatchFormat;
import dev.insitu.ingest.ExtraCells;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.Json;
import dev.insitu.ingest.KeptFields;
import dev.insitu.ingest.Rejections;
import dev.insitu.ingest.RowForm;
import dev.insitu.ingest.RowNotes;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.log.SavedBatch;
import dev.insitu.site.store.SavedEvent;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Saves a site's events, and reads them back. */
final class EventRoutes {
  private static final String PATH = "/v1/streams/{stream}/events";
  private static final int DEFAULT_PAGE = 1000;
  private static final int MAX_PAGE = 5000;

  /** A larger batch takes milliseconds to decode, for which other requests should not wait. */
  private static final int LARGE_BATCH_BYTES = 64 << 10;

  /** A body may leave out nearly all values, so it counts once more for each so many columns. */
  private static final int NARROW_COLUMNS = 16;

  private static final int FEW_REJECTED_ROWS = 100;

  /** Its queue is bounded by the memory that the server grants to unanswered bodies. */
  private static final Executor LARGE_BATCHES =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("batch-decoder", true));

  private final SiteApi site;
  private final ClockCorrections corrections;
  private final SourcePauses pauses = new SourcePauses();

  EventRoutes(SiteApi site) {
    this.site = site;
    this.corrections = new ClockCorrections(site);
  }

  List<Route> routes() {
    return List.of(
        new Route("POST", PATH, Route.Access.INGEST, byLatestCatalog(this::offer))
            .withQuery("site", "rejects", "rename", "time-unit", "time-format", "time-zone"),
        new Route("GET", PATH, Route.Access.READ, byLatestCatalog(this::read))
            .withQuery("from", "limit"));
  }

  /** A client takes these refusals as final, so they must not rest on streams that are outdated. */
  private Route.Handler byLatestCatalog(Route.Handler handler) {
    return request -> {
      long version = site.catalogVersion();
      return CompletableFuture.completedFuture(request)
          .thenCompose(handler::handle)
          .exceptionallyCompose(
              failure ->
                  failure.getCause() instanceof Problem problem && restsOnCatalog(problem)
                      ? confirm(problem, version)
                      : CompletableFuture.failedFuture(failure));
    };
  }

  private static boolean restsOnCatalog(Problem problem) {
    return problem.status() == 404
        || problem.member("line").isPresent()
        || problem.member("needed_level").isPresent();
  }

  private CompletableFuture<Reply> confirm(Problem problem, long catalogVersion) {
    return site.isLatest(catalogVersion)
        .thenApply(
            latest -> {
              throw latest
                  ? problem
                  : Problem.unavailable(
                      "this member has only just learned of a change of streams or rules");
            });
  }

  private CompletableFuture<Reply> offer(Request request) {
    Optional<CompletableFuture<Problem>> pause = pauses.of(sourceOf(request));
    if (pause.isEmpty()) {
      return save(request);
    }
    return request
        .header("Idempotency-Key")
        .map(key -> site.knowsKeyOf(identify(key, stream(request), new byte[0])))
        .orElse(CompletableFuture.completedFuture(false))
        .thenComposeAsync(
            isRepeat ->
                isRepeat ? save(request) : pause.get().thenCompose(CompletableFuture::failedFuture),
            request.thread());
  }

  /** Each token has sources of its own, so none is refused for what another token sends. */
  private static String sourceOf(Request request) {
    return request.header("Source").orElse(request.connection()) + "@" + request.caller().token();
  }

  private CompletableFuture<Reply> save(Request request) {
    String meant = request.parameter("site").orElse(site.site());
    if (!meant.equals(site.site())) {
      throw Problem.badRequest(
          "the batch is for the site %s, but this node is of %s".formatted(meant, site.site()));
    }
    long catalogVersion = site.catalogVersion();
    Schema stream = stream(request);
    BatchFormat format =
        BatchFormat.of(request.mediaType())
            .orElseThrow(() -> new Problem(415, "send application/x-ndjson or text/csv"));
    Optional<Batch.Identity> identity =
        request.header("Idempotency-Key").map(key -> identify(key, stream, request.body()));
    long nowMs = site.clusterMs(request.arrival().monotonicMs());
    ClockCorrections.Correction correction = corrections.of(request, nowMs);
    Intake intake =
        new Intake(site.site(), stream, nowMs, correction.shiftMs())
            .accepting(site.acceptedTimes(stream, request.arrival().monotonicMs()))
            .takingIds(site.takesRowIds())
            .inForm(formOf(request))
            .skippingBadRows(skipsBadRows(request));
    long weight = request.body().length * (1L + stream.columns().size() / NARROW_COLUMNS);
    Executor decoder = weight > LARGE_BATCH_BYTES ? LARGE_BATCHES : Runnable::run;
    return CompletableFuture.completedFuture(request.body())
        .thenComposeAsync(
            body -> decodeAndSave(request, format, intake, catalogVersion, identity, correction),
            decoder);
  }

  /** Below level 15 it answers 400, as the older builds among the site's members do. */
  private static RowForm formOf(Request request) {
    Map<String, String> renamed = new HashMap<>();
    for (String pair :
        request.parameter("rename").map(it -> List.of(it.split(",", -1))).orElse(List.of())) {
      String[] names = pair.split("=", -1);
      if (names.length != 2 || renamed.put(names[0], names[1]) != null) {
        throw Problem.badRequest("rename takes each field once, as in src=caller,note=");
      }
    }
    try {
      return RowForm.of(
          renamed,
          request.parameter("time-unit"),
          request.parameter("time-format"),
          request.parameter("time-zone"));
    } catch (IllegalArgumentException wrong) {
      throw Problem.badRequest(String.valueOf(wrong.getMessage()));
    }
  }

  private boolean skipsBadRows(Request request) {
    Optional<String> rejects = request.parameter("rejects");
    if (rejects.isPresent() && !rejects.get().equals("skip")) {
      throw Problem.badRequest("rejects must be skip, or be left out");
    } else if (rejects.isPresent() && !site.takesRowIds()) {
      throw Problem.badRequest("rejects=skip needs feature level 15: run 'insitu upgrade'")
          .with("needed_level", FeatureLevel.V15.number());
    }
    return rejects.isPresent();
  }

  private CompletableFuture<Reply> decodeAndSave(
      Request request,
      BatchFormat format,
      Intake intake,
      long catalogVersion,
      Optional<Batch.Identity> identity,
      ClockCorrections.Correction correction) {
    try {
      RowNotes.Builder rows = new RowNotes.Builder(intake);
      ExtraCells extra = new ExtraCells(intake.stream());
      boolean takesExtra = site.level().allows(FeatureLevel.V17);
      var events = format.decode(request.body(), intake, rows, takesExtra ? extra : null);
      RowNotes notes = rows.build();
      boolean hasIds = notes.marks().hasIds() || !intake.stream().unique().isEmpty();
      Batch batch =
          new Batch(
              intake.stream(),
              identity.orElse(null),
              null,
              intake.shiftMs(),
              events,
              correction.sender(),
              notes);
      Optional<Seen> seen = Seen.of(request);
      return withCellsInDoubt(batch, extra, catalogVersion, request)
          .thenCompose(whole -> site.save(whole, sourceOf(request), seen))
          .thenCompose(receipt -> orEarlier(receipt, identity))
          .whenComplete(
              (receipt, failure) -> {
                if (failure != null && failure.getCause() instanceof Problem problem) {
                  pauses.onRefusal(sourceOf(request), problem);
                }
              })
          .thenCompose(receipt -> answerLater(receipt, identity, intake, hasIds))
          .thenApplyAsync(
              saved -> {
                correction.learn().run();
                return saved;
              },
              request.thread());
    } catch (BadBatch bad) {
      Problem problem =
          bad.isTooLargeToSave()
              ? Problem.tooLarge(bad.reason())
              : badRow(400, bad.line(), bad.reason());
      if (bad.maxEvents() > 0) {
        problem.with("max_events", bad.maxEvents());
      }
      // What is bad now may have been saved before it grew too old.
      Supplier<Problem> refusal =
          () -> {
            site.onRefused(intake.stream().name(), Stream.of(bad.reason()));
            return problem;
          };
      return site.receiptFor(identity.orElseThrow(refusal))
          .thenCompose(
              receipt -> answerLater(receipt.orElseThrow(refusal), identity, intake, false));
    }
  }

  /** Extra cells are saved only if they may be of columns that the site has yet to hear of. */
  private CompletableFuture<Batch> withCellsInDoubt(
      Batch batch, ExtraCells extra, long catalogVersion, Request request) {
    if (extra.isEmpty()) {
      return CompletableFuture.completedFuture(batch);
    }
    return site.mayBeOutdated(catalogVersion, request.arrival().monotonicMs())
        .thenApply(
            isInDoubt ->
                isInDoubt
                    ? batch.withEvents(
                        KeptFields.addCellsTo(batch.stream()), extra.keepWith(batch.events()))
                    : batch);
  }

  private static Problem badRow(int status, long line, String reason) {
    return new Problem(status, "line " + line + ": " + reason)
        .with("line", line)
        .with("reason", reason);
  }

  /** Only the first batch under a key knows its count, and it may have come before a refusal. */
  private CompletableFuture<Receipt> orEarlier(Receipt receipt, Optional<Batch.Identity> identity) {
    return (receipt instanceof Receipt.KeyReused || receipt instanceof Receipt.Refused)
            && identity.isPresent()
        ? site.receiptFor(identity.orElseThrow()).thenApply(found -> found.orElse(receipt))
        : CompletableFuture.completedFuture(receipt);
  }

  private static Batch.Identity identify(String key, Schema stream, byte[] body) {
    if (key.isEmpty()) {
      throw Problem.badRequest("Idempotency-Key is empty");
    }
    ByteBuffer ofKey = ByteBuffer.wrap(Digests.sha256(key.getBytes(UTF_8)));
    ByteBuffer ofBody =
        ByteBuffer.wrap(Digests.sha256((stream.name() + "\n").getBytes(UTF_8), body));
    return new Batch.Identity(ofKey.getLong(), ofKey.getLong(), ofBody.getLong());
  }

  /** A receipt comes on the site's thread, which has no time for many rejected rows. */
  private CompletableFuture<Reply> answerLater(
      Receipt receipt, Optional<Batch.Identity> identity, Intake intake, boolean hasIds) {
    boolean isLong =
        receipt instanceof Receipt.Saved saved
            && saved.skipped().rejected().count() > FEW_REJECTED_ROWS;
    return CompletableFuture.supplyAsync(
        () -> answer(receipt, identity, intake, hasIds), isLong ? LARGE_BATCHES : Runnable::run);
  }

  private Reply answer(
      Receipt receipt, Optional<Batch.Identity> identity, Intake intake, boolean hasIds) {
    if (receipt instanceof Receipt.Saved saved) {
      noteRefused(intake, saved.skipped().rejected());
      Json.Fields fields =
          json -> {
            json.writeStringField("site", site.site());
            json.writeNumberField("first", saved.firstSeq());
            json.writeNumberField("count", saved.count());
            json.writeNumberField("saved_at", saved.savedAtMs());
            json.writeNumberField("shift", saved.shiftMs());
            // A retry gets the same body from every build, so these are there only for batches
            // that no older build takes.
            if (hasIds || saved.skipped().repeats() > 0) {
              json.writeNumberField("repeats", saved.skipped().repeats());
            }
          };
      Optional<Seen> seen =
          saved.count() == 0
              ? Optional.empty()
              : site.seenOf(SavedBatch.of(saved, identity.orElse(null)));
      return intake.skipsBadRows() || !saved.skipped().rejected().isEmpty()
          ? ReceiptBody.reply(fields, saved.skipped().rejected(), Seen.asHeader(seen))
          : new Reply.Whole(200, "application/json", Json.object(fields), Seen.asHeader(seen));
    }
    if (receipt instanceof Receipt.Refused refused) {
      noteRefused(intake, refused.rows());
      Rejections.Row first = refused.rows().iterator().next();
      throw badRow(first.isConflict() ? 409 : 400, first.line(), first.reason());
    }
    if (receipt instanceof Receipt.KeyReused reused) {
      throw new Problem(422, "another body was saved under this Idempotency-Key")
          .with("count", reused.count());
    }
    throw receipt instanceof Receipt.TooOld
        ? Problem.badRequest(
            "an event is too old: it passed its stream's lateness while it waited to be saved")
        : Problem.unavailable("the batch was not saved");
  }

  private void noteRefused(Intake intake, Rejections rejected) {
    if (!rejected.isEmpty()) {
      site.onRefused(intake.stream().name(), rejected.stream().map(Rejections.Row::reason));
    }
  }

  private CompletableFuture<Reply> read(Request request) {
    Schema stream = stream(request);
    long fromSeq = request.number("from", 0);
    int limit = request.limit(DEFAULT_PAGE, MAX_PAGE);
    return site.read(stream.name(), fromSeq, limit)
        .thenApplyAsync(saved -> page(saved.stream(), fromSeq, saved.events()), request.thread());
  }

  private static Reply page(Schema savedAs, long fromSeq, List<SavedEvent> events) {
    // A batch does not note which columns may be missing. Its events are whole, so no absent value
    // was merely left out.
    Schema stream =
        new Schema(
            savedAs.name(),
            savedAs.columns().stream().map(column -> column.withFallback(Value.ABSENT)).toList());
    return Reply.json(
        json -> {
          int count =
              Json.writePage(
                  json,
                  "events",
                  events,
                  saved ->
                      out -> {
                        out.writeNumberField("seq", saved.seq());
                        out.writeNumberField("saved_at", saved.savedAtMs());
                        Json.writeEvent(out, stream, saved.event());
                      });
          json.writeNumberField("next", count == 0 ? fromSeq : events.get(count - 1).seq() + 1);
        });
  }

  private Schema stream(Request request) {
    HealthRoutes.requireServing(site);
    return StreamRoutes.named(request, site.streams());
  }
}
