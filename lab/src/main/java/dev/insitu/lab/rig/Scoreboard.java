package dev.insitu.lab.rig;

import dev.insitu.lab.client.Clock;
import dev.insitu.lab.client.Metrics;
import dev.insitu.lab.cluster.LocalNode;
import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Fault;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.message.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what the sites tell and the {@link Probes} see, and judges it. Safe for concurrent use.
 */
final class Scoreboard {
  private static final long PENDING_LIMIT_MS = 1_000;
  private static final long LOAD_LIMIT_MS = 30_000;
  private static final long WARMING_LIMIT_MS = 60_000;

  private final Timetable timetable;
  private final List<Fault> faults;
  private final Findings findings;
  private final MatchWatch matches = new MatchWatch();
  private final Map<Integer, List<byte[]>> sampled = new HashMap<>();
  private final List<KeySample.Sighting> sightings = new ArrayList<>();
  private final Map<LocalNode, Metrics> readings = new HashMap<>();
  private final Map<LocalNode, Map<String, Long>> payloadBytes = new HashMap<>();
  private final Set<String> namedSites = new TreeSet<>();
  private final List<RigSpec.Span> loads = new ArrayList<>();
  private final List<RigSpec.Span> warmings = new ArrayList<>();
  private SiteNews news = SiteNews.none();
  private boolean watching = true;
  private int timedMatches;
  private long slowestPendingMs;
  private long explainedMs;
  private @Nullable LocalNode askedForPending;
  private long pendingAskedMs;
  private long loadingSinceMs = Time.MAX_TIME;
  private long coldSinceMs = Time.MAX_TIME;
  private String activeLocation = "";

  Scoreboard(Timetable timetable, Findings findings) {
    this.timetable = timetable;
    this.faults = timetable.faults();
    this.findings = findings;
  }

  synchronized void told(SiteNews more) {
    news.add(more);
    more.planted().forEach(matches::saved);
    more.sampled()
        .forEach(
            (column, calls) ->
                sampled.computeIfAbsent(column, unused -> new ArrayList<>()).addAll(calls));
  }

  synchronized void seen(String coordinator, long offset, Command.Published record, long atMs) {
    if (!watching) {
      return;
    }
    sightings.add(new KeySample.Sighting(coordinator, offset, record, atMs));
    if (record instanceof Command.Alert alert) {
      named(alert.unheard(), alert.raisedAtMs(), atMs);
      if (PlantedMatches.isPlanted(alert.key()) && alert.rule().equals(PlantedMatches.RULE)) {
        if (matches.alerted(alert.key(), atMs)) {
          explainIfLate(alert, atMs);
        }
      }
    } else {
      findings.fail(Findings.Kind.GAP, "the log has " + record);
    }
  }

  /** At most once a second. Cluster time is this machine's, give or take a few milliseconds. */
  private void explainIfLate(Command.Alert alert, long seenMs) {
    if (seenMs - alert.endMs() > Fault.DEADLINE_MS && seenMs - explainedMs >= 1_000) {
      explainedMs = seenMs;
      findings.note(
          "a late alert is as of %d ms after its last call, was raised after %d ms, and seen after %d ms"
              .formatted(
                  alert.asOfMs() - alert.endMs(),
                  alert.raisedAtMs() - alert.endMs(),
                  seenMs - alert.endMs()));
    }
  }

  synchronized void stopWatching() {
    watching = false;
  }

  /** These sites were called unheard at some instant between the two. */
  synchronized void named(List<String> sites, long firstMs, long lastMs) {
    for (String site : sites) {
      if (firstMs >= timetable.startMs()
          && faults.stream().noneMatch(it -> it.maySilence(site, firstMs, lastMs))) {
        namedSites.add(site);
        findings.fail(Findings.Kind.HEALTHY_SITE_NAMED, site + " is named, and has no fault");
      }
    }
  }

  synchronized void read(LocalNode coordinator, Optional<Metrics> metrics) {
    metrics
        .map(Metrics::payloadBytesByKind)
        .ifPresent(
            later -> {
              news.countPayloads(payloadBytes.getOrDefault(coordinator, Map.of()), later);
              payloadBytes.put(coordinator, later);
            });
    readings.compute(
        coordinator, (node, earlier) -> metrics.filter(Metrics::isActiveCoordinator).orElse(null));
  }

  /** Forgets a coordinator that is taken out, and the wait for its answer. */
  synchronized void tookOut(LocalNode coordinator) {
    readings.remove(coordinator);
    if (coordinator.equals(askedForPending)) {
      askedForPending = null;
    }
  }

  synchronized void awaitPending(LocalNode coordinator, long askedMs) {
    askedForPending = coordinator;
    pendingAskedMs = askedMs;
  }

  synchronized void pendingEnded() {
    judgePending(Clock.nowMs());
    askedForPending = null;
  }

  private void judgePending(long nowMs) {
    if (askedForPending != null) {
      slowestPendingMs = Math.max(slowestPendingMs, nowMs - pendingAskedMs);
      if (nowMs - Math.max(pendingAskedMs, timetable.startMs()) > PENDING_LIMIT_MS) {
        findings.fail(Findings.Kind.SLOW_PENDING_LIST, "the pending list took over 1 s");
      }
    }
  }

  /** Looks for what is overdue by now. */
  synchronized void judge(long nowMs) {
    judgePending(nowMs);
    if (lateMatches(nowMs) > 0) {
      findings.fail(Findings.Kind.LATE_MATCH, "a planted match had no alert within 2 s");
    }
    if (nowMs >= timetable.startMs()) {
      judgeLoad(nowMs);
      judgeStandby(nowMs);
      judgeLocation(nowMs);
    }
  }

  private long lateMatches(long nowMs) {
    return Stream.concat(matches.delays().stream(), matches.overdue(nowMs).stream())
        .filter(delay -> delay.latencyMs() > Fault.DEADLINE_MS)
        .map(delay -> delay.completedMs() + delay.latencyMs())
        .filter(
            seenMs ->
                faults.stream()
                    .noneMatch(it -> it.delaysEverything() && it.showsBetween(seenMs, seenMs)))
        .count();
  }

  private void judgeLoad(long nowMs) {
    boolean loaded = sum("shards") >= Shards.COUNT && sum("loading_shards") == 0;
    if (!loaded) {
      loadingSinceMs = Math.min(loadingSinceMs, nowMs);
      if (nowMs - loadingSinceMs > LOAD_LIMIT_MS) {
        findings.fail(Findings.Kind.SLOW_LOAD, "shards have been loading for over 30 s");
      }
    } else if (loadingSinceMs < Time.MAX_TIME) {
      loads.add(new RigSpec.Span(loadingSinceMs, nowMs));
      findings.note(
          "all shards are loaded, after %.1f s".formatted((nowMs - loadingSinceMs) / 1e3));
      loadingSinceMs = Time.MAX_TIME;
    }
  }

  /** A build that has no standby is not blamed for that. */
  private void judgeStandby(long nowMs) {
    if (readings.values().stream().anyMatch(Metrics::knowsWarmStandby)) {
      if (coldSinceMs < Time.MAX_TIME) {
        warmings.add(new RigSpec.Span(coldSinceMs, nowMs));
        findings.note("a standby is warm, after %.1f s".formatted((nowMs - coldSinceMs) / 1e3));
      }
      coldSinceMs = Time.MAX_TIME;
    } else if (readings.values().stream().anyMatch(Metrics::wantsStandby)) {
      coldSinceMs = Math.min(coldSinceMs, nowMs);
      if (nowMs - coldSinceMs > WARMING_LIMIT_MS) {
        findings.fail(Findings.Kind.COLD_STANDBY, "no standby has been warm for over 60 s");
      }
    }
  }

  private void judgeLocation(long nowMs) {
    List<String> active = readings.keySet().stream().map(LocalNode::place).distinct().toList();
    if (active.size() == 1 && !active.contains(activeLocation)) {
      boolean planned =
          faults.stream()
              .anyMatch(
                  it -> it.hitsCoordinators() && it.showsBetween(nowMs - LOAD_LIMIT_MS, nowMs));
      if (planned || activeLocation.isEmpty()) {
        findings.note(active.get(0) + " is active");
      } else {
        findings.fail(
            Findings.Kind.LIVE_LOCATION_REPLACED,
            active.get(0) + " has replaced the live " + activeLocation);
      }
      activeLocation = active.get(0);
    }
  }

  private long sum(String gauge) {
    return Math.round(
        readings.values().stream().mapToDouble(it -> it.coordinatorGauge(gauge)).sum());
  }

  private double highest(ToDoubleFunction<Metrics> figure) {
    return readings.values().stream().mapToDouble(figure).max().orElse(0);
  }

  synchronized boolean isActive(LocalNode coordinator) {
    return readings.containsKey(coordinator);
  }

  /** What has happened since the last call. */
  synchronized Row takeRow(long nowMs, Row.Spent spent) {
    List<Checker.Delay> delays = matches.delays();
    Row row =
        new Row(
            nowMs - timetable.startMs(),
            spent,
            news,
            new Row.Gauges(
                readings.values().stream().mapToLong(Metrics::heapBytes).sum(),
                sum("keys"),
                sum("open_keys"),
                Math.round(1000 * highest(it -> it.coordinatorGauge("queue_delay_seconds"))),
                sum("loading_shards"),
                Math.round(highest(Metrics::unreachableSites))),
            delays.subList(timedMatches, delays.size()).stream()
                .map(Checker.Delay::latencyMs)
                .toList(),
            matches.overdue(nowMs).size(),
            slowestPendingMs);
    news = SiteNews.none();
    timedMatches = delays.size();
    slowestPendingMs = 0;
    return row;
  }

  /** Call it once nothing more is told or seen. */
  synchronized RigReport report(List<Row> rows, KeySample sample, long endMs) {
    if (loadingSinceMs < Time.MAX_TIME) {
      loads.add(new RigSpec.Span(loadingSinceMs, Time.MAX_TIME));
    }
    if (coldSinceMs < Time.MAX_TIME) {
      warmings.add(new RigSpec.Span(coldSinceMs, Time.MAX_TIME));
    }
    return new RigReport(
        timetable,
        rows,
        lateMatches(endMs),
        matches.overdue(endMs).size(),
        namedSites,
        loads,
        warmings,
        findings.failures(),
        sample.check(sampled, sightings, endMs));
  }
}
