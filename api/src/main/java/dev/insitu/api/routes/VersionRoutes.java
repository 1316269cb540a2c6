package dev.insitu.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.insitu.alertlog.RuleStatus;
import dev.insitu.alertlog.catalog.RuleHistory;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.api.http.Precondition;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.proto.SavedRule;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Shadow;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Lists a rule's versions, and puts the text of one of them, or of one of its shadow, as a new
 * version. The client names the version, so a repeat changes nothing more.
 */
final class VersionRoutes {
  private static final int MAX_PAGE = 100;

  private final CoordinatorApi coordinator;
  private final Executor reader =
      SideThreads.of("rule-history", 1, 16, "too many histories of rules are being read");

  /** Some versions of a rule. The status is empty for a rule that was deleted. */
  private record History(
      String name, List<RuleHistory.Recorded> versions, Optional<RuleStatus> status) {
    RuleHistory.Recorded find(long version) {
      return versions.stream()
          .filter(it -> it.version() == version)
          .findAny()
          .orElseThrow(() -> Problem.notFound(name + " has no version " + version));
    }

    Optional<RuleStatus.Version> ifLive(int version) {
      return status.map(RuleStatus::live).filter(it -> it.number() == version);
    }

    String stateOf(int version) {
      if (status.map(RuleStatus::next).filter(it -> it.number() == version).isPresent()) {
        return status.map(RuleStatus::refusal).isPresent() ? "refused" : "preparing";
      }
      return ifLive(version).isPresent() ? "live" : "ended";
    }
  }

  VersionRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/rules/{name}/history", Route.Access.READ, this::history)
            .withQuery("shadow", "before", "limit"),
        new Route("POST", "/v1/rules/{name}/rollback", Route.Access.RULES, this::rollBack)
            .withQuery("version"),
        new Route("POST", "/v1/rules/{name}/promote", Route.Access.RULES, this::promote)
            .withQuery("version"));
  }

  private CompletableFuture<History> historyOf(String name, long before, int limit) {
    return statusOf(name)
        .thenApplyAsync(
            status -> {
              List<RuleHistory.Recorded> versions = coordinator.versionsOf(name, before, limit);
              if (versions.isEmpty() && coordinator.versionsOf(name, Long.MAX_VALUE, 1).isEmpty()) {
                throw Problem.notFound(
                    Shadow.isShadow(name)
                        ? Shadow.plainName(name) + " has had no shadow"
                        : "there has been no rule named " + name);
              }
              return new History(name, versions, status);
            },
            reader);
  }

  private CompletableFuture<Optional<RuleStatus>> statusOf(String name) {
    return coordinator
        .catchUp()
        .thenCompose(current -> coordinator.rules())
        .thenApply(rules -> rules.stream().filter(it -> it.name().equals(name)).findAny());
  }

  private CompletableFuture<Reply> history(Request request) {
    long before = request.number("before", Long.MAX_VALUE);
    int limit = request.limit(MAX_PAGE, MAX_PAGE);
    return historyOf(RuleRoutes.nameIn(request), before, limit + 1)
        .thenApply(history -> Reply.json(json -> write(json, history, limit)));
  }

  private static void write(JsonGenerator json, History history, int limit) throws IOException {
    List<RuleHistory.Recorded> older = history.versions();
    RuleRoutes.writeName(json, history.name());
    json.writeArrayFieldStart("versions");
    for (RuleHistory.Recorded version : older.subList(0, Math.min(limit, older.size()))) {
      OptionalLong fromMs =
          history
              .ifLive(version.version())
              .map(it -> OptionalLong.of(it.fromMs()))
              .orElse(version.fromMs());
      json.writeStartObject();
      json.writeNumberField("version", version.version());
      json.writeStringField("status", history.stateOf(version.version()));
      if (fromMs.isPresent()) {
        json.writeNumberField("live_from", Math.max(0, fromMs.getAsLong()));
      }
      if (version.untilMs().isPresent()) {
        json.writeNumberField("live_until", version.untilMs().getAsLong());
      }
      if (version.changedMs().isPresent()) {
        json.writeNumberField("restores_change_at", version.changedMs().getAsLong());
      }
      json.writeStringField("text", Shadow.plainText(version.text()));
      writeNamesakes(json, version.namesakes());
      json.writeEndObject();
    }
    json.writeEndArray();
    if (older.size() > limit) {
      json.writeNumberField("next", older.get(limit - 1).version());
    }
    if (history.status().isPresent()) {
      json.writeStringField("etag", history.status().get().tag());
    }
  }

  private static void writeNamesakes(JsonGenerator json, List<SavedRule> namesakes)
      throws IOException {
    if (namesakes.isEmpty()) {
      return;
    }
    json.writeArrayFieldStart("in_backups");
    for (SavedRule namesake : namesakes) {
      json.writeStartObject();
      if (namesake.hasUntilMs()) {
        json.writeNumberField("live_from", Math.max(0, namesake.getFromMs()));
        json.writeNumberField("live_until", namesake.getUntilMs());
      }
      json.writeStringField("text", Shadow.plainText(namesake.getText()));
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private CompletableFuture<Reply> rollBack(Request request) {
    long version = versionIn(request, "the one to go back to");
    CoordinatorApi.Asked asked = RuleRoutes.asked(request);
    return historyOf(request.arguments().get(0), version + 1, 1)
        .thenComposeAsync(
            history -> RuleRoutes.put(coordinator, ruleOf(history.find(version)), asked));
  }

  private CompletableFuture<Reply> promote(Request request) {
    long version = versionIn(request, "that of the shadow");
    CoordinatorApi.Asked asked = RuleRoutes.asked(request);
    return historyOf(Shadow.nameOf(request.arguments().get(0)), version + 1, 1)
        .thenComposeAsync(
            shadow -> {
              RuleHistory.Recorded chosen = shadow.find(version);
              Rule rule = ruleOf(chosen);
              return RuleRoutes.put(coordinator, rule, asked)
                  .thenCompose(
                      reply -> endShadowIfInForce(rule, chosen, asked).thenApply(ended -> reply));
            });
  }

  /** The log ends a shadow when its text becomes live. It doesn't if that was live all along. */
  private CompletableFuture<Boolean> endShadowIfInForce(
      Rule rule, RuleHistory.Recorded shadow, CoordinatorApi.Asked asked) {
    Precondition unchanged =
        new Precondition(List.of(RuleVersion.tag(shadow.version(), shadow.text())), List.of());
    CoordinatorApi.Asked deletion =
        new CoordinatorApi.Asked(asked.request(), unchanged, Optional.empty(), Optional.empty());
    return statusOf(rule.name())
        .thenCompose(
            status ->
                status
                        .map(RuleStatus::live)
                        .filter(it -> it.rule().text().equals(rule.text()))
                        .isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : coordinator
                        .deleteRule(Shadow.nameOf(rule.name()), deletion)
                        .handle(
                            (done, failure) -> {
                              if (failure != null
                                  && !(failure.getCause() instanceof Problem problem
                                      && List.of(404, 412).contains(problem.status()))) {
                                throw new CompletionException(failure.getCause());
                              }
                              return failure == null;
                            }));
  }

  private Rule ruleOf(RuleHistory.Recorded version) {
    return RuleRoutes.parse(coordinator, Shadow.plainText(version.text()).getBytes(UTF_8));
  }

  private static long versionIn(Request request, String meaning) {
    return Request.number(
        "version",
        request
            .parameter("version")
            .orElseThrow(() -> Problem.badRequest("give ?version=N, " + meaning)));
  }
}
