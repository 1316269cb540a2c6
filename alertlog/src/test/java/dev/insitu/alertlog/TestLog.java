package dev.insitu.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.catalog.NamedRule;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A state machine with two rules, and the entries that it has applied. */
public final class TestLog {
  /** Another module's tests add their handlers by it. */
  public interface Opener {
    AlertLogStateMachine open(Topology topology, KeyValueStore store);
  }

  public static final Topology TOPOLOGY = new Topology(List.of(), List.of(), 500);
  public static final long DAY_MS = 86_400_000;
  public static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE each ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.8;
          CREATE RULE monthly ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 3 WITH PROBABILITY >= 0.8 QUIET 720 HOURS;""");

  public final List<byte[]> entries = new ArrayList<>();
  public final AlertLogStateMachine state;
  private final Opener opener;

  public TestLog(KeyValueStore store) {
    this(store, FeatureLevel.NEWEST);
  }

  public TestLog(KeyValueStore store, FeatureLevel level) {
    this(AlertLogStateMachine::new, store, level);
  }

  public TestLog(Opener opener, KeyValueStore store) {
    this(opener, store, FeatureLevel.NEWEST);
  }

  public TestLog(Opener opener, KeyValueStore store, FeatureLevel level) {
    this.opener = opener;
    state = opener.open(TOPOLOGY, store);
    List<String> rules = SCRIPT.rules().stream().map(Rule::text).toList();
    apply(new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0, level));
  }

  public static Command.Alert alert(String rule, String key, long endMs, String... unheard) {
    return new Command.Alert(
        false, rule, 1, "calls", key, endMs, 1, endMs, endMs, List.of(unheard), List.of());
  }

  public static Command.Settled settled(long timeMs) {
    return new Command.Settled(TOPOLOGY.beatOf(timeMs), Map.of());
  }

  /** Returns whether the entry added a record. */
  public boolean apply(Command... commands) {
    long before = state.records().nextOffset();
    entries.add(CommandCodec.encode(List.of(commands)));
    assertThat(state.apply(entries.size() - 1, entries.get(entries.size() - 1))).isEmpty();
    return state.records().nextOffset() > before;
  }

  /** An older copy of this log, in an empty store. */
  public TestLog copyOfFirst(int count, KeyValueStore store) {
    TestLog copy = new TestLog(opener, store);
    entries
        .subList(1, count)
        .forEach(entry -> copy.apply(CommandCodec.decode(entry).toArray(Command[]::new)));
    return copy;
  }

  public List<AlertPage.Item> readAll(AlertFilter filter, long offset, int limit) {
    List<AlertPage.Item> items = new ArrayList<>();
    while (offset < state.records().nextOffset()) {
      AlertPage page = state.records().read(filter, offset, limit);
      items.addAll(page.items());
      offset = page.next();
    }
    return items;
  }

  /** Activates the version that is preparing. The command has no effect if there is none. */
  public static Command activation(AlertLogStateMachine state, String name, long fromMs) {
    NamedRule rule = state.ruleSet().named().get(name);
    RuleVersion next = rule == null ? null : rule.preparing();
    return new Command.ActivateRule(name, next == null ? 0 : next.version(), fromMs);
  }
}
