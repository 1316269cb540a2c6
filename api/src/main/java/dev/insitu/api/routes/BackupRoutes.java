package dev.insitu.api.routes;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.casework.backup.RestorePlanner;
import dev.insitu.protocol.proto.RestoreStep;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Serves a backup, and takes the steps of a restore. */
final class BackupRoutes {
  private static final String STEP =
      "the body is a RestoreStep in protobuf; 'insitu restore' sends those";

  private final CoordinatorApi coordinator;

  BackupRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/backup", Route.Access.ADMINISTER, this::backUp),
        new Route("POST", "/v1/restore", Route.Access.ADMINISTER, this::restore));
  }

  private CompletableFuture<Reply> backUp(Request request) {
    return coordinator
        .backups()
        .backUp(request.caller())
        .thenApply(parts -> new Reply.Endless("application/octet-stream", parts));
  }

  private CompletableFuture<Reply> restore(Request request) {
    RestoreStep step = stepOf(request);
    if (step.hasComparison()) {
      return coordinator
          .backups()
          .compare(step.getHead(), step.getComparison())
          .thenApply(
              compared ->
                  Reply.json(
                      json -> {
                        json.writeStringField("standing", word(compared.standing()));
                        json.writeBooleanField("may_lack_changes", compared.mayLackChanges());
                        json.writeBooleanField("takes_notes", compared.takesNotes());
                      }));
    }
    return coordinator
        .backups()
        .restore(step.getHead(), step.getPiece(), request.caller())
        .thenApply(
            outcomes ->
                Reply.json(
                    json -> {
                      for (Map.Entry<RestorePlanner.Outcome, Long> outcome : outcomes.entrySet()) {
                        json.writeNumberField(word(outcome.getKey()), outcome.getValue());
                      }
                    }));
  }

  private static RestoreStep stepOf(Request request) {
    try {
      return Optional.of(RestoreStep.parseFrom(request.body()))
          .filter(RestoreStep::hasHead)
          .orElseThrow(() -> Problem.badRequest(STEP));
    } catch (InvalidProtocolBufferException malformed) {
      throw Problem.badRequest(STEP);
    }
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
