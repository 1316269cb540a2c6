package dev.insitu.coordinator.state;

import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sites that this coordinator knows. Immutable. */
public final class SiteIds {
  private final List<SiteId> all = new ArrayList<>();
  private final @Nullable SiteId[] bySeat;
  private final Map<String, SiteId> byName = new HashMap<>();
  private final Map<String, SiteId> byMember = new HashMap<>();
  private final List<String> removed;
  private final Roster roster;
  private final List<SiteId> former = new ArrayList<>();

  public SiteIds(Topology topology) {
    roster = topology.roster();
    removed = topology.siteList().removed();
    bySeat = new SiteId[topology.roster().seats().size()];
    removed.stream()
        .filter(topology.roster().seats()::contains)
        .forEach(name -> former.add(new SiteId(topology.roster().seatOf(name), name)));
    for (Topology.Group group : topology.sites()) {
      SiteId site = new SiteId(topology.roster().seatOf(group.name()), group.name());
      all.add(site);
      bySeat[site.seat()] = site;
      byName.put(site.name(), site);
      group.members().forEach(member -> byMember.put(member, site));
    }
  }

  /** In the order of {@link Topology#sites}. */
  public List<SiteId> all() {
    return all;
  }

  public Roster roster() {
    return roster;
  }

  /** The names of the sites that have left. */
  public List<String> removed() {
    return removed;
  }

  /** Those of them that had a seat. They have no position, and can't be asked anything. */
  public List<SiteId> former() {
    return former;
  }

  /** The length of an array that is indexed by seat. */
  public int seats() {
    return bySeat.length;
  }

  /** Null if the site has left, or if another coordinator has heard of it before this one. */
  public @Nullable SiteId atSeat(int seat) {
    return seat < bySeat.length ? bySeat[seat] : null;
  }

  public @Nullable SiteId named(String name) {
    return byName.get(name);
  }

  public @Nullable SiteId ofMember(String node) {
    return byMember.get(node);
  }
}
