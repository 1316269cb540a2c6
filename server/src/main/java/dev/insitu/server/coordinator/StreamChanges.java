package dev.insitu.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.alertlog.catalog.CapturedWords;
import dev.insitu.alertlog.catalog.LatenessChange;
import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.alertlog.catalog.StreamLimit;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Checks and logs clients' changes of streams. Safe for concurrent use. */
final class StreamChanges {
  private final NodeRuntime runtime;
  private final CatalogLog log;

  StreamChanges(NodeRuntime runtime, CatalogLog log) {
    this.runtime = runtime;
    this.log = log;
  }

  /**
   * Answers once reachable sites have had time to hear, so that a sender can use the change at
   * once.
   */
  CompletableFuture<Schema> put(Schema wanted, ChangeRequest request) {
    String scope = "stream " + wanted.name();
    return log.readBefore(
            before -> {
              if (log.madeBefore(request, scope, wanted.text()).isEmpty()) {
                if (!wanted.unique().isEmpty()) {
                  FeatureGate.require(before.catalog(), FeatureLevel.V15, "streams with UNIQUE");
                }
                if (!wanted.lateness().isDeclaredUsual()) {
                  FeatureGate.require(
                      before.catalog(), FeatureLevel.V15, "streams with LATE UP TO");
                }
                Optional<Schema> old = Schema.named(wanted.name(), before.catalog().streams());
                old.ifPresent(stream -> requireEvolution(stream, wanted));
                old.flatMap(
                        it ->
                            LatenessChange.refusal(
                                it, new Command.PutStream(wanted, runtime.nowMs())))
                    .ifPresent(
                        reason -> {
                          throw new Problem(422, reason);
                        });
                requireRoom(before.catalog().streams(), wanted);
                requireTimeToSettle(before.ruleSet(), wanted);
                requireSameMeanings(before.ruleSet(), wanted);
              }
              return new Command.PutStream(wanted, runtime.nowMs());
            })
        .thenCompose(
            put ->
                log.append(
                    request,
                    scope,
                    wanted.text(),
                    put,
                    new Act(request.by(), Act.Kind.STREAM, wanted.name(), "put", wanted.text())))
        .thenCompose(
            logged ->
                log.readAfter(
                    logged,
                    after -> {
                      requireRoom(after.catalog().streams(), wanted);
                      Schema stream =
                          Schema.named(wanted.name(), after.catalog().streams()).orElseThrow();
                      // Another change may have reached the log first, and the log has then ignored
                      // this one.
                      if (SchemaEvolution.refusal(wanted, stream).isPresent()) {
                        requireEvolution(stream, wanted);
                        requireSameMeanings(after.ruleSet(), wanted);
                      }
                      if (stream.lateMs() != wanted.lateMs()) {
                        requireTimeToSettle(after.ruleSet(), wanted);
                        throw Problem.conflict(
                            "another change of this stream's lateness has crossed this one; send it again");
                      }
                      return stream;
                    }))
        .thenApplyAsync(
            Function.identity(), CompletableFuture.delayedExecutor(Time.NOTICE_MS, MILLISECONDS));
  }

  private static void requireRoom(List<Schema> streams, Schema wanted) {
    if (!StreamLimit.hasRoom(streams, wanted)) {
      throw Problem.tooLarge(
          "all CREATE STREAM statements together may have at most "
              + StreamLimit.MAX_CHARACTERS
              + " characters");
    }
  }

  private static void requireTimeToSettle(RuleSet rules, Schema wanted) {
    LatenessChange.refusal(rules.named().values(), rules.catalog().streams(), wanted)
        .ifPresent(
            reason -> {
              throw new Problem(409, reason).with("reason", reason);
            });
  }

  private static void requireSameMeanings(RuleSet rules, Schema wanted) {
    CapturedWords.refusal(rules.held(), rules.catalog().streams(), wanted)
        .ifPresent(
            reason -> {
              throw new Problem(409, reason + "; choose another name").with("reason", reason);
            });
  }

  private static void requireEvolution(Schema stream, Schema wanted) {
    SchemaEvolution.refusal(stream, wanted)
        .ifPresent(
            reason -> {
              throw new Problem(
                      409,
                      reason
                          + "; a stream can only gain UNIQUE, and columns that are NULL or have a DEFAULT")
                  .with("reason", reason)
                  .with("current", stream.text());
            });
  }
}
