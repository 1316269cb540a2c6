package dev.insitu.alertlog.sites;

import dev.insitu.alertlog.store.KeyValueStore.Batch;
import dev.insitu.alertlog.store.StateMap;
import dev.insitu.alertlog.store.StateMaps;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** The cluster's sites, and the history of each one's log. */
public final class SiteTable {
  private record Removed(SiteList list, Set<String> names) {}

  private final StateMap<Command.Register> incarnations;
  private final StateMap<Command.ListSites> listed;
  private volatile Removed removed = new Removed(SiteList.NONE, Set.of());

  public SiteTable(StateMaps maps) {
    incarnations = maps.ofCommands("sites", Command.Register.class);
    listed = maps.ofCommands("site list", Command.ListSites.class);
  }

  /** The sites, after all the changes that any coordinator's deployment file has told of. */
  public SiteList siteList() {
    Command.ListSites last = listed.get(StateMap.LATEST);
    return last == null ? SiteList.NONE : last.list();
  }

  /** As {@link SiteList#isRemoved}, but it takes no walk over the sites. */
  @SuppressWarnings("ReferenceEquality") // Comparing two lists would be that walk.
  public boolean isRemoved(String site) {
    SiteList list = siteList();
    Removed known = removed;
    if (known.list() != list) {
      known = new Removed(list, Set.copyOf(list.removed()));
      removed = known;
    }
    return known.names().contains(site);
  }

  /** The history of the site's log that its reports must come from, once it has reported. */
  public Optional<Message.Incarnation> incarnationOf(String site) {
    return Optional.ofNullable(incarnations.get(site)).map(Command.Register::incarnation);
  }

  /**
   * When the site's present log was begun, or {@link Time#MIN_TIME} if it has not reported. It has
   * saved nothing earlier, or else the gap of its loss stands for that.
   */
  public long begunMs(String site) {
    Command.Register last = incarnations.get(site);
    return last == null ? Time.MIN_TIME : Math.min(last.incarnation().sinceMs(), last.atMs());
  }

  /** An owner that has yet to learn of a new site has passed over that site's events. */
  public boolean knowsAllSites(int seats) {
    return seats >= siteList().seats().size();
  }

  /** When the sites were last listed. */
  public OptionalLong listedMs() {
    Command.ListSites last = listed.get(StateMap.LATEST);
    return last == null ? OptionalLong.empty() : OptionalLong.of(last.atMs());
  }

  public void put(Batch batch, Command.ListSites sites) {
    listed.put(batch, StateMap.LATEST, sites);
  }

  public void put(Batch batch, Command.Register register) {
    incarnations.put(batch, register.site(), register);
  }
}
