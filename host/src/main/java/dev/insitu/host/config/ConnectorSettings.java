package dev.insitu.host.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One connector, as a client sets it or a node's file has it. Exactly one of {@code webhook} and
 * {@code kafka} is there, and the latter has one source or one topic of alerts.
 *
 * @param site whose members run it, or empty for the coordinators
 * @param json the same in the one form that is sent and stored, with all its secrets
 */
public record ConnectorSettings(
    String name,
    String site,
    String json,
    Optional<WebhookSettings> webhook,
    Optional<KafkaSettings> kafka) {
  /** What is shown in place of a secret. */
  public static final String HIDDEN = "(hidden)";

  public static final int MOST_BYTES = 64 << 10;

  private static final String WEBHOOK = "webhook";
  private static final String KAFKA_ALERTS = "kafka-alerts";
  private static final String KAFKA_SOURCE = "kafka-source";

  /** The setting {@code webhook} has the name "webhook", so one of {@code webhooks} gets this. */
  private static final String NAMED_WEBHOOK = "webhook.webhook";

  /** Any other of Kafka's properties may hold a secret. */
  private static final Set<String> SHOWN_PROPERTIES =
      Set.of(
          "bootstrap.servers",
          "security.protocol",
          "sasl.mechanism",
          "client.id",
          "compression.type");

  private static final ObjectMapper JSON = new ObjectMapper();

  public static boolean isName(String name) {
    return name.matches("[\\w-][\\w.-]{0,399}");
  }

  /**
   * Reads a client's file, in which an authority may be a path.
   *
   * @throws ConfigException if it holds a mistake
   */
  public static ConnectorSettings read(String name, Path file) throws IOException {
    return read(name, Setting.read(file), true);
  }

  /** The same for a text that has come from elsewhere, and so names no file. */
  public static ConnectorSettings parse(String name, byte[] json) {
    try {
      return read(name, Setting.read(Path.of("the settings"), json), false);
    } catch (IOException undecodable) {
      throw new ConfigException(Path.of("the settings"), 1, 1, "this is not UTF-8", "save it so");
    }
  }

  private static ConnectorSettings read(String name, Setting all, boolean readsFiles) {
    if (all.tree().toString().contains(HIDDEN)) {
      throw all.mistake(HIDDEN + " only stands for a secret", "write the secret itself");
    }
    Setting type = all.get("type");
    return switch (type.text()) {
      case WEBHOOK -> webhook(name, all.allow(with(WebhookSettings.FIELDS, "type")), readsFiles);
      case KAFKA_ALERTS ->
          alerts(
              name,
              all.get("client"),
              all.allow(with(KafkaSettings.SINK_FIELDS, "type", "client")));
      case KAFKA_SOURCE ->
          source(
              name,
              all.get("site").text(),
              all.get("client"),
              all.allow(with(KafkaSettings.SOURCE_FIELDS, "type", "client", "site")),
              readsFiles);
      default ->
          throw type.mistake(
              "this is no type of connector",
              "choose from " + String.join(", ", WEBHOOK, KAFKA_ALERTS, KAFKA_SOURCE));
    };
  }

  /** Those of a node's file. The site is empty for a coordinator. */
  static List<ConnectorSettings> readAll(Setting node, String site) {
    List<ConnectorSettings> all = new ArrayList<>();
    node.find("kafka")
        .ifPresent(
            kafka -> all.addAll(site.isEmpty() ? topicsOfAlerts(kafka) : sources(kafka, site)));
    if (!site.isEmpty()) {
      Optional<Setting> misplaced = node.find("webhook").or(() -> node.find("webhooks"));
      if (misplaced.isPresent()) {
        throw misplaced
            .get()
            .mistake("a site has no alerts to post", "move this to the coordinators' files");
      }
    }
    node.find("webhook")
        .ifPresent(one -> all.add(webhook(WEBHOOK, one.allow(with(WebhookSettings.FIELDS)), true)));
    for (Setting item : node.find("webhooks").map(Setting::items).orElse(List.of())) {
      Setting given = item.allow(with(WebhookSettings.FIELDS, "name")).get("name");
      String name = given.text().equals(WEBHOOK) ? NAMED_WEBHOOK : given.text();
      if (!given.text().matches("[\\w-]{1,64}")) {
        throw given.mistake(
            "this is no webhook's name", "use up to 64 letters, digits, '_' and '-'");
      } else if (all.stream().anyMatch(other -> other.name().equals(name))) {
        throw given.mistake("'" + given.text() + "' is taken", "choose another name");
      }
      all.add(webhook(name, item, true));
    }
    return List.copyOf(all);
  }

  private static List<ConnectorSettings> topicsOfAlerts(Setting kafka) {
    Setting client = kafka.allow("client", "alerts").get("client");
    Setting alerts = kafka.get("alerts");
    List<ConnectorSettings> all = new ArrayList<>();
    for (Setting sink : alerts.isList() ? alerts.items() : List.of(alerts.asField("topic"))) {
      String name = "alerts." + sink.allow(with(KafkaSettings.SINK_FIELDS)).get("topic").text();
      if (all.stream().anyMatch(other -> other.name().equals(name))) {
        throw sink.mistake("a topic is used twice", "list each once");
      }
      all.add(alerts(name, client, sink));
    }
    return all;
  }

  private static List<ConnectorSettings> sources(Setting kafka, String site) {
    Setting client = kafka.allow("client", "sources").get("client");
    List<Setting> items = kafka.get("sources").items();
    List<ConnectorSettings> all = new ArrayList<>();
    for (Setting item : items) {
      String topic = item.allow(with(KafkaSettings.SOURCE_FIELDS)).get("topic").text();
      all.add(source(site + "." + topic, site, client, item, true));
    }
    for (int i = 0; i < all.size(); i++) {
      if (all.stream().limit(i).anyMatch(all.get(i)::sharesTopicWith)
          || all.stream().anyMatch(all.get(i)::feeds)) {
        throw items
            .get(i)
            .mistake("a topic is used twice", "read each once, and read no dead letters");
      }
    }
    return all;
  }

  private static ConnectorSettings webhook(String name, Setting setting, boolean readsFiles) {
    String progressName = name.equals(WEBHOOK) ? "" : name.equals(NAMED_WEBHOOK) ? WEBHOOK : name;
    WebhookSettings webhook = WebhookSettings.read(setting, progressName, readsFiles);
    ObjectNode json = ((ObjectNode) setting.tree()).without("name");
    webhook.receiver().inline(json);
    return new ConnectorSettings(
        name, "", text(WEBHOOK, json), Optional.of(webhook), Optional.empty());
  }

  private static ConnectorSettings alerts(String name, Setting client, Setting sink) {
    ObjectNode json = ((ObjectNode) sink.tree()).set("client", client.tree());
    return new ConnectorSettings(
        name,
        "",
        text(KAFKA_ALERTS, json),
        Optional.empty(),
        Optional.of(KafkaSettings.ofSink(client, sink)));
  }

  private static ConnectorSettings source(
      String name, String site, Setting client, Setting source, boolean readsFiles) {
    ObjectNode json = ((ObjectNode) source.tree()).put("site", site).set("client", client.tree());
    KafkaSettings kafka = KafkaSettings.ofSource(client, source, readsFiles);
    kafka
        .sources()
        .get(0)
        .registry()
        .ifPresent(it -> it.inline(json.withObjectProperty("registry")));
    return new ConnectorSettings(
        name, site, text(KAFKA_SOURCE, json), Optional.empty(), Optional.of(kafka));
  }

  /** Equal settings have the same text, in whatever order they were written. */
  private static String text(String type, ObjectNode json) {
    Map<String, JsonNode> sorted = new TreeMap<>();
    json.properties().forEach(field -> sorted.put(field.getKey(), field.getValue()));
    return JSON.createObjectNode().put("type", type).setAll(sorted).toString();
  }

  private static String[] with(List<String> fields, String... further) {
    return Stream.concat(Stream.of(further), fields.stream()).toArray(String[]::new);
  }

  public Stream<KafkaSettings.Source> sources() {
    return kafka.stream().flatMap(it -> it.sources().stream());
  }

  /** What no other connector of its place may read or write. A webhook has nothing of the kind. */
  public String subject() {
    return Stream.concat(
            sources().map(it -> "kafka-in:" + it.topic()),
            kafka.stream().flatMap(it -> it.alerts().stream()).map(it -> "kafka-out:" + it.topic()))
        .findAny()
        .orElse("");
  }

  private boolean sharesTopicWith(ConnectorSettings other) {
    return subject().equals(other.subject());
  }

  /** Whether the other would read this one's dead letters. */
  public boolean feeds(ConnectorSettings other) {
    return site.equals(other.site)
        && sources()
            .anyMatch(own -> other.sources().anyMatch(it -> it.topic().equals(own.deadLetters())));
  }

  /** The rules that it chooses by name. */
  public Stream<String> chosenRules() {
    return Stream.concat(
            kafka.stream().flatMap(it -> it.alerts().stream()).map(KafkaSettings.Sink::choice),
            webhook.stream().map(WebhookSettings::choice))
        .flatMap(choice -> choice.rules().stream());
  }

  /** What must not reach a log. */
  public Stream<String> secrets() {
    Stream<String> tokens =
        Stream.concat(webhook.map(WebhookSettings::receiver).stream(), registries())
            .flatMap(it -> it.token().stream());
    return Stream.concat(tokens, kafka.stream().flatMap(KafkaSettings::passwords));
  }

  private Stream<HttpEndpoint> registries() {
    return sources().flatMap(source -> source.registry().stream());
  }

  /** The settings without their secrets. */
  public ObjectNode shown() {
    ObjectNode shown;
    try {
      shown = (ObjectNode) JSON.readTree(json);
    } catch (JsonProcessingException impossible) {
      throw new IllegalStateException("the settings of " + name + " are no JSON");
    }
    webhook.ifPresent(it -> it.receiver().hide(shown));
    registries().forEach(it -> it.hide(shown.withObjectProperty("registry")));
    kafka.stream()
        .flatMap(it -> it.client().keySet().stream())
        .filter(property -> !SHOWN_PROPERTIES.contains(property))
        .forEach(property -> shown.withObjectProperty("client").put(property, HIDDEN));
    return shown;
  }

  @Override
  public String toString() {
    return "the connector " + name;
  }
}
