package dev.insitu.lab.rig;

import dev.insitu.lab.cluster.Daemon;
import dev.insitu.lab.cluster.JavaOptions;
import dev.insitu.lab.cluster.LocalCluster;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.cluster.Patience;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The coordinators' processes: starts them, takes them out, and keeps the active team and the
 * standby on the cores that are reserved for them. Safe for concurrent use.
 */
final class Coordinators {
  private static final long EXIT_LIMIT_MS = 10_000;

  final List<LocalNode> nodes;
  final TeamCores teams;
  final Cores cores;

  private final LocalCluster cluster;
  private final RigSpec.Machines machines;
  private final Map<String, Daemon> processes = new ConcurrentHashMap<>();
  private final Map<Long, List<Integer>> shares = new ConcurrentHashMap<>();
  private final Set<String> out = ConcurrentHashMap.newKeySet();

  /** Those that were started again, and have had no role since. */
  private final Set<String> returning = ConcurrentHashMap.newKeySet();

  Coordinators(LocalCluster cluster, RigSpec.Machines machines, Cores cores) throws IOException {
    this.nodes = cluster.nodes().stream().filter(node -> node.site() == null).toList();
    this.cluster = cluster;
    this.machines = machines;
    this.cores = cores;
    this.teams = new TeamCores(cores.reserved());
  }

  void start(LocalNode node) throws IOException {
    List<String> options = new ArrayList<>(JavaOptions.OPTIMIZED);
    int ownCores = (machines.coordinatorCores() + machines.members() - 1) / machines.members();
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, ownCores));
    options.add("-XX:-UseDynamicNumberOfCompilerThreads");
    options.add("-Dinsitu.ownCores=true");
    // As a node has them once it is given a heap's size.
    options.add("-XX:+UseTransparentHugePages");
    options.add("-Xms%dm".formatted(machines.heapMb()));
    options.add("-Xmx%dm".formatted(machines.heapMb()));
    machines.coordinatorOptions().forEach(it -> options.add(it.replace("{node}", node.name())));
    processes.put(node.name(), cluster.start(node.name(), machines.classPath(), options));
  }

  private Daemon process(LocalNode node) {
    return Objects.requireNonNull(processes.get(node.name()));
  }

  long pid(LocalNode node) {
    return process(node).pid();
  }

  /** Whether it is dead or paused by plan. */
  boolean isOut(LocalNode node) {
    return out.contains(node.name());
  }

  /** What it said last, if it has stopped by itself. */
  Optional<String> crash(LocalNode node) throws IOException {
    Daemon process = process(node);
    return process.isRunning() || isOut(node) ? Optional.empty() : Optional.of(process.lastWords());
  }

  void setRole(LocalNode node, TeamCores.Role role) {
    teams.setRole(node, role);
    if (role != TeamCores.Role.NONE) {
      returning.remove(node.name());
    }
  }

  /**
   * For one that has no cores of its own. A team that starts takes any number of cores for some
   * seconds, and would stall the sites, which share no machine with it anywhere else.
   */
  List<Integer> spareCoresFor(LocalNode node) {
    return returning.contains(node.name()) ? cores.corner() : cores.shared();
  }

  void confine(LocalNode node, List<Integer> share) throws IOException, InterruptedException {
    if (!share.equals(shares.put(pid(node), share))) {
      cores.confine(pid(node), share);
    }
  }

  /** Takes them out in the same instant, or one would take over from another. */
  void takeOut(List<LocalNode> victims, boolean pause) throws IOException {
    victims.forEach(victim -> out.add(victim.name()));
    Daemon.signal(pause ? "STOP" : "KILL", victims.stream().map(this::process).toList());
    victims.forEach(victim -> teams.setRole(victim, TeamCores.Role.NONE));
  }

  void bringBack(List<LocalNode> victims, boolean paused) throws IOException, InterruptedException {
    for (LocalNode victim : victims) {
      if (paused) {
        confine(victim, cores.shared());
        process(victim).signal("CONT");
      } else {
        start(victim);
        returning.add(victim.name());
        confine(victim, cores.corner());
      }
      out.remove(victim.name());
    }
  }

  /** Gives a profiler the time to write its file. */
  void stop() throws IOException {
    List<Daemon> all = List.copyOf(processes.values());
    out.addAll(processes.keySet());
    Daemon.signal("CONT", all);
    Daemon.signal("TERM", all);
    Patience.await(EXIT_LIMIT_MS, () -> all.stream().noneMatch(Daemon::isRunning));
  }
}
