package dev.insitu.analysis.investigation;

import dev.insitu.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ways from one coordinator to each site, over links that are open anyway. A site gets no
 * further message while it owes an answer, but for a retry now and then. So a slow site is asked
 * less, and never more.
 */
public final class SitePaths {
  /** After so long, a way round a failure gives way to the usual one again. */
  private static final long DETOUR_MS = 60_000;

  private static final int MANY_SITES = 20;

  /** To a member of a site, by way of a coordinator that may be this one. */
  public record Path(String via, String member) {}

  /** How many messages in a row a site has not answered, and when the next may follow. */
  private record Silence(int attempts, long retryMs) {}

  private record Detour(Path path, long untilMs) {}

  /** The coordinators that have links to a site: this one first, and then its teammates. */
  private record Site(List<String> gateways, List<String> members) {}

  private final String self;
  private final Topology topology;

  private final Set<String> coordinators;
  private final Map<String, Site> sites = new LinkedHashMap<>();
  private final Map<String, String> siteByMember = new HashMap<>();
  private final Map<String, Detour> detours = new HashMap<>();
  private final Map<String, Silence> silences = new HashMap<>();

  SitePaths(String self, Topology topology) {
    this.self = self;
    this.topology = topology;
    this.coordinators = Set.copyOf(topology.coordinators());
    for (int position = 0; position < topology.sites().size(); position++) {
      Topology.Group site = topology.sites().get(position);
      List<String> gateways = new ArrayList<>();
      for (Topology.Group team : topology.teams()) {
        gateways.addAll(topology.gateways(team, position));
      }
      gateways.sort(
          Comparator.comparingInt(
              other -> other.equals(self) ? 0 : topology.isNeighbour(other, self) ? 1 : 2));
      sites.put(site.name(), new Site(gateways, site.members()));
      site.members().forEach(member -> siteByMember.put(member, site.name()));
    }
  }

  Set<String> sites() {
    return sites.keySet();
  }

  /** These ways, or new ones if the cluster has changed. */
  SitePaths under(Topology current) {
    return current == topology ? this : new SitePaths(self, current);
  }

  @Nullable String siteOf(String member) {
    return siteByMember.get(member);
  }

  boolean isCoordinator(String node) {
    return node.equals(self) || coordinators.contains(node);
  }

  /** For an asker that stays with one way until it fails. The first is the usual one. */
  public Optional<Path> wayTo(String name, int failures) {
    return Optional.ofNullable(sites.get(name))
        .map(
            site -> {
              int members = site.members().size();
              return new Path(
                  site.gateways().get((failures + failures / members) % site.gateways().size()),
                  site.members().get(members - 1 - failures % members));
            });
  }

  /**
   * If most of many sites are silent, the cluster is slow, and asking every member would slow it
   * more.
   */
  Predicate<String> askable(long nowMs) {
    boolean allAreSlow = silences.size() > Math.max(MANY_SITES, sites.size() / 2);
    long dueMs = allAreSlow ? nowMs - 2 * Investigation.RETRY_MS : nowMs;
    return name -> {
      Silence silence = silences.get(name);
      return silence == null || dueMs >= silence.retryMs();
    };
  }

  /** One way at first. A retry asks every member, each by another coordinator. */
  List<Path> takeWaysTo(String name, long nowMs) {
    Site site = sites.get(name);
    if (site == null) {
      return List.of();
    }
    int attempts = silences.getOrDefault(name, new Silence(0, 0)).attempts();
    long waitMs = attempts == 0 ? Investigation.RETRY_MS : 2 * Investigation.RETRY_MS;
    silences.put(name, new Silence(attempts + 1, nowMs + waitMs));
    if (attempts == 0) {
      return List.of(preferred(name, site, nowMs));
    }
    List<String> gateways = site.gateways();
    return IntStream.range(0, site.members().size())
        .mapToObj(
            i ->
                new Path(gateways.get((attempts - 1 + i) % gateways.size()), site.members().get(i)))
        .toList();
  }

  /** After a retry, the way by which the first answer came is the one to take next. */
  void onAnswer(String name, Path path, long nowMs) {
    Silence silence = silences.remove(name);
    if (silence != null && silence.attempts() > 1) {
      detours.put(name, new Detour(path, nowMs + DETOUR_MS));
    }
  }

  private Path preferred(String name, Site site, long nowMs) {
    Detour detour = detours.get(name);
    return detour != null && nowMs < detour.untilMs() ? detour.path() : usual(site);
  }

  /** All coordinators ask the same member, whose limits then hold for the site's whole line. */
  private static Path usual(Site site) {
    return new Path(site.gateways().get(0), site.members().get(site.members().size() - 1));
  }
}
