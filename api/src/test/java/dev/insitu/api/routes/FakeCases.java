package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.casework.cases.CaseSearch;
import dev.insitu.casework.cases.QueuePlace;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseRule;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.CaseTally;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.OpenCase;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** One case, whose answers have every field. */
final class FakeCases implements CasesApi {
  private static final Case CASE =
      Case.newBuilder()
          .setId(1)
          .setKey("+1")
          .setAssignee("ana")
          .setEditedMs(5)
          .setSeverity(1)
          .addRules(CaseRule.newBuilder().setName("two").setAlerts(1))
          .build();

  @Override
  public CompletableFuture<CaseSearch.Page> search(CaseSearch search, long before, int limit) {
    return completedFuture(new CaseSearch.Page(List.of(CASE), OptionalLong.of(1)));
  }

  @Override
  public CompletableFuture<CaseSearch.Queue> queue(
      CaseSearch search, QueuePlace before, int limit) {
    return completedFuture(
        new CaseSearch.Queue(List.of(CASE), Optional.of(new QueuePlace(1, 0, 1))));
  }

  @Override
  public CompletableFuture<List<CaseTally>> tallies() {
    return completedFuture(
        List.of(
            CaseTally.getDefaultInstance(),
            CaseTally.newBuilder().setRule("two").setFraud(1).build()));
  }

  @Override
  public CompletableFuture<Case> find(long id) {
    return completedFuture(CASE);
  }

  @Override
  public CompletableFuture<List<FiledAlert>> alerts(long id, long beforeMs, int limit) {
    return completedFuture(
        List.of(new FiledAlert(CaseAlert.getDefaultInstance(), OptionalLong.of(0))));
  }

  @Override
  public CompletableFuture<List<CaseEdit>> edits(long id, long afterMs, int limit) {
    return completedFuture(
        List.of(
            CaseEdit.newBuilder()
                .setStatus(CaseStatus.CASE_FRAUD)
                .setAssignee("")
                .setComment("why")
                .setList("two")
                .build()));
  }

  @Override
  public CompletableFuture<Case> open(OpenCase open, ChangeRequest request) {
    return completedFuture(CASE);
  }

  @Override
  public CompletableFuture<Case> edit(EditCase edit, ChangeRequest request) {
    return completedFuture(CASE);
  }

  @Override
  public CompletableFuture<Case> putOnList(EditCase edit, ChangeRequest request) {
    return completedFuture(CASE);
  }
}
