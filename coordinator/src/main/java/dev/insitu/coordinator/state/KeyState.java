package dev.insitu.coordinator.state;

import dev.insitu.protocol.bounds.Terms;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Span;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Roster;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.PagedList;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** All that this coordinator knows of one key in one lane. It belongs to its shard's thread. */
public final class KeyState {

  /** A key keeps its old events until it has so many, since evicting a few saves nothing. */
  private static final int LEAST_EVICTED = 8;

  /** About so many of a site's events stay when most are evicted, and at most one in so many. */
  private static final int KEPT_ON_EVICTION = 32;

  /** Evicting fewer harmless events than this saves less than fetching them might cost. */
  private static final int LEAST_HARMLESS = 2;

  /** Writing so many ordinary events takes a few milliseconds. */
  private static final int WRITTEN_AT_ONCE = 4_096;

  /** Up to so many parties are searched, and more are found by their seats. */
  private static final int MOST_SEARCHED = 16;

  /** What is worked out from a key that is too large to read for each statement. */
  public interface Digest {
    /** The key has a further event, or one that had come with these columns has more. */
    void onPush(PushedEvent pushed, @Nullable Projection earlier);

    /** Some site's ceiling may have changed, under this rule or {@link Statement#ALL_RULES}. */
    void onCeiling(int rule);

    long heapBytes();
  }

  /** What one site has said of the key. */
  public static final class Party {
    public final SiteId site;

    Terms terms = Terms.SILENT;

    /** The site's pushed events are known from this instant on. */
    long knownFromMs = Time.MIN_TIME;

    /** Whether the site has pushed an event or raised its ceiling. */
    boolean contributes;

    /** As how many ordinary events its pushed ones count. */
    long eventUnits;

    private @Nullable Terms counted;
    private long countedUnits;

    Party(SiteId site) {
      this.site = site;
    }

    public Terms terms() {
      return terms;
    }

    public long knownFromMs() {
      return knownFromMs;
    }

    public boolean contributes() {
      return contributes;
    }

    public boolean hasEvents() {
      return eventUnits > 0;
    }

    private long units() {
      return eventUnits + unitsOfTerms();
    }

    /** A crowd's key has the terms of many sites under many rules, and few of them change. */
    @SuppressWarnings("ReferenceEquality")
    private long unitsOfTerms() {
      if (counted != terms) {
        counted = terms;
        countedUnits = KeyStateStore.unitsOf(terms);
      }
      return countedUnits;
    }

    /** Whether something that the site has said of this instant or a later one must be fetched. */
    public boolean isMissing(long fromMs) {
      return knownFromMs > fromMs;
    }
  }

  /**
   * What is kept of an open key that there was no room for.
   *
   * @param ends the undecided ones
   * @param sinceBeat a replay from this beat would reopen them all
   * @param owedFromMs if this end expires first, a gap is owed
   * @param rule the id of the one rule for whose watermark it waits, or {@link #ANY_RULE}
   * @param awaitedBeat until that has reached this beat, opening the key decides nothing
   * @param listedRules the ids of the rules under which its windows may be listed as pending
   * @param epoch tells which sites were unheard in its lane when it was parked
   */
  public record Parked(
      Span ends,
      long sinceBeat,
      long owedFromMs,
      int rule,
      long awaitedBeat,
      List<Integer> listedRules,
      Awaited awaited,
      int epoch) {
    public static final int ANY_RULE = -1;

    /** What the key was waiting for. */
    public enum Awaited {
      /** Nothing but unheard sites. */
      SITES,
      /** Its lookup in a replay, and no unheard site is known to have a part in it. */
      REPLAY,
      /** Anything else. */
      VERDICT
    }
  }

  static final Runnable UNWATCHED = () -> {};

  public final String key;
  final KeyName name;

  /** Is told when the heap that it takes may have changed. */
  Runnable onChange = UNWATCHED;

  /** Null unless it has undecided windows although it is closed. */
  public @Nullable Parked parked;

  final List<Party> parties = new ArrayList<>(2);

  /** It has the first so many of those, as many as it holds. Null after any has left. */
  private @Nullable Int2ObjectMap<Party> bySeat;

  /** It is not packed, and goes when events come in any other way than by a push. */
  private @Nullable Digest digest;

  /** But for the {@link #older} ones. Of a paged key, those that have yet to join the pages. */
  private final ArrayList<PushedEvent> events = new ArrayList<>(0);

  /** Those that were never unpacked. They go on from the first of the list, which must stay so. */
  @Nullable PackedEvents older;

  /** What {@link #crowdedMs} was when the key was packed. */
  long packedCrowdedMs;

  /** None of its events was saved after this beat. */
  long lastBeat;

  /** By the id of the rule. They are not packed. */
  private Int2ObjectMap<Distance> distances = Int2ObjectMaps.emptyMap();

  /** Null unless the key has had too many events for the heap. */
  private @Nullable PagedEvents pages;

  /** As how many ordinary events those count that have come since pages were last written. */
  private long newUnits;

  /**
   * Whether a higher allowance at some site, or a new rule, could bring the key within reach of a
   * hit.
   */
  boolean notable;

  /**
   * A batch of late events is appended first, and then merged. So many at the end wait for that.
   */
  private int unmerged;

  /** As how many ordinary events all of the parties' count. It has no meaning for a paged key. */
  long eventUnits;

  /** The one that has brought the most. Null until it is asked for, and after any has shrunk. */
  private @Nullable Party heaviest;

  KeyState(String key) {
    this(key, KeyName.of(key));
  }

  KeyState(String key, KeyName name) {
    this.key = key;
    this.name = name;
  }

  /** In the order in which the sites first spoke of the key. */
  public List<Party> parties() {
    return parties;
  }

  /** Whether more than one site has pushed an event or raised its ceiling. */
  public boolean hasSeveralContributors() {
    int contributors = 0;
    for (int i = 0; i < parties.size() && contributors < 2; i++) {
      contributors += parties.get(i).contributes ? 1 : 0;
    }
    return contributors > 1;
  }

  /** As how many ordinary events those count that the site has pushed. */
  public long eventsOf(SiteId site) {
    Party party = party(site);
    return party == null ? 0 : party.eventUnits;
  }

  /** How many of these sites have pushed an event. */
  public int sitesWithEventsAmong(Set<SiteId> sites) {
    int count = 0;
    if (sites.size() < parties.size()) {
      for (SiteId site : sites) {
        count += eventsOf(site) > 0 ? 1 : 0;
      }
    } else {
      for (Party party : parties) {
        count += party.hasEvents() && sites.contains(party.site) ? 1 : 0;
      }
    }
    return count;
  }

  /** Null unless the site has spoken of the key. */
  public @Nullable Party party(SiteId site) {
    if (parties.size() <= MOST_SEARCHED) {
      for (int i = 0; i < parties.size(); i++) {
        if (parties.get(i).site.seat() == site.seat()) {
          return parties.get(i);
        }
      }
      return null;
    }
    Int2ObjectMap<Party> index = bySeat != null ? bySeat : new Int2ObjectOpenHashMap<>();
    bySeat = index;
    for (int next = index.size(); next < parties.size(); next++) {
      index.put(parties.get(next).site.seat(), parties.get(next));
    }
    return index.get(site.seat());
  }

  @Nullable Distance distance(int rule) {
    return distances.get(rule);
  }

  void keep(int rule, Distance distance) {
    distances = distances.isEmpty() ? new Int2ObjectOpenHashMap<>(2) : distances;
    distances.put(rule, distance);
    onChange.run();
  }

  /** Under how many rules its sites have terms of their own, added up. */
  int ownTerms() {
    int count = 0;
    for (int i = 0; i < parties.size(); i++) {
      count += parties.get(i).terms.own().size();
    }
    return count;
  }

  public @Nullable Digest digest() {
    return digest;
  }

  /** The key's digest, which is made if it has none. Call it before each use, as it may grow. */
  public Digest digest(Supplier<Digest> make) {
    onChange.run();
    digest = digest != null ? digest : make.get();
    return digest;
  }

  /** Whether something that the site has said of this instant or a later one must be fetched. */
  public boolean isMissing(SiteId site, long fromMs) {
    Party party = party(site);
    return party != null && party.isMissing(fromMs);
  }

  /**
   * The pushed events, in time order. Those of a paged key are a {@link PagedList}, which only the
   * background has the time to go through.
   */
  public List<PushedEvent> events() {
    settle();
    return pages == null ? events : pages.list();
  }

  /** The same, but of those before an instant it may lack all but the last. */
  public List<PushedEvent> eventsFrom(long fromMs) {
    settleFrom(fromMs);
    return pages == null ? events : pages.list();
  }

  int eventCount() {
    return eventsFrom(Time.MAX_TIME).size() + (older == null ? 0 : older.unread());
  }

  public boolean hasEvents() {
    return eventCount() > 0;
  }

  /** The time by which it has enough events to evict, or {@link Time#MAX_TIME}. */
  long crowdedMs() {
    List<PushedEvent> newer = eventsFrom(Time.MAX_TIME);
    int position = LEAST_EVICTED - 1 - (older == null ? 0 : older.unread());
    if (position < 0) {
      return packedCrowdedMs;
    }
    return position < newer.size() ? newer.get(position).timeMs() : Time.MAX_TIME;
  }

  /** Whether its events lie in a {@link PageStore}, or are on their way there. */
  public boolean isPaged() {
    return pages != null;
  }

  /**
   * Writes those of its events that have just come to the disk, and some more. Returns false if the
   * disk has no room.
   *
   * @param mostHeld how many ordinary events one evaluation may then hold
   */
  public boolean page(PageStore store, int mostHeld) {
    onChange.run();
    settle();
    if (pages == null) {
      pages = new PagedEvents(key, events, mostHeld);
      digest = null;
      newUnits = 0;
      events.clear();
      events.trimToSize();
    }
    long units = WRITTEN_AT_ONCE + newUnits;
    newUnits = 0;
    return pages.write(store, units);
  }

  /** Whether {@link #page} has more to write. */
  public boolean needsPaging() {
    settle();
    return pages != null && pages.needsWriting();
  }

  /** The sites that have events in a span. */
  public Set<SiteId> sitesIn(Span span) {
    settle();
    if (pages != null) {
      return pages.countBySite(span).keySet();
    }
    Set<SiteId> sites = new LinkedHashSet<>();
    for (PushedEvent event : PushedEvent.between(events, span.firstMs(), span.lastMs())) {
      sites.add(event.site());
    }
    return sites;
  }

  /** The events of these sites in a span. Of a paged key they are a few for every few seconds. */
  public List<PushedEvent> eventsOf(Set<SiteId> sites, Span span) {
    settle();
    PagedEvents paged = pages;
    if (paged != null) {
      return sites.stream()
          .flatMap(site -> paged.sample(site, span, Time.GRAIN_MS).stream())
          .toList();
    }
    return PushedEvent.between(events, span.firstMs(), span.lastMs()).stream()
        .filter(event -> sites.contains(event.site()))
        .toList();
  }

  private void settle() {
    settleFrom(Long.MIN_VALUE);
  }

  private void unpackFrom(long fromMs) {
    if (older != null && (events.isEmpty() || events.get(0).timeMs() >= fromMs)) {
      events.addAll(0, older.readBackTo(fromMs));
      older = older.unread() == 0 ? null : older;
    }
  }

  /** Puts the events that have come in their places. */
  private void settleFrom(long fromMs) {
    unpackFrom(fromMs);
    if (unmerged > 0) {
      merge();
    }
    if (pages != null && !events.isEmpty()) {
      pages.addAll(events);
      events.clear();
    }
  }

  /** How many ordinary events would take as much of the heap as the pushed ones. */
  public int heldEvents() {
    if (pages != null) {
      settle();
      return (int) Math.min(pages.heldUnits(), Integer.MAX_VALUE / 2);
    }
    return (int) Math.min(eventUnits, Integer.MAX_VALUE / 2);
  }

  /** About how much heap it takes as an object. */
  public long heapBytes() {
    long units =
        heldEvents()
            + (pages == null ? 0 : pages.pageCount())
            + (long) Character.BYTES * key.length() / KeyStateStore.OBJECT_BYTES;
    for (Party party : parties) {
      units += party.unitsOfTerms();
    }
    long bytes = units * KeyStateStore.OBJECT_BYTES + (digest == null ? 0 : digest.heapBytes());
    for (Distance distance : distances.values()) {
      bytes += distance.heapBytes();
    }
    return bytes;
  }

  /**
   * The site that has brought the most of it, so that none can run up another's count. There must
   * be a party.
   */
  public SiteId chargedSite() {
    if (heaviest == null) {
      heaviest = parties.get(0);
      for (int i = 1; i < parties.size(); i++) {
        heaviest = parties.get(i).units() > heaviest.units() ? parties.get(i) : heaviest;
      }
    }
    return heaviest.site;
  }

  private void count(Party party, long units) {
    party.eventUnits += units;
    eventUnits += units;
  }

  /** Counts what each party has anew. The events in pages count as ordinary ones. */
  private void recount() {
    onShrunk();
    eventUnits = 0;
    parties.forEach(party -> party.eventUnits = 0);
    events.forEach(event -> count(partyOf(event.site()), event.units()));
    if (pages != null) {
      pages
          .countBySite(Span.from(Time.MIN_TIME))
          .forEach((site, count) -> count(partyOf(site), count));
    }
  }

  private void onShrunk() {
    // They would stay true, but hold on to events.
    if (!distances.isEmpty()) {
      distances.values().removeIf(Distance::onShrunk);
    }
    heaviest = null;
    onCeiling(Statement.ALL_RULES);
    onChange.run();
  }

  private void onCeiling(int rule) {
    if (digest != null) {
      digest.onCeiling(rule);
    }
  }

  private void remove(List<PushedEvent> stretch, Predicate<PushedEvent> chosen) {
    for (PushedEvent event : stretch) {
      if (chosen.test(event)) {
        count(partyOf(event.site()), -event.units());
      }
    }
    stretch.removeIf(chosen);
  }

  /** Compares only the late events, so that it takes little longer for a key that has many. */
  private void merge() {
    List<PushedEvent> tail = events.subList(events.size() - unmerged, events.size());
    List<PushedEvent> late = new ArrayList<>(tail);
    late.sort(Comparator.comparingLong(PushedEvent::timeMs));
    int until = events.size() - unmerged;
    for (int i = late.size() - 1; i >= 0; i--) {
      int place = PushedEvent.indexOf(events.subList(0, until), late.get(i).timeMs() + 1);
      for (; until > place; until--) {
        events.set(until + i, events.get(until - 1));
      }
      events.set(place + i, late.get(i));
    }
    unmerged = 0;
  }

  /** Takes a site's statement. */
  public void apply(Lane lane, SiteId site, Statement.OfKey statement) {
    onChange.run();
    Party party = partyOf(site);
    if (statement instanceof Statement.Push push) {
      PushedEvent pushed = PushedEvent.of(lane, site, key, push);
      unpackFrom(push.timeMs());
      lastBeat = Math.max(lastBeat, push.savedBeat());
      if (!distances.isEmpty()) {
        distances.values().removeIf(distance -> distance.add(pushed) > KeyWeigher.MOST_EVENTS);
      }
      boolean replaces = push.replaces() != null && replace(lane, pushed, push.replaces());
      if (!replaces) {
        append(party, pushed);
      }
      if (digest != null) {
        digest.onPush(pushed, replaces ? push.replaces() : null);
      }
      newUnits += pages == null ? 0 : pushed.units();
    } else if (statement instanceof Statement.Resend resend) {
      forget(party, resend);
    } else {
      party.terms = party.terms.after(statement);
      onCeiling(statement.rule());
    }
    if (heaviest != null && party.units() > heaviest.units()) {
      heaviest = party;
    }
    party.contributes |=
        statement.raisesFromMs() < Time.MAX_TIME
            || statement instanceof Statement.Resend resend && resend.fromMs() > Time.MIN_TIME;
  }

  private void append(Party party, PushedEvent pushed) {
    if (unmerged > 0
        || !events.isEmpty() && events.get(events.size() - 1).timeMs() > pushed.timeMs()) {
      unmerged++;
    }
    events.add(pushed);
    count(party, pushed.units());
  }

  /** All else that is known of the key. {@link #addCopied} makes it whole again. */
  KeyState withoutEvents() {
    KeyState bare = new KeyState(key, name);
    bare.parked = parked;
    bare.notable = notable;
    for (Party party : parties) {
      Party same = bare.partyOf(party.site);
      same.terms = party.terms;
      same.knownFromMs = party.knownFromMs;
      same.contributes = party.contributes;
    }
    return bare;
  }

  void addCopied(List<PushedEvent> copied) {
    digest = null;
    onShrunk();
    settle();
    for (PushedEvent pushed : copied) {
      append(partyOf(pushed.site()), pushed);
      lastBeat = Math.max(lastBeat, pushed.savedBeat());
      newUnits += pages == null ? 0 : pushed.units();
    }
  }

  /**
   * Makes room for what follows. A span that does not reach up to the known events adds nothing to
   * them.
   */
  private void forget(Party party, Statement.Resend resend) {
    digest = null;
    long fromMs = resend.cutShort() ? Time.MIN_TIME : resend.fromMs();
    if (fromMs < resend.untilMs() && pages != null) {
      settle();
      pages.remove(party.site, new Span(fromMs, resend.untilMs() - 1));
      recount();
    } else if (fromMs < resend.untilMs()) {
      remove(
          PushedEvent.between(events(), fromMs, resend.untilMs() - 1),
          event -> event.site().equals(party.site));
    }
    onShrunk();
    party.terms = Terms.SILENT;
    if (resend.cutShort()
        || resend.untilMs() >= party.knownFromMs && resend.fromMs() < party.knownFromMs) {
      party.knownFromMs = resend.fromMs();
    }
  }

  /**
   * Puts an event in the place of its earlier push, which had these columns, and returns whether
   * that was here. The number identifies it. A push from before feature level 12 may lack one, and
   * is then found by its values: two such that agree in all that the rules read are
   * interchangeable.
   */
  private boolean replace(Lane lane, PushedEvent later, Projection columns) {
    if (later.hasSeq() && replace(later, earlier -> earlier.seq() == later.seq())) {
      return true;
    }
    Projection lasting = lane.lasting(columns);
    return replace(
        later,
        earlier ->
            !earlier.hasSeq()
                && earlier.savedBeat() == later.savedBeat()
                && earlier.columns().equals(columns)
                && lasting.matches(earlier.event(), later.event()));
  }

  /** Replaces the first event of the same site and instant that passes the test. */
  private boolean replace(PushedEvent later, Predicate<PushedEvent> test) {
    Predicate<PushedEvent> isEarlier =
        earlier -> earlier.site().equals(later.site()) && test.test(earlier);
    if (pages != null) {
      settle();
      return pages.replace(later, isEarlier);
    }
    for (int i = PushedEvent.indexOf(events(), later.timeMs());
        i < events.size() && events.get(i).timeMs() == later.timeMs();
        i++) {
      PushedEvent earlier = events.get(i);
      if (isEarlier.test(earlier)) {
        events.set(i, later);
        count(partyOf(later.site()), later.units() - earlier.units());
        return true;
      }
    }
    return false;
  }

  /** Drops the events before an instant. Their sites still have them, and can be asked again. */
  public void evictBefore(long timeMs) {
    for (SiteId site : dropBefore(timeMs)) {
      Party party = partyOf(site);
      party.knownFromMs = Math.max(party.knownFromMs, timeMs);
    }
  }

  /** Returns the sites of the events that it has dropped. */
  private Set<SiteId> dropBefore(long timeMs) {
    onShrunk();
    Span old = new Span(Time.MIN_TIME, timeMs - 1);
    Set<SiteId> sites = sitesIn(old);
    if (pages == null) {
      remove(events.subList(0, PushedEvent.indexOf(events, timeMs)), event -> true);
    } else {
      for (SiteId site : sites) {
        pages.remove(site, old);
      }
      unpageIfFew(pages);
    }
    return sites;
  }

  private void unpageIfFew(PagedEvents paged) {
    if (paged.isFew()) {
      events.addAll(paged.list());
      pages = null;
    }
    recount();
  }

  /**
   * Drops the events of the sites that hold the most, and returns those sites. A few are kept, as
   * they hold windows pending if such a site is cut off.
   */
  public Set<SiteId> evictMost() {
    return evictMostUntil(Time.MAX_TIME);
  }

  /** The same, but the events after this instant stay. */
  public Set<SiteId> evictMostUntil(long lastMs) {

    if (pages != null) {
      return evictMostOf(pages, new Span(Time.MIN_TIME, lastMs));
    }
    List<PushedEvent> old = PushedEvent.between(events(), Time.MIN_TIME, lastMs);
    Map<SiteId, List<PushedEvent>> bySite =
        old.stream().collect(Collectors.groupingBy(PushedEvent::site));
    int least = old.size() / (2 * Math.max(1, bySite.size()));
    bySite.values().removeIf(own -> own.size() <= least);
    old.removeIf(event -> bySite.containsKey(event.site()));
    for (Party party : parties) {
      List<PushedEvent> own = bySite.getOrDefault(party.site, List.of());
      for (int i = own.size() - 1;
          i >= 0;
          i -= Math.max(KEPT_ON_EVICTION, own.size() / KEPT_ON_EVICTION)) {
        party.knownFromMs = Math.max(party.knownFromMs, own.get(i).timeMs() + 1);
        events.add(own.get(i));
        unmerged++;
      }
    }
    events.trimToSize();
    recount();
    return bySite.keySet();
  }

  private Set<SiteId> evictMostOf(PagedEvents paged, Span old) {
    settle();
    List<PushedEvent> all = PushedEvent.between(paged.list(), old.firstMs(), old.lastMs());
    long lengthMs = all.isEmpty() ? 0 : all.get(all.size() - 1).timeMs() - all.get(0).timeMs();
    Map<SiteId, Integer> counts = paged.countBySite(old);
    int least = all.size() / (2 * Math.max(1, counts.size()));
    counts.values().removeIf(count -> count <= least);
    for (SiteId site : counts.keySet()) {
      List<PushedEvent> sample = paged.sample(site, old, 1 + 2 * lengthMs / KEPT_ON_EVICTION);
      int kept = Math.min(sample.size(), 1 + counts.getOrDefault(site, 0) / KEPT_ON_EVICTION);
      Party party = partyOf(site);
      party.knownFromMs = Math.max(party.knownFromMs, sample.get(sample.size() - 1).timeMs() + 1);
      paged.remove(site, old);
      paged.addAll(sample.subList(sample.size() - kept, sample.size()));
    }
    unpageIfFew(paged);
    return counts.keySet();
  }

  /**
   * Evicts the events before an instant, with the terms of the rules that had ended by then, unless
   * they are few or bring the key near a hit of a rule that goes on.
   */
  public void evictIfHarmless(Lane lane, long timeMs) {
    Span span = Span.from(timeMs - lane.withinMs());
    if (PushedEvent.indexOf(events(), timeMs) < LEAST_HARMLESS
        || lane.members().stream()
            .anyMatch(
                rule ->
                    rule.untilMs() > timeMs
                        && KeyWeigher.partOfHit(this, rule, span) >= KeyWeigher.WHOLE / 2)) {
      return;
    }
    evictBefore(timeMs);
    for (Party party : parties) {
      if (party.knownFromMs >= timeMs) {
        // A fetch brings the terms back too, before any window that reaches so far is evaluated.
        List<Terms.OfRule> own = new ArrayList<>(party.terms.own());
        own.removeIf(terms -> startsAllWindowsBefore(lane.member(terms.rule()), timeMs));
        party.terms = new Terms(party.terms.shared(), List.copyOf(own));
      }
    }
  }

  private static boolean startsAllWindowsBefore(@Nullable LaneRule rule, long timeMs) {
    return rule == null || !rule.reads(timeMs + rule.withinMs() - 1) && rule.untilMs() <= timeMs;
  }

  /** Drops what no window that is still evaluated can hold, unless a gap may be owed for it. */
  void expireBefore(Lane lane, Roster roster, long timeMs) {
    if (parked != null) {
      return;
    }
    if (hasEvents()) {
      dropBefore(timeMs);
    }
    for (Party party : parties) {
      party.terms = party.terms.forgetBefore(timeMs, lane);
      party.knownFromMs = party.isMissing(timeMs) ? party.knownFromMs : Time.MIN_TIME;
    }
    parties.removeIf(
        party ->
            party.terms.equals(Terms.SILENT) && !party.isMissing(timeMs) && !party.hasEvents());
    bySeat = null;
    onCeiling(Statement.ALL_RULES);
    heaviest = null;
    if (notable) {
      notable = false;
      KeyWeigher.noteNearness(this, lane, roster, timeMs);
    }
  }

  /** Drops all that other sites have said. */
  void keepOnly(SiteIds sites) {
    for (Party party : List.copyOf(parties)) {
      if (sites.atSeat(party.site.seat()) == null) {
        forget(party, Statement.Resend.ofAll(0, key));
        parties.remove(party);
        bySeat = null;
      }
    }
    keepParked(sites);
  }

  /** A key of no site is not stored, and its undecided windows would be lost with it. */
  void keepParked(SiteIds sites) {
    if (parked != null && parties.isEmpty()) {
      addParty(sites.all().get(0));
    }
  }

  /** Has the site count as one that has spoken of the key, if only to say nothing. */
  public void addParty(SiteId site) {
    onChange.run();
    partyOf(site);
  }

  Party partyOf(SiteId site) {
    Party party = party(site);
    if (party == null) {
      party = new Party(site);
      parties.add(party);
    }
    return party;
  }
}
