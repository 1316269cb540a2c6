package dev.insitu.analysis.investigation;

import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.FoundEvent;
import dev.insitu.protocol.proto.ArchiveReach;
import dev.insitu.protocol.proto.EventAnswer;
import dev.insitu.protocol.proto.EventQuestion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One page of a key's events, while it is being fetched. Each site gives a few of its last events,
 * and says how far back it has come. Only the sites that may still have events for the page are
 * asked for more, so a page costs about its own size however busy the key is.
 */
final class Investigation {
  /** A question that has had no answer for so long is asked again. */
  static final long RETRY_MS = 400;

  /** A site that has not answered for so long is left out. */
  static final long SILENCE_MS = 2_000;

  /** A page ends with what it has by then. */
  static final long LONGEST_MS = 4_000;

  private static final int LEAST_SHARE = 16;
  private static final int MOST_BYTES = 2 << 20;

  record Due(String site, EventQuestion question) {}

  private static final class SiteSearch {
    final String name;

    /** All its events from here on have been received. */
    EventCursor reached;

    int step;
    int attempts;
    long askedMs = Time.MIN_TIME;
    long answeredMs;

    SiteSearch(String name, EventCursor reached, long nowMs) {
      this.name = name;
      this.reached = reached;
      this.answeredMs = nowMs;
    }
  }

  final CompletableFuture<Findings> result = new CompletableFuture<>();

  private final int id;
  private final EventSearch search;
  final long startedMs;
  private final Map<String, SiteSearch> unfinished = new LinkedHashMap<>();
  private final List<String> unheard = new ArrayList<>();
  private final Map<String, Long> keptFromMs = new TreeMap<>();
  private final Map<Integer, Map<String, Findings.Archived>> archives = new TreeMap<>();

  /** The last events so far, and no more than the page can hold. */
  private final NavigableMap<EventCursor, FoundEvent> events = new TreeMap<>();

  private boolean overflowed;
  private int limit;
  private long receivedBytes;
  private long receivedEvents;

  Investigation(int id, EventSearch search, Collection<String> sites, long nowMs) {
    this.id = id;
    this.search = search;
    this.startedMs = nowMs;
    this.limit = search.limit();
    sites.forEach(site -> unfinished.put(site, new SiteSearch(site, search.before(), nowMs)));
  }

  /** Gives the questions that are due at some sites, and takes them to be asked. */
  List<Due> takeDue(Predicate<String> mayAsk, long nowMs) {
    List<SiteSearch> needed = unfinished.values().stream().filter(this::isNeeded).toList();
    int share = Math.min(limit, Math.max(LEAST_SHARE, 2 * limit / Math.max(1, needed.size())));
    List<Due> due = new ArrayList<>();
    for (SiteSearch site : needed) {
      if (nowMs - site.askedMs >= RETRY_MS && mayAsk.test(site.name)) {
        site.askedMs = nowMs;
        site.attempts++;
        due.add(new Due(site.name, questionFor(site, share)));
      }
    }
    return due;
  }

  private EventQuestion questionFor(SiteSearch site, int share) {
    EventQuestion.Builder question =
        EventQuestion.newBuilder()
            .setId(id)
            .setStep(site.step)
            .setStream(search.stream())
            .setColumn(search.column())
            .setKey(search.key())
            .setMostEvents(share);
    if (search.sinceMs() > Time.MIN_TIME) {
      question.setSinceMs(search.sinceMs());
    }
    if (search.untilMs() < Time.MAX_TIME) {
      question.setUntilMs(search.untilMs());
    }
    if (!site.reached.equals(EventCursor.END)) {
      question.setBefore(site.reached.at(site.name));
    }
    return question.build();
  }

  /** Only the first answer to a question counts. */
  void receive(String name, EventAnswer answer, long nowMs) {
    SiteSearch site = unfinished.get(name);
    if (site == null || site.step != answer.getStep()) {
      return;
    }
    List<FoundEvent> found =
        FoundEvent.unpack(answer.getEvents().toByteArray(), name, search.key());
    site.step++;
    site.attempts = 0;
    site.askedMs = Time.MIN_TIME;
    site.answeredMs = nowMs;
    if (answer.getBusy()) {
      return;
    }
    add(found, answer.getEvents().size());
    if (answer.hasKeptFromMs()) {
      keptFromMs.put(name, answer.getKeptFromMs());
    }
    answer.getArchivesList().forEach(reach -> add(name, reach, found));
    if (answer.hasRest()) {
      site.reached =
          new EventCursor(answer.getRest().getSavedByMs(), name, answer.getRest().getSeq());
    } else {
      unfinished.remove(name);
    }
  }

  private void add(String site, ArchiveReach reach, List<FoundEvent> found) {
    Map<String, Findings.Archived> bySite =
        archives.computeIfAbsent(reach.getLane(), unused -> new TreeMap<>());
    Findings.Archived earlier = bySite.get(site);
    Set<Long> foreignSeqs = earlier == null ? new HashSet<>() : earlier.foreignSeqs();
    reach.getForeignEventsList().stream()
        .filter(position -> position >= 0 && position < found.size())
        .forEach(position -> foreignSeqs.add(found.get(position).seq()));
    long fromMs = reach.hasKeptFromMs() ? reach.getKeptFromMs() : Time.MIN_TIME;
    bySite.put(
        site,
        new Findings.Archived(
            earlier == null ? fromMs : Math.max(fromMs, earlier.keptFromMs()), foreignSeqs));
  }

  private void add(List<FoundEvent> found, int bytes) {
    receivedBytes += bytes;
    receivedEvents += found.size();
    if (receivedBytes > MOST_BYTES) {
      limit = (int) Math.max(1, Math.min(limit, MOST_BYTES * receivedEvents / receivedBytes));
    }
    found.forEach(event -> events.put(EventCursor.of(event), event));
    while (events.size() > limit) {
      events.pollFirstEntry();
      overflowed = true;
    }
  }

  /** Gives the result, unless it must still wait for a site that is not known to be away. */
  void finishIfDone(Set<String> away, long nowMs) {
    boolean waits = false;
    for (SiteSearch site : List.copyOf(unfinished.values())) {
      if (isNeeded(site) && nowMs - site.answeredMs >= SILENCE_MS) {
        leaveOut(site);
      } else {
        waits |= isNeeded(site) && !isMissing(site, away);
      }
    }
    if (!waits || nowMs - startedMs >= LONGEST_MS) {
      List.copyOf(unfinished.values()).stream()
          .filter(this::isNeeded)
          .filter(site -> isMissing(site, away) || site.reached.equals(search.before()))
          .forEach(this::leaveOut);
      result.complete(findings());
    }
  }

  /** A site may be left out of verdicts for its backlog, and still answer. */
  private static boolean isMissing(SiteSearch site, Set<String> away) {
    return away.contains(site.name) && (site.step == 0 || site.attempts > 1);
  }

  private void leaveOut(SiteSearch site) {
    unfinished.remove(site.name);
    unheard.add(site.name);
  }

  private boolean isNeeded(SiteSearch site) {
    return events.size() < limit || site.reached.compareTo(events.firstKey()) > 0;
  }

  private Findings findings() {
    List<EventCursor> ends = new ArrayList<>();
    unfinished.values().forEach(site -> ends.add(site.reached));
    if (overflowed || (!ends.isEmpty() && events.size() >= limit)) {
      ends.add(events.firstKey());
    }
    EventCursor next = ends.stream().max(Comparator.naturalOrder()).orElse(null);
    List<FoundEvent> page =
        (next == null ? events : events.tailMap(next, true))
            .values().stream()
                .sorted(Comparator.comparingLong(found -> found.event().time()))
                .toList();
    return new Findings(page, unheard.stream().sorted().toList(), keptFromMs, archives, next);
  }
}
