package dev.insitu.api.routes;

import dev.insitu.alertlog.change.AuditTrail;
import java.util.concurrent.CompletableFuture;

/** What the HTTP API needs of the audit trail. */
public interface AuditApi {
  /** Completes once the log holds an act that changes nothing else. */
  CompletableFuture<?> note(Act act);

  /** The page shows every act that was confirmed before the call. */
  CompletableFuture<AuditTrail.Page> search(AuditTrail.Search search);
}
