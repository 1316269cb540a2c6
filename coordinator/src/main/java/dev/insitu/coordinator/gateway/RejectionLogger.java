package dev.insitu.coordinator.gateway;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.Rejections;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes the sites' {@link Rejections} on to the log, as far as that keeps up. */
public final class RejectionLogger {
  /** What one site may have on its way. */
  private static final int MOST_BYTES = 64 << 10;

  /** So much counts for a message besides its contents. */
  private static final int COMMAND_BYTES = 256;

  private record Proposed(AlertProposer.Ticket ticket, int bytes) {}

  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final Map<String, List<Proposed>> bySite = new HashMap<>();

  public RejectionLogger(AlertLogStateMachine alertLog, AlertProposer proposer) {
    this.alertLog = alertLog;
    this.proposer = proposer;
  }

  /** A row that is dated far ahead would never expire. */
  void receive(String site, Rejections word, long nowMs) {
    List<Proposed> own = bySite.computeIfAbsent(site, unused -> new ArrayList<>());
    own.removeIf(it -> it.ticket().isDone());
    int bytes = COMMAND_BYTES + word.getSerializedSize();
    if (alertLog.catalog().level().allows(FeatureLevel.V17)
        && own.stream().mapToInt(Proposed::bytes).sum() + bytes <= MOST_BYTES
        && word.getGroupsList().stream()
            .allMatch(group -> group.getGrainMs() <= nowMs + 2 * Time.EARLIEST_MS)) {
      CommandBody body =
          CommandBody.newBuilder().setRejections(word.toBuilder().setSite(site)).build();
      own.add(new Proposed(proposer.propose(new Command.Envelope(body)), bytes));
    }
  }
}
