package dev.insitu.lab.simulator;

import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.lab.traffic.RuleMutations;
import dev.insitu.protocol.catalog.FilterChoice;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Moves the random rules of an {@link Ordeal} through each of their filters in turn, which the
 * planner would seldom do in so short a run. Between those moves, it edits one part of a rule.
 */
final class FilterChanges {
  private static final int TURNS = 12;

  /** As the planner's, it keeps events that are dated ahead out of the new filter's span. */
  private static final long NOTICE_MS = Time.EARLIEST_MS + 5_000;

  private final World world;
  private final SplittableRandom random;
  private final Consumer<String> diary;

  FilterChanges(World world, SplittableRandom random, Consumer<String> diary) {
    this.world = world;
    this.random = random;
    this.diary = diary;
  }

  void start(long spanMs) {
    for (int turn = 0; turn < TURNS; turn++) {
      world.timeline.after(random.nextLong(spanMs), this::change);
    }
  }

  private void change() {
    CoordinatorMachine machine = world.coordinators.get(random.nextInt(world.coordinators.size()));
    if (!machine.isReady()) {
      return;
    }
    boolean edits = random.nextInt(3) == 0;
    Message.Catalog catalog = machine.coordinator().alertLog().catalog();
    for (NamedRule named :
        List.copyOf(machine.coordinator().alertLog().ruleSet().named().values())) {
      if (named.current() != null && Workload.owns(named.current().rule().name())) {
        if (edits) {
          edit(machine, named.current().rule());
        } else {
          catalog.lanes().forEach(lane -> refilter(machine, lane, named.current().rule()));
        }
      }
    }
  }

  private void edit(CoordinatorMachine machine, Rule rule) {
    RuleMutations.of(
            rule.text(),
            random,
            text -> Script.parseRule(text, world.script.streams(), world.script.tables()))
        .map(text -> new Command.PutRule(text, machine.nowMs()))
        .ifPresent(put -> RuleEdits.send(world, machine, put, diary));
  }

  private void refilter(CoordinatorMachine machine, LaneSpec lane, Rule rule) {
    int filters = Filter.of(rule).size() + Filter.further(rule).size();
    for (LaneSpec.Member member : lane.members()) {
      if (filters > 1 && member.text().equals(rule.text()) && member.untilMs() == Time.MAX_TIME) {
        int next = (FilterChoice.of(member.filter()).inUse() + 1) % filters;
        FilterChoice choice = FilterChoice.among(filters, next, any -> random.nextInt(3) == 0);
        long fromMs = machine.nowMs() + NOTICE_MS;
        Command move = new Command.Refilter(lane.id(), member.id(), choice.number(), fromMs);
        RuleEdits.send(world, machine, move, diary);
      }
    }
  }
}
