package dev.insitu.coordinator.publish;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.DetouredAlerts;
import dev.insitu.protocol.proto.MessageBody;
import java.util.List;

/**
 * Takes alerts to the log by way of other voters, while an owner's own way there may be broken. It
 * takes over a second to be sure of that and to replace the owner. The log refuses an alert that it
 * has, so a needless detour costs only bytes.
 */
public final class AlertDetour {
  private final AlertProposer proposer;
  private final Network network;

  public AlertDetour(AlertProposer proposer, Network network) {
    this.proposer = proposer;
    this.network = network;
  }

  /** Sends the alerts that are in flight to these voters, unless it has sent them before. */
  public void send(List<String> voters, long nowMs) {
    for (byte[] entry : voters.isEmpty() ? List.<byte[]>of() : proposer.copyAlertsInFlight()) {
      DetouredAlerts.Builder alerts =
          DetouredAlerts.newBuilder().setEntry(ByteString.copyFrom(entry)).setSentMs(nowMs);
      Message message =
          new Message.Envelope(MessageBody.newBuilder().setDetouredAlerts(alerts).build());
      voters.stream()
          .filter(voter -> !network.isCongested(voter))
          .forEach(voter -> network.send(voter, message));
    }
  }

  /** Alerts that have waited long are left to their owner, or to its successor. */
  public void receive(DetouredAlerts alerts, long nowMs) {
    if (Math.abs(nowMs - alerts.getSentMs()) < Timeouts.ALERT_DEADLINE_MS / 2) {
      proposer.appendForAnother(alerts.getEntry().toByteArray());
    }
  }
}
