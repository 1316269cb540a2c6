package dev.insitu.site;

import dev.insitu.protocol.Message;
import dev.insitu.protocol.Network;
import dev.insitu.protocol.Topology;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's way to the coordinators: a {@link Feed} for each team that subscribes. */
final class Feeds {
  private static final long HELLO_EVERY_MS = 2_000;

  private final String node;
  private final Topology topology;
  private final Network network;
  private final Map<Integer, Feed> byTeam = new TreeMap<>();
  private boolean announced;

  /** The gateway that is being fed by way of another coordinator, and when it was last hailed. */
  private @Nullable String detoured;

  private long helloMs;

  Feeds(String node, Topology topology, Network network) {
    this.node = node;
    this.topology = topology;
    this.network = network;
  }

  /**
   * Follows a subscription that a team's gateway has sent, directly or by way of another
   * coordinator.
   */
  void subscribe(
      SiteState state, String gateway, String via, Message.Subscribe subscription, long nowMs) {
    int team = Topology.indexOf(topology.teams(), gateway);
    Feed earlier = byTeam.remove(team);
    if (subscription.pace() == Message.Subscribe.Pace.LIVE) {
      byTeam.values().removeIf(Feed::isLive);
      detoured = via.equals(gateway) ? null : gateway;
      helloMs = nowMs;
    }

    if (earlier != null && earlier.isLive() && subscription.pace() != Message.Subscribe.Pace.LIVE) {
      // The team may be giving way to one whose feed it had displaced, and which does not know.
      announced = false;
    }
    if (subscription.pace() != Message.Subscribe.Pace.OFF) {
      Consumer<Message> send =
          message ->
              network.send(
                  via, via.equals(gateway) ? message : new Message.Relay(node, gateway, message));
      byTeam.put(
          team, new Feed(state, subscription, earlier, send, () -> network.isCongested(via)));
    }
  }

  /** Answers a gateway by the path that its request came. */
  void reply(String via, Message request, Message answer) {
    network.send(
        via,
        request instanceof Message.Relay relay
            ? new Message.Relay(node, relay.from(), answer)
            : answer);
  }

  /** Hails whoever should subscribe anew, and sends what is due. */
  void pump(boolean standbyToo, long nowMs) {
    if (!announced) {
      announced = true;
      int site = Topology.indexOf(topology.sites(), node);
      topology
          .teams()
          .forEach(team -> network.send(topology.gateway(team, site), new Message.Hello()));
    }
    if (detoured != null && Math.abs(nowMs - helloMs) >= HELLO_EVERY_MS) {
      helloMs = nowMs;
      network.send(detoured, new Message.Hello());
    }
    for (Feed feed : byTeam.values()) {
      if (feed.isLive() || standbyToo) {
        feed.pump(nowMs);
      }
    }
  }

  void clear() {
    announced = false;
    detoured = null;
    byTeam.clear();
  }
}
