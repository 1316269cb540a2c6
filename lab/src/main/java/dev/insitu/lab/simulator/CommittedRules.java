package dev.insitu.lab.simulator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.catalog.LatenessChange;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.lab.history.History;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out which version of a rule held when, whoever made the change. It reads the committed
 * commands, and trusts nothing that the coordinators derive from them but the numbers by which a
 * change of filter names its rule, whether a version took the next number or that of its time, and
 * which of the proposed alerts were published.
 */
final class CommittedRules {
  private static final long MS_PER_VERSION = 10_000;

  private record Candidate(Rule rule, int version, long putMs) {}

  /** From this instant on a version is in force under the name, or none if the rule is null. */
  private record Change(String name, @Nullable Rule rule, int version, long fromMs) {}

  private final Map<String, String> inForce = new HashMap<>();
  private final Map<String, Candidate> preparing = new LinkedHashMap<>();
  private final Map<String, Integer> lastVersions = new HashMap<>();
  private final Map<String, Long> changedMs = new HashMap<>();

  /** By name, the last instant at which a published alert shows the rule in force. */
  private final Map<String, Long> answeredMs = new HashMap<>();

  private final List<Change> changes = new ArrayList<>();
  private final List<History.Preparation> preparations = new ArrayList<>();
  private final List<History.FilterChange> filterChanges = new ArrayList<>();

  /** The puts that have changed a lateness, after those of the first streams. */
  private final List<Command.PutStream> latenesses = new ArrayList<>();

  /** By incarnation, since only its first registration counts. */
  private final Map<Message.Incarnation, Long> laneRestartsMs = new LinkedHashMap<>();

  CommittedRules(World world, List<Schema> streams) {
    for (Rule rule : world.script.rules()) {
      inForce.put(rule.name(), rule.text());
      lastVersions.put(rule.name(), 1);
      // Hidden columns get their places from the cluster.
      Rule placed =
          rule.lists().isEmpty() && rule.stream().join() == null
              ? rule
              : Script.parseRule(rule.text(), streams);
      changes.add(new Change(rule.name(), placed, 1, Time.MIN_TIME));
    }
    world
        .script
        .streams()
        .forEach(stream -> latenesses.add(new Command.PutStream(stream, Time.MIN_TIME)));
    AlertLogStateMachine replayed = Casework.openLog(world.topology, new InMemoryStore());
    List<Command.Published> published = new ArrayList<>();
    replayed.records().onAppend(published::add);
    for (byte[] entry : world.alertLog.entries()) {
      // What a command does depends on the others of its entry, and on that entry's index.
      published.clear();
      replayed.apply(replayed.appliedIndex() + 1, entry);
      for (Command command : CommandCodec.decode(entry)) {
        if (command instanceof Command.Refilter refilter) {
          noteFilterChange(refilter, replayed.catalog(), streams);
        } else if (command instanceof Command.PutStream put) {
          noteLateness(put, replayed.catalog());
        } else if (command instanceof Command.Recover recover) {
          // The restored log has lost the put, and a site brings its result back.
          for (Schema stream : recover.catalog().streams()) {
            long atMs = stream.lateness().changedMs() - LatenessChange.NOTICE_MS;
            noteLateness(new Command.PutStream(stream, atMs), replayed.catalog());
          }
        } else if (command instanceof Command.PutRule put) {
          Rule rule = Script.parseRule(put.text(), streams, world.script.tables());
          int byTime = (int) (put.atMs() / MS_PER_VERSION);
          put(rule, put.atMs(), replayed.ruleSet().lastVersion(rule.name()) == byTime ? byTime : 1);
        } else if (command instanceof Command.Alert alert) {
          noteAlert(alert, published);
        } else {
          apply(command, streams);
        }
      }
    }
    List.copyOf(preparing.keySet()).forEach(name -> endPreparation(name, Time.MAX_TIME, false));
  }

  List<History.Preparation> preparations() {
    return preparations;
  }

  List<History.FilterChange> filterChanges() {
    return filterChanges;
  }

  /** Tells a history that has no rules yet of all versions of some. */
  void recordVersions(History history, Predicate<Rule> chosen) {
    for (Change change : changes) {
      if (change.rule() != null && chosen.test(change.rule())) {
        history.ruleActivated(change.rule(), change.version(), change.fromMs());
      } else {
        history.ruleDeleted(change.name(), change.fromMs());
      }
    }
  }

  /** Tells a history of all versions, and of how long each was prepared. */
  void record(History history) {
    recordVersions(history, rule -> true);
    preparations.forEach(history::prepared);
    filterChanges.forEach(history::filterChanged);
    laneRestartsMs.values().forEach(history::lanesRestarted);
    for (Command.PutStream put : latenesses) {
      history.lateness().declared(put.stream().name(), put.stream().lateMs(), put.atMs());
    }
  }

  /** The log may have refused it for its columns. */
  private void noteLateness(Command.PutStream put, Message.Catalog after) {
    String name = put.stream().name();
    long beforeMs =
        latenesses.stream()
            .map(Command.PutStream::stream)
            .filter(it -> it.name().equals(name))
            .mapToLong(Schema::lateMs)
            .reduce(0, (earlier, later) -> later);
    if (beforeMs != put.stream().lateMs()
        && Schema.named(name, after.streams())
            .filter(it -> it.lateMs() == put.stream().lateMs())
            .isPresent()) {
      latenesses.add(put);
    }
  }

  private void noteAlert(Command.Alert proposed, List<Command.Published> published) {
    if (!Shadow.isShadow(proposed.rule())
        && published.stream()
            .anyMatch(
                it ->
                    it instanceof Command.Alert alert
                        && alert.id().equals(proposed.id())
                        && alert.asOfMs() == proposed.asOfMs())) {
      long shownMs = Math.min(proposed.endMs(), proposed.asOfMs() + Time.CLOCK_TOLERANCE_MS);
      answeredMs.merge(proposed.rule(), shownMs, Math::max);
    }
  }

  private void apply(Command command, List<Schema> streams) {
    if (command instanceof Command.ActivateRule activate
        && isPreparing(activate.name(), activate.version())) {
      Candidate next = Objects.requireNonNull(preparing.get(activate.name()));
      long fromMs = inTurn(activate.name(), Math.max(next.putMs(), activate.fromMs()));
      endPreparation(activate.name(), fromMs, true);
      inForce.put(activate.name(), next.rule().text());
      changes.add(new Change(activate.name(), next.rule(), next.version(), fromMs));
    } else if (command instanceof Command.RefuseRule refuse
        && isPreparing(refuse.name(), refuse.version())) {
      endPreparation(refuse.name(), refuse.atMs(), false);
    } else if (command instanceof Command.Register register
        && register.incarnation().followsLoss()) {
      laneRestartsMs.putIfAbsent(register.incarnation(), register.atMs());
    } else if (command instanceof Command.DeleteRule delete) {
      endPreparation(delete.name(), delete.fromMs(), false);
      if (inForce.remove(delete.name()) != null) {
        changes.add(new Change(delete.name(), null, 0, inTurn(delete.name(), delete.fromMs())));
      }
    }
  }

  private void noteFilterChange(
      Command.Refilter refilter, Message.Catalog after, List<Schema> streams) {
    after.lanes().stream()
        .filter(lane -> lane.id() == refilter.lane())
        .flatMap(lane -> lane.members().stream())
        .filter(old -> old.id() == refilter.rule() && old.untilMs() == refilter.fromMs())
        .map(
            old ->
                new History.FilterChange(
                    Script.parseRule(old.text(), streams).name(), old.version(), old.untilMs()))
        .forEach(filterChanges::add);
  }

  private void put(Rule rule, long atMs, int leastVersion) {
    Candidate earlier = preparing.get(rule.name());
    if (earlier == null || !earlier.rule().text().equals(rule.text())) {
      endPreparation(rule.name(), atMs, false);
      if (!rule.text().equals(inForce.get(rule.name()))) {
        int version = Math.max(leastVersion, lastVersions.getOrDefault(rule.name(), 0) + 1);
        lastVersions.put(rule.name(), version);
        preparing.put(rule.name(), new Candidate(rule, version, atMs));
      }
    }
  }

  private boolean isPreparing(String name, int version) {
    Candidate next = preparing.get(name);
    return next != null && next.version() == version;
  }

  private void endPreparation(String name, long untilMs, boolean activated) {
    Candidate ended = preparing.remove(name);
    if (ended != null) {
      preparations.add(
          new History.Preparation(name, ended.version(), ended.putMs(), untilMs, activated));
    }
  }

  private long inTurn(String name, long fromMs) {
    long freeMs = answeredMs.getOrDefault(name, Time.MIN_TIME) + 1;
    return changedMs.merge(name, Math.max(fromMs, freeMs), Math::max);
  }
}
