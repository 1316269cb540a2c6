package dev.insitu.server.coordinator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.server.change.Change;
import dev.insitu.server.change.ChangeService;
import dev.insitu.server.change.ChangeTry;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Puts clients' changes of the catalog into the log, and reads the log before and after each. */
final class CatalogLog {
  static final String CROSSED =
      "another change of this rule crossed this one, which has no effect; send it again";

  private final NodeRuntime runtime;
  private final Supplier<AlertLogStateMachine> alertLog;
  private final ChangeService changes;

  /** The alert log is fetched on the core thread, and may be refused with a {@link Problem}. */
  CatalogLog(NodeRuntime runtime, Supplier<AlertLogStateMachine> alertLog, ChangeService changes) {
    this.runtime = runtime;
    this.alertLog = alertLog;
    this.changes = changes;
  }

  CompletableFuture<?> raise(FeatureLevel level, ChangeRequest request) {
    RaiseLevel raise =
        RaiseLevel.newBuilder()
            .setLevel(level.number())
            .setFinerSums(level.allows(FeatureLevel.V15))
            .build();
    return append(
            request,
            "level",
            level.name(),
            new Command.Envelope(CommandBody.newBuilder().setRaiseLevel(raise).build()),
            new Act(request.by(), Act.Kind.CLUSTER, "level", "raise", "to " + level.number()))
        .thenCompose(logged -> readAfter(logged, AlertLogStateMachine::catalog));
  }

  Optional<ChangeReceipt> madeBefore(ChangeRequest request, String scope, String content) {
    return changes.madeBefore(request, scope, content);
  }

  CompletableFuture<ChangeTry> append(
      ChangeRequest request, String scope, String content, Command command, Act act) {
    return changes.submit(
        request,
        scope,
        new Change(content, List.of(command), List.of(act), refusal -> Problem.conflict(CROSSED)));
  }

  /** The answer comes from the catalog, which tells more of a conflict than the log's receipt. */
  <T> CompletableFuture<T> readAfter(ChangeTry logged, Function<AlertLogStateMachine, T> answer) {
    return readLatest(
        after -> {
          if (logged.outcome().equals(Optional.of(ChangeOutcome.CHANGE_KEY_REUSED))) {
            logged.throwIfRefused();
          }
          return answer.apply(after);
        });
  }

  <T> CompletableFuture<T> readBefore(Function<AlertLogStateMachine, T> question) {
    return readLatest(
        before -> {
          changes.requireRecovered();
          return question.apply(before);
        });
  }

  private <T> CompletableFuture<T> readLatest(Function<AlertLogStateMachine, T> question) {
    return runtime.askUpToDate(() -> question.apply(alertLog.get()));
  }
}
