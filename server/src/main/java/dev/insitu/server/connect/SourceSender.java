package dev.insitu.server.connect;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.change.ConnectorRows;
import dev.insitu.host.config.ConfigException;
import dev.insitu.host.config.ConnectorSettings;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.proto.SiteConnectors;
import dev.insitu.protocol.proto.StoredConnector;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A gateway's side of {@link SiteSources}. It tells each of its sites' members of that site's
 * connectors until the member has them, and logs what a member has that the log lacks. One thread
 * makes all calls.
 */
final class SourceSender {
  private static final long AGAIN_MS = 3_000;

  /** A member that is stolen can add few rows, and only of its own site. */
  static final int MOST_ROWS_OF_A_SITE = 10 * ConnectorRows.MOST_IN_ONE_PLACE;

  /** What a member is known to have been told. After a loss, it may have more. */
  private record Told(List<StoredConnector> rows, OptionalLong lossMs) {
    static final Told NOTHING = new Told(List.of(), OptionalLong.empty());
  }

  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final Function<List<StoredConnector>, CompletableFuture<?>> log;
  private final Executor thread;
  private final Map<String, Told> confirmed = new HashMap<>();
  private long changes = -1;
  private long dueMs;

  SourceSender(
      NodeRuntime runtime,
      AlertLogStateMachine state,
      Function<List<StoredConnector>, CompletableFuture<?>> log,
      Executor thread) {
    this.runtime = runtime;
    this.state = state;
    this.log = log;
    this.thread = thread;
  }

  void poll() {
    if (changes == state.connectors().changes() && runtime.monotonicMs() < dueMs) {
      return;
    }
    changes = state.connectors().changes();
    dueMs = runtime.monotonicMs() + AGAIN_MS;
    Map<String, List<StoredConnector>> bySite =
        state.connectors().all().stream().collect(Collectors.groupingBy(StoredConnector::getSite));
    Set<String> peers = Set.copyOf(runtime.topology().peersOf(runtime.config().name()));
    for (Topology.Group site : runtime.topology().sites()) {
      Told due = new Told(bySite.getOrDefault(site.name(), List.of()), state.lossFoundMs());
      site.members().stream()
          .filter(
              member ->
                  peers.contains(member)
                      && !confirmed.getOrDefault(member, Told.NOTHING).equals(due))
          .forEach(
              member -> runtime.links().send(member, SiteSources.messageOf(due.rows(), false)));
    }
  }

  void receive(String member, SiteConnectors theirs) {
    int place = Topology.indexOf(runtime.topology().sites(), member);
    if (place < 0) {
      return;
    }
    String site = runtime.topology().sites().get(place).name();
    // A member gives a client's word back only after the log has lost some.
    List<StoredConnector> offers =
        soundRows(
            theirs,
            site,
            runtime.nowMs() + Time.CLOCKS_DIFFER_MS,
            state.lossFoundMs().orElse(Time.MIN_TIME));
    var unused =
        log.apply(rowsOf(site).size() < MOST_ROWS_OF_A_SITE ? offers : List.of())
            .thenRunAsync(
                () -> {
                  List<StoredConnector> rows = rowsOf(site);
                  if (theirs.getConnectorsList().containsAll(rows)) {
                    confirmed.put(member, new Told(rows, state.lossFoundMs()));
                  } else {
                    confirmed.remove(member);
                  }
                  if (!theirs.getAnswer()) {
                    runtime.links().send(member, SiteSources.messageOf(rows, true));
                  }
                },
                thread);
  }

  /**
   * The rows of a member's message that may be believed.
   *
   * @param filesUntilMs no row of a file may be dated later
   * @param clientsUntilMs the same for a client's
   */
  static List<StoredConnector> soundRows(
      SiteConnectors theirs, String site, long filesUntilMs, long clientsUntilMs) {
    return theirs.getConnectorsList().stream()
        .limit(MOST_ROWS_OF_A_SITE)
        .filter(row -> row.getChangedMs() <= (row.getFromFile() ? filesUntilMs : clientsUntilMs))
        .filter(row -> isSound(row, site))
        .toList();
  }

  private static boolean isSound(StoredConnector row, String site) {
    if (!row.getSite().equals(site)
        || !ConnectorSettings.isName(row.getName())
        || row.getSerializedSize() > 2 * ConnectorSettings.MOST_BYTES) {
      return false;
    }
    try {
      return ConnectorRows.isLive(row)
          ? describes(NodeConnectors.settingsOf(row), row)
          : !row.getFromFile();
    } catch (ConfigException unreadable) {
      return false;
    }
  }

  private static boolean describes(ConnectorSettings settings, StoredConnector row) {
    return settings.site().equals(row.getSite()) && settings.subject().equals(row.getSubject());
  }

  private List<StoredConnector> rowsOf(String site) {
    return state.connectors().all().stream().filter(row -> row.getSite().equals(site)).toList();
  }
}
