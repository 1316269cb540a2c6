package dev.insitu.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.alertlog.LostEvents;
import dev.insitu.alertlog.RuleStatus;
import dev.insitu.alertlog.catalog.RuleHistory;
import dev.insitu.alertlog.records.AlertCounts;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.OlderPage;
import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.analysis.investigation.EventCursor;
import dev.insitu.analysis.investigation.EventSearch;
import dev.insitu.analysis.investigation.Findings;
import dev.insitu.api.console.Explanation;
import dev.insitu.api.console.OverviewCollector;
import dev.insitu.api.health.HealthCollector;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.CoordinatorApi.Asked;
import dev.insitu.api.routes.CoordinatorApi.Deletion;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.NodeStatus;
import dev.insitu.protocol.message.Overview;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A coordinator that serves what a test gives it, and names the asked key as unheard. */
public class FakeCoordinator extends FakeNode implements CoordinatorApi {
  private final FakeBacktests backtests = new FakeBacktests();
  static final String TWO_PREMIUM_CALLS =
      "CREATE RULE two ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.5";

  final List<PendingWindow> windows = new CopyOnWriteArrayList<>();
  volatile boolean hasAllWindows = true;
  final List<Long> readOffsets = new CopyOnWriteArrayList<>();
  private final List<Command.Published> log = new CopyOnWriteArrayList<>();
  private CompletableFuture<Void> grown = new CompletableFuture<>();

  final FakeStandby standby = new FakeStandby();

  @Override
  public StandbyApi standby() {
    return standby;
  }

  public synchronized void publish(List<? extends Command.Published> records) {
    log.addAll(records);
    grown.complete(null);
    grown = new CompletableFuture<>();
  }

  @Override
  public synchronized CompletableFuture<AlertPage> records(
      AlertFilter filter, long offset, int limit, long waitMs) {
    HealthRoutes.requireServing(this);
    readOffsets.add(offset);
    return grown
        .copy()
        .completeOnTimeout(null, offset < log.size() ? 0 : waitMs, MILLISECONDS)
        .thenApply(unused -> page(filter, offset, limit));
  }

  private AlertPage page(AlertFilter filter, long offset, int limit) {
    List<AlertPage.Item> items = new ArrayList<>();
    for (; offset < log.size() && items.size() < limit; offset++) {
      if (filter.matches(log.get((int) offset))) {
        items.add(new AlertPage.Item(offset, log.get((int) offset)));
      }
    }
    return new AlertPage(items, offset);
  }

  @Override
  public CasesApi cases() {
    return new FakeCases();
  }

  @Override
  public BackupsApi backups() {
    throw Problem.unavailable("it has no store");
  }

  @Override
  public ListsApi lists() {
    return new FakeLists();
  }

  @Override
  public TableMemory tables() {
    return TableMemory.UNLIMITED;
  }

  @Override
  public BacktestsApi backtests() {
    return backtests;
  }

  @Override
  public List<RuleHistory.Recorded> versionsOf(String name, long before, int limit) {
    return List.of(
        new RuleHistory.Recorded(
            7,
            TWO_PREMIUM_CALLS,
            OptionalLong.of(1),
            OptionalLong.of(2),
            OptionalLong.empty(),
            List.of()));
  }

  @Override
  public CompletableFuture<OlderPage> newestRecords(AlertFilter filter, long before, int limit) {
    List<AlertPage.Item> items = new ArrayList<>(page(filter, 0, log.size()).items());
    items.removeIf(item -> item.offset() >= before);
    Collections.reverse(items);
    return completedFuture(
        new OlderPage(items.subList(0, Math.min(limit, items.size())), items.size() > limit));
  }

  @Override
  public CompletableFuture<AlertCounts> countAlerts(AlertFilter filter) {
    AlertCounts counts = new AlertCounts();
    for (Command.Published record : log) {
      if (filter.matches(record) && record instanceof Command.Alert alert) {
        counts.add(alert.rule(), alert.endMs());
      }
    }
    return completedFuture(counts);
  }

  @Override
  public OptionalLong coordinatorsTimeMs() {
    return OptionalLong.of(monotonicMs);
  }

  @Override
  public Collection<Lane> lanes() {
    List<Rule> rules = List.of(Script.parseRule(TWO_PREMIUM_CALLS, streams()));
    return List.of(new Lane(LaneSpec.of(1, Plan.ADAPTIVE, rules), streams()));
  }

  @Override
  public CompletableFuture<Findings> investigate(EventSearch search) {
    Event call = new Event(100, "s0", List.of(new Value.Text(search.key()), new Value.Chance(0.9)));
    return completedFuture(
        new Findings(
            List.of(new FoundEvent(7, 101, call)),
            List.of("s1"),
            Map.of("s0", 50L),
            Map.of(),
            new EventCursor(101, "s0", 7)));
  }

  @Override
  public LostEvents lostEvents() {
    return LostEvents.NONE;
  }

  @Override
  public long firstOffset() {
    return 0;
  }

  @Override
  public long firstShadowOffset() {
    return 0;
  }

  @Override
  public long nextOffset() {
    return log.size();
  }

  @Override
  public CompletableFuture<List<RuleStatus>> rules() {
    return completedFuture(
        List.of(
            new RuleStatus("a", List.of(), version(1, Time.MIN_TIME, 0), null, null, 0),
            new RuleStatus("b", List.of("s3"), null, version(2, 7000, 0), null, 0),
            new RuleStatus(
                "c", List.of(), version(1, 5000, 0), version(2, 7000, 0), "too costly", 0),
            new RuleStatus("d", List.of(), version(1, 5000, 3000), null, null, 3000)));
  }

  private RuleStatus.Version version(int number, long fromMs, long lagMs) {
    return new RuleStatus.Version(
        Script.parseRule(TWO_PREMIUM_CALLS, streams()),
        number,
        fromMs,
        new Command.RuleProgress("two", number, 40, lagMs, 12.5));
  }

  @Override
  public CompletableFuture<Schema> putStream(Schema stream, ChangeRequest request) {
    return completedFuture(stream);
  }

  @Override
  public CompletableFuture<Integer> putRule(Rule rule, Asked asked) {
    return completedFuture(3);
  }

  @Override
  public FeatureLevel featureLevel() {
    return FeatureLevel.NEWEST;
  }

  @Override
  public ConnectorsApi connectors() {
    return new FakeConnectors();
  }

  @Override
  public TokensApi tokens() {
    return new FakeTokens();
  }

  @Override
  public AuditApi audit() {
    return new FakeAudit();
  }

  @Override
  public CompletableFuture<?> raiseFeatureLevel(FeatureLevel level, ChangeRequest request) {
    throw new AssertionError("it is at the newest level");
  }

  @Override
  public CompletableFuture<?> catchUp() {
    return completedFuture(List.of());
  }

  @Override
  public CompletableFuture<Deletion> deleteRule(String name, Asked asked) {
    return CompletableFuture.failedFuture(Problem.notFound("no such rule"));
  }

  @Override
  public Explanation explain(Rule rule) {
    return Explanation.of(rule, List.of(rule), Plan.ADAPTIVE, new Roster(List.of("s0", "s1"), 2));
  }

  @Override
  public Optional<Rule> ruleOf(long offset, Command.Alert alert) {
    return Optional.of(Script.parseRule(TWO_PREMIUM_CALLS, streams()));
  }

  @Override
  public CompletableFuture<Standing> overview(long sinceMs) {
    Overview overview =
        new Overview(
            List.of(
                new Overview.Site("s0", true, 300, new Message.Vitals(60, 10, 400, -5)),
                new Overview.Site("s1", false, Overview.UNKNOWN, Message.Vitals.NONE)),
            List.of(new Overview.Sample(sinceMs + 1, 60, 10, 400)),
            Overview.Costs.NONE);
    return completedFuture(new Standing(log.size(), new OverviewCollector.View("west", overview)));
  }

  @Override
  public CompletableFuture<Overview.Costs> costs() {
    return completedFuture(
        new Overview.Costs(
            List.of(new Overview.RuleCost("two", 1200, 1)),
            List.of(new Overview.CostlyKey("two", "+1", 18_000, 5, "c0"))));
  }

  @Override
  public List<Door> doors() {
    return List.of(new Door("c0", "localhost:7300", true));
  }

  @Override
  public CompletableFuture<HealthCollector.Report> nodes() {
    List<NodeStatus> members = List.of(new NodeStatus("s0a", NodeStatus.State.NOT_READY, "why"));
    return completedFuture(
        new HealthCollector.Report(
            "c0", List.of(new HealthCollector.Group("s0", "site", members))));
  }

  @Override
  public CompletableFuture<KeyStatus> keyStatus(String rule, String key) {
    return completedFuture(new KeyStatus(KeyStatus.Verdict.PENDING, 9000, 0.5, List.of(key)));
  }

  @Override
  public CompletableFuture<PendingPage> pending(String key, PendingWindow.Cursor after, int limit) {
    return completedFuture(
        new PendingPage(
            windows.stream()
                .filter(window -> key.isEmpty() || window.key().equals(key))
                .filter(window -> window.cursor().compareTo(after) > 0)
                .limit(limit)
                .toList(),
            hasAllWindows));
  }
}
