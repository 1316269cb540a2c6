package dev.insitu.node.config;

import java.util.Optional;

/** The other systems that a node takes events from, or gives alerts to. */
public record Connections(Optional<KafkaSettings> kafka, Optional<WebhookSettings> webhook) {
  public static final Connections NONE = new Connections(Optional.empty(), Optional.empty());

  static Connections read(Setting node, boolean coordinator) {
    return new Connections(
        node.find("kafka").map(kafka -> KafkaSettings.read(kafka, coordinator)),
        node.find("webhook").map(webhook -> WebhookSettings.read(webhook, coordinator)));
  }
}
