package dev.insitu.api.console;

import dev.insitu.api.health.HealthCollector;
import dev.insitu.coordinator.Coordinator.Contact;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Message.Vitals;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Overview;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A coordinator's part in the {@link Overview}. It keeps the vitals of the sites that it is the
 * gateway for, and gathers the parts from the active team when a client asks, and only then. All
 * calls must come from the core thread.
 */
public final class OverviewCollector {
  /** A site's new leader also measures this often, so that there is soon something to show. */
  static final long SAMPLE_EVERY_MS = 5_000;

  private static final int MOST_SAMPLES = 720;
  private static final int MOST_OPEN = 256;

  /** The whole overview, and the team that gave it. */
  public record View(String team, Overview overview) {}

  private record Heard(Vitals vitals, long atMs) {}

  private record Asked(
      CompletableFuture<View> view,
      String team,
      List<String> members,
      Map<String, Overview> parts,
      long atMs) {}

  private final String node;
  private final Supplier<Topology> topology;
  private final Network network;

  /** The live members of the active team. */
  private final Supplier<List<String>> active;

  private final Supplier<List<Contact>> ownSites;
  private final Supplier<Overview.Costs> ownCosts;
  private final Map<String, Heard> heard = new HashMap<>();
  private final ArrayDeque<Overview.Sample> samples = new ArrayDeque<>();
  private final Map<Long, Asked> open = new HashMap<>();
  private long sampledMs;
  private long lastId;

  public OverviewCollector(
      String node,
      Supplier<Topology> topology,
      Network network,
      Supplier<List<String>> active,
      Supplier<List<Contact>> ownSites,
      Supplier<Overview.Costs> ownCosts) {
    this.ownCosts = ownCosts;
    this.node = node;
    this.topology = topology;
    this.network = network;
    this.active = active;
    this.ownSites = ownSites;
  }

  /**
   * The sites, the samples of traffic after an instant, and perhaps the costs. It fails if no team
   * answers.
   */
  public CompletableFuture<View> ask(long sinceMs, boolean costs, long nowMs) {
    List<String> members = active.get();
    int team = members.isEmpty() ? -1 : Topology.indexOf(topology.get().teams(), members.get(0));
    if (team < 0) {
      return CompletableFuture.failedFuture(new IllegalStateException("no team is active"));
    }
    if (open.size() >= MOST_OPEN) {
      return CompletableFuture.failedFuture(new IllegalStateException("too many are asking"));
    }
    lastId = Math.max(lastId + 1, nowMs);
    Asked asked =
        new Asked(
            new CompletableFuture<>(),
            topology.get().teams().get(team).name(),
            members,
            new HashMap<>(),
            nowMs);
    open.put(lastId, asked);
    Message.OverviewQuery query = new Message.OverviewQuery(lastId, sinceMs, costs);
    for (String other : members) {
      send(other, query, nowMs);
    }
    return asked.view;
  }

  public void receive(String from, Message.ForPeople message, long nowMs) {
    int site = Topology.indexOf(topology.get().sites(), from);
    if (site >= 0) {
      if (message instanceof Vitals vitals) {
        heard.put(topology.get().sites().get(site).name(), new Heard(vitals, nowMs));
      }
    } else if (message instanceof Message.OverviewQuery query && active.get().contains(node)) {
      List<Overview.Sample> later =
          samples.stream().filter(sample -> sample.timeMs() > query.sinceMs()).toList();
      Overview own =
          new Overview(sites(nowMs), later, query.costs() ? ownCosts.get() : Overview.Costs.NONE);
      send(from, new Message.OverviewAnswer(query.id(), own), nowMs);
    } else if (message instanceof Message.OverviewAnswer answer && open.containsKey(answer.id())) {
      Asked asked = open.get(answer.id());
      asked.parts.put(from, answer.part());

      if (asked.parts.keySet().containsAll(asked.members)) {
        open.remove(answer.id());
        List<Overview> parts = asked.members.stream().map(asked.parts::get).toList();
        asked.view.complete(new View(asked.team, join(parts)));
      }
    }
  }

  public void poll(long nowMs) {
    open.values()
        .removeIf(
            asked ->
                Math.abs(nowMs - asked.atMs) > 2 * HealthCollector.ATTEMPT_MS
                    && asked.view.completeExceptionally(new IllegalStateException("no answer")));
    long dueMs = nowMs - Math.floorMod(nowMs, SAMPLE_EVERY_MS);
    if (dueMs != sampledMs) {
      sampledMs = dueMs;
      heard.values().removeIf(last -> nowMs - last.atMs > 3 * SiteStatsReporter.LONGEST_PERIOD_MS);
      samples.removeIf(sample -> sample.timeMs() >= dueMs);
      sample(dueMs);
    }
  }

  private void sample(long timeMs) {
    sites(timeMs).stream()
        .filter(site -> site.reachable() && site.vitals().isKnown())
        .map(Overview.Site::vitals)
        .map(
            it ->
                new Overview.Sample(
                    timeMs, it.eventsPerMinute(), it.bytesPerMinute(), it.centralBytesPerMinute()))
        .reduce(Overview.Sample::plus)
        .ifPresent(samples::add);
    if (samples.size() > MOST_SAMPLES) {
      samples.remove();
    }
  }

  private List<Overview.Site> sites(long nowMs) {
    return ownSites.get().stream()
        .map(
            contact ->
                new Overview.Site(
                    contact.site(),
                    contact.reachable(),
                    contact.closedMs().isPresent()
                        ? Math.max(0, nowMs - contact.closedMs().getAsLong())
                        : Overview.UNKNOWN,
                    heard.getOrDefault(contact.site(), new Heard(Vitals.NONE, 0)).vitals))
        .toList();
  }

  private Overview join(List<Overview> parts) {
    // Two members may both list a site while it moves between them.
    Map<Integer, Overview.Site> sites = new TreeMap<>();
    Map<Long, Overview.Sample> traffic = new TreeMap<>();
    for (Overview part : parts) {
      part.sites().forEach(site -> sites.put(topology.get().roster().seatOf(site.name()), site));
      part.traffic().forEach(it -> traffic.merge(it.timeMs(), it, Overview.Sample::plus));
    }

    return new Overview(
        List.copyOf(sites.values()),
        List.copyOf(traffic.values()),
        Overview.Costs.of(
            parts.stream().flatMap(part -> part.costs().rules().stream()).toList(),
            parts.stream().flatMap(part -> part.costs().keys().stream()).toList()));
  }

  private void send(String to, Message.ForPeople message, long nowMs) {
    if (to.equals(node)) {
      receive(node, message, nowMs);
    } else {
      network.send(to, message);
    }
  }
}
