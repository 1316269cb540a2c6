package dev.insitu.coordinator.evaluation;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Roster;
import dev.insitu.protocol.Steps;
import dev.insitu.protocol.Time;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The allowances that the sites have announced in one lane. Immutable. */
public final class Allowances {
  private final Roster roster;
  private final @Nullable Steps[] bySeat;

  /** The sites whose allowance is above nothing at some time. In a large lane there are none. */
  private final List<SiteId> allowing;

  public Allowances(SiteIds sites, Roster roster) {
    this(roster, new Steps[sites.seats()], List.of());
  }

  private Allowances(Roster roster, @Nullable Steps[] bySeat, List<SiteId> allowing) {
    this.roster = roster;
    this.bySeat = bySeat;
    this.allowing = allowing;
  }

  /** Null until the site has opened the lane, and this coordinator has heard so. */
  public @Nullable Steps of(SiteId site) {
    return bySeat[site.seat()];
  }

  public Allowances with(SiteId site, Steps allowance) {
    @Nullable Steps[] changed = bySeat.clone();
    changed[site.seat()] = allowance;
    List<SiteId> nowAllowing = new ArrayList<>(allowing);
    nowAllowing.remove(site);
    if (!allowance.equals(Steps.NONE)) {
      nowAllowing.add(site);
    }
    return new Allowances(roster, changed, nowAllowing);
  }

  /** The most that a site may have, whose allowance is not known. */
  Steps boundOf(Lane lane, SiteId site) {
    return Steps.NONE.raise(Time.DAWN, Time.FOREVER, lane.allowance(roster, site.name()));
  }

  List<SiteId> allowing() {
    return allowing;
  }
}
