package dev.insitu.lab.cluster;

import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster, as {@code cluster.json} lists it.
 *
 * @param role "site" or "coordinator"
 * @param site the site that it is a member of, or null for a coordinator
 * @param place its site, or a coordinator's location
 * @param pid its latest process, which may be dead
 * @param data holds all that it writes except its log, and nothing that it needs to start
 */
public record LocalNode(
    String name,
    String role,
    @Nullable String site,
    String place,
    String url,
    long pid,
    String data) {

  LocalNode withPid(long newPid) {
    return new LocalNode(name, role, site, place, url, newPid, data);
  }
}
