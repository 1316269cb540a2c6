package dev.insitu.coordinator.dispatch;

import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An owner's place in every site's reports. */
public final class SiteStreams {
  /** Fewer sites may well be stalled at the same time. */
  private static final int FEWEST_TO_SET_THE_PACE = 3;

  /** Whether the sites are asked to look up only the likeliest matches. */
  public boolean rationsLookups;

  private final List<SiteStream> all;
  private final @Nullable SiteStream[] bySeat;
  private final int[] positionsBySeat;

  private List<SiteId> unheardSites = List.of();
  private List<String> unheard = List.of();
  private long changedMs;

  /** It has all that have unfinished scans. It is null when one may have joined them. */
  private @Nullable List<SiteStream> scanning;

  public SiteStreams(SiteIds sites) {
    this(sites, List.of());
  }

  /** The places in the reports of some of the sites are given. */
  public SiteStreams(SiteIds sites, List<SiteStream> kept) {
    Map<SiteId, SiteStream> known =
        kept.stream().collect(Collectors.toMap(it -> it.site, it -> it));
    this.all =
        sites.all().stream()
            .map(site -> known.containsKey(site) ? known.get(site) : new SiteStream(site))
            .toList();
    this.bySeat = new SiteStream[sites.seats()];
    all.forEach(stream -> bySeat[stream.site.seat()] = stream);
    this.positionsBySeat = new int[sites.seats()];
    IntStream.range(0, all.size()).forEach(at -> positionsBySeat[all.get(at).site.seat()] = at);
    all.forEach(stream -> stream.onScanBegun = () -> scanning = null);
    listUnheard();
  }

  /** The sites that verdicts leave out. */
  public List<String> unheard() {
    return unheard;
  }

  /** The last beat that every heard site has closed, and no later than the given one. */
  public long watermark(long beat) {
    for (SiteStream stream : all) {
      beat = stream.heard ? Math.min(beat, stream.closedBeat) : beat;
    }
    return beat;
  }

  /** The same without the slow sites. */
  public long promptWatermark(long beat) {
    for (SiteStream stream : all) {
      beat = stream.heard && !stream.isSlow() ? Math.min(beat, stream.closedBeat) : beat;
    }
    return beat;
  }

  /** It changes when a site becomes slow or catches up. */
  List<SiteStream> slow() {
    List<SiteStream> slow = new ArrayList<>(0);
    for (SiteStream stream : all) {
      if (stream.isSlow()) {
        slow.add(stream);
      }
    }
    return slow;
  }

  /** The watermark of the keys that no preview mentions. */
  long previewedWatermark(long beat) {
    for (SiteStream stream : all) {
      if (stream.heard && stream.closedBeat < beat) {
        beat = Math.min(beat, stream.position().previewedBeat());
      }
    }
    return beat;
  }

  /** The shards for which some heard site has yet to restate all its keys. */
  public long loading() {
    return ofHeard(SiteStream::loading);
  }

  /** Those for which one has yet to restate its near keys. */
  public long lackingNearKeys() {
    return ofHeard(SiteStream::lackingNearKeys);
  }

  /** Those for which one has yet to finish its replay. */
  public long replaying() {
    return ofHeard(stream -> stream.replay.shards());
  }

  /** Those for which one has yet to finish any scan. */
  public long unfinished() {
    return ofHeard(SiteStream::unfinished);
  }

  /**
   * Those that have unfinished scans, in their order. Finding that there are none takes no walk.
   */
  public List<SiteStream> scanning() {
    List<SiteStream> some = scanning == null ? all : scanning;
    for (int i = 0; i < some.size(); i++) {
      if (!some.get(i).hasUnfinishedScans()) {
        some = some.stream().filter(SiteStream::hasUnfinishedScans).toList();
        break;
      }
    }
    scanning = some;
    return some;
  }

  private long ofHeard(ToLongFunction<SiteStream> shardsOf) {
    long shards = Shards.NONE;
    for (SiteStream stream : scanning()) {
      shards |= stream.heard ? shardsOf.applyAsLong(stream) : Shards.NONE;
    }
    return shards;
  }

  ShardBatch.Sites forShards() {
    return new ShardBatch.Sites(
        positions(), unheardSites, lackingNearKeys(), loading(), replaying(), rationsLookups);
  }

  /**
   * Whether the site is as far as all the heard ones that come by its gateway, however late that
   * is.
   */
  public boolean keepsPace(SiteStream stream, IntFunction<String> gatewayOf) {
    String gateway = gatewayOf.apply(positionOf(stream.site));
    int others = 0;
    for (int position = 0; position < all.size(); position++) {
      SiteStream other = all.get(position);
      if (other != stream && other.heard && gateway.equals(gatewayOf.apply(position))) {
        if (other.closedBeat > stream.closedBeat) {
          return false;
        }
        others++;
      }
    }
    return others >= FEWEST_TO_SET_THE_PACE;
  }

  public List<SiteStream> all() {
    return all;
  }

  public SiteStream of(SiteId site) {
    return atSeat(site.seat());
  }

  public SiteStream atSeat(int seat) {
    return Objects.requireNonNull(bySeat[seat]);
  }

  /** Its place among {@link #all}. */
  public int positionOf(SiteId site) {
    return positionsBySeat[site.seat()];
  }

  /** Indexed by seat. Nobody asks for the seat of a site that has left. */
  List<SitePosition> positions() {
    SitePosition[] positions = new SitePosition[bySeat.length];
    all.forEach(stream -> positions[stream.site.seat()] = stream.position());
    return Arrays.asList(positions);
  }

  public void setHeard(SiteStream stream, boolean heard, long nowMs) {
    stream.heard = heard;
    stream.changedMs = nowMs;
    stream.leftBeat = Long.MAX_VALUE;
    listUnheard();
  }

  /** When a site last became heard or unheard. */
  long changedMs() {
    return changedMs;
  }

  private void listUnheard() {
    changedMs = all.stream().mapToLong(site -> site.changedMs).reduce(Time.MIN_TIME, Math::max);
    unheardSites = all.stream().filter(one -> !one.heard).map(one -> one.site).toList();
    unheard = unheardSites.stream().map(SiteId::name).toList();
  }

  /** Something has come of every heard site at or after this instant. */
  public long earliestShareMs() {
    long earliestMs = Time.MAX_TIME;
    for (SiteStream stream : all()) {
      earliestMs = stream.heard ? Math.min(earliestMs, Math.max(0, stream.sharedMs)) : earliestMs;
    }
    return earliestMs;
  }
}
