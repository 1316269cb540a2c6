package dev.insitu.node.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.RuleVersion;
import dev.insitu.node.api.CoordinatorApi.RuleChange;
import dev.insitu.node.chassis.Chassis;
import dev.insitu.node.http.Problem;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.wire.CommandCodec;
import dev.insitu.rules.Rule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Puts clients' changes of rules into the coordinators' log. Safe for concurrent use. */
final class RuleChanges {
  /** Lets reachable sites hear of a change before it takes effect. */
  private static final long NOTICE_MS = 2000;

  private static final String UNCONFIRMED =
      "the coordinators did not confirm the change in time; it is safe to send it again";

  private final Chassis chassis;
  private final Supplier<AlertLogStateMachine> alertLog;

  /** The alert log is fetched on the core thread, and may be refused with a {@link Problem}. */
  RuleChanges(Chassis chassis, Supplier<AlertLogStateMachine> alertLog) {
    this.chassis = chassis;
    this.alertLog = alertLog;
  }

  static RuleVersion find(AlertLogStateMachine alertLog, String name) {
    return alertLog.rules().stream()
        .filter(known -> known.rule().name().equals(name))
        .findFirst()
        .orElseThrow(() -> Problem.notFound("there is no rule named " + name));
  }

  /** Refuses a rule that names a site which the cluster lacks. */
  void checkSites(Rule rule) {
    List<String> sites =
        chassis.config().topology().sites().stream().map(Topology.Group::name).toList();
    for (String site : rule.sites()) {
      if (!sites.contains(site)) {
        throw Problem.badRequest(
            "AT SITES names " + site + ", which is not a site of this cluster");
      }
    }
  }

  /** Putting the rule that is already in force changes nothing, and answers with its version. */
  CompletableFuture<RuleChange> put(Rule rule) {
    checkSites(rule);
    return readLatest(begun -> new Command.PutRule(rule.text(), chassis.nowMs() + NOTICE_MS))
        .thenCompose(this::append)
        .thenCompose(appended -> readLatest(after -> find(after, rule.name())))
        .thenApply(known -> new RuleChange(known.version(), Math.max(0, known.fromMs())));
  }

  CompletableFuture<RuleChange> delete(String name) {
    return readLatest(
            before -> new RuleChange(find(before, name).version(), chassis.nowMs() + NOTICE_MS))
        .thenCompose(
            change ->
                append(new Command.DeleteRule(name, change.fromMs()))
                    .thenCompose(appended -> readLatest(after -> change)));
  }

  private CompletableFuture<byte[]> append(Command command) {
    return chassis.forClient(
        chassis.log().append(CommandCodec.encode(List.of(command))), UNCONFIRMED);
  }

  private <T> CompletableFuture<T> readLatest(Function<AlertLogStateMachine, T> question) {
    return chassis.askUpToDate(() -> question.apply(alertLog.get()));
  }
}
