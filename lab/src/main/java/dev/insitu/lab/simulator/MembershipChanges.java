package dev.insitu.lab.simulator;

import dev.insitu.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Adds coordinators to a simulated cluster, and drains and removes them, as an operator would. Each
 * new deployment file reaches the machines at different times.
 */
public final class MembershipChanges {
  /** Copying a file to all machines takes up to so long. */
  static final long SPREAD_MS = 3_000;

  private final World world;
  private final SplittableRandom random;
  private final Consumer<String> diary;
  private Topology topology;
  private int added;

  public MembershipChanges(World world, SplittableRandom random, Consumer<String> diary) {
    this.world = world;
    this.random = random;
    this.diary = diary;
    this.topology = world.topology;
  }

  /** Makes one change after another until this instant. It removes only what it has added. */
  void start(long untilMs) {
    world.timeline.after(
        random.nextLong(untilMs / 4),
        () -> {
          if (world.timeline.nowMs() < untilMs) {
            change(() -> start(untilMs));
          }
        });
  }

  private void change(Runnable then) {
    List<String> removable = new ArrayList<>(topology.coordinators());
    removable.removeAll(world.topology.coordinators());
    if (removable.isEmpty() || random.nextInt(5) < 3) {
      add(topology.teams().get(random.nextInt(topology.teams().size())).name(), any -> true);
      world.timeline.after(SPREAD_MS, then);
    } else {
      remove(removable.get(random.nextInt(removable.size())), then);
    }
  }

  /** Starts the new coordinator once the file has reached those machines that it ever will. */
  public CoordinatorMachine add(String team, Predicate<Machine> reached) {
    String name = "added " + added++;
    diary.accept("add %s to %s".formatted(name, team));
    spread(topology.adding(name, team), reached);
    CoordinatorMachine machine = world.addCoordinator(name, topology);
    world.timeline.after(SPREAD_MS, machine::start);
    return machine;
  }

  public void remove(String name, Runnable then) {
    diary.accept("drain " + name);
    spread(topology.draining(name), any -> true);
    world.timeline.after(
        SPREAD_MS, () -> removeOnceDrained((CoordinatorMachine) world.machine(name), then));
  }

  private void removeOnceDrained(CoordinatorMachine machine, Runnable then) {
    if (!machine.coordinator().liveness().isDrained()) {
      world.timeline.after(SPREAD_MS, () -> removeOnceDrained(machine, then));
      return;
    }
    diary.accept("remove " + machine.name);
    machine.kill();
    spread(topology.removing(machine.name), any -> true);
    world.timeline.after(SPREAD_MS, then);
  }

  private void spread(Topology later, Predicate<Machine> reached) {
    topology = later;
    for (Machine machine : world.machines()) {
      if (reached.test(machine)
          && (machine instanceof SiteMachine || later.coordinators().contains(machine.name))) {
        world.timeline.after(random.nextLong(SPREAD_MS), () -> machine.relist(later));
      }
    }
  }
}
