package dev.insitu.host.config;

import java.util.Optional;

/**
 * The other systems that a node takes events from, or gives alerts to.
 *
 * <p>Both spare the operator a program that copies events or alerts over HTTP, a gain that was not
 * measured. They are off until a node's file gives their addresses. Turn Kafka on where events are
 * in topics already or alerts must reach one exactly once, and the webhook for a receiver that can
 * drop repeats. See journal/kafka-exactly-once.md.
 */
public record Connections(Optional<KafkaSettings> kafka, Optional<WebhookSettings> webhook) {
  public static final Connections NONE = new Connections(Optional.empty(), Optional.empty());

  static Connections read(Setting node, boolean coordinator) {
    return new Connections(
        node.find("kafka").map(kafka -> KafkaSettings.read(kafka, coordinator)),
        node.find("webhook").map(webhook -> WebhookSettings.read(webhook, coordinator)));
  }
}
