package dev.insitu.lab.rig;

import dev.insitu.lab.client.Clock;
import dev.insitu.lab.field.Outage;
import dev.insitu.lab.field.Slowdown;
import dev.insitu.lab.traffic.Mediation;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Receipt;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Plays one site's part of the timetable. Calls come from two sources, the switch and the planted
 * matches, and each offers a refused batch again until it is saved.
 */
final class SiteFeeder {
  private static final long BATCH_MS = 100;
  private static final int LARGEST_BATCH = 4_000;

  /** About how long a real site is without a leader when that fails. */
  private static final long ELECTION_MS = 500;

  private final HostedSite site;
  private final int number;
  private final Timetable timetable;
  private final CallFeed feed;
  private final Deque<Event> planted;
  private final KeySample sample;
  private final Supplier<SiteNews> news;
  private final List<Outage> outages;
  private final List<Slowdown> slowdowns;
  private List<Event> unsaved = List.of();
  private long dueMs;

  SiteFeeder(
      HostedSite site,
      int number,
      Timetable timetable,
      CallFeed feed,
      List<Event> planted,
      KeySample sample,
      Supplier<SiteNews> news) {
    this.site = site;
    this.number = number;
    this.timetable = timetable;
    this.feed = feed;
    this.planted = new ArrayDeque<>(planted);
    this.sample = sample;
    this.news = news;
    this.outages =
        timetable.spec().faults().outages().stream()
            .filter(outage -> outage.site().equals(site.name()))
            .toList();
    this.slowdowns =
        timetable.spec().faults().slowdowns().stream()
            .filter(slowdown -> slowdown.site().equals(site.name()))
            .toList();
    this.dueMs = Clock.nowMs() + number % BATCH_MS;
  }

  void poll(long nowMs) {
    long runMs = nowMs - timetable.startMs();
    if (!slowdowns.isEmpty()) {
      site.setBehindMs(slowdowns.stream().mapToLong(it -> it.behindMsAt(runMs)).sum());
    }
    if (nowMs < dueMs || nowMs > timetable.lastMs() + BATCH_MS) {
      return;
    }
    dueMs += (1 + (nowMs - dueMs) / BATCH_MS) * BATCH_MS;
    site.setLeading(
        outages.stream().noneMatch(it -> runMs >= it.atMs() && runMs < it.atMs() + ELECTION_MS));
    long playedMs = timetable.playedMs(nowMs);
    if (unsaved.isEmpty()) {
      unsaved = dated(feed.take(playedMs, LARGEST_BATCH), timetable.spec().calls().mediation());
      news.get().note(SiteNews.Delay.FEED, feed.missingMs(playedMs));
    }
    if (!unsaved.isEmpty() && save(unsaved, "switch")) {
      unsaved = List.of();
    }
    while (!planted.isEmpty()
        && planted.element().time() <= playedMs
        && save(dated(List.of(planted.element()), Mediation.NONE), "planted")) {
      String caller = ((Value.Text) planted.remove().values().get(0)).text();
      news.get().planted().add(new SiteNews.PlantedCall(caller, Clock.nowMs()));
    }
  }

  private List<Event> dated(List<Event> calls, Mediation mediation) {
    long originMs = timetable.originMs();
    return calls.stream().map(call -> mediation.recordOf(call, originMs)).toList();
  }

  private boolean save(List<Event> calls, String source) {
    Optional<Receipt.Saved> receipt = site.save(calls, source);
    if (receipt.isPresent()) {
      news.get().count(SiteNews.Count.EVENTS, calls.size());
      sample.pick(number, calls, receipt.get(), Clock.nowMs(), news.get().sampled());
    }
    return receipt.isPresent();
  }
}
