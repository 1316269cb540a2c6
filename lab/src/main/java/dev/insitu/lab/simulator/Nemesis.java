package dev.insitu.lab.simulator;

import dev.insitu.lab.history.Fault;
import dev.insitu.lab.history.History;
import dev.insitu.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * Breaks a simulated cluster at random, and notes in the history what each fault may be forgiven.
 * Each site suffers one fault at a time, and so do the coordinators, all independently.
 */
final class Nemesis {
  /** Time for a returning machine to catch up, before its group is harmed again. */
  private static final long RECOVERY_MS = 4_000;

  private static final long MOST_SKEW_MS = 5_000;

  /** Stands for them where a site's name is expected. */
  static final String COORDINATORS = "";

  private record Planned(String group, long atMs, long lastsMs, LongConsumer harm) {}

  private final List<Planned> planned = new ArrayList<>();
  private final World world;
  private final SplittableRandom random;
  private final History history;
  private final LongSupplier clock;
  private final long untilMs;
  private final boolean apart;
  private final Consumer<String> diary;
  private final List<Long> endsMs = new ArrayList<>();
  private long settledMs;
  private boolean breaksLinks;
  private boolean repeatsTakeovers;
  private LongUnaryOperator atWork = atMs -> atMs;

  /**
   * All faults are over by {@code untilMs} of simulated time. The clock is the history's. Faults
   * that are kept apart still overlap, but none begins while the cluster is reacting to another.
   */
  Nemesis(
      World world,
      SplittableRandom random,
      History history,
      LongSupplier clock,
      long untilMs,
      boolean apart,
      Consumer<String> diary) {
    this.apart = apart;
    this.world = world;
    this.random = random;
    this.history = history;
    this.clock = clock;
    this.untilMs = untilMs;
    this.diary = diary;
  }

  static void skew(Machine machine, SplittableRandom random) {
    machine.skew(random.nextLong(-MOST_SKEW_MS, MOST_SKEW_MS));
  }

  /** Makes half of the faults cuts between two machines or two locations, one way or both. */
  void breakSingleLinks() {
    breaksLinks = true;
  }

  /** Gives the coordinators one long outage, and from then on one takeover after another. */
  void repeatTakeovers() {
    repeatsTakeovers = true;
  }

  /** Lets no fault begin while all machines stand still. */
  void avoid(Standstills standstills) {
    atWork = standstills::atWork;
  }

  /** Gives a site or the coordinators this fault in place of a random one, once they are well. */
  void plan(String group, long atMs, long lastsMs, LongConsumer harm) {
    planned.add(new Planned(group, atMs, lastsMs, harm));
    planned.sort(Comparator.comparingLong(Planned::atMs));
  }

  void cutOff(String site, long spanMs) {
    sever(0, note(Fault.Kind.SITE_CUT, site, "cut", spanMs), site, teams());
  }

  private List<String> teams() {
    return world.topology.teams().stream().map(Topology.Group::name).toList();
  }

  void start() {
    long calmMs = untilMs / random.nextInt(2, 12);
    world.sites.forEach(
        (site, members) ->
            repeat(
                site, calmMs * world.sites.size() / 2, spanMs -> harmSite(site, members, spanMs)));
    if (repeatsTakeovers) {
      world.timeline.after(random.nextLong(untilMs / 6, untilMs / 3), this::beginLongOutage);
    } else {
      repeat(COORDINATORS, calmMs, this::harmCoordinators);
    }
  }

  private void beginLongOutage() {
    strike(random.nextLong(30_000, 55_000), this::cutCoordinatorsPower, this::awaitTakeover);
  }

  private void awaitTakeover() {
    long startsInMs = RECOVERY_MS + random.nextLong(20_000);
    long lastsMs = random.nextLong(1_000, 3_000);
    if (world.timeline.nowMs() + startsInMs + lastsMs < untilMs) {
      world.timeline.after(
          startsInMs, () -> strike(lastsMs, this::killAnOwner, this::awaitTakeover));
    }
  }

  void killAnOwner(long spanMs) {
    List<CoordinatorMachine> active = activeCoordinators();
    Machine victim = pick(active.isEmpty() ? world.coordinators : active);
    crash(note(Fault.Kind.COORDINATOR, "", "kill " + victim.name, spanMs), victim);
  }

  private void cutCoordinatorsPower(long spanMs) {
    note(Fault.Kind.COORDINATORS_DOWN, "", "power loss", spanMs);
    world.coordinators.forEach(coordinator -> cutPower(spanMs, coordinator));
  }

  private List<CoordinatorMachine> activeCoordinators() {
    return world.coordinators.stream().filter(machine -> machine.coordinator().isActive()).toList();
  }

  private void repeat(String group, long calmMs, LongConsumer harm) {
    long nowMs = world.timeline.nowMs();
    long startsInMs = atWork.applyAsLong(nowMs + RECOVERY_MS + random.nextLong(calmMs)) - nowMs;
    long spanMs =
        switch (random.nextInt(6)) {
          case 0 -> random.nextLong(100, 1_500);
          case 1 -> random.nextLong(untilMs * 3 / 4);
          default -> random.nextLong(1_500, 12_000);
        };
    spanMs = Math.min(spanMs, untilMs - world.timeline.nowMs() - startsInMs);
    long lastsMs = spanMs;
    Runnable again = () -> repeat(group, calmMs, harm);
    for (Planned next : planned) {
      if (next.group().equals(group) && next.atMs() <= nowMs + startsInMs + lastsMs) {
        planned.remove(next);
        world.timeline.after(
            atWork.applyAsLong(Math.max(nowMs + RECOVERY_MS, next.atMs())) - nowMs,
            () -> strike(next.lastsMs(), next.harm(), again));
        return;
      }
    }
    if (lastsMs > 0) {
      world.timeline.after(startsInMs, () -> strike(lastsMs, harm, again));
    }
  }

  private void strike(long lastsMs, LongConsumer harm, Runnable afterwards) {
    long nowMs = world.timeline.nowMs();
    if (apart
        && (nowMs < settledMs
            || endsMs.stream().anyMatch(endMs -> Math.abs(endMs - nowMs) < RECOVERY_MS))) {
      if (nowMs + lastsMs + RECOVERY_MS < untilMs) {
        world.timeline.after(RECOVERY_MS / 4, () -> strike(lastsMs, harm, afterwards));
      }
      return;
    }
    settledMs = nowMs + RECOVERY_MS;
    endsMs.add(nowMs + lastsMs);
    harm.accept(lastsMs);
    world.timeline.after(lastsMs, afterwards);
  }

  private void harmSite(String site, List<SiteMachine> members, long spanMs) {
    Machine leader = members.get(0).log.leader();
    Machine victim = leader != null && random.nextInt(3) > 0 ? leader : pick(members);
    if (breaksLinks && random.nextBoolean()) {
      breakLinkOfSite(site, victim, members, spanMs);
      return;
    }
    List<String> teams = teams();
    switch (random.nextInt(8)) {
      case 0, 1 ->
          crash(note(Fault.Kind.SITE_MACHINE, site, "kill " + victim.name, spanMs), victim);
      case 2 -> pause(note(Fault.Kind.SITE_MACHINE, site, "pause " + victim.name, spanMs), victim);
      case 3 -> {
        note(Fault.Kind.SITE_DOWN, site, "power loss", spanMs);
        members.forEach(member -> cutPower(spanMs, member));
      }
      case 4 -> {
        boolean outward = random.nextBoolean();
        note(
            outward ? Fault.Kind.SITE_CUT : Fault.Kind.SITE_DOWN,
            site,
            outward ? "cut outward" : "cut inward",
            spanMs);
        teams.forEach(team -> cut(0, spanMs, outward ? site : team, outward ? team : site));
      }
      case 5 -> {
        note(Fault.Kind.SITE_DOWN, site, "flap", spanMs);
        settledMs += spanMs;
        for (long atMs = 0, lastsMs; atMs < spanMs; atMs += lastsMs + random.nextLong(50, 2_000)) {
          lastsMs = Math.min(spanMs - atMs, random.nextLong(50, 2_500));
          sever(atMs, lastsMs, site, teams);
        }
      }
      default -> cutOff(site, spanMs);
    }
  }

  private void harmCoordinators(long spanMs) {
    List<CoordinatorMachine> active = activeCoordinators();
    Machine leader = world.alertLog.leader();
    Machine victim =
        !active.isEmpty() && random.nextBoolean()
            ? pick(active)
            : leader != null && random.nextBoolean() ? leader : pick(world.coordinators);
    if (breaksLinks && random.nextBoolean()) {
      breakLinkOfCoordinator(victim, spanMs);
      return;
    }
    switch (random.nextInt(8)) {
      case 0, 1 -> crash(note(Fault.Kind.COORDINATOR, "", "kill " + victim.name, spanMs), victim);
      case 2, 3 -> pause(note(Fault.Kind.COORDINATOR, "", "pause " + victim.name, spanMs), victim);
      case 4 -> cutCoordinatorsPower(spanMs);
      case 5 ->
          sever(
              0,
              note(Fault.Kind.COORDINATOR, "", "cut " + victim.location, spanMs),
              victim.location,
              world.machines().stream()
                  .map(machine -> machine.location)
                  .distinct()
                  .filter(other -> !other.equals(victim.location))
                  .toList());
      default -> {
        String site = pick(List.copyOf(world.sites.keySet()));
        int ways = random.nextInt(1, 4);
        note(
            Fault.Kind.COORDINATOR,
            "",
            "cut %s from %s, ways %d".formatted(site, victim.location, ways),
            spanMs);
        if ((ways & 1) != 0) {
          cut(0, spanMs, site, victim.location);
        }
        if ((ways & 2) != 0) {
          cut(0, spanMs, victim.location, site);
        }
      }
    }
  }

  private void breakLinkOfSite(
      String site, Machine victim, List<SiteMachine> members, long spanMs) {
    List<String> others =
        switch (random.nextInt(4)) {
          case 0 -> List.of(pick(names(it -> members.contains(it) && it != victim)));
          case 1 -> List.of(pick(world.coordinators).name);
          default -> names(CoordinatorMachine.class::isInstance);
        };
    breakLinks(Fault.Kind.SITE_MACHINE, site, victim.name, others, spanMs);
  }

  private void breakLinkOfCoordinator(Machine victim, long spanMs) {
    List<String> peers = names(it -> it instanceof CoordinatorMachine && it != victim);
    List<String> teammates = names(it -> it.location.equals(victim.location) && it != victim);
    List<String> distant = names(it -> !it.location.equals(victim.location));
    int kind = random.nextInt(4);
    List<String> others =
        switch (kind) {
          case 0 ->
              List.of(
                  world.machine(pick(peers.stream().filter(distant::contains).toList())).location);
          case 1 -> distant;
          case 2 -> List.of(pick(teammates.isEmpty() ? peers : teammates));
          default -> List.of(pick(peers));
        };
    breakLinks(
        Fault.Kind.COORDINATOR, "", kind == 0 ? victim.location : victim.name, others, spanMs);
  }

  private void breakLinks(
      Fault.Kind kind, String site, String one, List<String> others, long spanMs) {
    int ways = random.nextInt(1, 4);
    note(kind, site, "cut %s from %s, ways %d".formatted(one, others, ways), spanMs);
    for (String other : others) {
      if ((ways & 1) != 0) {
        cut(0, spanMs, one, other);
      }
      if ((ways & 2) != 0) {
        cut(0, spanMs, other, one);
      }
    }
  }

  private List<String> names(Predicate<Machine> chosen) {
    return world.machines().stream().filter(chosen).map(machine -> machine.name).toList();
  }

  long note(Fault.Kind kind, String site, String what, long spanMs) {
    history.fault(new Fault(kind, site, clock.getAsLong(), clock.getAsLong() + spanMs));
    diary.accept("%s %s: %s for %d ms".formatted(kind, site, what, spanMs));
    return spanMs;
  }

  void crash(long spanMs, Machine machine) {
    machine.kill();
    skew(machine, random);
    world.timeline.after(spanMs, machine::start);
  }

  /** The worst for cluster time: the monotonic clock starts anew, and the wall clock is set too. */
  private void cutPower(long spanMs, Machine machine) {
    crash(spanMs, machine);
    machine.reboot();
  }

  void pause(long spanMs, Machine machine) {
    machine.pause();
    world.timeline.after(spanMs, machine::resume);
  }

  private void sever(long inMs, long spanMs, String location, List<String> others) {
    for (String other : others) {
      cut(inMs, spanMs, location, other);
      cut(inMs, spanMs, other, location);
    }
  }

  private void cut(long inMs, long spanMs, String from, String to) {
    world.timeline.after(
        inMs,
        () -> {
          world.fabric.cut(from, to);
          world.timeline.after(spanMs, () -> world.fabric.heal(from, to));
        });
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
