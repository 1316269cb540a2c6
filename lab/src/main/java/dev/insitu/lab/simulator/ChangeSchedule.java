package dev.insitu.lab.simulator;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.lab.history.History;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes the planned changes of rules in a {@link RecoveryRun}, and notes what users see of them.
 */
final class ChangeSchedule {
  private static final long DELETION_NOTICE_MS = 2_000;
  private static final long RETRY_MS = 200;

  private final World world;

  /** By the name and the number of the version. */
  private final Map<List<?>, String> refusals = new HashMap<>();

  private final Map<String, RuleChangeReport.Lag> lags = new TreeMap<>();

  ChangeSchedule(World world, List<PlannedChange> planned) {
    this.world = world;
    planned.forEach(change -> world.timeline.at(change.atMs(), () -> send(change)));
  }

  /** Repeats a change until it is confirmed, as a client would. */
  private void send(PlannedChange change) {
    Runnable retry = () -> world.timeline.after(RETRY_MS, () -> send(change));
    CoordinatorMachine machine =
        world.coordinators.stream().filter(CoordinatorMachine::isReady).findFirst().orElse(null);
    if (machine == null) {
      retry.run();
      return;
    }
    Command command =
        change.rule() == null
            ? new Command.DeleteRule(change.name(), machine.nowMs() + DELETION_NOTICE_MS)
            : new Command.PutRule(change.rule().text(), machine.nowMs());
    world
        .alertLog
        .append(machine, CommandCodec.encode(List.of(command)))
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                retry.run();
              }
            });
  }

  /** Takes a coordinator's answer. */
  void observe(RuleStatus status, long nowMs) {
    if (status.next() != null && status.refusal() != null) {
      refusals.put(List.of(status.name(), status.next().number()), status.refusal());
    }
    if (status.lagMs() > 0) {
      lags.merge(
          status.name(),
          new RuleChangeReport.Lag(status.name(), nowMs, nowMs, status.lagMs()),
          RuleChangeReport.Lag::until);
    }
  }

  RuleChangeReport report(CommittedRules committed) {
    return new RuleChangeReport(
        committed.preparations().stream()
            .sorted(Comparator.comparingLong(History.Preparation::putMs))
            .map(
                it ->
                    new RuleChangeReport.Outcome(
                        it, refusals.get(List.of(it.rule(), it.version()))))
            .toList(),
        List.copyOf(lags.values()));
  }
}
