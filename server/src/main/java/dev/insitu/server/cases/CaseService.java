package dev.insitu.server.cases;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.alertlog.owed.GapHandler;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.CaseJson;
import dev.insitu.api.routes.CasesApi;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.api.routes.SideThreads;
import dev.insitu.casework.cases.CaseHandler;
import dev.insitu.casework.cases.CaseRows;
import dev.insitu.casework.cases.CaseSearch;
import dev.insitu.casework.cases.QueuePlace;
import dev.insitu.host.config.Caller;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.CaseTally;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.OpenCase;
import dev.insitu.rules.ListEntries;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.change.Change;
import dev.insitu.server.change.ChangeService;
import dev.insitu.server.list.ListService;
import dev.insitu.server.runtime.NodeRuntime;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads and changes the cases in the coordinators' log, on threads of its own. */
public final class CaseService implements CasesApi {
  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final AuditService audit;
  private final ChangeService changes;
  private final ListService lists;
  private final CaseRows rows;
  private final Executor readers =
      SideThreads.of("case-read", 2, 256, "too many calls for cases are waiting");

  public CaseService(
      NodeRuntime runtime,
      AlertLogStateMachine state,
      AuditService audit,
      ChangeService changes,
      ListService lists) {
    this.changes = changes;
    this.lists = lists;
    this.audit = audit;
    this.runtime = runtime;
    this.state = state;
    rows = state.extension(CaseHandler.class).rows();
  }

  @Override
  public CompletableFuture<CaseSearch.Page> search(CaseSearch search, long before, int limit) {
    return read(() -> known(search).page(rows, before, limit));
  }

  @Override
  public CompletableFuture<CaseSearch.Queue> queue(
      CaseSearch search, QueuePlace before, int limit) {
    return read(() -> known(search).queue(rows, before, limit));
  }

  private CaseSearch known(CaseSearch search) {
    String rule = search.rule();
    if (rule != null && !state.hasHadRule(rule)) {
      throw Problem.notFound("there has never been a rule named " + rule);
    }
    return search;
  }

  @Override
  public CompletableFuture<List<CaseTally>> tallies() {
    return read(state.extension(CaseHandler.class)::tallies);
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
  public CompletableFuture<Case> open(OpenCase open, ChangeRequest request) {
    Act act = new Act(request.by(), Act.Kind.CASE, "", "open", open.getKey());
    return change(
        request,
        "cases of " + open.getKey(),
        () -> {
          // The command carries its audit record, since only the log knows the case's id.
          OpenCase.Builder dated =
              open.toBuilder().setEdit(dated(open.getEdit())).setAudit(audit.recordOf(act));
          if (state.awaitsSiteSinceMs().isPresent()) {
            dated.setLeastId(runtime.nowMs() * GapHandler.OFFSETS_PER_MS);
          }
          return new Change(
              Change.contentOf(open.getEdit()),
              List.of(new Command.Envelope(CommandBody.newBuilder().setOpenCase(dated).build())),
              List.of(),
              refusal -> {
                throw new IllegalArgumentException("no opening is refused with " + refusal);
              });
        },
        () ->
            rows.casesOf(open.getKey()).stream()
                .filter(one -> hasMade(one.getId(), open.getEdit()))
                .findFirst()
                .orElseThrow());
  }

  @Override
  public CompletableFuture<Case> edit(EditCase edit, ChangeRequest request) {
    return edit(
        edit,
        request,
        () ->
            new Change(
                Change.contentOf(edit.getEdit()),
                List.of(commandOf(edit, request.by())),
                List.of(),
                refusal -> explain(edit, refusal)));
  }

  private CompletableFuture<Case> edit(
      EditCase edit, ChangeRequest request, Supplier<Change> change) {
    return change(
        request,
        "case " + edit.getId(),
        change,
        () -> {
          if (!hasMade(idOf(edit), edit.getEdit())) {
            // Below level 12 the log keeps no reason, so this gives the one that holds now.
            throw explain(edit, rows.refusalOf(edit).orElse(ChangeOutcome.CHANGE_WOULD_OVERRULE));
          }
          return require(edit.getId());
        });
  }

  @Override
  public CompletableFuture<Case> putOnList(EditCase note, ChangeRequest request) {
    return edit(
        note,
        request,
        () -> {
          Change listing =
              lists.editOf(
                  note.getEdit().getList(),
                  entryFor(require(note.getId()), note.getEdit().getList()),
                  OptionalLong.empty(),
                  request.by());
          // The case comes first, so that a repeat is known as one whatever has become of the list.
          List<Command> both = new ArrayList<>(List.of(commandOf(note, request.by())));
          both.addAll(listing.commands());
          return new Change(
              Change.contentOf(note.getEdit()), both, listing.acts(), listing.explain());
        });
  }

  private ListEntry entryFor(Case one, String list) {
    ListEntries.refusal(one.getKey())
        .ifPresent(
            reason -> {
              throw Problem.conflict("this key can't be on a list: " + reason);
            });
    ListRows entries = state.lists().rows(list);
    String known = entries.find(entries.head(), one.getKey()).map(ListEntry::getReason).orElse("");
    return ListEntry.newBuilder()
        .setText(one.getKey())
        .setPresent(true)
        .setReason(withCase(known, one.getId()))
        .build();
  }

  /** The reason that an entry has stays whole. The case is added to it if there is room. */
  private static String withCase(String reason, long id) {
    String own = "case " + id;
    if (reason.isEmpty()) {
      return own;
    }
    String both = reason + "; " + own;
    return List.of(reason.split("; ", -1)).contains(own)
            || both.length() > ListEntries.MOST_REASON_CHARACTERS
        ? reason
        : both;
  }

  private Command commandOf(EditCase asked, Caller by) {
    EditCase edit = asked.toBuilder().setId(idOf(asked)).build();
    EditCase.Builder dated =
        edit.toBuilder().setEdit(dated(edit.getEdit())).setAudit(audit.recordOf(actOf(edit, by)));
    if (!state.catalog().level().allows(FeatureLevel.V15)) {
      // An older coordinator would apply the command without this test.
      dated.clearExpectedEditedMs();
    }
    return new Command.Envelope(CommandBody.newBuilder().setEditCase(dated).build());
  }

  /** That of the case which a restore has made the named one a part of, if it has. */
  private long idOf(EditCase edit) {
    return rows.resolve(edit.getId()).map(Case::getId).orElse(edit.getId());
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

  private Problem explain(EditCase edit, ChangeOutcome refusal) {
    Case now = require(edit.getId());
    String standing =
        "case %d is %s and assigned to %s"
            .formatted(
                now.getId(),
                now.getStatus() == CaseStatus.CASE_OPEN
                    ? "open"
                    : "closed as " + CaseJson.word(now.getStatus()),
                now.getAssignee().isEmpty() ? "nobody" : now.getAssignee());
    return switch (refusal) {
      case CHANGE_OTHER_CASE_VERSION ->
          new Problem(
              412,
              "somebody has changed it meanwhile, or an alert has joined it or been revised: "
                  + standing);
      case CHANGE_WOULD_OVERRULE ->
          Problem.conflict(standing + "; to overrule that, use --force or If-Match");
      case CHANGE_OTHER_OPEN_CASE ->
          Problem.conflict(
              "a key has only one open case, so first close "
                  + rows.openCaseOf(now.getKey())
                      .map(other -> "case " + other.getId())
                      .orElse("the other"));
      default -> unknown(edit.getId());
    };
  }

  private Case require(long id) {
    return rows.resolve(id).orElseThrow(() -> unknown(id));
  }

  private static Problem unknown(long id) {
    return Problem.notFound("there is no case " + id);
  }

  private CompletableFuture<Case> change(
      ChangeRequest request, String scope, Supplier<Change> change, Supplier<Case> answer) {
    return read(() -> changes.submit(request, scope, change.get()))
        .thenCompose(Function.identity())
        .thenCompose(
            logged ->
                read(
                    () -> {
                      logged.throwIfRefused();
                      return answer.get();
                    }));
  }

  private <T> CompletableFuture<T> read(Supplier<T> question) {
    return runtime
        .askUpToDate(state::catalog)
        .thenApplyAsync(
            catalog -> {
              FeatureGate.requireReady(catalog);
              try {
                return question.get();
              } catch (ListRows.Replaced meanwhile) {
                throw Problem.unavailable("the list has just been replaced");
              } catch (UncheckedIOException storeFailure) {
                throw Problem.unavailable("this node's alert store has failed");
              }
            },
            readers);
  }
}
