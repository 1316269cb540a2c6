package dev.insitu.lab.cluster;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.insitu.lab.cluster.Traffic.Kind;
import dev.insitu.lab.cluster.shaper.Shaper;
import dev.insitu.node.config.Address;
import dev.insitu.node.config.Endpoints;
import dev.insitu.node.config.PortBlocks;
import dev.insitu.node.config.Secrets;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.Topology.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The process that is a local cluster's network. It outlives any node, so it also owns the nodes'
 * ports. It reads a {@link Request} from one file and answers with a {@link Wiring} in another.
 */
public final class WideArea {
  private static final double LOCATION_MEGABITS = 10_000;

  record Request(Topology topology, int roundTripMs, double siteMegabits) {}

  /**
   * How to reach the network and the nodes.
   *
   * @param controlUrl takes {@code /cut/PLACE}, {@code /mute/PLACE}, {@code /heal/PLACE}, {@code
   *     /traffic/keep} and {@code /traffic/reset}, and answers each with the {@link Traffic}
   * @param detours for each node, the shaped ways to its peers at other places
   */
  record Wiring(
      String controlUrl,
      Map<String, Endpoints> addresses,
      Map<String, Map<String, Endpoints>> detours) {}

  private final Map<String, String> places = new LinkedHashMap<>();
  private final Map<String, Endpoints> addresses = new LinkedHashMap<>();
  private final Topology topology;
  private final Shaper shaper;

  public static void main(String[] files) throws IOException {
    WideArea network = new WideArea(JsonFiles.read(Path.of(files[0]), Request.class));
    JsonFiles.write(Path.of(files[1]), network.open());
  }

  private WideArea(Request request) throws IOException {
    topology = request.topology();
    Map<String, Double> bandwidths = new LinkedHashMap<>();
    topology.sites().forEach(site -> bandwidths.put(site.name(), request.siteMegabits()));
    topology.teams().forEach(team -> bandwidths.put(team.name(), LOCATION_MEGABITS));
    shaper = new Shaper(bandwidths, request.roundTripMs());
    for (Group group :
        Stream.concat(topology.sites().stream(), topology.teams().stream()).toList()) {
      for (String node : group.members()) {
        places.put(node, group.name());
        addresses.put(node, PortBlocks.nextEndpoints());
      }
    }
  }

  private Wiring open() throws IOException {
    Map<String, Map<String, Endpoints>> detours = new LinkedHashMap<>();
    places.keySet().forEach(node -> detours.put(node, detoursOf(node)));
    HttpServer control = HttpServer.create(Address.loopback(0).resolve(), 0);
    String secretPath = "/" + Secrets.newToken();
    control.createContext(secretPath, this::obey);
    control.start();
    String url = "http://" + Address.loopback(control.getAddress().getPort()) + secretPath;
    return new Wiring(url, addresses, detours);
  }

  private Map<String, Endpoints> detoursOf(String node) {
    Map<String, Endpoints> detours = new LinkedHashMap<>();
    for (String peer : topology.peersOf(node)) {
      String from = Objects.requireNonNull(places.get(node));
      String to = Objects.requireNonNull(places.get(peer));
      if (!from.equals(to)) {
        Endpoints direct = Objects.requireNonNull(addresses.get(peer));
        Address link = shaper.route(from, to, Kind.LINK, direct.link());
        Address replication =
            topology.coordinators().contains(node) && topology.coordinators().contains(peer)
                ? shaper.route(from, to, Kind.REPLICATION, direct.replication())
                : direct.replication();
        detours.put(peer, new Endpoints(direct.http(), link, replication));
      }
    }
    return detours;
  }

  private void obey(HttpExchange exchange) throws IOException {
    try (exchange) {
      String[] words = exchange.getRequestURI().getPath().split("/");
      String verb = words[2];
      String object = words[3];
      boolean reading = verb.equals("traffic");
      if (!reading) {
        shaper.setCut(object, !verb.equals("heal"), verb.equals("cut"));
      }
      byte[] answer =
          JsonFiles.JSON.writeValueAsBytes(shaper.traffic(reading && object.equals("reset")));
      exchange.sendResponseHeaders(200, answer.length);
      exchange.getResponseBody().write(answer);
    }
  }
}
