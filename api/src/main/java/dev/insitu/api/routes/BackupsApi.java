package dev.insitu.api.routes;

import dev.insitu.casework.backup.RestorePlanner;
import dev.insitu.host.config.Caller;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.ListComparison;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What the HTTP API needs of a coordinator for backups. */
public interface BackupsApi {
  /**
   * Begins a backup of all that was confirmed before the call. The supplier gives the parts of its
   * file in turn, and fails after the last.
   */
  CompletableFuture<Supplier<CompletableFuture<byte[]>>> backUp(Caller by);

  /** Merges one piece into the log. It is safe to repeat. */
  CompletableFuture<Map<RestorePlanner.Outcome, Long>> restore(
      BackupHead head, BackupPiece piece, Caller by);

  CompletableFuture<RestorePlanner.Compared> compare(BackupHead head, ListComparison list);
}
