package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.lane.LaneState;
import dev.insitu.coordinator.lane.OpenKey;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteSet;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.SiteCommands.Checkpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of what a shard has yet to decide, in terms that a replay can reopen. That is what
 * its checkpoints say.
 *
 * <p>A site is <em>absent</em> while it is unheard and its snapshot is unfinished. A key that is
 * evaluated then may be ruled out only for lack of what that site had said. So the site is owed a
 * replay of all sites' mentions, from the oldest that was evaluated without it. As a rule only a
 * later owner needs that, since this one knows which keys those were ({@code DeferredClaims}).
 *
 * <p>A site that returns replays its own mentions at once. The others' wait for its snapshot, which
 * tells the few of them that it bears on from all the rest.
 */
final class ShardProgress {
  /** The keys in a shard's checkpoint take about so many bytes. More would hold its beat back. */
  private static final int LISTED_BYTES = 1024;

  private static final int BYTES_PER_KEY = 8;

  private final int shard;
  private final ShardEnvironment environment;
  private final Collection<LaneState> lanes;
  private final Map<SiteId, Long> owedSinceBeat = new LinkedHashMap<>();
  private final Set<SiteId> inherited = new HashSet<>();

  /**
   * Those of the inherited debts that the replay from the checkpoint pays, since it reaches as far
   * back and their sites have never been absent from it.
   */
  private final Set<SiteId> paidByFirstReplay = new HashSet<>();

  /** The sites for whose return all others are to replay, or are replaying. */
  private final Set<SiteId> returned = new LinkedHashSet<>();

  /** The sites that replay for no other reason. */
  private final Set<SiteId> bystanders = new HashSet<>();

  private Set<SiteId> absent = Set.of();
  private Set<SiteId> lacked = Set.of();
  private boolean hasAskedForReplay;
  private boolean owesReplay;

  /** Each absent site is owed a replay from this beat or an earlier one. */
  private long owedToAllBeat = OpenKey.NO_BEAT;

  ShardProgress(
      int shard, ShardEnvironment environment, Collection<LaneState> lanes, Checkpoint start) {
    this.shard = shard;
    this.environment = environment;
    this.lanes = lanes;
    start
        .laggards()
        .forEach(
            (name, beat) -> {
              SiteId site = environment.sites().named(name);
              if (site != null) {
                owedSinceBeat.put(site, beat);
                inherited.add(site);
                if (beat >= start.beat()) {
                  paidByFirstReplay.add(site);
                }
              }
            });
  }

  /** By site, the beat from which a replay is owed when it returns. */
  Map<String, Long> debts() {
    Map<String, Long> debts = new TreeMap<>();
    owedSinceBeat.forEach((site, since) -> debts.put(site.name(), since));
    return debts;
  }

  /** Takes on a debt of another owner, which no replay has paid. */
  void inherit(String name, long sinceBeat) {
    SiteId site = environment.sites().named(name);
    if (site != null) {
      owedSinceBeat.merge(site, sinceBeat, Math::min);
      inherited.add(site);
      paidByFirstReplay.remove(site);
    }
  }

  /** Asks for the replays that are due, and returns whether an absent site is heard again. */
  boolean update(ShardBatch.Sites sites) {
    Set<SiteId> before = absent;
    hasAskedForReplay = false;
    owesReplay = false;
    absent = unheardIf(sites, it -> Shards.contains(it.loading(), shard));
    lacked = unheardIf(sites, it -> it.unfed() || Shards.contains(it.loading(), shard));
    absent.forEach(paidByFirstReplay::remove);
    boolean isSame = absent.equals(before);
    if (!isSame && !before.containsAll(absent)) {
      owedToAllBeat = OpenKey.NO_BEAT;
      lanes.forEach(lane -> onOpened(lane.open().sinceBeat()));
      lanes.forEach(lane -> onOpened(lane.parked().sinceBeat()));
      lanes.forEach(lane -> onOpened(lane.coverage().deferred().sinceBeat()));
    }
    owedSinceBeat.entrySet().removeIf(owed -> pay(owed.getKey(), owed.getValue(), sites));
    return !isSame && !absent.containsAll(before);
  }

  private static Set<SiteId> unheardIf(ShardBatch.Sites sites, Predicate<SitePosition> test) {
    return new SiteSet(
        sites.unheard().stream()
            .filter(site -> test.test(sites.positions().get(site.seat())))
            .toList());
  }

  /** Returns whether the site is owed nothing more. */
  private boolean pay(SiteId site, long sinceBeat, ShardBatch.Sites sites) {
    SitePosition position = sites.positions().get(site.seat());
    boolean isScanning = Shards.contains(sites.loading() | sites.replaying(), shard);
    if (!position.heard() || Shards.contains(position.recovering(), shard)) {
      return false;
    } else if (paidByFirstReplay.contains(site)) {
      return !isScanning && paidByFirstReplay.remove(site) && inherited.remove(site);
    } else if (inherited.remove(site)) {
      returned.add(site);
      askForReplay(sinceBeat, site);
      owesReplay = true;
      return false;
    } else if (!returned.contains(site) && leaveToSnapshot(sinceBeat)) {
      return true;
    }
    returned.add(site);
    if (isScanning) {
      owesReplay = true;
      return false;
    }
    askForReplay(sinceBeat, null);
    environment.sites().all().stream()
        .filter(other -> sites.positions().get(other.seat()).heard())
        .forEach(bystanders::add);
    return true;
  }

  void askForReplay(long sinceBeat, @Nullable SiteId site) {
    environment.output().accept(new ShardOutput.Replay(shard, sinceBeat, site));
    hasAskedForReplay = true;
  }

  /** Whether all sites have yet to be asked to replay for one that is heard again. */
  boolean owesReplay() {
    return owesReplay;
  }

  boolean hasBystanders() {
    return !bystanders.isEmpty();
  }

  /**
   * The sites for whose sake alone this one replays. There are none if it has reasons of its own.
   */
  Set<SiteId> causesOfReplayBy(SiteId site) {
    return bystanders.contains(site) && !returned.contains(site)
        ? new LinkedHashSet<>(returned)
        : Set.of();
  }

  /** No replay is under way. */
  void forgetCauses() {
    returned.retainAll(owedSinceBeat.keySet());
    bystanders.clear();
  }

  private boolean leaveToSnapshot(long sinceBeat) {
    return lanes.stream()
        .allMatch(
            lane ->
                lane.coverage().deferred().standInForReplay(sinceBeat, lane.context().horizonMs()));
  }

  /** Whether the last {@link #update} did. */
  boolean hasAskedForReplay() {
    return hasAskedForReplay;
  }

  boolean hasAbsentSite() {
    return !absent.isEmpty();
  }

  Set<SiteId> absent() {
    return absent;
  }

  /** Those, and the unfed sites. The log may have events of them that this shard has not. */
  Set<SiteId> lacked() {
    return lacked;
  }

  /** Notes that windows are to be evaluated which a replay from this beat would reopen. */
  void onOpened(long sinceBeat) {
    if (sinceBeat < owedToAllBeat) {
      owedToAllBeat = sinceBeat;
      absent.forEach(site -> owedSinceBeat.merge(site, sinceBeat, Math::min));
    }
  }

  Checkpoint checkpoint(Checkpoint received, long rescanSinceBeat) {
    return checkpoint(received, rescanSinceBeat, Set.of());
  }

  /**
   * The shard's checkpoint.
   *
   * @param received what would hold if all that the shard has been given were decided
   * @param rescanSinceBeat the beat that calls for a rescan or for marks, if those are unfinished
   * @param unlisted the keys with pending windows that the log lacks. They count as in progress.
   */
  Checkpoint checkpoint(Checkpoint received, long rescanSinceBeat, Set<String> unlisted) {
    long beat =
        lanes.stream()
            .mapToLong(
                lane ->
                    Math.min(
                        Math.min(lane.parked().sinceBeat(), lane.due().spilledSinceBeat()),
                        lane.coverage().deferred().sinceBeat()))
            .reduce(Math.min(received.beat(), rescanSinceBeat), Math::min);
    Map<String, Long> laggards = new TreeMap<>(received.laggards());
    owedSinceBeat.forEach((site, since) -> laggards.merge(site.name(), since, Math::min));
    List<Checkpoint.OpenKey> inProgress = new ArrayList<>();
    for (LaneState lane : lanes) {
      inProgress.addAll(entriesOf(lane, lane.open().inProgress.upTo(beat - 1)));
      lane.due().missedBy(beat, LISTED_BYTES / BYTES_PER_KEY + 1).forEach(inProgress::add);
      inProgress.addAll(
          entriesOf(
              lane,
              unlisted.stream()
                  .map(lane::openKey)
                  .filter(key -> key != null && key.isOnlyPending())
                  .sorted(
                      Comparator.<OpenKey>comparingLong(key -> key.sinceBeat)
                          .thenComparing(key -> key.state.key))));
    }
    inProgress.sort(Comparator.comparingLong(Checkpoint.OpenKey::sinceBeat));

    Listing listing = new Listing(beat, environment.limits().bytes(LISTED_BYTES));
    long heldBackBeat = listing.add(inProgress);
    for (LaneState lane : lanes) {
      // Holding the beat back for as long as a site is away would make every takeover replay that
      // long. Its return brings a replay of the keys that only wait for it.
      Stream<OpenKey> pending =
          lane.open().onlyPending.upTo(beat - 1).filter(key -> !unlisted.contains(key.state.key));
      long leftOutBeat = listing.add(entriesOf(lane, pending));
      if (leftOutBeat < beat) {
        lane.context()
            .unheard()
            .forEach(site -> laggards.merge(site.name(), leftOutBeat, Math::min));
      }
    }
    for (LaneState lane : lanes) {
      listing.add(lane.due().following(beat, LISTED_BYTES / BYTES_PER_KEY).toList());
    }
    return new Checkpoint(
        Shards.only(shard), heldBackBeat, laggards, listing.keys, received.seats());
  }

  /** Of the first keys, which are more than a checkpoint can list if there are that many. */
  private static List<Checkpoint.OpenKey> entriesOf(LaneState lane, Stream<OpenKey> keys) {
    return keys.filter(key -> key.openFromMs() < Time.MAX_TIME)
        .limit(LISTED_BYTES / BYTES_PER_KEY + 1)
        .map(
            key ->
                new Checkpoint.OpenKey(
                    lane.id(), key.state.key, Time.floor(key.openFromMs()), key.sinceBeat))
        .toList();
  }

  /** The keys of a checkpoint that a replay from its beat would miss. */
  private static final class Listing {
    final List<Checkpoint.OpenKey> keys = new ArrayList<>();
    final long beat;
    int bytesLeft;

    Listing(long beat, int bytes) {
      this.beat = beat;
      this.bytesLeft = bytes;
    }

    /** Adds the oldest that fit. A replay from the beat that it returns would reopen the others. */
    long add(List<Checkpoint.OpenKey> oldestFirst) {
      for (Checkpoint.OpenKey key : oldestFirst) {
        if (key.sinceBeat() >= beat) {
          break;
        }
        bytesLeft -= BYTES_PER_KEY + key.key().length();
        if (bytesLeft < 0) {
          return key.sinceBeat();
        }
        keys.add(key);
      }
      return beat;
    }
  }
}
