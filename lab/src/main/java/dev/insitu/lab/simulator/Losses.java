package dev.insitu.lab.simulator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import dev.insitu.lab.history.Loss;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator who, amid the other faults of an {@link Ordeal}, removes a site, lets a site go on
 * from older disks, or does so with the coordinators. Each happens in one run of three.
 */
final class Losses {
  private static final long COPY_EVERY_MS = 1_000;

  /** Of a log that had so many entries, and would have given this number or offset next. */
  private record Copy(int length, long next, long atMs) {}

  private final World world;
  private final SplittableRandom random;
  private final Nemesis nemesis;
  private final Senders senders;
  private final History history;
  private final LongSupplier clock;

  private final @Nullable LostLists lostLists;

  /**
   * Since the rules last changed, as the checker can't merge two histories of those. Without {@link
   * LostLists}, the same holds for the lists.
   */
  private final List<Copy> alertLogCopies = new ArrayList<>();

  private List<Object> copiedCatalog = List.of();

  /** The clock is the history's. */
  Losses(
      World world,
      SplittableRandom random,
      Nemesis nemesis,
      Senders senders,
      History history,
      LongSupplier clock,
      @Nullable LostLists lostLists) {
    this.lostLists = lostLists;
    this.world = world;
    this.random = random;
    this.nemesis = nemesis;
    this.senders = senders;
    this.history = history;
    this.clock = clock;
  }

  /** Call it before the nemesis starts. */
  void plan(long spanMs) {
    List<String> sites = List.copyOf(world.sites.keySet());
    if (random.nextInt(3) == 0) {
      nemesis.plan(
          Nemesis.COORDINATORS,
          drawMs(spanMs),
          random.nextLong(500, 3_000),
          lastsMs -> remove(sites.get(sites.size() - 1), lastsMs));
    }
    // Later, a site's log is trimmed, and so no length names a copy.
    if (random.nextInt(3) == 0) {
      planLossAt(
          sites.get(random.nextInt(sites.size() - 1)), drawMs(Math.min(spanMs, Time.AWAY_MS)));
    }
    if (lostLists != null) {
      lostLists.start();
    }
    if (random.nextInt(3) == 0 || lostLists != null) {
      world.timeline.every(COPY_EVERY_MS, this::copyAlertLog);
      nemesis.plan(
          Nemesis.COORDINATORS, drawMs(spanMs), random.nextLong(500, 8_000), this::restoreAlertLog);
    }
  }

  private long drawMs(long spanMs) {
    return random.nextLong(spanMs / 6, spanMs / 2);
  }

  /** As the guide says: all coordinators get the new file, and one is restarted. */
  private void remove(String site, long lastsMs) {

    Topology all = world.topology;
    List<Topology.Group> others =
        all.sites().stream().filter(it -> !it.name().equals(site)).toList();
    Topology rest = all.with(new SiteList(others, all.roster().seats()));
    world.coordinators.forEach(machine -> machine.topology = rest);
    world.removedSites.add(site);
    history.lost(Loss.byRemoval(site, clock.getAsLong()));
    Machine restarted = world.coordinators.get(random.nextInt(world.coordinators.size()));
    nemesis.crash(
        nemesis.note(
            Fault.Kind.COORDINATOR, "", "remove " + site + " at " + restarted.name, lastsMs),
        restarted);
  }

  private void planLossAt(String site, long atMs) {
    List<SiteMachine> members = Objects.requireNonNull(world.sites.get(site));
    ModelLog log = members.get(0).log;
    List<Copy> copies = new ArrayList<>();
    world.timeline.every(
        COPY_EVERY_MS,
        () -> {
          if (log.leader() instanceof SiteMachine leader) {
            copies.add(new Copy(log.length(), leader.site().nextSeq(), clock.getAsLong()));
          }
        });
    nemesis.plan(
        site,
        atMs,
        random.nextLong(500, 8_000),
        lastsMs -> {
          // The checker must know of every event, and no repeat could tell of one that is lost.
          if (log.leader() instanceof SiteMachine leader && !senders.awaitAnswerOf(site)) {
            Copy copy = pickRecent(copies);
            Loss loss = new Loss(site, copy.next(), leader.site().nextSeq(), clock.getAsLong());
            history.lost(loss);
            nemesis.note(Fault.Kind.SITE_DOWN, site, "accept " + loss, lastsMs);
            members.forEach(member -> nemesis.crash(lastsMs, member));
            log.forceRestore(copy.length());
          }
        });
  }

  private void copyAlertLog() {
    if (world.alertLog.leader() instanceof CoordinatorMachine leader) {
      AlertLogStateMachine state = leader.coordinator().alertLog();
      List<Object> catalog =
          List.of(
              state.catalog(), lostLists == null ? List.copyOf(state.lists().heads()) : List.of());
      if (!catalog.equals(copiedCatalog)) {
        copiedCatalog = catalog;
        alertLogCopies.clear();
      }
      alertLogCopies.add(
          new Copy(world.alertLog.length(), state.records().nextOffset(), clock.getAsLong()));
    }
  }

  private void restoreAlertLog(long lastsMs) {
    if (world.alertLog.leader() == null) {
      return;
    }
    copyAlertLog();
    Copy copy = pickRecent(alertLogCopies);
    long nowMs = clock.getAsLong();
    history.logRestored(copy.next(), nowMs);
    // The alerts that are lost must be raised again, as if the outage had begun with the copy.
    history.fault(new Fault(Fault.Kind.COORDINATORS_DOWN, "", copy.atMs(), nowMs + lastsMs));
    nemesis.note(Fault.Kind.COORDINATORS_DOWN, "", "restore " + copy, lastsMs);
    world.coordinators.forEach(machine -> nemesis.crash(lastsMs, machine));
    world.alertLog.restore(copy.length());
    Command restored = new Command.Restored(copy.length() - 1, 1, nowMs + lastsMs);
    world.alertLog.beginWith(CommandCodec.encode(List.of(restored)));
  }

  private Copy pickRecent(List<Copy> copies) {
    return copies.get(copies.size() - 1 - random.nextInt(Math.min(copies.size(), 30)));
  }
}
