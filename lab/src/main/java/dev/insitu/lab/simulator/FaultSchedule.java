package dev.insitu.lab.simulator;

import dev.insitu.lab.history.Fault;
import dev.insitu.protocol.clock.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Inflicts planned faults on a partitioned world. They reach into several partitions at once, so
 * they have a timeline of their own, which runs only while all partitions stand still.
 */
final class FaultSchedule {
  private final World world;
  private final List<PlannedFault> planned;
  private final Timeline timeline = new Timeline(-World.WARM_UP_MS);
  private final List<PlannedFault> skipped = new ArrayList<>();
  private final Map<PlannedFault, Long> logLedMs = new HashMap<>();

  FaultSchedule(World world, List<PlannedFault> planned) {
    this.world = world;
    this.planned = planned;
    for (PlannedFault fault : planned) {
      if (!fault.site().isEmpty() && !world.sites.containsKey(fault.site())) {
        throw new IllegalArgumentException("there is no site " + fault.site());
      }
      timeline.at(fault.atMs(), () -> strike(fault));
    }
  }

  long nextMs() {
    return timeline.nextMs();
  }

  /** Does all that is due up to and at this instant. */
  void runThrough(long nowMs) {
    timeline.runUntil(nowMs + 1);
  }

  /** The faults that found no running machine in their role. */
  List<PlannedFault> skipped() {
    return skipped;
  }

  /** When the alert log had a leader again, after a fault of all coordinators. */
  long logLedMs(PlannedFault fault) {
    return logLedMs.getOrDefault(fault, Time.MAX_TIME);
  }

  /** The faults as the history checker knows them. */
  List<Fault> faults() {
    return planned.stream().filter(fault -> !skipped.contains(fault)).map(this::toFault).toList();
  }

  private Fault toFault(PlannedFault fault) {
    if (fault.stopsAllCoordinators()) {
      return new Fault(Fault.Kind.COORDINATORS_DOWN, "", fault.atMs(), logLedMs(fault));
    }
    Fault.Kind ofSite =
        fault.action() == PlannedFault.Action.CUT ? Fault.Kind.SITE_CUT : Fault.Kind.SITE_MACHINE;
    return new Fault(
        fault.site().isEmpty() ? Fault.Kind.COORDINATOR : ofSite,
        fault.site(),
        fault.atMs(),
        fault.atMs() + fault.downMs());
  }

  private void strike(PlannedFault fault) {
    List<? extends Machine> victims = victims(fault);
    if (victims.isEmpty()) {
      skipped.add(fault);
      return;
    }
    switch (fault.action()) {
      case KILL -> victims.forEach(Machine::kill);
      case PAUSE -> victims.forEach(Machine::pause);
      case CUT -> forEachWay(victims, world.fabric::cut);
    }
    timeline.after(fault.downMs(), () -> mend(fault, victims));
  }

  private void mend(PlannedFault fault, List<? extends Machine> victims) {
    switch (fault.action()) {
      case KILL -> victims.forEach(Machine::start);
      case PAUSE -> victims.forEach(Machine::resume);
      case CUT -> forEachWay(victims, world.fabric::heal);
    }
    if (fault.stopsAllCoordinators()) {
      awaitLogLeader(fault);
    }
  }

  private void awaitLogLeader(PlannedFault fault) {
    if (world.alertLog.leader() != null) {
      logLedMs.put(fault, world.timeline.nowMs());
    } else {
      world.timeline.after(10, () -> awaitLogLeader(fault));
    }
  }

  private void forEachWay(List<? extends Machine> victims, BiConsumer<String, String> action) {
    List<String> places = world.machines().stream().map(it -> it.location).distinct().toList();
    for (String place : victims.stream().map(it -> it.location).distinct().toList()) {
      for (String other : places) {
        action.accept(place, other);
        action.accept(other, place);
      }
    }
  }

  private List<? extends Machine> victims(PlannedFault fault) {
    if (!fault.site().isEmpty()) {
      boolean leader = fault.victim().equals(fault.site());
      return Objects.requireNonNull(world.sites.get(fault.site())).stream()
          .filter(member -> member.isRunning() && (member == member.log.leader()) == leader)
          .limit(1)
          .toList();
    }
    List<CoordinatorMachine> running =
        world.coordinators.stream().filter(Machine::isRunning).toList();
    List<String> activeLocation =
        running.stream()
            .filter(it -> it.coordinator().isActive())
            .map(it -> it.location)
            .limit(1)
            .toList();
    List<CoordinatorMachine> active =
        running.stream().filter(it -> activeLocation.contains(it.location)).toList();
    return switch (fault.victim()) {
      case "active-first" -> active.stream().limit(1).toList();
      case "active-last" -> active.stream().skip(Math.max(0, active.size() - 1)).toList();
      case "active-location" -> active;
      case "log-leader" -> running.stream().filter(it -> it == world.alertLog.leader()).toList();
      case "standby" -> running.stream().filter(it -> !active.contains(it)).limit(1).toList();
      default -> running;
    };
  }
}
