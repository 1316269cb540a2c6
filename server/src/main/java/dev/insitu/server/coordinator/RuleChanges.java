package dev.insitu.server.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.alertlog.catalog.PreparationLimit;
import dev.insitu.alertlog.catalog.RuleSet;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.api.http.Precondition;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.CoordinatorApi.Asked;
import dev.insitu.api.routes.CoordinatorApi.Deletion;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.ChangeRule;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Shadow;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks and logs clients' changes of rules. Safe for concurrent use. */
final class RuleChanges {
  /** Lets reachable sites hear of a change before it takes effect. */
  private static final long NOTICE_MS = Time.NOTICE_MS;

  /** A put waits so long for other versions to end their preparation. */
  private static final long LONGEST_WAIT_MS = 4_000;

  private static final long RETRY_MS = 250;

  private static final String TOO_MANY_PREPARING =
      "the sites are still preparing many other rules, which takes at most a minute; send it again";

  private static final String HELD_UP =
      "this rule was changed while the request may have been held up, so it has no effect; it is safe to send it again";

  private final NodeRuntime runtime;
  private final CatalogLog log;
  private final PutPacer pacer = new PutPacer();

  RuleChanges(NodeRuntime runtime, CatalogLog log) {
    this.runtime = runtime;
    this.log = log;
  }

  private static NamedRule find(AlertLogStateMachine alertLog, String name) {
    return Optional.ofNullable(alertLog.ruleSet().named().get(name))
        .orElseThrow(() -> Problem.notFound("there is no rule named " + name));
  }

  /** The version that answers for this instant. */
  static Rule requireLive(AlertLogStateMachine alertLog, String name, long nowMs) {
    NamedRule rule = find(alertLog, name);
    RuleVersion current = rule.current();
    RuleVersion replaced = rule.replaced();
    if (current == null) {
      throw rule.refusal() == null
          ? Problem.unavailable(name + " is still preparing")
          : Problem.conflict(name + " was refused: " + rule.refusal());
    }
    return (replaced != null && nowMs < current.fromMs() ? replaced : current).rule();
  }

  /** Refuses a rule that names a site which the cluster lacks. */
  void checkSites(Rule rule) {
    String site = runtime.topology().siteList().firstUnknown(rule.sites()).orElse(null);
    if (site != null) {
      throw Problem.badRequest("AT SITES names " + site + ", which is not a site of this cluster");
    }
  }

  /** Answers with the version that has this text. Putting the same text again changes nothing. */
  CompletableFuture<Integer> put(Rule rule, Asked asked) {
    checkSites(rule);
    long waitMs = pacer.reserve(rule, runtime.monotonicMs());
    return new CompletableFuture<Rule>()
        .completeOnTimeout(rule, waitMs, MILLISECONDS)
        .thenCompose(paced -> putWhenThereIsRoom(paced, asked));
  }

  /** Where sites hold few events, a version is prepared so soon that no client need try again. */
  private CompletableFuture<Integer> putWhenThereIsRoom(Rule rule, Asked asked) {
    return putNow(rule, asked)
        .exceptionallyCompose(
            failure ->
                Objects.requireNonNullElse(failure.getCause(), failure) instanceof Problem problem
                        && problem.status() == 429
                        && runtime.monotonicMs() - asked.request().arrival().monotonicMs()
                            < LONGEST_WAIT_MS
                    ? new CompletableFuture<Rule>()
                        .completeOnTimeout(rule, RETRY_MS, MILLISECONDS)
                        .thenCompose(again -> putWhenThereIsRoom(again, asked))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Call it whenever the rules may have changed. */
  void note(RuleSet rules) {
    pacer.note(rules.held(), runtime.monotonicMs());
  }

  private CompletableFuture<Integer> putNow(Rule rule, Asked asked) {
    return log.readBefore(
            before -> {
              Optional<ChangeReceipt> made =
                  log.madeBefore(asked.request(), scopeOf(rule.name()), rule.text());
              if (made.isPresent()) {
                return CompletableFuture.completedFuture(made.get().getRuleVersion());
              }
              requirePrecondition(before.ruleSet(), rule.name(), rule.text(), asked);
              if (runningVersion(rule, before.ruleSet()).isEmpty()) {
                requireRoom(before.ruleSet(), rule, runtime.nowMs());
                if (!PreparationLimit.hasRoom(
                    before.ruleSet().named().values(),
                    before.ruleSet().history(),
                    rule.name(),
                    runtime.nowMs())) {
                  throw Problem.overloaded(TOO_MANY_PREPARING);
                }
              }
              long askedMs = askedMs(before, rule.name(), asked);
              Command.PutRule put =
                  new Command.PutRule(
                      rule.text(), runtime.nowMs(), askedMs, seenMs(askedMs, asked));
              ChangeRule.Builder change =
                  ChangeRule.newBuilder()
                      .setName(rule.name())
                      .setText(rule.text())
                      .setAtMs(put.atMs())
                      .setAskedMs(askedMs)
                      .setSeenMs(put.seenMs());
              return log.append(
                      asked.request(),
                      scopeOf(rule.name()),
                      rule.text(),
                      withTerms(change, before.ruleSet(), asked),
                      actOn(rule.name(), "put", rule.text(), asked))
                  .thenCompose(
                      logged ->
                          log.readAfter(
                              logged, after -> outcome(rule, put, after.ruleSet(), asked)));
            })
        .thenCompose(Function.identity());
  }

  /** A repeat of a put whose answer was lost finds its own text, and is no conflict. */
  private static void requirePrecondition(RuleSet rules, String name, String text, Asked asked) {
    NamedRule rule = rules.rule(name);
    if (!asked.precondition().holds(rule.tag()) && !rule.isAlready(text)) {
      throw new Problem(
              412,
              name + " was changed since it was read, so this change has no effect; read it again")
          .with("etag", rule.tag().orElse(""));
    }
  }

  /** The log checks the precondition again in its turn, and keeps the set. */
  private static Command withTerms(ChangeRule.Builder change, RuleSet before, Asked asked) {
    if (!asked.precondition().equals(Precondition.NONE)) {
      change.setExpectedTag(before.rule(change.getName()).tag().orElse(""));
    }
    asked.set().ifPresent(set -> change.setSet(set).setKeepsSets(true));
    asked.restoresMs().ifPresent(ms -> change.setRestoresMs(Math.min(ms, change.getAtMs())));
    return new Command.Envelope(CommandBody.newBuilder().setChangeRule(change).build());
  }

  private static int outcome(Rule rule, Command.PutRule put, RuleSet after, Asked asked) {
    if (refusedVersion(rule, put.atMs(), after).isEmpty()) {
      requirePrecondition(after, rule.name(), rule.text(), asked);
    }
    return outcome(rule, put, after);
  }

  /** A put that has left no trace found too many versions preparing, even if there is room now. */
  static int outcome(Rule rule, Command.PutRule put, RuleSet after) {
    if (runningVersion(rule, after).isEmpty() && after.lastAskedMs(rule.name()) < put.askedMs()) {
      requireRoom(after, rule, put.atMs());
      throw Problem.overloaded(TOO_MANY_PREPARING);
    }
    return outcome(rule, put.atMs(), after);
  }

  /**
   * The log checks a change again in its turn, and ignores it if others have taken its room. A
   * version that is preparing may also be overtaken at once.
   */
  static int outcome(Rule rule, long putMs, RuleSet after) {
    Optional<RuleVersion> version =
        runningVersion(rule, after).or(() -> refusedVersion(rule, putMs, after));
    if (version.isEmpty()) {
      requireRoom(after, rule, putMs);
    }
    return version.orElseThrow(() -> Problem.conflict(CatalogLog.CROSSED)).version();
  }

  private static Optional<RuleVersion> runningVersion(Rule rule, RuleSet rules) {
    return Stream.ofNullable(rules.named().get(rule.name()))
        .flatMap(named -> named.running().stream())
        .filter(known -> known.rule().text().equals(rule.text()))
        .findFirst();
  }

  /** The version that this very put has made, if it was refused before the answer. */
  private static Optional<RuleVersion> refusedVersion(Rule rule, long putMs, RuleSet rules) {
    return Optional.ofNullable(rules.named().get(rule.name()))
        .map(NamedRule::candidate)
        .filter(known -> known.fromMs() == putMs && known.rule().text().equals(rule.text()));
  }

  private static void requireRoom(RuleSet rules, Rule rule, long fromMs) {
    rules
        .held()
        .overtaking(rule.name())
        .refusal(rule, fromMs)
        .ifPresent(
            reason -> {
              throw new Problem(422, reason);
            });
  }

  CompletableFuture<Deletion> delete(String name, Asked asked) {
    return log.readBefore(
            before ->
                log.madeBefore(asked.request(), scopeOf(name), "")
                    .map(made -> new Deletion(made.getRuleVersion(), made.getDeletedMs()))
                    .or(() -> earlierTry(before.ruleSet(), name, asked))
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> delete(before, name, asked)))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Deletion> delete(
      AlertLogStateMachine before, String name, Asked asked) {
    if (!before.ruleSet().named().containsKey(name)
        && before.awaitsSiteSinceMs().isPresent()
        && before.lossFoundMs().isPresent()) {
      throw Problem.unavailable(
          "the coordinators' log was restored, and no site has told it yet whether "
              + name
              + " exists");
    }
    int version = deletedVersion(find(before, name));
    requirePrecondition(before.ruleSet(), name, "", asked);
    long askedMs = askedMs(before, name, asked);
    Command.DeleteRule delete =
        new Command.DeleteRule(name, runtime.nowMs() + NOTICE_MS, askedMs, seenMs(askedMs, asked));
    ChangeRule.Builder change =
        ChangeRule.newBuilder()
            .setName(name)
            .setAtMs(delete.fromMs())
            .setAskedMs(askedMs)
            .setSeenMs(delete.seenMs());
    return log.append(
            asked.request(),
            scopeOf(name),
            "",
            withTerms(change, before.ruleSet(), asked),
            actOn(name, "delete", "", asked))
        .thenCompose(
            logged ->
                log.readAfter(
                    logged,
                    after -> {
                      if (after.ruleSet().named().containsKey(name)) {
                        requirePrecondition(after.ruleSet(), name, "", asked);
                      }
                      return outcome(version, delete, after.ruleSet());
                    }));
  }

  /** The deletion that has happened since the client first asked, whose answer it may have lost. */
  private static Optional<Deletion> earlierTry(RuleSet rules, String name, Asked asked) {
    long firstTryMs = Math.max(1, asked.request().firstTryMs().orElse(Long.MAX_VALUE));
    if (rules.named().containsKey(name) || rules.lastAskedMs(name) < firstTryMs) {
      return Optional.empty();
    }
    return Optional.of(
        rules
            .lastRetired(name)
            .filter(member -> member.untilMs() >= firstTryMs)
            .map(member -> new Deletion(member.version(), member.untilMs()))
            .orElseGet(() -> new Deletion(rules.lastVersion(name), firstTryMs + NOTICE_MS)));
  }

  static Deletion outcome(int version, Command.DeleteRule delete, RuleSet after) {
    if (after.named().containsKey(delete.name())
        && after.isOvertaken(delete.name(), delete.askedMs())) {
      throw Problem.conflict(CatalogLog.CROSSED);
    }
    // The log may have put the deletion off, or have taken another one first.
    return after
        .lastDeleted(delete.name())
        .filter(deleted -> deleted.version() >= version)
        .map(deleted -> new Deletion(deleted.version(), deleted.fromMs()))
        .orElseGet(() -> new Deletion(version, delete.fromMs()));
  }

  /** A request that is read after a pause may also have come only just then. */
  private long seenMs(long askedMs, Asked asked) {
    long readMs =
        runtime.nowMs() - (runtime.monotonicMs() - asked.request().arrival().monotonicMs());
    return asked.request().firstTryMs().isPresent() ? askedMs : Math.max(askedMs, readMs);
  }

  private long askedMs(AlertLogStateMachine before, String name, Asked asked) {
    long nowMs = runtime.nowMs();
    if (asked.request().firstTryMs().isEmpty()) {
      return askedMs(
          before.ruleSet(),
          name,
          nowMs,
          runtime.monotonicMs() - asked.request().arrival().earliestMs());
    }
    // Another coordinator has told the client the time, and its clock may be a little ahead.
    long firstTryMs =
        Math.min(asked.request().firstTryMs().getAsLong(), nowMs + Time.CLOCK_TOLERANCE_MS);
    return askedMs(
        before.ruleSet(),
        name,
        nowMs,
        nowMs - firstTryMs,
        () -> Problem.conflict(CatalogLog.CROSSED));
  }

  static long askedMs(RuleSet rules, String name, long nowMs, long waitedMs) {
    return askedMs(rules, name, nowMs, waitedMs, () -> Problem.unavailable(HELD_UP));
  }

  /**
   * Dates a change by its request. One that has waited in the network or in a paused process may
   * have been given up by its client, which has then gone on to make other changes elsewhere.
   */
  private static long askedMs(
      RuleSet rules, String name, long nowMs, long waitedMs, Supplier<Problem> overtaken) {
    // A date that lies ahead is from before cluster time was set back, and must not block the rule.
    long askedMs = rules.isOvertaken(name, nowMs) ? rules.lastAskedMs(name) : nowMs - waitedMs;
    if (rules.isOvertaken(name, askedMs)) {
      throw overtaken.get();
    }
    return askedMs;
  }

  private static int deletedVersion(NamedRule rule) {
    return Objects.requireNonNullElse(rule.current(), rule.candidate()).version();
  }

  private static Act actOn(String rule, String action, String text, Asked asked) {
    return new Act(
        asked.request().by(),
        Act.Kind.RULE,
        Shadow.plainName(rule),
        Shadow.isShadow(rule) ? action + "-shadow" : action,
        Shadow.plainText(text));
  }

  private static String scopeOf(String rule) {
    return "rule " + rule;
  }
}
