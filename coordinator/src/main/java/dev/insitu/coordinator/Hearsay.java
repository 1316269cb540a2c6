package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertFilter;
import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.coordinator.alertlog.AlertPage;
import dev.insitu.coordinator.alertlog.AlertProposer;
import dev.insitu.protocol.Command;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The events of unreachable sites that this coordinator knows only from the log. A team that takes
 * over during a cut can't ask for what the last one was sent, yet must hold the same windows back.
 *
 * <p>So whatever a client may have been shown is in the log: an alert has its evidence, and the
 * events that keep a window pending are written there for the purpose.
 */
final class Hearsay {
  private record Subject(String rule, int version, String key) {}

  /** The evidence at unreachable sites in a key's alerts before an offset of the log. */
  private static final class Shown {
    final Set<Event> events = new LinkedHashSet<>();
    long untilOffset;
  }

  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final List<SiteView> sites;
  private final Map<String, SiteView> away = new HashMap<>();
  private final Map<Command.Known, AlertProposer.Ticket> unlogged = new LinkedHashMap<>();
  private final Map<Subject, Shown> shown = new HashMap<>();
  private long nowMs;

  Hearsay(AlertLogStateMachine alertLog, AlertProposer proposer, List<SiteView> sites) {
    this.alertLog = alertLog;
    this.proposer = proposer;
    this.sites = sites;
  }

  /** Follows a change of role, or of who can be heard. */
  void refresh(Docket docket) {
    away.clear();
    shown.clear();
    sites.stream().filter(site -> !site.reachable).forEach(site -> away.put(site.name, site));
    for (Command.Known known : alertLog.knownEvents().all()) {
      if (away.containsKey(known.event().site()) && docket.owns(known.key())) {
        docket.recall(known);
      }
    }
  }

  /** The events of the key in a span that the log places at unreachable sites, and it lacks. */
  List<Sighting> of(Lane lane, Dossier dossier, long firstMs, long lastMs) {
    if (away.isEmpty()) {
      return List.of();
    }
    List<Event> told = new ArrayList<>();
    alertLog.knownEvents().of(lane.id(), dossier.key).forEach(known -> told.add(known.event()));
    lane.members().forEach(member -> told.addAll(shown(member, dossier.key)));
    List<Sighting> lacking = new ArrayList<>();
    Set<List<?>> places = new HashSet<>();
    for (Event event : told) {
      SiteView site = away.get(event.site());
      // Events are told apart by site and instant alone. To miss a twin only understates a window.
      if (site != null
          && event.time() >= firstMs
          && event.time() <= lastMs
          && places.add(List.of(site, event.time()))
          && Sighting.between(dossier.sightings(), event.time(), event.time()).stream()
              .noneMatch(sighting -> sighting.site() == site)) {
        lacking.add(Sighting.of(lane, event, site, Sighting.NEVER, Statement.Push.NO_SEQ));
      }
    }
    return lacking;
  }

  private Set<Event> shown(Lane.Member member, String key) {
    Rule rule = member.rule();
    if (alertLog.alertedEnds(rule.name(), key).isEmpty()) {
      return Set.of();
    }
    Shown own =
        shown.computeIfAbsent(
            new Subject(rule.name(), member.version(), key), unused -> new Shown());
    AlertFilter recent =
        new AlertFilter(rule.name(), key, nowMs - Time.KEPT_MS - rule.withinMs(), Time.FOREVER);
    for (long end = alertLog.records().nextOffset(); own.untilOffset < end; ) {
      AlertPage page = alertLog.records().read(recent, own.untilOffset, Integer.MAX_VALUE);
      page.items().stream()
          .map(item -> (Command.Alert) item.record())
          .filter(alert -> alert.version() == member.version())
          .flatMap(alert -> alert.evidence().stream())
          .map(Command.Exhibit::event)
          .filter(event -> away.containsKey(event.site()))
          .forEach(own.events::add);
      own.untilOffset = page.next();
    }
    return own.events;
  }

  /** Sees that the log has the events, at unreachable sites, of windows that are pending. */
  void record(Lane lane, Dossier dossier, Span ends) {
    for (Sighting sighting :
        Sighting.between(
            dossier.sightings(), ends.firstMs() - lane.withinMs() + 1, ends.lastMs())) {
      if (!sighting.site().reachable) {
        Command.Known known = new Command.Known(lane.id(), dossier.key, sighting.event());
        if (!alertLog.knownEvents().has(known)) {
          unlogged.computeIfAbsent(known, unused -> proposer.propose(known));
        }
      }
    }
  }

  /** Proposes again what did not reach the log. */
  void poll(long nowMs) {
    this.nowMs = nowMs;
    unlogged
        .keySet()
        .removeIf(
            known -> !away.containsKey(known.event().site()) || alertLog.knownEvents().has(known));
    unlogged.replaceAll((known, ticket) -> ticket.isDone() ? proposer.propose(known) : ticket);
  }
}
