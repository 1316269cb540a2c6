package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Eight sites save calls under five rules of the starting file, and the coordinators can take about
 * 130 matches a second while sites have allowances, and 900 once they have given those up. Each
 * test overloads them for 40 s. A rule reads the phones that begin with its name, and each likely
 * premium call is a match.
 */
class OverloadTest {
  private static final int SITES = 8;
  private static final int TICK_MS = 250;
  private static final List<String> RULES = List.of("cheap", "a", "b", "c", "d");

  private final Stage stage =
      new Stage(
          SITES,
          "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);"
              + RULES.stream()
                  .map(
                      name ->
                          """
                          CREATE RULE r_%s ON calls PARTITION BY caller WITHIN 10 MINUTES
                          WHERE caller LIKE '%s+%%' AND premium
                          HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.6;"""
                              .formatted(name, name))
                  .collect(Collectors.joining("\n")),
          1,
          Plan.ADAPTIVE,
          new Hardware(10, 100, List.of(60, 90, 120), 4, 100, false),
          world -> {});

  private final Map<String, Long> savedMs = new HashMap<>();
  private final Set<String> refused = new TreeSet<>();
  private final Set<String> lagged = new TreeSet<>();
  private final Set<String> stoodStill = new TreeSet<>();
  private int phones;

  @BeforeEach
  void scaleThePaceDown() {
    stage.world.sites.values().forEach(all -> all.forEach(member -> member.setMostRulePace(300)));
    play(5, site -> Map.of());
  }

  @Test
  void oneCostlyOldRuleLagsAlone() {
    long fromMs = overload(site -> Map.of("a", 7));

    assertThat(lagged).containsExactly("r_a");
    assertCheapRuleWasOnTime(fromMs);
    assertAllComesBack();
  }

  @Test
  void severalCostlyRulesLagAndTheCheapOneDoesNot() {
    long fromMs = overload(site -> Map.of("a", 2, "b", 2, "c", 2, "d", 1));

    assertThat(lagged).hasSizeGreaterThan(1).doesNotContain("r_cheap");
    assertThat(stoodStill).hasSizeGreaterThan(1).doesNotContain("r_cheap");
    assertCheapRuleWasOnTime(fromMs);
    assertAllComesBack();
  }

  @Test
  void manySlowSitesMakeNoRuleStandStillAndGetNobodyRefused() {
    setBehindMs(2_000);
    overload(site -> Map.of("a", 2));

    assertThat(stage.world.sites.get("s0").get(0).site().rules().lagging()).isEmpty();
    assertThat(stage.world.sites.get("s0").get(0).site().admission().isHeldBack()).isFalse();
    setBehindMs(0);
    assertAllComesBack();
  }

  @Test
  void halvedCoresMakeTheCostliestRuleLag() {
    play(10, site -> Map.of("a", 3));
    play(10, site -> Map.of("a", 20));
    assertThat(lagged).isEmpty();
    stage.world.coordinators.forEach(machine -> machine.slowdown = 2);
    long fromMs = overload(site -> Map.of("a", 20));

    assertThat(lagged).containsExactly("r_a");
    assertCheapRuleWasOnTime(fromMs);
    stage.world.coordinators.forEach(machine -> machine.slowdown = 1);
    assertAllComesBack();
  }

  @Test
  void aSurgeAtAllSitesIsSavedWhole() {
    long fromMs = overload(site -> Map.of("a", 4, "b", 1, "c", 1));

    assertThat(lagged).contains("r_a").doesNotContain("r_cheap");
    assertCheapRuleWasOnTime(fromMs);
    assertAllComesBack();
  }

  @Test
  void aFloodAtOneSiteIsRefusedAndItsRuleStaysOnTimeForTheOthers() {
    overload(site -> Map.of("a", site == 0 ? 160 : 0));

    assertThat(refused).containsExactly("s0 a");
    assertThat(stage.world.sites.get("s1").get(0).site().rules().lagging()).isEmpty();
    refused.clear();
    assertAllComesBack();
  }

  /** Returns from when on {@link #lagged} counts: the governor has had 15 s by then. */
  private long overload(IntFunction<Map<String, Integer>> matches) {
    play(15, matches);
    lagged.clear();
    long fromMs = stage.active().nowMs();
    play(25, matches);
    return fromMs;
  }

  /** A try whether the costly rules fit again may delay a few of its alerts. */
  private void assertCheapRuleWasOnTime(long fromMs) {
    play(2, site -> Map.of());
    List<Long> waitsMs = waitsMs("cheap+", fromMs);
    assertThat(waitsMs.stream().filter(waitMs -> waitMs > 2_000))
        .hasSizeLessThan(waitsMs.size() / 10);
  }

  private void assertAllComesBack() {
    play(55, site -> Map.of());
    lagged.clear();
    long fromMs = stage.active().nowMs();
    play(3, site -> Map.of("a", 1, "b", 1));
    stage.pass(2_000);

    assertThat(refused).isEmpty();
    assertThat(lagged).isEmpty();
    assertThat(waitsMs("", fromMs)).isNotEmpty().allMatch(waitMs -> waitMs <= 2_000);
    assertThat(stage.alerts().stream().filter(it -> !it.revision()).map(Command.Alert::key))
        .hasSameSizeAs(savedMs.keySet());
    assertThat(stage.gaps()).isEmpty();
  }

  /** Each rule has a source at each site, which brings so many matches in a tick. */
  private void play(int seconds, IntFunction<Map<String, Integer>> matches) {
    for (int tick = 0; tick < seconds * 1_000 / TICK_MS; tick++) {
      offer(0, "cheap", 1, 0.9);
      for (int site = 0; site < SITES; site++) {
        offer(site, "harmless", 2, 0);
        for (String rule : RULES) {
          offer(site, rule, matches.apply(site).getOrDefault(rule, 0), 0.9);
        }
      }
      stage.pass(TICK_MS);
      stoodStill.addAll(stage.world.sites.get("s0").get(0).site().rules().lagging());
      CoordinatorMachine active = stage.active();
      active.coordinator().ruleStatuses(active.nowMs()).orElseThrow().stream()
          .filter(status -> status.state() != RuleStatus.State.LIVE)
          .forEach(status -> lagged.add(status.name()));
    }
  }

  private void offer(int site, String source, int count, double premium) {
    List<String> callers = new ArrayList<>();
    IntStream.range(0, count).forEach(call -> callers.add(source + "+" + phones++));
    long nowMs = stage.active().nowMs();
    if (count > 0 && !stage.offer(source, stage.batch("s" + site, callers, premium, nowMs))) {
      refused.add("s" + site + " " + source);
    } else if (premium > 0) {
      callers.forEach(caller -> savedMs.put(caller, nowMs));
    }
  }

  private List<Long> waitsMs(String prefix, long fromMs) {
    Map<String, Long> servedMs = new HashMap<>();
    stage.alerts().forEach(alert -> servedMs.putIfAbsent(alert.key(), stage.servedMs(alert)));
    long nowMs = stage.active().nowMs();
    return savedMs.entrySet().stream()
        .filter(match -> match.getKey().startsWith(prefix) && match.getValue() >= fromMs)
        .map(match -> servedMs.getOrDefault(match.getKey(), nowMs) - match.getValue())
        .toList();
  }

  private void setBehindMs(long behindMs) {
    for (int site = 1; site < SITES; site++) {
      stage.world.sites.get("s" + site).forEach(member -> member.setBehindMs(behindMs));
    }
  }
}
