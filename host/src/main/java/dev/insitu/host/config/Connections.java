package dev.insitu.host.config;

import java.util.List;
import java.util.Optional;

/**
 * The other systems that a node takes events from, gives alerts to, or lets people sign in at.
 *
 * <p>Kafka and webhooks spare the operator a program that copies events or alerts over HTTP, a gain
 * that was not measured. They are off until they are given their addresses. Turn Kafka on where
 * events are in topics already or alerts must reach one exactly once, and the webhook for a
 * receiver that can drop repeats. See journal/kafka-exactly-once.md.
 */
public record Connections(List<ConnectorSettings> connectors, Optional<OpenIdSettings> openId) {
  public static final Connections NONE = new Connections(List.of(), Optional.empty());

  /** The site is empty for a coordinator. */
  static Connections read(Setting node, String site) {
    return new Connections(
        ConnectorSettings.readAll(node, site),
        node.find("oidc").map(oidc -> OpenIdSettings.read(oidc, site.isEmpty())));
  }
}
