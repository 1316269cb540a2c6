package dev.insitu.lab.simulator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.CommandRouter;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.StateHandler;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.ActionResults;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ActionOutcome;
import dev.insitu.protocol.proto.ActionOutcome.Result;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.StageListPiece;
import dev.insitu.rules.Action;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.Rule;
import dev.insitu.site.list.SiteLists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds each alert's action against the committed commands. It replays them one by one, sees what
 * each does to the entries, and works out by itself what every alert had to do.
 */
final class ActionCheck implements StateHandler {
  private static final long HOUR_MS = 3_600_000;

  private record Place(String list, String entry) {}

  /** An alert that has acted: the end of its window, and up to when it has barred its key. */
  private record Bar(String entry, long endMs, long untilMs) {}

  /** An unfinished upload, and what has happened since it began. */
  private static final class Put {
    final long id;
    final Set<String> listed;
    final Set<String> file = new HashSet<>();
    final Map<String, Long> expiries = new HashMap<>();
    final Set<String> edited = new HashSet<>();
    final Set<String> expired = new HashSet<>();

    /** The entries that it says it removes. */
    final Set<String> leftOut = new HashSet<>();

    /** The removals that have found nothing to remove. */
    final Map<String, Long> unlistedMs = new HashMap<>();

    final List<Bar> bars = new ArrayList<>();

    Put(long id, Set<String> listed) {
      this.id = id;
      this.listed = listed;
    }
  }

  private final AlertLogStateMachine log;
  private final Consumer<String> breaches;

  /** The entries that alerts have acted on, each with the time up to which it must stay. */
  private final Map<Place, Long> owedUntilMs = new HashMap<>();

  private final Map<Place, Long> removedMs = new HashMap<>();

  /** All versions that this log has made of each list. */
  private final Map<String, Set<ListVersion>> versions = new HashMap<>();

  private final Map<Place, Long> editedMs = new HashMap<>();
  private final Map<Place, List<Bar>> barsByPlace = new HashMap<>();
  private final Map<String, Put> puts = new HashMap<>();

  private final Map<String, List<Long>> addedMs = new HashMap<>();
  private final Map<Result, Integer> results = new EnumMap<>(Result.class);

  private final Deque<Command> ahead = new ArrayDeque<>();
  private Runnable afterCommand = () -> {};

  private ActionCheck(World world, Consumer<String> breaches) {
    this.log = Casework.openLog(world.topology, new InMemoryStore());
    this.breaches = breaches;
  }

  /** Returns how often each result has occurred. */
  static Map<Result, Integer> run(World world, Consumer<String> breaches) {
    ActionCheck check = new ActionCheck(world, breaches);
    check.log.extend(parts -> check);
    for (byte[] entry : world.alertLog.entries()) {
      check.ahead.addAll(CommandCodec.decode(entry));
      check.lookAhead();
      check.log.apply(check.log.appliedIndex() + 1, entry);
    }
    check.compareWith(world);
    return check.results;
  }

  @Override
  public void register(CommandRouter router) {}

  @Override
  public void onCommandWritten() {
    afterCommand.run();
    for (ListHead head : log.lists().heads()) {
      versions.computeIfAbsent(head.getName(), any -> new HashSet<>()).add(head.getVersion());
    }
    lookAhead();
  }

  private void lookAhead() {
    Command next = ahead.poll();
    CommandBody body =
        next instanceof Command.Envelope it ? it.body() : CommandBody.getDefaultInstance();
    afterCommand = () -> {};
    if (next instanceof Command.Alert alert) {
      expect(alert);
    } else if (body.hasEditList()) {
      expect(body.getEditList());
    } else if (body.hasBeginListUpload()) {
      afterCommand = () -> noteBegun(body.getBeginListUpload().getList());
    } else if (body.hasStageListPiece()) {
      StageListPiece piece = body.getStageListPiece();
      Put put = puts.get(piece.getList());
      if (put != null && put.id == piece.getRun()) {
        ChangeReader.all(piece.getChanges().toByteArray()).forEach(it -> put.file.add(it.text()));
        piece.getAnnotatedList().forEach(it -> put.expiries.put(it.getText(), endOf(it)));
      } else if (put != null && ListCommands.leftOutRun(put.id) == piece.getRun()) {
        ChangeReader.all(piece.getChanges().toByteArray())
            .forEach(it -> put.leftOut.add(it.text()));
      }
    } else if (body.hasCommitListUpload()) {
      CommitListUpload commit = body.getCommitListUpload();
      if (puts.containsKey(commit.getList())
          && log.lists().head(commit.getList()).getUpload() == commit.getBase().getId()) {
        Put put = Objects.requireNonNull(puts.remove(commit.getList()));
        afterCommand =
            commit.hasEditedMs() ? () -> judgeRecovery(put, commit) : () -> judge(put, commit);
      }
    } else if (body.hasExpireListEntries()) {
      afterCommand = () -> noteExpired(body.getExpireListEntries());
    }
  }

  private void noteBegun(String list) {
    ListHead head = log.lists().head(list);
    Put put = puts.get(list);
    if (head.getUpload() != 0 && (put == null || put.id != head.getUpload())) {
      puts.put(list, new Put(head.getUpload(), entriesOf(list)));
    }
  }

  private Set<String> entriesOf(String list) {
    Set<String> entries = new HashSet<>();
    log.lists()
        .rows(list)
        .entriesAfter(log.lists().head(list), new byte[0])
        .forEachRemaining(entry -> entries.add(entry.text()));
    return entries;
  }

  private void noteExpired(ExpireListEntries expire) {
    owedUntilMs
        .entrySet()
        .removeIf(owed -> owed.getValue() <= expire.getAtMs() && find(owed.getKey()).isEmpty());
    Put put = puts.get(expire.getList());
    if (put != null) {
      Set<String> left = entriesOf(expire.getList());
      put.listed.stream().filter(entry -> !left.contains(entry)).forEach(put.expired::add);
    }
  }

  private void expect(EditList edit) {
    for (ListEntry entry : edit.hasEntry() ? List.of(edit.getEntry()) : edit.getSeveralList()) {
      Place place = new Place(edit.getList(), entry.getText());
      Put put = puts.get(edit.getList());
      boolean changes = entry.getPresent() || find(place).isPresent();
      if (changes || !edit.hasEntry()) {
        editedMs.put(place, edit.getAtMs());
      }
      if (put != null && (changes || !edit.hasEntry())) {
        put.edited.add(entry.getText());
        put.unlistedMs.compute(entry.getText(), (same, old) -> changes ? null : edit.getAtMs());
      }
      if (!entry.getPresent() && find(place).isPresent()) {
        removedMs.put(place, edit.getAtMs());
        owedUntilMs.remove(place);
      } else if (entry.getPresent()) {
        owedUntilMs.computeIfPresent(place, (same, old) -> endOf(entry));
      }
    }
  }

  /**
   * An entry that no person has edited since the lost version is as the sites have it, unless an
   * alert has asked for longer since.
   */
  private void judgeRecovery(Put put, CommitListUpload commit) {
    Set<String> all = new HashSet<>(put.listed);
    all.addAll(put.file);
    for (String entry : all) {
      Place place = new Place(commit.getList(), entry);
      long foundMs = find(place).map(ActionCheck::endOf).orElse(Time.MIN_TIME);
      long owedMs =
          barsByPlace.getOrDefault(place, List.of()).stream()
              .filter(bar -> bar.endMs() >= commit.getEditedMs())
              .mapToLong(Bar::untilMs)
              .reduce(
                  put.file.contains(entry)
                      ? put.expiries.getOrDefault(entry, Long.MAX_VALUE)
                      : Time.MIN_TIME,
                  Math::max);
      if (editedMs.getOrDefault(place, Time.MIN_TIME) <= commit.getEditedMs()) {
        requireUntil(place, foundMs, owedMs, commit);
      }
      owedUntilMs.computeIfPresent(place, (same, old) -> find(place).isEmpty() ? null : foundMs);
    }
  }

  private void requireUntil(Place place, long foundMs, long owedMs, CommitListUpload commit) {
    if (foundMs != owedMs && Math.max(foundMs, owedMs) > commit.getAtMs()) {
      breaches.accept("an upload has left " + place + " until " + foundMs + ", not " + owedMs);
    }
  }

  /** An entry that no person has edited meanwhile is the file's, or else what later alerts give. */
  private void judge(Put put, CommitListUpload commit) {
    long askedMs = commit.hasAskedMs() ? commit.getAskedMs() : commit.getAtMs();
    Map<String, Long> wantedMs = new HashMap<>();
    for (Bar bar : put.bars) {
      if (bar.endMs() >= askedMs
          || !put.listed.contains(bar.entry())
          || put.expired.contains(bar.entry())) {
        wantedMs.merge(bar.entry(), bar.untilMs(), Math::max);
      }
    }
    put.file.forEach(entry -> wantedMs.put(entry, Long.MAX_VALUE));
    Set<String> all = new HashSet<>(put.listed);
    all.addAll(wantedMs.keySet());
    for (String entry : all) {
      Place place = new Place(commit.getList(), entry);
      long foundMs = find(place).map(ActionCheck::endOf).orElse(Time.MIN_TIME);
      long owedMs = wantedMs.getOrDefault(entry, Time.MIN_TIME);
      Long unlistedMs = put.unlistedMs.get(entry);
      if (unlistedMs != null && put.file.contains(entry)) {
        removedMs.merge(place, unlistedMs, Math::max);
      }
      if (!put.edited.contains(entry)) {
        requireUntil(place, foundMs, owedMs, commit);
      }
      // An expiry meanwhile may stand on either side of the upload, which says on which.
      if (put.listed.contains(entry)
          && !put.file.contains(entry)
          && (!put.expired.contains(entry) || put.leftOut.contains(entry))) {
        removedMs.merge(place, askedMs, Math::max);
      }
      owedUntilMs.computeIfPresent(place, (same, old) -> find(place).isEmpty() ? null : foundMs);
    }
  }

  private void expect(Command.Alert alert) {
    Action action =
        log.ruleOf(alert).flatMap(Rule::action).filter(any -> !alert.revision()).orElse(null);
    Place place = new Place(action == null ? Bars.LIST : action.list(), alert.key());
    Optional<ListEntry> before = alert.key().isEmpty() ? Optional.empty() : find(place);
    ListVersion version = log.lists().head(place.list()).getVersion();
    long offset = log.records().written();
    afterCommand =
        () -> {
          ActionOutcome outcome =
              log.records().find(offset).orElse(null) instanceof Command.Alert it
                  ? it.action()
                  : null;
          boolean isDue = action != null && log.records().written() > offset;
          require(isDue == (outcome != null), alert, "has an action, or lacks one");
          if (outcome == null || !ActionResults.hasActed(outcome)) {
            require(
                version.equals(log.lists().head(place.list()).getVersion()),
                alert,
                "has not acted, but has changed the list");
          }
          if (action != null && outcome != null) {
            results.merge(outcome.getResult(), 1, Integer::sum);
            judge(alert, action, outcome.getResult(), before);
          }
        };
  }

  /**
   * Whether the list takes no edits, and some site does hold a version that this log never made.
   */
  private boolean awaitsLostChanges(String list) {
    return log.lists().holdersOfLostChanges(log.lists().head(list)).stream()
        .map(site -> log.lists().heldBy(site, list))
        .anyMatch(held -> !versions.getOrDefault(list, Set.of()).contains(held));
  }

  private void judge(
      Command.Alert alert, Action action, Result result, Optional<ListEntry> before) {
    Place place = new Place(action.list(), alert.key());
    long nowMs = alert.raisedAtMs();
    long lossMs = log.lossFoundMs().orElse(Time.MIN_TIME);
    long beforeMs = before.map(ActionCheck::endOf).orElse(Time.MIN_TIME);
    long wantedMs =
        action.lifeMs().isPresent() ? nowMs + action.lifeMs().getAsLong() : Long.MAX_VALUE;
    List<Long> added = addedMs.computeIfAbsent(alert.rule(), rule -> new ArrayList<>());
    boolean isValid = ListEntries.refusal(alert.key()).isEmpty();
    boolean isCleared = alert.endMs() < removedMs.getOrDefault(place, Time.MIN_TIME);
    boolean isWithdrawn =
        log.ruleSet().rule(alert.rule()).running().stream()
            .flatMap(version -> version.rule().action().stream())
            .noneMatch(now -> now.list().equals(action.list()));
    boolean mayAct = isValid && !isWithdrawn && alert.endMs() >= lossMs && !isCleared;
    boolean isRight =
        switch (result) {
          case ADDED ->
              mayAct
                  && beforeMs <= nowMs
                  && countSince(added, nowMs - HOUR_MS) < action.mostPerHour();
          case EXTENDED -> mayAct && beforeMs > nowMs && beforeMs < wantedMs;
          case PRESENT -> mayAct && beforeMs >= wantedMs;
          case LIMIT ->
              beforeMs <= nowMs
                  && countSince(runningMax(added), nowMs - HOUR_MS) >= action.mostPerHour();
          case INVALID_KEY -> !isValid;
          case REMOVED -> isCleared;
          case WITHDRAWN -> isWithdrawn;
          case RESTORED -> alert.endMs() < lossMs;
          case LIST_UNAVAILABLE ->
              lossMs > Time.MIN_TIME
                  && (log.awaitsSiteSinceMs().isPresent() || awaitsLostChanges(action.list()));
          case LIST_FULL, UNRECOGNIZED -> false;
        };
    require(isRight, alert, "has the wrong result " + result);
    if (result == Result.ADDED) {
      added.add(nowMs);
    }
    if (Set.of(Result.ADDED, Result.EXTENDED, Result.PRESENT).contains(result)) {
      long untilMs = Math.max(beforeMs, wantedMs);
      require(
          find(place).filter(entry -> endOf(entry) == untilMs).isPresent(),
          alert,
          "lacks its entry");
      owedUntilMs.put(place, untilMs);
      Put put = puts.get(action.list());
      Bar bar = new Bar(alert.key(), alert.endMs(), wantedMs);
      barsByPlace.computeIfAbsent(place, any -> new ArrayList<>()).add(bar);
      if (put != null) {
        put.bars.add(bar);
      }
    }
  }

  /** An entry that reaches the log late counts as long as those before it. */
  private static List<Long> runningMax(List<Long> times) {
    long[] latest = {Time.MIN_TIME};
    return times.stream().map(time -> latest[0] = Math.max(latest[0], time)).toList();
  }

  private static long countSince(List<Long> times, long sinceMs) {
    return times.stream().filter(time -> time > sinceMs).count();
  }

  /** Every member must answer as the replay does, for all that is owed and all that was removed. */
  private void compareWith(World world) {
    owedUntilMs.keySet().stream()
        .filter(place -> find(place).isEmpty())
        .forEach(place -> breaches.accept(place + " has gone before its time"));
    for (CoordinatorMachine machine : world.coordinators) {
      AlertLogStateMachine theirs = machine.coordinator().alertLog();
      if (theirs.appliedIndex() == log.appliedIndex()
          && !List.copyOf(theirs.lists().heads()).equals(List.copyOf(log.lists().heads()))) {
        breaches.accept(machine.name + " has other lists than its log gives");
      }
    }
    Set<Place> all = new HashSet<>(owedUntilMs.keySet());
    all.addAll(removedMs.keySet());
    world.sites.forEach(
        (site, members) -> {
          for (SiteMachine member :
              world.removedSites.contains(site) ? List.<SiteMachine>of() : members) {
            for (Place place : all) {
              SiteLists.Found found =
                  member.site().lists().find(place.list(), place.entry(), false);
              if (found.entry().isPresent() != find(place).isPresent()) {
                breaches.accept(member.name + " is wrong about " + place);
              }
            }
          }
        });
  }

  private Optional<ListEntry> find(Place place) {
    return log.lists().rows(place.list()).find(log.lists().head(place.list()), place.entry());
  }

  private static long endOf(ListEntry entry) {
    return entry.hasExpiresMs() ? entry.getExpiresMs() : Long.MAX_VALUE;
  }

  private void require(boolean holds, Command.Alert alert, String otherwise) {
    if (!holds) {
      breaches.accept("the alert " + alert.id() + " " + otherwise);
    }
  }
}
