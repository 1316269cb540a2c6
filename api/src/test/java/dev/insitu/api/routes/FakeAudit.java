package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.protocol.proto.AuditRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** One record, which has every field. */
final class FakeAudit implements AuditApi {
  final List<Act> acts = new CopyOnWriteArrayList<>();

  @Override
  public CompletableFuture<?> note(Act act) {
    acts.add(act);
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<AuditTrail.Page> search(AuditTrail.Search search) {
    return completedFuture(
        new AuditTrail.Page(
            List.of(AuditRecord.newBuilder().setToken("0a").build()), Optional.of(search.after())));
  }
}
