package dev.insitu.host.config;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The other systems that a node takes events from, gives alerts to, or lets people sign in at.
 *
 * <p>Kafka and webhooks spare the operator a program that copies events or alerts over HTTP, a gain
 * that was not measured. They are off until a node's file gives their addresses. Turn Kafka on
 * where events are in topics already or alerts must reach one exactly once, and the webhook for a
 * receiver that can drop repeats. See journal/kafka-exactly-once.md.
 */
public record Connections(
    Optional<KafkaSettings> kafka,
    List<WebhookSettings> webhooks,
    Optional<OpenIdSettings> openId) {
  public static final Connections NONE =
      new Connections(Optional.empty(), List.of(), Optional.empty());

  /** The rules that some connector chooses by name. */
  public Stream<String> chosenRules() {
    return Stream.concat(
            kafka.stream().flatMap(it -> it.alerts().stream()).map(KafkaSettings.Sink::choice),
            webhooks.stream().map(WebhookSettings::choice))
        .flatMap(choice -> choice.rules().stream())
        .sorted();
  }

  static Connections read(Setting node, boolean coordinator) {
    return new Connections(
        node.find("kafka").map(kafka -> KafkaSettings.read(kafka, coordinator)),
        WebhookSettings.readAll(node, coordinator),
        node.find("oidc").map(oidc -> OpenIdSettings.read(oidc, coordinator)));
  }
}
