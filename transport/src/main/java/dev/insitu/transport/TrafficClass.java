package dev.insitu.transport;

import dev.insitu.protocol.message.Message;
import java.util.Arrays;
import java.util.Locale;

/**
 * Two coordinators keep a connection for each of these. On a single one, heartbeats would wait
 * behind a backlog of reports, and a busy coordinator would be taken for dead. Messages keep their
 * order only within a class.
 */
public enum TrafficClass {
  DATA,
  HEARTBEATS,
  ALERT_LOG;

  public static TrafficClass of(Message message) {
    Message content = message instanceof Message.Relay relay ? relay.message() : message;
    if (content instanceof Message.Heartbeat) {
      return HEARTBEATS;
    }
    return message instanceof Message.OfLog ? ALERT_LOG : DATA;
  }

  /** The dialing end names the class as the server in its TLS handshake. Data needs no name. */
  String serverName() {
    return this == DATA ? "" : name().toLowerCase(Locale.ROOT).replace('_', '-') + ".insitu";
  }

  static TrafficClass ofServerName(String name) {
    return Arrays.stream(values())
        .filter(it -> it.serverName().equals(name))
        .findAny()
        .orElse(DATA);
  }
}
