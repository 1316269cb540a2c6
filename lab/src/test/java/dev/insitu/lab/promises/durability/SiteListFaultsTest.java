package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.World;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The site s2 is added and s1 is removed, while calls go on, links are cut, and coordinators are
 * paused or restart with any of the files that there have been so far.
 */
class SiteListFaultsTest {
  private static final int STEPS = 24;

  private record Match(String phone, long endMs, boolean needsRemovedSite) {}

  private final List<Match> matches = new ArrayList<>();
  private Random random;
  private Stage stage;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 3);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMatchIsAlertedOnceUnlessItNeedsTheRemovedSite(long seed) {
    random = new Random(seed);
    int teamSize = 1 + (int) (seed % 3);
    List<Topology> files = files(teamSize);
    stage =
        new Stage(
            seed % 2 == 0 ? Stage.RULES : Stage.RULES.replace("0.6;", "0.6 WAIT FOR ALL SITES;"),
            teamSize,
            world -> world.coordinators.forEach(it -> it.topology = files.get(0)));
    stage.pass(3_000);

    for (int step = 0; step < STEPS; step++) {
      harm(files.get(random.nextInt(1 + step * files.size() / STEPS)));
      call(1 + random.nextInt(30));
    }
    stage.pass(15_000);
    restart(stage.active(), files.get(2));
    stage.pass(30_000);

    List<String> alerted = stage.alerts().stream().map(Command.Alert::key).toList();
    assertThat(alerted).doesNotHaveDuplicates();
    assertThat(stage.gaps()).map(Command.Gap::site).containsExactly("s1");
    Command.Gap gap = stage.gaps().get(0);
    assertThat(matches)
        .filteredOn(match -> !alerted.contains(match.phone()))
        .allMatch(match -> match.needsRemovedSite() && match.endMs() >= gap.fromMs())
        .allMatch(match -> match.endMs() <= gap.untilMs());
  }

  private static List<Topology> files(int teamSize) {
    Topology all =
        World.topology(List.of("s0", "s1", "s2"), 3 * teamSize, Topology.DEFAULT_BEAT_MS);
    List<Topology.Group> sites = all.sites();
    return List.of(
        all.with(new SiteList(sites.subList(0, 2), List.of("s0", "s1"))),
        all,
        all.with(new SiteList(List.of(sites.get(0), sites.get(2)), all.roster().seats())));
  }

  private void harm(Topology file) {
    World world = stage.world;
    Machine victim = world.coordinators.get(random.nextInt(world.coordinators.size()));
    String site = "s" + random.nextInt(3);
    long spanMs = random.nextInt(6_000);
    switch (random.nextInt(6)) {
      case 0 -> {
        stage.cut(site);
        world.timeline.after(spanMs, () -> stage.heal(site));
      }
      case 1 -> {
        stage.cut(victim.location);
        world.timeline.after(spanMs, () -> stage.heal(victim.location));
      }
      case 2 -> {
        victim.pause();
        world.timeline.after(spanMs, victim::resume);
      }
      default -> restart(victim, file);
    }
  }

  private static void restart(Machine coordinator, Topology file) {
    coordinator.kill();
    coordinator.topology = file;
    coordinator.start();
  }

  /** Every tenth of a second, some phones call once at each of two sites that save events. */
  private void call(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      List<String> sites = new ArrayList<>(stage.world.sites.keySet());
      sites.removeIf(site -> stage.world.sites.get(site).get(0).site().catalog().version() == 0);
      Collections.shuffle(sites, random);
      List<String> pair = sites.subList(0, 2);
      long nowMs = stage.world.sites.get("s0").get(0).nowMs();
      List<String> phones = new ArrayList<>();
      for (int i = 0; i < 5; i++) {
        phones.add("+" + matches.size());
        matches.add(new Match(phones.get(i), nowMs, pair.contains("s1")));
      }
      pair.forEach(site -> stage.save(site, phones, 1, nowMs));
      stage.pass(100);
    }
  }
}
