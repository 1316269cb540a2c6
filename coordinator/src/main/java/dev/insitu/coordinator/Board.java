package dev.insitu.coordinator;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Event;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What this coordinator knows in one lane: each key's dossier, and which keys need judging. */
final class Board {

  private final List<SiteView> sites;
  private final List<SiteView> covered;
  private final @Nullable Steps[] allowances;

  /** The sites whose allowance is above nothing at some time. In a large lane there are none. */
  private final BitSet allowing = new BitSet();

  private final boolean[] spoke;
  private final Holdings holdings;
  private final Dossiers dossiers;
  private final Hearsay hearsay;

  /** The keys that a higher allowance at some site could bring within reach of a hit. */
  private final Set<Dossier> notable = new LinkedHashSet<>();

  private final Map<Dossier, Case> cases = new LinkedHashMap<>();
  private final Set<Case> due = new LinkedHashSet<>();
  private Lane lane;
  private long allowanceRoseFromMs = Time.FOREVER;

  Board(Lane lane, List<SiteView> sites, Hearsay hearsay) {
    this.hearsay = hearsay;
    this.lane = lane;
    this.sites = sites;
    this.covered = sites.stream().filter(site -> lane.covers(site.name)).toList();
    this.allowances = new Steps[sites.size()];
    this.holdings = new Holdings(sites.size());
    this.dossiers = new Dossiers(sites.size(), holdings);
    this.spoke = new boolean[sites.size()];
  }

  Lane lane() {
    return lane;
  }

  void update(Lane later) {
    lane = later;
  }

  List<SiteView> covered() {
    return covered;
  }

  SiteView site(int index) {
    return sites.get(index);
  }

  boolean isOpenAt(SiteView site) {
    return allowances[site.index] != null;
  }

  /** Whether the site has given up its allowance. */
  boolean hasWithdrawn(SiteView site) {
    Steps allowance = allowances[site.index];
    return allowance != null && allowance.at(Time.FOREVER) == Level.NONE;
  }

  int keys() {
    return dossiers.size();
  }

  long heldBytes(SiteView site) {
    return holdings.of(site);
  }

  /** The keys with windows that are not decided yet. */
  Collection<Case> cases() {
    return cases.values();
  }

  @Nullable Case caseOf(String key) {
    return cases.get(dossiers.peek(key));
  }

  Dossier peek(String key) {
    return dossiers.peek(key);
  }

  void take(SiteView site, Statement statement) {
    spoke[site.index] = true;
    if (statement instanceof Statement.Allowance allowance) {
      Steps before = Objects.requireNonNullElse(allowances[site.index], Steps.NONE);
      allowances[site.index] = allowance.level();
      allowing.set(site.index, !allowance.level().equals(Steps.NONE));
      allowanceRoseFromMs = Math.min(allowanceRoseFromMs, allowance.level().firstAbove(before));
    } else if (statement instanceof Statement.Push push) {
      Dossier dossier = dossiers.open(push.key());
      Event event = lane.restore(site.name, dossier.key, push);
      dossier.add(Sighting.of(lane, event, site, push.savedBeat(), push.seq()), holdings);
      reopen(dossier, endsHolding(event));
      // The sweep must shed its events even if its case never closes.
      dossiers.settle(dossier, true);
    } else if (statement instanceof Statement.OfKey change) {
      Dossier dossier = dossiers.open(change.key());
      Terms before = dossier.termsOf(site.index);
      Terms after = before.after(change);
      dossier.setTerms(site.index, after);
      holdings.change(site.index, dossier.key, before, after);
      if (change instanceof Statement.Claim claim) {
        Span ends = new Span(claim.fromMs(), Time.FOREVER);
        // Nearly every claim is of a quiet key, and is done with here.
        if (dossier.sightings().isEmpty()
            && !cases.containsKey(dossier)
            && isPlainlyClear(dossier, ends)) {
          dossiers.settle(dossier, notable.contains(dossier));
        } else {
          reopen(dossier, ends);
        }
      } else if (change instanceof Statement.Lift lift) {
        reopen(dossier, new Span(lift.fromMs(), lift.untilMs() + lane.withinMs()));
      } else if (change instanceof Statement.Restate) {
        reopen(dossier, new Span(Time.DAWN, Time.FOREVER));
      } else if (cases.containsKey(dossier)) {
        Case open = cases.get(dossier);
        open.answeredBy(site);
        due.add(open);
      } else {
        dossiers.settle(dossier, notable.contains(dossier));
      }
    }
  }

  /** Has the windows judged that hold an event of which only the log tells. */
  void recall(String key, Event event) {
    reopen(dossiers.open(key), endsHolding(event));
  }

  private Span endsHolding(Event event) {
    return new Span(event.time(), event.time() + lane.withinMs() - 1);
  }

  /** The key's known events in a span, in time order, in a list of the caller's own. */
  List<Sighting> known(Dossier dossier, long firstMs, long lastMs) {
    List<Sighting> known = new ArrayList<>(Sighting.between(dossier.sightings(), firstMs, lastMs));
    if (known.addAll(hearsay.of(lane, dossier, firstMs, lastMs))) {
      known.sort(Comparator.comparingLong(Sighting::timeMs));
    }
    return known;
  }

  boolean hasHearsay(Dossier dossier, Span ends) {
    return !hearsay
        .of(lane, dossier, ends.firstMs() - lane.withinMs() + 1, ends.lastMs())
        .isEmpty();
  }

  /** Keeps the events that hold these windows pending for whoever judges next. */
  void notePending(Dossier dossier, Span ends) {
    hearsay.record(lane, dossier, ends);
  }

  /** Drops all that a site has said, because a snapshot follows. */
  void forget(SiteView site) {
    allowances[site.index] = null;
    allowing.clear(site.index);
    if (spoke[site.index]) {
      dossiers.forget(site);
    }
    spoke[site.index] = false;
  }

  /** The ceilings of the sites that may hold unseen events of the key in a span. */
  Map<SiteView, Steps> ceilings(Dossier dossier, long firstMs, long lastMs) {
    Map<SiteView, Steps> ceilings = new LinkedHashMap<>();
    for (int site = allowing.nextSetBit(0); site >= 0; site = allowing.nextSetBit(site + 1)) {
      Steps allowance = Objects.requireNonNull(allowances[site]);
      if (allowance.highest(firstMs, lastMs) > Level.NONE) {
        ceilings.put(sites.get(site), allowance);
      }
    }
    for (int party = 0; party < dossier.parties(); party++) {
      SiteView site = sites.get(dossier.site(party));
      Steps ceiling = dossier.terms(party).ceiling(ceilings.getOrDefault(site, Steps.NONE));
      if (ceiling.highest(firstMs, lastMs) > Level.NONE) {
        ceilings.put(site, ceiling);
      } else {
        ceilings.remove(site);
      }
    }
    return ceilings;
  }

  /** Whether the key's weight alone rules out a hit in these windows, whatever the allowances. */
  boolean isPlainlyClear(Dossier dossier, Span ends) {
    boolean clear =
        dossier.weight(ends.firstMs() - lane.withinMs() + 1, ends.lastMs()) + lane.allowances()
            < 1 - 1e-9;
    if (!clear) {
      notable.add(dossier);
    }
    return clear;
  }

  boolean hasDue() {
    return !due.isEmpty() || allowanceRoseFromMs < Time.FOREVER;
  }

  void wake(Case open) {
    due.add(open);
  }

  /** The case that has waited longest to be judged. */
  @Nullable Case nextDue() {
    if (allowanceRoseFromMs < Time.FOREVER) {
      Span ends = new Span(allowanceRoseFromMs, Time.FOREVER);
      notable.forEach(dossier -> reopen(dossier, ends));
      allowanceRoseFromMs = Time.FOREVER;
    }
    Iterator<Case> oldest = due.iterator();
    Case next = oldest.hasNext() ? oldest.next() : null;
    due.remove(next);
    return next;
  }

  void close(Case decided) {
    cases.remove(decided.dossier);
    dossiers.settle(decided.dossier, notable.contains(decided.dossier));
  }

  /** Does its share, for the time that has passed, of forgetting what no judged window can hold. */
  void sweep(long elapsedMs, long nowMs) {
    dossiers.sweep(
        elapsedMs,
        nowMs - Time.KEPT_MS - lane.withinMs(),
        dossier -> {
          if (notable.contains(dossier)
              && isPlainlyClear(dossier, new Span(Time.DAWN, Time.FOREVER))) {
            notable.remove(dossier);
          }
          return notable.contains(dossier) || cases.containsKey(dossier);
        });
  }

  private void reopen(Dossier dossier, Span ends) {
    Case open = cases.computeIfAbsent(dossier, Case::new);
    open.fresh = ends.hull(open.fresh);
    due.add(open);
  }
}
