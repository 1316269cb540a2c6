package dev.insitu.node.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.RuleSet;
import dev.insitu.coordinator.alertlog.RuleVersion;
import dev.insitu.coordinator.alertlog.StreamLimit;
import dev.insitu.node.api.CoordinatorApi.RuleChange;
import dev.insitu.node.chassis.Chassis;
import dev.insitu.node.http.Problem;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Topology;
import dev.insitu.protocol.wire.CommandCodec;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.SchemaEvolution;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Puts clients' changes of streams and rules into the coordinators' log. Safe for concurrent use.
 */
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
    return readLatest(
            before -> {
              Command.PutRule put = new Command.PutRule(rule.text(), chassis.nowMs() + NOTICE_MS);
              if (effectOf(put, before.ruleSet()).isEmpty()) {
                requireRoom(before.ruleSet(), rule, put.fromMs());
              }
              return put;
            })
        .thenCompose(
            put ->
                append(put)
                    .thenCompose(
                        appended -> readLatest(after -> outcome(rule, put, after.ruleSet()))));
  }

  /** The log checks a change again in its turn, and ignores it if others have taken its room. */
  static RuleChange outcome(Rule rule, Command.PutRule put, RuleSet after) {
    Optional<RuleChange> effect = effectOf(put, after);
    if (effect.isEmpty()) {
      requireRoom(after, rule, put.fromMs());
    }
    return effect.orElseThrow(
        () ->
            Problem.conflict(
                "another change reached the log first, and this one was not made; send it again"));
  }

  /** The version with this text that is in force, or was until a later change replaced it. */
  private static Optional<RuleChange> effectOf(Command.PutRule put, RuleSet rules) {
    return rules.current().stream()
        .filter(known -> known.rule().text().equals(put.text()))
        .map(known -> new RuleChange(known.version(), Math.max(0, known.fromMs())))
        .findFirst()
        .or(
            () ->
                rules.catalog().lanes().stream()
                    .flatMap(lane -> lane.members().stream())
                    .filter(
                        member ->
                            member.text().equals(put.text()) && member.fromMs() >= put.fromMs())
                    .map(member -> new RuleChange(member.version(), member.fromMs()))
                    .findFirst());
  }

  private static void requireRoom(RuleSet rules, Rule rule, long fromMs) {
    rules
        .held()
        .refusal(rule, fromMs)
        .ifPresent(
            reason -> {
              throw new Problem(422, reason);
            });
  }

  /**
   * Answers once reachable sites have had time to hear, so that a sender can use the change at
   * once.
   */
  CompletableFuture<Schema> put(Schema wanted) {
    return readLatest(
            before -> {
              Optional<Schema> old = Schema.named(wanted.name(), before.catalog().streams());
              old.ifPresent(stream -> requireEvolution(stream, wanted));
              requireRoom(before.catalog().streams(), wanted);
              return new Command.PutStream(wanted, chassis.nowMs());
            })
        .thenCompose(this::append)
        .thenCompose(
            appended ->
                readLatest(
                    after -> {
                      requireRoom(after.catalog().streams(), wanted);
                      Schema stream =
                          Schema.named(wanted.name(), after.catalog().streams()).orElseThrow();
                      // Another change may have reached the log first, and the log has then ignored
                      // this one.
                      if (SchemaEvolution.refusal(wanted, stream).isPresent()) {
                        requireEvolution(stream, wanted);
                      }
                      return stream;
                    }))
        .thenApplyAsync(
            Function.identity(), CompletableFuture.delayedExecutor(NOTICE_MS, MILLISECONDS));
  }

  private static void requireRoom(List<Schema> streams, Schema wanted) {
    if (!StreamLimit.hasRoom(streams, wanted)) {
      throw Problem.tooLarge(
          "all CREATE STREAM statements together may have at most "
              + StreamLimit.MAX_CHARACTERS
              + " characters");
    }
  }

  private static void requireEvolution(Schema stream, Schema wanted) {
    SchemaEvolution.refusal(stream, wanted)
        .ifPresent(
            reason -> {
              throw new Problem(
                      409,
                      reason + "; a stream can only gain columns that are NULL or have a DEFAULT")
                  .with("reason", reason)
                  .with("current", stream.text());
            });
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
