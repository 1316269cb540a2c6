package dev.insitu.protocol.message;

import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SiteList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The {@link Command}s that say which sites there are, and how far each is heard and judged. */
public interface SiteCommands {
  /**
   * The sites in a coordinator's deployment file. The log takes over the additions and removals
   * that are new to it, and leaves a gap for each site that is removed.
   */
  record ListSites(SiteList list, long atMs) implements Command {}

  /** A site's first incarnation, or one after a loss. That leaves a gap and reopens all lanes. */
  record Register(String site, Message.Incarnation incarnation, long atMs) implements Command {}

  /** By site, a beat that it has reported on. A log that is rolled back ends before that. */
  record Heard(Map<String, Long> beats) implements Command {
    /**
     * In place of a beat: the site's reports rest on one member's word. Until the next beat is
     * logged for it, its events in an alert show nothing either.
     */
    public static final long DOUBTED = Message.Subscribe.NEVER;
  }

  /** Windows that end from this instant on wait for a site, until it is settled again. */
  record Owed(String site, long fromMs) implements Command {}

  /**
   * Every site's events are judged up to this beat, but for those listed with their own.
   *
   * @param firstOpenBeats for sites that a lagging rule has held back, the beat before which none
   *     of their undecided windows ends, however old the events are
   */
  record Settled(long beat, Map<String, Long> laggards, Map<String, Long> firstOpenBeats)
      implements Command {
    public Settled(long beat, Map<String, Long> laggards) {
      this(beat, laggards, Map.of());
    }
  }

  /**
   * Where the next owner of some shards starts. Every window that is undecided belongs to a listed
   * key, or to one that a site has mentioned in this beat or later, or is reopened by an allowance
   * that was announced since. Each checkpoint is true by itself, so a later one simply replaces it.
   *
   * @param laggards sites that were not heard. Once one is, the mentions of all sites since its
   *     beat must be looked at again.
   * @param seats how many sites its owner had ever heard of. It says nothing of later ones.
   */
  record Checkpoint(
      long shards, long beat, Map<String, Long> laggards, List<OpenKey> openKeys, int seats)
      implements Command {
    /** One that holds whatever sites there are. */
    public Checkpoint(long shards, long beat, Map<String, Long> laggards, List<OpenKey> openKeys) {
      this(shards, beat, laggards, openKeys, Integer.MAX_VALUE);
    }

    /** A key whose windows from an instant on are undecided, and were opened since a beat. */
    public record OpenKey(int lane, String key, long fromMs, long sinceBeat) {}

    /** What holds for the shards of both. */
    public Checkpoint and(Checkpoint other) {
      Map<String, Long> both = new TreeMap<>(laggards);
      other.laggards.forEach((site, since) -> both.merge(site, since, Math::min));
      return new Checkpoint(
          shards | other.shards,
          Math.min(beat, other.beat),
          both,
          Stream.concat(openKeys.stream(), other.openKeys.stream()).toList(),
          Math.min(seats, other.seats));
    }

    public Checkpoint forShard(int shard) {
      return new Checkpoint(
          Shards.only(shard),
          beat,
          laggards,
          openKeys.stream().filter(open -> Shards.of(open.key()) == shard).toList(),
          seats);
    }
  }
}
