package dev.insitu.protocol.cluster;

import dev.insitu.protocol.cluster.Topology.Group;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The sites of a cluster, as one deployment file or the alert log has them. A list only moves
 * forward: it gains seats, and a seat that has been vacated stays so. An old file therefore neither
 * removes a site, since it has no seat for it, nor brings one back.
 *
 * @param seats every site that there has ever been, as in the {@link Roster}
 */
public record SiteList(List<Group> sites, List<String> seats) {
  public static final SiteList NONE = new SiteList(List.of(), List.of());

  public List<String> names() {
    return sites.stream().map(Group::name).toList();
  }

  /** The sites that have left. */
  public List<String> removed() {
    Set<String> present = Set.copyOf(names());
    return seats.stream().filter(seat -> !present.contains(seat)).toList();
  }

  public boolean isRemoved(String name) {
    return seats.contains(name) && sites.stream().noneMatch(site -> site.name().equals(name));
  }

  /**
   * The first of a rule's sites that it may not name. It may go on naming removed sites beside a
   * present one, since its lane and its archive depend on those names.
   */
  public Optional<String> firstUnknown(List<String> named) {
    List<String> known = Collections.disjoint(named, names()) ? names() : seats;
    return named.stream().filter(site -> !known.contains(site)).findFirst();
  }

  /** This list after all the additions and removals that the other one knows of. */
  public SiteList merge(SiteList other) {
    Set<String> removed = Set.copyOf(other.removed());
    Set<String> seated = Set.copyOf(seats);
    return new SiteList(
        Stream.concat(
                sites.stream().filter(site -> !removed.contains(site.name())),
                other.sites.stream().filter(site -> !seated.contains(site.name())))
            .toList(),
        Stream.concat(seats.stream(), other.seats.stream()).distinct().toList());
  }
}
