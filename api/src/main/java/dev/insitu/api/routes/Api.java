package dev.insitu.api.routes;

import dev.insitu.api.http.HttpServer;
import dev.insitu.api.http.Route;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Starts the HTTP server of each kind of node, with the routes that it has. */
public final class Api {
  private Api() {}

  public static HttpServer forSite(HttpServer.Settings settings, SiteApi site) throws IOException {
    return serve(
        settings,
        site,
        Stream.of(new EventRoutes(site).routes(), SiteListRoutes.of(site), SiteTableRoutes.of(site))
            .flatMap(List::stream)
            .toList());
  }

  /** It only looks entries up, and counts in none of the node's metrics. */
  public static HttpServer forLookups(HttpServer.Settings settings, SiteApi site)
      throws IOException {
    return new HttpServer(
        settings,
        List.of(SiteListRoutes.lookup(site)),
        site::monotonicMs,
        new PrometheusRegistry());
  }

  public static HttpServer forCoordinator(HttpServer.Settings settings, CoordinatorApi coordinator)
      throws IOException {
    List<Route> routes = new ArrayList<>(new AlertRoutes(coordinator).routes());
    routes.addAll(new SearchRoutes(coordinator).routes());
    routes.addAll(new OneAlertRoutes(coordinator).routes());
    KeyQuestionPacer pacer = new KeyQuestionPacer(coordinator);
    routes.addAll(new RuleRoutes(coordinator, pacer).routes());
    routes.addAll(new VersionRoutes(coordinator).routes());
    routes.addAll(new BacktestRoutes(coordinator).routes());
    routes.add(StreamRoutes.forChanging(coordinator));
    routes.addAll(new ListRoutes(coordinator).routes());
    routes.addAll(new TableRoutes(coordinator).routes());
    routes.addAll(new CaseRoutes(coordinator).routes());
    routes.addAll(new CaseEditRoutes(coordinator).routes());
    routes.addAll(new BackupRoutes(coordinator).routes());
    routes.addAll(new PendingRoutes(coordinator, pacer).routes());
    routes.addAll(new InvestigationRoutes(coordinator, pacer).routes());
    routes.addAll(new ConsoleRoutes(coordinator).routes());
    routes.addAll(new NodesRoute(coordinator).routes());
    routes.add(CostRoutes.of(coordinator));
    routes.add(CallerRoute.route());
    routes.add(AuditRoutes.of(coordinator.audit()));
    routes.addAll(new TokenRoutes(coordinator.tokens()).routes());
    routes.addAll(new ConnectorRoutes(coordinator).routes());
    routes.addAll(new StandbyRoutes(coordinator).routes());
    routes.addAll(new UpgradeRoutes(coordinator).routes());
    return serve(settings, coordinator, routes);
  }

  private static HttpServer serve(HttpServer.Settings settings, NodeApi node, List<Route> own)
      throws IOException {
    List<Route> routes = new ArrayList<>(own);
    routes.addAll(StreamRoutes.forReading(node));
    routes.addAll(new HealthRoutes(node).routes());
    return new HttpServer(settings, routes, node::monotonicMs, node.metrics());
  }
}
