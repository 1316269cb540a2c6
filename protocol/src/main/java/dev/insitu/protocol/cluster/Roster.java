package dev.insitu.protocol.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * Every site that a cluster has ever had, in the order of joining. A site's gateways and its share
 * of the allowances follow from its seat here, so they stay as they are while others come and go,
 * and nodes that have heard of a change agree on them with nodes that have not.
 *
 * @param shares into how many parts the allowances are cut, once and for all. The first so many
 *     seats have one each; a later site has none, and must speak of every key that it sees.
 */
public record Roster(List<String> seats, int shares) {
  /** The founding sites, and room for so many more. */
  public static Roster of(List<Topology.Group> sites, int spareShares) {
    return new Roster(
        sites.stream().map(Topology.Group::name).toList(), sites.size() + spareShares);
  }

  public Roster with(String site) {
    List<String> more = new ArrayList<>(seats);
    more.add(site);
    return new Roster(List.copyOf(more), shares);
  }

  public int seatOf(String site) {
    return seats.indexOf(site);
  }

  public boolean hasShare(String site) {
    return seatOf(site) < shares;
  }
}
