package dev.insitu.server.audit;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.AuditApi;
import dev.insitu.api.routes.SideThreads;
import dev.insitu.host.config.Caller;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.ForcedVote;
import dev.insitu.rules.KeyedHash;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Makes and searches the audit trail's records. Safe for concurrent use. */
public final class AuditService implements AuditApi {
  private static final int MOST_VOTE_BYTES = 1_024;
  private static final long VOTE_EVERY_MS = 60_000;

  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final Executor searcher =
      SideThreads.of("audit-search", 1, 16, "too many searches of the audit trail are waiting");

  /** It starts at random, so that no two coordinators give their records the same place. */
  private final AtomicLong serial = new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 48));

  private final ForcedVotes own;

  /** By site's member, when a forced vote of its was last logged. */
  private final Map<String, Long> loggedMs = new ConcurrentHashMap<>();

  public AuditService(NodeRuntime runtime, AlertLogStateMachine state) {
    this.runtime = runtime;
    this.state = state;
    own = new ForcedVotes(runtime);
  }

  /** Commands with their record, for one entry. Logging it again leaves no second record. */
  public List<Command> recorded(List<Command> change, Act act) {
    List<Command> entry = new ArrayList<>(change);
    entry.add(new Command.Envelope(CommandBody.newBuilder().setAudit(recordOf(act)).build()));
    return entry;
  }

  /** For a command that carries its own record. */
  public AuditRecord.Builder recordOf(Act act) {
    return AuditRecord.newBuilder()
        .setAtMs(runtime.nowMs())
        .setSerial(serial.incrementAndGet())
        .setUser(act.by().user())
        .setToken(act.by().token())
        .setKind(act.kind().word())
        .setName(act.name())
        .setAction(act.action())
        .setDetail(act.detail());
  }

  @Override
  public CompletableFuture<?> note(Act act) {
    return append(recorded(List.of(), act));
  }

  public void noteForcedVote(Caller by) {
    own.add(by);
  }

  /** Call it while this node is caught up. */
  public void poll() {
    String name = runtime.config().name();
    own.due()
        .ifPresent(vote -> append(recordOf(name, vote, "")).thenRun(() -> own.confirm(name, vote)));
  }

  /**
   * Takes the word of a site's member that its vote was forced. A stolen one can say so too, so the
   * record tells whose word it is, and a member adds few.
   */
  public void receive(String member, ForcedVote vote) {
    boolean isMember =
        runtime.topology().sites().stream().anyMatch(site -> site.members().contains(member));
    if (!isMember || vote.getAtMs() <= 0 || vote.getSerializedSize() > MOST_VOTE_BYTES) {
      return;
    }
    AuditRecord record = recordOf(member, vote, "as reported by " + member);
    var unused =
        runtime
            .askUpToDate(() -> state.audit().holds(record))
            .thenAccept(
                isHeld -> {
                  long nowMs = runtime.monotonicMs();
                  if (isHeld) {
                    runtime.links().send(member, ForcedVotes.messageOf(vote));
                  } else if (loggedMs.getOrDefault(member, Long.MIN_VALUE)
                      < nowMs - VOTE_EVERY_MS) {
                    loggedMs.put(member, nowMs);
                    var unusedSinceItIsRepeated = append(record);
                  }
                });
  }

  /** Every coordinator makes the same, so a repeat leaves no second record. */
  private static AuditRecord recordOf(String node, ForcedVote vote, String detail) {
    return AuditRecord.newBuilder()
        .setAtMs(vote.getAtMs())
        .setSerial(KeyedHash.shared(node) >>> 16)
        .setUser(vote.getUser())
        .setToken(vote.getToken())
        .setKind(Act.Kind.CLUSTER.word())
        .setName(node)
        .setAction("force-vote")
        .setDetail(detail)
        .build();
  }

  private CompletableFuture<?> append(AuditRecord record) {
    return append(List.of(new Command.Envelope(CommandBody.newBuilder().setAudit(record).build())));
  }

  private CompletableFuture<?> append(List<Command> entry) {
    return runtime.forClient(
        runtime.log().append(CommandCodec.encode(entry)),
        "the coordinators did not confirm the audit record in time");
  }

  @Override
  public CompletableFuture<AuditTrail.Page> search(AuditTrail.Search search) {
    return runtime
        .askUpToDate(state::catalog)
        .thenApplyAsync(
            catalog -> {
              FeatureGate.requireReady(catalog);
              return state.audit().search(search);
            },
            searcher);
  }
}
