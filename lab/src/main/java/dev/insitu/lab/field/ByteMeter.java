package dev.insitu.lab.field;

import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.field.Tally.Sum;
import java.io.IOException;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sorts the bytes of one machine's nodes by how far they go. Each is counted on one machine only: a
 * site's link at the site, in both directions, and all else where it is sent.
 */
final class ByteMeter {
  private final Host host;

  /** The location of each coordinator's machine, by IP address. */
  private final Map<String, String> locations = new HashMap<>();

  private Map<String, Connection> earlier = Map.of();

  ByteMeter(Host host) throws IOException {
    this.host = host;
    for (LocalNode coordinator : host.fleet().coordinators()) {
      InetAddress address = InetAddress.getByName(host.fleet().hostOf(coordinator.name()));
      locations.put(address.getHostAddress(), coordinator.place());
    }
  }

  /** Tallies what was sent since the last call. */
  void read(List<Connection> connections, Map<Long, LocalNode> nodesByPid, Tally tally) {
    Map<String, Connection> present = new HashMap<>();
    Map<String, Long> links = new HashMap<>();
    for (Connection connection : connections) {
      LocalNode node = nodesByPid.get(connection.pid());
      if (node == null || connection.local().port() == httpPort(node)) {
        continue;
      }
      present.put(connection.id(), connection);
      Connection before = earlier.get(connection.id());
      long sent = connection.wireBytesSentSince(before);
      String location = locations.get(connection.remote().host());
      if (node.site() == null) {
        if (location != null) {
          boolean near = location.equals(node.place());
          tally.add(near ? Sum.WITHIN_TEAM_BYTES : Sum.BETWEEN_TEAMS_BYTES, sent);
          tally.add(Sum.ALERT_LOG_BYTES, !near && isOfAlertLog(connection) ? sent : 0);
        }
      } else if (location == null) {
        tally.add(Sum.WITHIN_SITE_BYTES, sent);
      } else {
        links.merge(node.name(), sent + connection.wireBytesReceivedSince(before), Long::sum);
      }
    }
    links.forEach(
        (member, bytes) -> {
          tally.add(Sum.SITE_LINK_BYTES, bytes);
          tally.read(Tally.Gauge.LINK_BYTES, member, bytes);
        });
    earlier = present;
  }

  private boolean isOfAlertLog(Connection connection) {
    return host.fleet().coordinators().stream()
        .map(node -> host.fleet().deployment.endpointsOf(node.name()).replication().port())
        .anyMatch(port -> port == connection.local().port() || port == connection.remote().port());
  }

  private int httpPort(LocalNode node) {
    return host.fleet().deployment.endpointsOf(node.name()).http().port();
  }
}
