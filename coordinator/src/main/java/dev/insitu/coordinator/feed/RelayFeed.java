package dev.insitu.coordinator.feed;

import dev.insitu.alertlog.sent.SentLog;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Statement;
import dev.insitu.protocol.proto.FeedRewind;
import dev.insitu.protocol.proto.MessageBody;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Each active gateway relays what it has read to the standby team's gateways, once a beat, and as
 * fast as their links take it. It keeps the last half minute, to fill holes from. So do the
 * standby's gateways, since a member of the team that they replace may have read less than they
 * were fed.
 *
 * <p>The pushed events reach the standby in the log's blocks anyway. So reports with many of them
 * go as soon as those are committed, and only name them ({@link PushNames}). None waits past the
 * next beat's relay.
 */
public final class RelayFeed implements StandbyFeed {
  /** A message has about so many statements, and no site adds more before the others have. */
  private static final int STATEMENTS_PER_MESSAGE = 512;

  /**
   * So many go whenever a link has room. It seems full until they are coded, so with fewer a cold
   * start's claims would outrun the polls.
   */
  private static final int STATEMENTS_PER_BURST = 16 * STATEMENTS_PER_MESSAGE;

  private static final int MANY_PUSHES = 16;

  /** Between the relays of a beat. The log takes a storm's events in many small blocks. */
  private static final long PAUSE_MS = 50;

  /** What was asked for has begun to come by then, unless the question was lost. */
  private static final long ASK_AGAIN_MS = Timeouts.ALERT_DEADLINE_MS / 2;

  private SiteIds sites;
  private final int beatMs;
  private final Network network;
  private final Supplier<FeatureLevel> level;
  private final long mostBytes;
  private final ToLongFunction<List<Statement>> heapBytes;
  private IntFunction<@Nullable Lane> lanes;
  private Outlet outlet;
  private final Map<SiteId, Integer> positions = new HashMap<>();
  private final Map<SiteId, RelayBuffer> buffers =
      new TreeMap<>(Comparator.comparingInt(SiteId::seat));
  private final Map<SiteId, Long> wanted = new LinkedHashMap<>();
  private final Map<SiteId, Long> askedMs = new HashMap<>();

  private final RecentBlocks blocks;
  private final FedReader reader;

  /** With fewer pushes, another message would cost about what their names save. */
  private int manyPushes = MANY_PUSHES;

  /** By gateway, the seat with which its next burst begins. */
  private final Map<String, Integer> firstSeats = new HashMap<>();

  /** At least what the buffers have yet to relay. What they have relayed is packed anyway. */
  private long unsentBytes;

  private boolean standsBy;
  private long beat;
  private boolean isDue;

  /** What was read up to then waits for the log no longer. */
  private long overdueMs = Time.MIN_TIME;

  private long beatBegunMs = Time.MIN_TIME;

  /** Whether something that was read before the end of the beat waits for the log. */
  private boolean isWaiting;

  // When it last relayed, and how many events the log had taken by then.
  private long relayedMs;
  private long relayedEvents;

  /**
   * @param mostBytes the heap that the kept reports of all sites may take, and the last blocks too
   * @param heapBytes tells what some statements take of that
   * @param lanes gives null for one that this coordinator has not compiled
   */
  public RelayFeed(
      SiteIds sites,
      int beatMs,
      Network network,
      SentLog log,
      Supplier<FeatureLevel> level,
      long mostBytes,
      ToLongFunction<List<Statement>> heapBytes,
      IntFunction<@Nullable Lane> lanes,
      Outlet outlet) {

    this.beatMs = beatMs;
    this.network = network;
    this.mostBytes = mostBytes;
    this.heapBytes = heapBytes;
    blocks = new RecentBlocks(mostBytes);
    log.setFollower(blocks);
    this.level = level;
    reader = new FedReader(log, blocks, beatMs, level);
    relist(sites, lanes, outlet);
  }

  @Override
  public void relist(SiteIds later, IntFunction<@Nullable Lane> laterLanes, Outlet laterOutlet) {
    lanes = laterLanes;
    sites = later;
    outlet = laterOutlet;
    positions.clear();
    later.all().forEach(site -> positions.put(site, positions.size()));
  }

  @Override
  public void setLimits(PieceLimits limits) {
    manyPushes = limits.equals(PieceLimits.USUAL) ? MANY_PUSHES : 1;
  }

  @Override
  public void publish(SiteId site, Message.Stretch stretch, long nowMs) {
    if (mostBytes > 0) {
      KeptStretch kept = keep(stretch, nowMs);
      // Packing takes a tenth of the time that the link will, so a backlog hardly adds work.
      kept = unsentBytes + kept.bytes() > mostBytes / 4 ? kept.packed() : kept;
      unsentBytes += kept.bytes();
      bufferOf(site).add(kept);
      // The standby waits for a page before it asks for the next.
      isDue |= stretch instanceof Message.Restatements it && it.page().last();
    }
  }

  private KeptStretch keep(Message.Stretch stretch, long nowMs) {
    return KeptStretch.of(
        stretch, heapBytes.applyAsLong(stretch.statements()), blocks.position(), nowMs);
  }

  private RelayBuffer bufferOf(SiteId site) {
    return buffers.computeIfAbsent(site, unused -> new RelayBuffer());
  }

  private void read(long nowMs) {
    blocks.poll(nowMs);
    reader.poll(
        sites,
        lanes,
        (site, stretch) -> {
          if (standsBy) {
            bufferOf(site).addFed(keep(stretch, nowMs));
          }
          outlet.take(site, stretch);
        },
        nowMs);
  }

  @Override
  public void rewind(SiteId site, long next, long nowMs) {
    Long lastMs = askedMs.get(site);
    if (lastMs == null || Math.abs(nowMs - lastMs) >= ASK_AGAIN_MS) {
      askedMs.put(site, nowMs);
      wanted.put(site, next);
    }
  }

  @Override
  public boolean receive(Message message, long nowMs) {
    if (message instanceof Message.Fed fed) {
      reader.add(fed, nowMs);
      read(nowMs);
      return true;
    } else if (message instanceof Message.Envelope envelope && envelope.body().hasFeedRewind()) {
      Map<Integer, Long> nextBySeat = envelope.body().getFeedRewind().getNextBySeatMap();
      buffers.forEach(
          (site, buffer) -> {
            Long next = nextBySeat.get(site.seat());
            if (next != null) {
              buffer.rewind(next, nowMs);
            }
          });
      isDue = true;
      return true;
    }
    return false;
  }

  @Override
  public void poll(ClusterView view, boolean isBusy, long nowMs) {
    standsBy = view.isStandby();
    read(nowMs);
    askForRewinds(view);
    if (!view.work().active()) {
      buffers.clear();
    }
    // A beat's reports and their answers are in when two thirds of it are over.
    long nowBeat = Math.floorDiv(nowMs + beatMs / 3, beatMs);
    boolean isNewBeat = nowBeat != beat;
    beat = nowBeat;
    if (isNewBeat) {
      overdueMs = isWorthWaiting() ? beatBegunMs : nowMs;
      beatBegunMs = nowMs;
    }
    if (isDue || isNewBeat || isWorthRelaying(nowMs)) {
      relay(view, isBusy ? view.unheard() : Set.of(), nowMs);
    }
    if (isNewBeat) {
      trim(nowMs);
    }
  }

  /** It is not if names would save little, or if what waits may soon have no room. */
  private boolean isWorthWaiting() {
    long pushes = 0;
    long bytes = 0;
    for (RelayBuffer buffer : buffers.values()) {
      for (KeptStretch kept : buffer.unsent()) {
        bytes += kept.bytes();
        pushes += pushes < manyPushes ? PushNames.countPushes(kept.stretch()) : 0;
      }
    }
    return pushes >= manyPushes && bytes <= mostBytes / 2;
  }

  private boolean isWorthRelaying(long nowMs) {
    long logged = blocks.events() - relayedEvents;
    return logged >= (isWaiting ? 1 : STATEMENTS_PER_MESSAGE / 2)
        && Math.abs(nowMs - relayedMs) >= PAUSE_MS;
  }

  private void askForRewinds(ClusterView view) {
    if (!wanted.isEmpty() && view.assignment().isServing()) {
      Map<String, FeedRewind.Builder> byGateway = new TreeMap<>();
      wanted.forEach(
          (site, next) ->
              byGateway
                  .computeIfAbsent(
                      view.assignment().gatewayOf(positionOf(site)), it -> FeedRewind.newBuilder())
                  .putNextBySeat(site.seat(), next));
      byGateway.forEach(
          (gateway, rewind) ->
              network.send(
                  gateway,
                  new Message.Envelope(MessageBody.newBuilder().setFeedRewind(rewind).build())));
    }
    wanted.clear();
  }

  private int positionOf(SiteId site) {
    return positions.getOrDefault(site, 0);
  }

  private void relay(ClusterView view, Set<String> postponed, long nowMs) {
    isDue = false;
    isWaiting = false;
    relayedMs = nowMs;
    relayedEvents = blocks.events();
    Map<String, List<Map.Entry<SiteId, RelayBuffer>>> byGateway = new TreeMap<>();
    buffers.forEach(
        (site, buffer) -> {
          String gateway = view.standby().gatewayOf(positionOf(site));
          if (gateway.isEmpty() || standsBy) {
            buffer.skipUnsent();
          } else if (buffer.hasUnsent() && !postponed.contains(site.name())) {
            byGateway
                .computeIfAbsent(gateway, it -> new ArrayList<>())
                .add(Map.entry(site, buffer));
          }
        });
    byGateway.forEach((gateway, ofGateway) -> relayTo(gateway, ofGateway, nowMs));
  }

  /** Each site has one turn, unless the burst is full before. */
  private void relayTo(String gateway, List<Map.Entry<SiteId, RelayBuffer>> ofGateway, long nowMs) {
    if (network.isCongested(gateway)) {
      isDue = true;
      return;
    }
    long after =
        ofGateway.stream()
            .mapToLong(site -> site.getValue().unsent().iterator().next().position())
            .reduce(blocks.position(), Math::min);
    Parcel parcel =
        new Parcel(gateway, new PushNames(blocks, after, blocks.position(), beatMs, lanes, level));
    int firstSeat = Objects.requireNonNullElse(firstSeats.remove(gateway), 0);
    Collections.rotate(
        ofGateway,
        (int) -ofGateway.stream().filter(site -> site.getKey().seat() < firstSeat).count());
    for (Map.Entry<SiteId, RelayBuffer> site : ofGateway) {
      if (parcel.sentSize >= STATEMENTS_PER_BURST) {
        firstSeats.put(gateway, site.getKey().seat());
        isDue = true;
        break;
      }
      while (parcel.size < STATEMENTS_PER_MESSAGE
          && parcel.takeNext(site.getKey(), site.getValue(), nowMs)) {
        isDue |= parcel.size >= STATEMENTS_PER_MESSAGE && site.getValue().hasUnsent();
      }
      if (parcel.size >= STATEMENTS_PER_MESSAGE) {
        parcel.send();
      }
    }
    parcel.send();
  }

  /** The next message for one gateway. */
  private final class Parcel {
    private final String gateway;
    private final PushNames names;
    private final List<Message.Fed.Item> items = new ArrayList<>();
    private int checksum;
    int size;
    int sentSize;

    Parcel(String gateway, PushNames names) {
      this.gateway = gateway;
      this.names = names;
    }

    /** Returns false if the site has no more, or its next reports wait for the log. */
    boolean takeNext(SiteId site, RelayBuffer buffer, long nowMs) {
      KeptStretch next = buffer.peek();
      if (next == null) {
        return false;
      }
      if (next.stretch() instanceof Message.Reports reports
          && buffer.mayName(nowMs)
          && PushNames.countPushes(reports) > 0) {
        boolean mayWait = next.readMs() > overdueMs && next.readMs() <= nowMs;
        PushNames.Named named = names.name(site, reports, mayWait);
        if (named == null) {
          isWaiting |= next.readMs() <= beatBegunMs;
          return false;
        }
        Message.Reports taken = (Message.Reports) buffer.takeUnsent();
        items.add(
            new Message.Fed.Item(
                site.seat(), taken.share(taken.shards(), named.rest()), named.names()));
        checksum += named.checksum();
      } else {
        items.add(new Message.Fed.Item(site.seat(), buffer.takeUnsent()));
      }
      size += 1 + next.stretch().statements().size();
      return true;
    }

    void send() {
      if (size > 0) {
        network.send(
            gateway, new Message.Fed(names.after, names.until, checksum, List.copyOf(items)));
        items.clear();
        checksum = 0;
        sentSize += size;
        size = 0;
      }
    }
  }

  /** A site that floods loses its own history, and no other's. */
  private void trim(long nowMs) {
    long allowedBytes = mostBytes;
    long keptBytes;
    do {
      for (RelayBuffer buffer : buffers.values()) {
        buffer.trim(nowMs - KEPT_MS, allowedBytes);
      }
      allowedBytes = allowedBytes * 3 / 4;
      keptBytes = buffers.values().stream().mapToLong(RelayBuffer::bytes).sum();
    } while (keptBytes > mostBytes);
    unsentBytes = buffers.values().stream().mapToLong(RelayBuffer::unsentBytes).sum();
  }
}
