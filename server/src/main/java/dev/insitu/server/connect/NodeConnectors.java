package dev.insitu.server.connect;

import dev.insitu.alertlog.change.ConnectorRows;
import dev.insitu.connectors.Connector;
import dev.insitu.host.config.ConfigException;
import dev.insitu.host.config.ConnectorSettings;
import dev.insitu.protocol.proto.StoredConnector;
import dev.insitu.server.Redactor;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's running connectors in step with those that the cluster has set, and with those of
 * its own file that the cluster has yet to take over. One thread calls {@link #follow}.
 */
final class NodeConnectors {
  private static final Logger LOG = LoggerFactory.getLogger(NodeConnectors.class);

  /** A connector starts anew if any of this changes. */
  private record Wanted(String name, String settings, long follows) {}

  private final NodeRuntime runtime;
  private final BiFunction<ConnectorSettings, StoredConnector, Connector> maker;
  private final long startedMs;
  private final List<ConnectorSettings> inFile;
  private final Set<String> overruled = new HashSet<>();
  private @Nullable List<StoredConnector> offers;
  private @Nullable List<StoredConnector> followed;
  private volatile List<ConnectorSettings> running = List.of();
  private volatile List<String> unfit = List.of();

  NodeConnectors(
      NodeRuntime runtime, BiFunction<ConnectorSettings, StoredConnector, Connector> maker) {
    this.runtime = runtime;
    this.maker = maker;
    startedMs = runtime.monotonicMs();
    inFile = runtime.config().connections().connectors();
  }

  static StoredConnector.Builder rowOf(ConnectorSettings settings, long atMs) {
    return StoredConnector.newBuilder()
        .setName(settings.name())
        .setSite(settings.site())
        .setSettings(settings.json())
        .setSubject(settings.subject())
        .setChangedMs(atMs)
        .setCreatedMs(atMs);
  }

  static ConnectorSettings settingsOf(StoredConnector row) {
    return ConnectorSettings.parse(row.getName(), row.getSettingsBytes().toByteArray());
  }

  /** Those of this node's file, dated at its start. Call it only once the clock is set. */
  List<StoredConnector> offers() {
    if (offers == null) {
      long atMs = runtime.nowMs() - (runtime.monotonicMs() - startedMs);
      offers = inFile.stream().map(it -> rowOf(it, atMs).setFromFile(true).build()).toList();
    }
    return offers;
  }

  /** Takes the cluster's rows for this node's site, or for the coordinators. */
  void follow(List<StoredConnector> known) {
    if (known.equals(followed)) {
      return;
    }
    followed = known;
    List<StoredConnector> rows = ConnectorRows.merged(known, offers());
    Map<StoredConnector, ConnectorSettings> usable = new LinkedHashMap<>();
    List<String> others = new ArrayList<>();
    for (StoredConnector row : rows.stream().filter(ConnectorRows::isLive).toList()) {
      usable(row).ifPresentOrElse(it -> usable.put(row, it), () -> others.add(row.getName()));
    }
    running = List.copyOf(usable.values());
    unfit = List.copyOf(others);
    running.stream().flatMap(ConnectorSettings::secrets).forEach(Redactor::hide);
    Map<Wanted, Supplier<Connector>> wanted = new LinkedHashMap<>();
    usable.forEach(
        (row, settings) ->
            wanted.put(
                new Wanted(
                    row.getName(),
                    row.getSettings(),
                    row.getFollowsDeletion() ? row.getCreatedMs() : 0),
                () -> maker.apply(settings, row)));
    runtime
        .connectors()
        .follow(wanted.keySet(), it -> Objects.requireNonNull(wanted.get(it)).get());
    logOverruled();
  }

  private Optional<ConnectorSettings> usable(StoredConnector row) {
    try {
      return Optional.of(settingsOf(row)).filter(this::namesOnlyOwnFiles);
    } catch (ConfigException unreadable) {
      return Optional.empty();
    }
  }

  private boolean namesOnlyOwnFiles(ConnectorSettings settings) {
    return settings.kafka().stream()
        .allMatch(
            kafka ->
                kafka.localProperties().isEmpty()
                    || inFile.stream()
                        .flatMap(it -> it.kafka().stream())
                        .anyMatch(own -> own.client().equals(kafka.client())));
  }

  private void logOverruled() {
    for (ConnectorSettings own : inFile) {
      if (running.stream().noneMatch(it -> it.json().equals(own.json()))
          && overruled.add(own.name())) {
        LOG.warn(
            "The cluster has other settings for the connector {}, or has deleted it, so those in this node's file are not used. See 'insitu connectors list'",
            own.name());
      }
    }
  }

  /** Any thread may ask. */
  List<ConnectorSettings> running() {
    return running;
  }

  /** Any thread may ask. */
  Optional<String> warning() {
    return unfit.stream()
        .findFirst()
        .map(
            "it can't run the connector %s, whose settings it can't read, or which names files that its node.json does not"
                ::formatted);
  }
}
