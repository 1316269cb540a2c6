package dev.insitu.lab.simulator;

import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.WorkBudget;
import dev.insitu.server.runtime.NodeRuntime;
import dev.insitu.server.site.LateMoves;
import dev.insitu.site.Site;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.HeapPages;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/** A simulated member of a site. */
public final class SiteMachine extends Machine {
  private static final long RETRY_MS = 20;

  /** A leader counts the silence after a probe only while it is polled often. */
  private static final long PROBING_MS = 1_000;

  public final HeapStore archives = new HeapStore();
  private Site site;
  private long probingUntilMs = Long.MIN_VALUE;
  private boolean retrying;
  private boolean isAudited;
  private long chargedUnits;
  private long behindMs;
  private boolean hasRoomForRules = true;
  private OptionalDouble mostRulePace = OptionalDouble.empty();

  SiteMachine(String name, String location, World world, ModelLog log) {
    super(name, location, world, world.topology, log);
    this.site = newSite();
  }

  public Site site() {
    return site;
  }

  /** It holds through restarts. */
  public void setMostRulePace(double statementsPerSecond) {
    mostRulePace = OptionalDouble.of(statementsPerSecond);
    site.admission().setMostRulePace(statementsPerSecond);
  }

  /** It holds through restarts. */
  void setRoomForRules(boolean room) {
    hasRoomForRules = room;
    site.admission().setRoomForRules(room);
  }

  /** Makes its reports up to so late whenever it leads: see {@link LateMoves}. */
  public void setBehindMs(long ms) {
    behindMs = ms;
  }

  public boolean isReady() {
    return isRunning() && clock().isSet() && log.isCaughtUp(this) && site.isReady();
  }

  /** Saves an encoded batch. If this fails, the batch may have been saved all the same. */
  public CompletableFuture<Receipt> save(byte[] batch) {
    return log.append(this, site.entryFor(List.of(batch), savingMs()))
        .thenCompose(
            result -> {
              Receipt receipt = BatchCodec.receipts(result).get(0);
              if (!(receipt instanceof Receipt.TryAgain)) {
                return CompletableFuture.completedFuture(receipt);
              }
              CompletableFuture<Void> pause = new CompletableFuture<>();
              after(2, () -> pause.complete(null));
              return pause.thenCompose(unused -> save(batch));
            });
  }

  public void onLeadership(boolean leading) {
    site.onLeadership(leading);
    poll();
  }

  @Override
  void boot() {
    site = newSite();
    mostRulePace.ifPresent(this::setMostRulePace);
    setRoomForRules(hasRoomForRules);
    site.useTestLimits(world.workLimits, world.breaches);
    isAudited = world.breaches != null;
    retrying = false;
    watch();
    Processor processor = processor();
    if (processor == null) {
      beat();
    } else {
      pollOften(processor);
    }
  }

  /** A real node looks all the time. This one does so only when there may be a reason. */
  private void watch() {
    site.tellIfOverdue(savingMs(), this);
    long restMs = Timeouts.OVERDUE_MS - 2 * Timeouts.OVERDUE_CHECK_MS;
    after(site.isOverdue(savingMs() + restMs) ? Timeouts.OVERDUE_CHECK_MS : restMs, this::watch);
  }

  private void pollOften(Processor processor) {
    processor.poll(this::poll);
    after(NodeRuntime.POLL_MS, () -> pollOften(processor));
  }

  @Override
  void reconfigure() {
    site.reconfigure(topology);
  }

  @Override
  public void handle(String from, Message message) {
    if (message instanceof Message.ProbeAck && processor() == null && log.leader() == this) {
      probingUntilMs = monotonicMs() + PROBING_MS;
    }
    poll();
    // If only the first member follows the log here, the others would know what it knows.
    Site first = Objects.requireNonNull(world.sites.get(location)).get(0).site;
    if (message instanceof Message.IncarnationRequest && !world.replays.test(location)) {
      first.incarnation().ifPresent(known -> send(from, known));
      return;
    } else if (message instanceof Message.ClosedBeatRequest && !world.replays.test(location)) {
      first.closedBeat().ifPresent(beat -> send(from, new Message.ClosedBeat(beat)));
      return;
    }
    site.receive(from, message);
    site.takeSuccessor().ifPresent(successor -> log.handOver(this, world.machine(successor)));
  }

  @Override
  byte[] apply(long index, byte[] entry) {
    if (entry.length == 0) {
      site.onEntriesLost();
      return entry;
    }
    ObjLongConsumer<String> onReported = log.leader() == this ? world.onReported : null;
    long beforeBeat = onReported == null ? 0 : reportedBeat();
    byte[] result = site.apply(index, entry);
    if (onReported != null && reportedBeat() > beforeBeat && reportedBeat() < Long.MAX_VALUE) {
      onReported.accept(location, topology.timeOf(beforeBeat + 1));
    }
    if (site.nextSeq() > world.mostAuditedEvents && isAudited) {
      isAudited = false;
      site.useTestLimits(world.workLimits, null);
    }
    return result;
  }

  private long reportedBeat() {
    return site.inspect(state -> Optional.of(state.reportedBeat())).orElse(Long.MAX_VALUE);
  }

  @Override
  public boolean isCongested(String node) {
    boolean congested = super.isCongested(node);
    if (congested) {
      pollSoon();
    }
    return congested;
  }

  private void beat() {
    poll();
    after(
        world.topology.beatMs() - Math.floorMod(nowMs() - 1, world.topology.beatMs()), this::beat);
  }

  private void poll() {
    if (monotonicMs() < probingUntilMs) {
      pollSoon();
    }
    if (clock().isSet() && log.isCaughtUp(this)) {
      for (boolean behind = true; behind; ) {
        behind = site.catchUp();
      }
      if (world.exactClockOffsetMs.isPresent()
          || (world.wallClocksAreRight && !clock().canBeginLog())) {
        site.poll(savingMs());
      } else {
        site.poll(clock(), countedMs());
      }
    }
  }

  /** A real node polls every few milliseconds. This one does so only when there may be a reason. */
  private void pollSoon() {
    if (!retrying) {
      retrying = true;
      after(
          RETRY_MS,
          () -> {
            retrying = false;
            poll();
          });
    }
  }

  private Site newSite() {
    chargedUnits = 0;
    Site fresh =
        new Site(name, topology, world.floodLimits, new HeapPages(), this, this::proposeAfterWork);
    archives.clear();
    fresh.keepArchivesIn(archives);
    fresh.keepIdsOn(new HeapPages(), world.idLimits);
    fresh.limitIndexes(world.indexBytes);
    return fresh;
  }

  private CompletableFuture<byte[]> proposeAfterWork(byte[] entry) {
    long units = site.admission().catchUpUnits() - chargedUnits;
    chargedUnits += units;
    long busyMs =
        units * world.catchUpSlowdown / WorkBudget.UNITS_PER_MILLISECOND
            + LateMoves.waitMs(behindMs);
    if (busyMs == 0) {
      return propose(entry);
    }
    CompletableFuture<Void> worked = new CompletableFuture<>();
    after(busyMs, () -> worked.complete(null));
    return worked.thenCompose(unused -> propose(entry));
  }

  private CompletableFuture<byte[]> propose(byte[] entry) {
    return log.appendAsLeader(this, world.siteMoves.apply(entry))
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                pollSoon();
              }
            });
  }
}
