package dev.insitu.host.config;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives nodes their ports, so that any number of them can share a machine. */
public final class Placement {
  private static final int FIRST_PORT = 7400;

  /** Some systems draw the ports of outgoing connections from here upward. */
  private static final int PORT_LIMIT = 16_384;

  private final Map<String, Endpoints> addresses;
  private final Set<Address> taken = new HashSet<>();

  public Placement(Map<String, Endpoints> existing) {
    addresses = new LinkedHashMap<>(existing);
    existing.values().forEach(endpoints -> taken.addAll(endpoints.all()));
  }

  /** Puts a node on the host, or moves it there, and returns its addresses. */
  public Endpoints place(String node, String host) {
    for (int port = FIRST_PORT; port + 3 <= PORT_LIMIT; port += 3) {
      Endpoints endpoints = Endpoints.startingAt(host, port);
      if (Collections.disjoint(taken, endpoints.all())) {
        taken.addAll(endpoints.all());
        addresses.put(node, endpoints);
        return endpoints;
      }
    }
    throw new IllegalArgumentException(host + " has no ports left for " + node);
  }

  public List<String> nodesOn(String host) {
    return addresses.entrySet().stream()
        .filter(node -> node.getValue().link().host().equals(host))
        .map(Map.Entry::getKey)
        .toList();
  }

  public Map<String, Endpoints> addresses() {
    return Collections.unmodifiableMap(addresses);
  }
}
