package dev.insitu.api.routes;

import dev.insitu.casework.cases.CaseRows;
import dev.insitu.casework.cases.CaseSearch;
import dev.insitu.casework.cases.QueuePlace;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseTally;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.OpenCase;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * What the HTTP API needs of a coordinator's cases. Each answer shows every change that was
 * confirmed before the call.
 */
public interface CasesApi {
  /**
   * @param offset of its record, unless the log no longer has that
   */
  record FiledAlert(CaseAlert alert, OptionalLong offset) {}

  CompletableFuture<CaseSearch.Page> search(CaseSearch search, long before, int limit);

  CompletableFuture<CaseSearch.Queue> queue(CaseSearch search, QueuePlace before, int limit);

  /** By rule, after that of all cases. */
  CompletableFuture<List<CaseTally>> tallies();

  CompletableFuture<Case> find(long id);

  /** See {@link CaseRows#alerts}. */
  CompletableFuture<List<FiledAlert>> alerts(long id, long beforeMs, int limit);

  /** See {@link CaseRows#edits}. */
  CompletableFuture<List<CaseEdit>> edits(long id, long afterMs, int limit);

  /** Gives the key's open case, which may have been there already. */
  CompletableFuture<Case> open(OpenCase open, ChangeRequest request);

  /** Gives the case as it then is. */
  CompletableFuture<Case> edit(EditCase edit, ChangeRequest request);

  /** Puts the case's key on the edit's list, and the edit into its history, or does neither. */
  CompletableFuture<Case> putOnList(EditCase edit, ChangeRequest request);
}
