package dev.insitu.api.routes;

import dev.insitu.alertlog.LostEvents;
import dev.insitu.alertlog.RuleStatus;
import dev.insitu.alertlog.catalog.RuleHistory;
import dev.insitu.alertlog.records.AlertCounts;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.OlderPage;
import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.analysis.investigation.EventSearch;
import dev.insitu.analysis.investigation.Findings;
import dev.insitu.api.console.Explanation;
import dev.insitu.api.console.OverviewCollector;
import dev.insitu.api.health.HealthCollector;
import dev.insitu.api.http.Precondition;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Overview;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.proto.ChangeSetId;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Severity;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What the HTTP API needs of a coordinator. */
public interface CoordinatorApi extends NodeApi {
  /** The version that was deleted, and the first window end that it no longer answers for. */
  record Deletion(int version, long fromMs) {}

  /**
   * When and on what terms a change of a rule was asked for.
   *
   * @param set the puts that this one becomes live with
   * @param restoresMs if a restore asks, when a user made the change that it brings back
   */
  record Asked(
      ChangeRequest request,
      Precondition precondition,
      Optional<ChangeSetId> set,
      Optional<Long> restoresMs) {}

  /** The next offset of the alert log, and how the sites are doing. */
  record Standing(long records, OverviewCollector.View view) {}

  /**
   * The first matching records of the alert log from an offset on. If there are none, it waits up
   * to so long for one. It fails with a 410 if retention has removed the offset, and with a 416 if
   * it lies past the next to be written.
   */
  CompletableFuture<AlertPage> records(AlertFilter filter, long offset, int limit, long waitMs);

  /** Names the record just before this offset, if there is one. It reads the store. */
  default Optional<Seen> seenBefore(long offset) {
    return Optional.empty();
  }

  /**
   * Completes once the log holds the record that a reader has seen, or a gap beyond it. It fails
   * with a 409 if that record is of another log.
   */
  default CompletableFuture<?> witness(Seen seen) {
    return CompletableFuture.completedFuture(true);
  }

  /** The last matching records before an offset. */
  CompletableFuture<OlderPage> newestRecords(AlertFilter filter, long before, int limit);

  CompletableFuture<AlertCounts> countAlerts(AlertFilter filter);

  /** The compiled rules, with those that are preparing or retired. Any thread may ask. */
  Collection<Lane> lanes();

  /** Asks all sites for a key's events. It fails with a 409 until they can all answer. */
  CompletableFuture<Findings> investigate(EventSearch search);

  LostEvents lostEvents();

  /** How many coordinators the cluster has. */
  default int coordinators() {
    return 3;
  }

  /** The versions that are in force, or still answer for late events. Any thread may ask. */
  default List<Rule> heldRules() {
    return List.of();
  }

  ListsApi lists();

  CasesApi cases();

  BackupsApi backups();

  /** Whether the record at this offset has come from a backup. Any thread may ask. */
  default boolean isRestored(long offset) {
    return false;
  }

  AuditApi audit();

  TokensApi tokens();

  ConnectorsApi connectors();

  BacktestsApi backtests();

  StandbyApi standby();

  TableMemory tables();

  /** Refuses a rule that names a site which the cluster lacks. */
  default void checkSites(Rule rule) {}

  /** Refuses a feature, named in the plural, that the cluster is not ready for. */
  default void requireLevel(FeatureLevel level, String feature) {}

  /** The lists that a rule may test. Any thread may ask. */
  default Set<String> listNames() {
    return Set.of();
  }

  /** The oldest offset that retention has left. */
  long firstOffset();

  /** The same for the shadows' log, which has offsets and a retention of its own. */
  long firstShadowOffset();

  /** The offset that the next record will get, as far as this coordinator knows. */
  long nextOffset();

  CompletableFuture<List<RuleStatus>> rules();

  /** See {@link RuleHistory#versionsOf}. It reads the store, on any thread. */
  List<RuleHistory.Recorded> versionsOf(String name, long before, int limit);

  /** Creates a stream or adds columns to it, and gives the stream as it then is. */
  CompletableFuture<Schema> putStream(Schema stream, ChangeRequest request);

  /** Gives the number of the version with this text, which may still be preparing. */
  CompletableFuture<Integer> putRule(Rule rule, Asked asked);

  CompletableFuture<Deletion> deleteRule(String name, Asked asked);

  /** Completes when this coordinator knows of every change that was confirmed before the call. */
  CompletableFuture<?> catchUp();

  /** How the rule would be watched if it were put now. It may take seconds, on any thread. */
  Explanation explain(Rule rule);

  /** The version that raised an alert. It may have to be parsed, on the caller's thread. */
  Optional<Rule> ruleOf(long offset, Command.Alert alert);

  /** That of the version which raised the alert. Any thread may ask. */
  default Optional<Severity> severityOf(long offset, Command.Alert alert) {
    return Optional.empty();
  }

  /** A stored alert with just the columns that its events had. Any thread may ask. */
  default Command.Alert asRaised(Command.Alert alert) {
    return alert;
  }

  /** Has the samples of traffic after this instant. */
  CompletableFuture<Standing> overview(long sinceMs);

  /** What the rules cost the active coordinators, and the keys that are in the background. */
  CompletableFuture<Overview.Costs> costs();

  /** It fails with a 503 until the cluster is founded. */
  FeatureLevel featureLevel();

  /** Completes once this coordinator is at that level. It does not ask what the nodes run. */
  CompletableFuture<?> raiseFeatureLevel(FeatureLevel level, ChangeRequest request);

  /** Asks every node how it is. This works even while this coordinator is not ready. */
  CompletableFuture<HealthCollector.Report> nodes();

  /** Where clients reach a coordinator, as host and port, and whether it is this one. */
  record Door(String name, String address, boolean serving) {}

  /** Those of all coordinators. */
  List<Door> doors();

  /** The key may be spelt in any way that {@link KeySpelling} takes. */
  CompletableFuture<KeyStatus> keyStatus(String rule, String key);

  /** The first pending windows after a cursor. An empty key stands for all keys. */
  CompletableFuture<PendingPage> pending(String key, PendingWindow.Cursor after, int limit);
}
