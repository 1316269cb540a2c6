package dev.insitu.host.config;

import dev.insitu.ingest.RowForm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a node has to do with Kafka. A site's member has sources, and a coordinator topics for the
 * alerts.
 *
 * @param client Kafka's own properties, for all of its clients
 */
public record KafkaSettings(Map<String, String> client, List<Source> sources, List<Sink> alerts) {
  static final List<String> SINK_FIELDS = List.of("topic", "rules", "minSeverity");
  static final List<String> SOURCE_FIELDS =
      List.of(
          "topic",
          "stream",
          "deadLetters",
          "rename",
          "timeUnit",
          "timeFormat",
          "timeZone",
          "registry");

  private static final Pattern TOPIC = Pattern.compile("[A-Za-z0-9._-]{1,249}");
  private static final Pattern LOGIN_SECRET =
      Pattern.compile(
          "(?i)(?:password|secret)\\s*=\\s*(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|'?([^\\s;']+))");
  private static final int SHORTEST_HIDDEN = 8;

  /** A topic of events, and the topic for its records that can't be saved. */
  public record Source(
      String topic,
      String stream,
      String deadLetters,
      RowForm form,
      Optional<HttpEndpoint> registry) {
    public Source(String topic, String stream, String deadLetters) {
      this(topic, stream, deadLetters, RowForm.PLAIN, Optional.empty());
    }
  }

  /** A topic of alerts. */
  public record Sink(String topic, AlertChoice choice) {}

  static KafkaSettings ofSink(Setting client, Setting sink) {
    return new KafkaSettings(
        properties(client),
        List.of(),
        List.of(new Sink(topic(sink.get("topic")), AlertChoice.read(sink))));
  }

  static KafkaSettings ofSource(Setting client, Setting source, boolean readsFiles) {
    Source read =
        new Source(
            topic(source.get("topic")),
            source.get("stream").text(),
            topic(source.get("deadLetters")),
            form(source),
            source
                .find("registry")
                .map(it -> HttpEndpoint.read(it.allow("url", "token", "authority"), readsFiles)));
    return new KafkaSettings(properties(client), List.of(read), List.of());
  }

  private static Map<String, String> properties(Setting client) {
    Map<String, String> properties = new HashMap<>();
    client.get("bootstrap.servers");
    client.fields().forEach((name, value) -> properties.put(name, value.text()));
    return properties;
  }

  /**
   * The properties by which Kafka's client would send the contents of a node's files to others.
   * Only that node's own file may have them.
   */
  public Map<String, String> localProperties() {
    Map<String, String> local = new TreeMap<>(client);
    local.entrySet().removeIf(it -> !isLocal(it.getKey(), it.getValue()));
    return local;
  }

  /**
   * The passwords among the properties, which a broker or a token's issuer might repeat in an
   * error. A short one is left out, as hiding it in each word of a log would give it away.
   */
  Stream<String> passwords() {
    Stream<String> ofLogin =
        LOGIN_SECRET
            .matcher(client.getOrDefault("sasl.jaas.config", ""))
            .results()
            .map(found -> found.group(found.group(1) != null ? 1 : 2).replaceAll("\\\\(.)", "$1"));
    Stream<String> others =
        client.entrySet().stream()
            .filter(it -> it.getKey().matches(".*(password|secret|passphrase)"))
            .map(Map.Entry::getValue);
    return Stream.concat(ofLogin, others).filter(it -> it.length() >= SHORTEST_HIDDEN);
  }

  private static boolean isLocal(String name, String value) {
    return name.startsWith("config.providers")
        || (name.startsWith("sasl.oauthbearer.")
            && (name.endsWith(".file")
                || (name.endsWith(".url") && !value.matches("(?i)https?://[^,]*"))));
  }

  private static RowForm form(Setting source) {
    Map<String, String> rename = new HashMap<>();
    source
        .find("rename")
        .ifPresent(all -> all.fields().forEach((from, to) -> rename.put(from, to.textOrEmpty())));
    Optional<String> unit = source.find("timeUnit").map(Setting::text);
    Optional<String> format = source.find("timeFormat").map(Setting::text);
    Optional<String> zone = source.find("timeZone").map(Setting::text);
    try {
      return RowForm.of(rename, unit, format, zone);
    } catch (IllegalArgumentException wrong) {
      throw source.mistake("its times can't be read so", String.valueOf(wrong.getMessage()));
    }
  }

  private static String topic(Setting setting) {
    if (!TOPIC.matcher(setting.text()).matches()) {
      throw setting.mistake("this is no topic's name", "use letters, digits, '.', '_' and '-'");
    }
    return setting.text();
  }

  /** Leaves the properties out, as they may hold a password. */
  @Override
  public String toString() {
    return "KafkaSettings[" + sources + ", " + alerts + "]";
  }
}
