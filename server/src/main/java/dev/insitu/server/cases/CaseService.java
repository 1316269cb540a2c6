package dev.insitu.server.cases;

import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.CaseJson;
import dev.insitu.api.routes.CasesApi;
import dev.insitu.api.routes.SideThreads;
import dev.insitu.coordinator.cases.CaseRows;
import dev.insitu.coordinator.cases.CaseSearch;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.host.config.Caller;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.CaseTally;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.OpenCase;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Reads and changes the cases in the coordinators' log, on threads of its own. */
public final class CaseService implements CasesApi {
  private static final String UNCONFIRMED =
      "the coordinators' log did not confirm the change, which may yet take effect; repeat it with the same Idempotency-Key";

  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final AuditService audit;
  private final CaseRows rows;
  private final Executor readers =
      SideThreads.of("case-read", 2, 256, "too many calls for cases are waiting");

  public CaseService(NodeRuntime runtime, AlertLogStateMachine state, AuditService audit) {
    this.audit = audit;
    this.runtime = runtime;
    this.state = state;
    rows = state.cases().rows();
  }

  @Override
  public CompletableFuture<CaseSearch.Page> search(CaseSearch search, long before, int limit) {
    return read(
        () -> {
          String rule = search.rule();
          if (rule != null && !state.hasHadRule(rule)) {
            throw Problem.notFound("there has never been a rule named " + rule);
          }
          return search.page(rows, before, limit);
        });
  }

  @Override
  public CompletableFuture<List<CaseTally>> tallies() {
    return read(state.cases()::tallies);
  }

  @Override
  public CompletableFuture<Case> find(long id) {
    return read(() -> require(id));
  }

  @Override
  public CompletableFuture<List<FiledAlert>> alerts(long id, long beforeMs, int limit) {
    return read(
        () -> {
          long firstOffset = state.records().firstOffset();
          return rows.alerts(require(id).getId(), beforeMs, limit).stream()
              .map(
                  alert ->
                      new FiledAlert(
                          alert,
                          alert.hasOffset() && alert.getOffset() >= firstOffset
                              ? OptionalLong.of(alert.getOffset())
                              : OptionalLong.empty()))
              .toList();
        });
  }

  @Override
  public CompletableFuture<List<CaseEdit>> edits(long id, long afterMs, int limit) {
    return read(() -> rows.edits(require(id).getId(), afterMs, limit));
  }

  @Override
  public CompletableFuture<Case> open(OpenCase open, Caller by) {
    return change(
        () ->
            CommandBody.newBuilder()
                .setOpenCase(
                    open.toBuilder()
                        .setEdit(dated(open.getEdit()))
                        .setAudit(
                            audit.recordOf(new Act(by, Act.Kind.CASE, "", "open", open.getKey())))),
        () ->
            rows.casesOf(open.getKey()).stream()
                .filter(one -> hasMade(one.getId(), open.getEdit()))
                .findFirst()
                .orElseThrow());
  }

  @Override
  public CompletableFuture<Case> edit(EditCase edit, Caller by) {
    return change(
        () ->
            CommandBody.newBuilder()
                .setEditCase(
                    edit.toBuilder()
                        .setEdit(dated(edit.getEdit()))
                        .setAudit(audit.recordOf(actOf(edit, by)))),
        () -> {
          if (!hasMade(edit.getId(), edit.getEdit())) {
            throw refusalOf(edit);
          }
          return require(edit.getId());
        });
  }

  private static Act actOf(EditCase command, Caller by) {
    CaseEdit edit = command.getEdit();
    Map<String, String> details = new LinkedHashMap<>();
    if (edit.hasStatus()) {
      details.put(
          edit.getStatus() == CaseStatus.CASE_OPEN ? "reopen" : "close",
          "status: " + CaseJson.word(edit.getStatus()));
    }
    if (edit.hasAssignee()) {
      details.put(
          "assign", "assignee: " + (edit.getAssignee().isEmpty() ? "nobody" : edit.getAssignee()));
    }
    if (!edit.getList().isEmpty()) {
      details.put("list", "list: " + edit.getList());
    }
    return new Act(
        by,
        Act.Kind.CASE,
        Long.toString(command.getId()),
        details.keySet().stream().findFirst().orElse("comment"),
        String.join(", ", details.values()));
  }

  private CaseEdit dated(CaseEdit edit) {
    if (!runtime.clock().isSet()) {
      throw Problem.unavailable("this node does not know the time yet");
    }
    return edit.toBuilder().setAtMs(runtime.nowMs()).build();
  }

  private boolean hasMade(long id, CaseEdit undated) {
    Optional<CaseEdit> made = rows.editOf(id, undated.getCall());
    if (made.isPresent() && !made.get().toBuilder().clearAtMs().build().equals(undated)) {
      throw new Problem(422, "this Idempotency-Key was used for another change of the case");
    }
    return made.isPresent();
  }

  /** The log keeps no reason for a refusal, so this gives the one that holds now. */
  private Problem refusalOf(EditCase edit) {
    Case now = require(edit.getId());
    String standing =
        "case %d is %s and assigned to %s"
            .formatted(
                now.getId(),
                now.getStatus() == CaseStatus.CASE_OPEN
                    ? "open"
                    : "closed as " + CaseJson.word(now.getStatus()),
                now.getAssignee().isEmpty() ? "nobody" : now.getAssignee());
    return switch (rows.refusalOf(edit).orElse(CaseRows.Refusal.OVERRULES)) {
      case NO_SUCH_CASE -> unknown(edit.getId());
      case OTHER_VERSION -> new Problem(412, "somebody has changed it meanwhile: " + standing);
      case OVERRULES -> Problem.conflict(standing + "; to overrule that, use --force or If-Match");
      case OTHER_OPEN_CASE ->
          Problem.conflict(
              "a key has only one open case, so first close "
                  + rows.openCaseOf(now.getKey())
                      .map(other -> "case " + other.getId())
                      .orElse("the other"));
    };
  }

  private Case require(long id) {
    return rows.find(id).orElseThrow(() -> unknown(id));
  }

  private static Problem unknown(long id) {
    return Problem.notFound("there is no case " + id);
  }

  private <T> CompletableFuture<T> change(
      Supplier<CommandBody.Builder> command, Supplier<T> outcome) {
    return read(() -> CommandCodec.encode(List.of(new Command.Envelope(command.get().build()))))
        .thenCompose(entry -> runtime.forClient(runtime.log().append(entry), UNCONFIRMED))
        .thenCompose(appended -> read(outcome));
  }

  private <T> CompletableFuture<T> read(Supplier<T> question) {
    return runtime
        .askUpToDate(state::catalog)
        .thenApplyAsync(
            catalog -> {
              FeatureGate.require(catalog, FeatureLevel.V10, "cases");
              try {
                return question.get();
              } catch (UncheckedIOException storeFailure) {
                throw Problem.unavailable("this node's alert store has failed");
              }
            },
            readers);
  }
}
