package dev.insitu.coordinator.state;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.protocol.Statement;
import dev.insitu.protocol.Terms;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** All that this coordinator knows of one key in one lane. It belongs to its shard's thread. */
public final class KeyState {
  /** What one site has said of the key. */
  public static final class Party {
    public final SiteId site;

    Terms terms = Terms.SILENT;

    /**
     * The site's pushed events are known from this instant on. It is {@link Time#FOREVER} if the
     * terms are not known either, because only the directory has told of the site.
     */
    long knownFromMs = Time.DAWN;

    /**
     * Whether the site has pushed an event or raised its ceiling. Only then must a successor ask
     * it.
     */
    boolean contributes;

    Party(SiteId site) {
      this.site = site;
    }

    public Terms terms() {
      return terms;
    }

    public boolean contributes() {
      return contributes;
    }

    /** Whether something that the site has said of this instant or a later one must be fetched. */
    public boolean isMissing(long fromMs) {
      return knownFromMs > fromMs;
    }
  }

  public final String key;

  final List<Party> parties = new ArrayList<>(2);
  final List<PushedEvent> events = new ArrayList<>(0);

  /** Whether a higher allowance at some site could bring the key within reach of a hit. */
  boolean notable;

  /** A batch of late events is appended first and sorted once. */
  private boolean sorted = true;

  KeyState(String key) {
    this.key = key;
  }

  /** In the order in which the sites first spoke of the key. */
  public List<Party> parties() {
    return parties;
  }

  /** The pushed events, in time order. */
  public List<PushedEvent> events() {
    if (!sorted) {
      events.sort(Comparator.comparingLong(PushedEvent::timeMs));
      sorted = true;
    }
    return events;
  }

  /** Takes a site's statement. Returns whether the site has thereby begun to contribute. */
  public boolean apply(Lane lane, SiteId site, Statement.OfKey statement) {
    Party party = partyOf(site);
    if (statement instanceof Statement.Push push) {
      sorted &= events.isEmpty() || events.get(events.size() - 1).timeMs() <= push.timeMs();
      events.add(
          PushedEvent.of(
              lane, lane.restore(site.name(), key, push), site, push.savedBeat(), push.seq()));
    } else if (statement instanceof Statement.Resend resend) {
      events.removeIf(event -> event.site().equals(site) && event.timeMs() >= resend.fromMs());
      party.terms = Terms.SILENT;
      party.knownFromMs = Math.min(party.knownFromMs, resend.fromMs());
    } else {
      party.terms = party.terms.after(statement);
    }
    boolean begins =
        !party.contributes
            && (statement.raisesFromMs() < Time.FOREVER
                || statement instanceof Statement.Resend resend && resend.fromMs() > Time.DAWN);
    party.contributes |= begins;
    return begins;
  }

  /** Whether the key's weight alone rules out a hit in these windows, whatever the allowances. */
  public boolean isPlainlyClear(Lane lane, Span ends) {
    Span span = ends.events(lane.withinMs());
    boolean clear = weight(span) + lane.allowances() < 1 - 1e-9;
    notable |= !clear;
    return clear;
  }

  /** The most that the pushed events and the claims in a span weigh together. */
  private double weight(Span span) {
    double weight = 0;
    for (Party party : parties) {
      weight +=
          party.isMissing(span.firstMs())
              ? Double.POSITIVE_INFINITY
              : Level.weight(
                  Math.min(
                      party.terms.claimed().highest(span.firstMs(), span.lastMs()),
                      party.terms.limit().highest(span.firstMs(), span.lastMs())));
    }
    for (PushedEvent event : PushedEvent.between(events(), span.firstMs(), span.lastMs())) {
      weight += event.weight();
    }
    return weight;
  }

  /** Notes that a site has said something of the key which this coordinator has not seen. */
  void markMissing(SiteId site) {
    Party party = partyOf(site);
    party.knownFromMs = Time.FOREVER;
    party.contributes = true;
  }

  /** Drops the events before an instant. Their sites still have them, and can be asked again. */
  void evictBefore(long timeMs) {
    List<PushedEvent> old = events().subList(0, PushedEvent.indexOf(events, timeMs));
    for (PushedEvent event : old) {
      Party party = partyOf(event.site());
      party.knownFromMs = Math.max(party.knownFromMs, timeMs);
    }
    old.clear();
  }

  /** Drops what no window that is still evaluated can hold. */
  void expireBefore(Lane lane, long timeMs) {
    events().subList(0, PushedEvent.indexOf(events, timeMs)).clear();
    Set<SiteId> pushers = new HashSet<>();
    events.forEach(event -> pushers.add(event.site()));
    for (Party party : parties) {
      party.terms = party.terms.forgetBefore(timeMs);
      party.knownFromMs = party.isMissing(timeMs) ? party.knownFromMs : Time.DAWN;
    }
    parties.removeIf(
        party ->
            party.terms.equals(Terms.SILENT)
                && !party.isMissing(timeMs)
                && !pushers.contains(party.site));
    notable = notable && !isPlainlyClear(lane, Span.from(timeMs + lane.withinMs()));
  }

  /** The same key with nothing but the sites to fetch it from. */
  KeyState stub() {
    KeyState stub = new KeyState(key);
    stub.notable = true;
    parties.stream().filter(Party::contributes).forEach(party -> stub.markMissing(party.site));
    return stub;
  }

  Party partyOf(SiteId site) {
    for (Party party : parties) {
      if (party.site.equals(site)) {
        return party;
      }
    }
    parties.add(new Party(site));
    return parties.get(parties.size() - 1);
  }
}
