package dev.insitu.api.routes;

import dev.insitu.api.health.HealthCollector;
import dev.insitu.api.health.UpgradeCheck;
import dev.insitu.api.http.Problem;
import dev.insitu.api.http.Reply;
import dev.insitu.api.http.Request;
import dev.insitu.api.http.Route;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.protocol.proto.NodeBuild;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Shows each node's build, and raises the cluster's feature level once all builds have it. */
final class UpgradeRoutes {
  private final CoordinatorApi coordinator;

  UpgradeRoutes(CoordinatorApi coordinator) {
    this.coordinator = coordinator;
  }

  List<Route> routes() {
    return List.of(
        new Route("GET", "/v1/upgrade", Route.Access.READ, this::show),
        new Route("POST", "/v1/upgrade", Route.Access.ADMINISTER, this::raise)
            .withQuery("without"));
  }

  private CompletableFuture<Reply> show(Request request) {
    return check().thenApplyAsync(this::reply, request.thread());
  }

  private CompletableFuture<Reply> raise(Request request) {
    Set<String> excused =
        request
            .parameter("without")
            .map(names -> Set.copyOf(Arrays.asList(names.split(",", -1))))
            .orElse(Set.of());
    return check()
        .thenCompose(
            check -> raise(check, excused, ChangeRequest.of(request)).thenApply(raised -> check))
        .thenApplyAsync(this::reply, request.thread());
  }

  private CompletableFuture<?> raise(
      UpgradeCheck check, Set<String> excused, ChangeRequest request) {
    for (String name : excused) {
      if (!check.knows(name)) {
        throw Problem.badRequest("the cluster has no node or site '" + name + "'");
      }
    }
    if (coordinator.featureLevel() == FeatureLevel.NEWEST) {
      return CompletableFuture.completedFuture(null);
    }
    Optional<String> obstacle = check.obstacleTo(FeatureLevel.NEWEST, excused);
    if (obstacle.isPresent()) {
      throw Problem.conflict(
          "the cluster stays at feature level %d: first %s"
              .formatted(coordinator.featureLevel().number(), obstacle.get()));
    }
    return coordinator.raiseFeatureLevel(FeatureLevel.NEWEST, request);
  }

  private CompletableFuture<UpgradeCheck> check() {
    return coordinator
        .catchUp()
        .thenCompose(caughtUp -> coordinator.nodes())
        .thenApply(UpgradeCheck::new);
  }

  private Reply reply(UpgradeCheck check) {
    FeatureLevel level = coordinator.featureLevel();
    Optional<String> obstacle =
        check
            .obstacleTo(FeatureLevel.NEWEST, Set.of())
            .filter(reason -> level != FeatureLevel.NEWEST);
    return Reply.json(
        json -> {
          json.writeStringField("seen_by", check.report().seenBy());
          json.writeNumberField("level", level.number());
          json.writeNumberField("newest_level", FeatureLevel.NEWEST.number());
          if (obstacle.isPresent()) {
            json.writeStringField("obstacle", obstacle.get());
          }
          json.writeArrayFieldStart("nodes");
          for (HealthCollector.Group group : check.report().groups()) {
            for (NodeStatus node : group.nodes()) {
              json.writeStartObject();
              json.writeStringField("name", node.node());
              json.writeStringField("group", group.name());
              json.writeStringField("state", node.state().name().toLowerCase(Locale.ROOT));
              Optional<NodeBuild> build = UpgradeCheck.buildOf(node);
              if (build.isPresent()) {
                json.writeStringField("build", build.get().getVersion());
                json.writeNumberField("level", build.get().getLevel());
                json.writeNumberField("newest_level", build.get().getNewestLevel());
              }
              json.writeEndObject();
            }
          }
          json.writeEndArray();
        });
  }
}
