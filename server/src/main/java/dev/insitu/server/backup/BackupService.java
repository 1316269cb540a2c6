package dev.insitu.server.backup;

import dev.insitu.alertlog.LostList;
import dev.insitu.alertlog.RecoveryGate;
import dev.insitu.api.backup.BackupWriter;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.BackupsApi;
import dev.insitu.api.routes.SideThreads;
import dev.insitu.casework.backup.BackupPieces;
import dev.insitu.casework.backup.RestorePlanner;
import dev.insitu.host.Build;
import dev.insitu.host.config.Caller;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.ListComparison;
import dev.insitu.rules.RuleException;
import dev.insitu.server.alertlog.AlertLogService;
import dev.insitu.server.alertlog.BulkAppender;
import dev.insitu.server.alertlog.RocksDbStore;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.runtime.NodeRuntime;
import java.time.Instant;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Backups and restores each have one thread, so neither takes more than a core from the alerts. */
public final class BackupService implements BackupsApi {
  /** Each keeps the store from dropping what has been overwritten since it began. */
  private static final int MOST_BACKUPS = 4;

  /** A client that takes nothing for so long has lost its connection. */
  private static final long ABANDONED_MS = HttpLimits.DEFAULT.timeoutMs() + 10_000;

  private final NodeRuntime runtime;
  private final AlertLogService log;
  private final AuditService audit;

  /** It keeps its pace from one piece to the next. */
  private final BulkAppender appender;

  private final Semaphore room = new Semaphore(MOST_BACKUPS);
  private final Executor reader = SideThreads.of("backup", 1, 1024, "too many backups are waiting");
  private final Executor restorer = SideThreads.of("restore", 1, 4, "another restore is under way");

  public BackupService(NodeRuntime runtime, AlertLogService log, AuditService audit) {
    this.runtime = runtime;
    this.log = log;
    this.audit = audit;
    appender = new BulkAppender(runtime);
  }

  @Override
  public CompletableFuture<Supplier<CompletableFuture<byte[]>>> backUp(Caller by) {
    return whenReady()
        .thenRun(this::requireWholeLists)
        .thenCompose(ready -> audit.note(new Act(by, Act.Kind.CLUSTER, "", "backup", "")))
        // The leader can confirm that record before this node has applied it.
        .thenCompose(noted -> runtime.askUpToDate(log.state()::catalog))
        .thenRun(this::requireWholeLists)
        .thenCompose(applied -> log.freeze())
        .thenApply(Download::new);
  }

  /** A backup with a part of a list would take the place of one that has all of it. */
  private void requireWholeLists() {
    if (RecoveryGate.awaitsWordOfLoss(log.state())) {
      throw Problem.unavailable(
          "the coordinators' log was restored, and no site has told it yet which rules and lists it lacks");
    }
    Optional<String> lost = LostList.anyIn(log.state());
    if (lost.isPresent()) {
      throw Problem.unavailable(
          "the coordinators' log has lost changes of the list %s, and a backup would lack them; unless they come back from the sites, see 'insitu lists show %1$s' and put the list again"
              .formatted(lost.get()));
    }
  }

  @Override
  public CompletableFuture<Map<RestorePlanner.Outcome, Long>> restore(
      BackupHead head, BackupPiece piece, Caller by) {
    return whenReady()
        .thenApplyAsync(
            nowMs -> {
              RestorePlanner planner = plan(head, piece, nowMs);
              Act act =
                  new Act(
                      by,
                      Act.Kind.CLUSTER,
                      "",
                      "restore",
                      "the backup of " + Instant.ofEpochMilli(head.getTakenMs()));
              try {
                appender.addAll(
                    piece.hasHead() ? audit.recorded(planner.commands(), act) : planner.commands());
                for (RestorePlanner last = planner; appender.askAfterwards(last::wasOvertaken); ) {
                  last = plan(head, piece, nowMs);
                  appender.addAll(last.commands());
                }
              } catch (InterruptedException stopped) {
                throw Problem.unavailable("this node is stopping");
              }
              return planner.outcomes();
            },
            restorer);
  }

  private RestorePlanner plan(BackupHead head, BackupPiece piece, long nowMs) {
    try {
      FeatureGate.require(
          log.state().catalog(), FeatureLevel.of(head.getLevel()), "this backup's contents");
      RestorePlanner planner = new RestorePlanner(log.state(), head);
      planner.plan(piece, nowMs);
      return planner;
    } catch (IllegalArgumentException | RuleException | WireException unfit) {
      throw Problem.badRequest("this piece can't be restored: " + unfit.getMessage());
    }
  }

  @Override
  public CompletableFuture<RestorePlanner.Compared> compare(BackupHead head, ListComparison list) {
    return whenReady()
        .thenApplyAsync(
            nowMs -> new RestorePlanner(log.state(), head).compare(list, nowMs), restorer);
  }

  /**
   * Gives the time, once this node knows all that was confirmed. Until a site is heard, an emptied
   * log has only the rules of its files, and does not know what it has lost.
   */
  private CompletableFuture<Long> whenReady() {
    return runtime
        .askUpToDate(log.state()::catalog)
        .thenApply(
            catalog -> {
              FeatureGate.requireReady(catalog);
              if (!runtime.clock().isSet()) {
                throw Problem.unavailable("this node does not know the time yet");
              } else if (log.state().lastHeardMs() == Time.MIN_TIME) {
                throw Problem.unavailable("the coordinators have yet to hear a site");
              }
              return runtime.nowMs();
            });
  }

  /** One backup, which is read only as fast as its client takes it. */
  private final class Download implements Supplier<CompletableFuture<byte[]>> {
    private final RocksDbStore.Frozen store;
    private final long takenMs = runtime.nowMs();
    private final BackupWriter writer = new BackupWriter();
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile long askedMs = runtime.monotonicMs();
    private @Nullable BackupPieces pieces;

    Download(RocksDbStore.Frozen store) {
      this.store = store;
      if (!room.tryAcquire()) {
        store.close();
        throw Problem.overloaded(
            "this coordinator is serving " + MOST_BACKUPS + " backups already");
      }
      endIfAbandoned();
    }

    @Override
    public CompletableFuture<byte[]> get() {
      askedMs = runtime.monotonicMs();
      if (ended.get()) {
        return CompletableFuture.failedFuture(new NoSuchElementException());
      }
      return CompletableFuture.supplyAsync(this::nextPart, reader)
          .whenComplete(
              (part, failure) -> {
                if (failure != null) {
                  LoggerFactory.getLogger(BackupService.class)
                      .warn("A backup was cut short", failure);
                  end();
                }
              });
    }

    private byte[] nextPart() {
      pieces = pieces != null ? pieces : new BackupPieces(store, Build.VERSION, takenMs);
      BackupPiece piece = pieces.next();
      if (piece.hasEnd()) {
        end();
      }
      return writer.encode(piece);
    }

    private void endIfAbandoned() {
      if (runtime.monotonicMs() - askedMs > ABANDONED_MS) {
        end();
      } else if (!ended.get()) {
        CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS, reader)
            .execute(this::endIfAbandoned);
      }
    }

    private void end() {
      if (!ended.getAndSet(true)) {
        store.close();
        room.release();
      }
    }
  }
}
