package dev.insitu.site.admission;

import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One member's decision on whether a source's batch may be saved now. The time in which an alert is
 * due begins at the acknowledgement, so a batch that would make the filter, the link or the
 * coordinators late must wait before it, and not after.
 */
public final class AdmissionControl {
  private static final double UNITS_PER_SECOND = 1000.0 * WorkBudget.UNITS_PER_MILLISECOND;

  /** The filter shares its thread with saving and reporting. */
  private static final double USUAL_FILTER_RATE = 0.6 * UNITS_PER_SECOND;

  /** The filter is also late during an election. That must not slow ordinary senders. */
  private static final double LEAST_FILTER_RATE = USUAL_FILTER_RATE / 12;

  /** The pushes a second that all sites together may start at, and the least for one site. */
  private static final double USUAL_CLUSTER_PUSHES = 16_000;

  private static final double FEWEST_SITE_PUSHES = 3_000;

  /** What a site may still push each second while its own memory is nearly full. */
  private static final int TRICKLE = 25;

  /** A batch is saved whole, so one with more load than this could not be on time even alone. */
  private static final Load LARGEST = new Load((long) (0.6 * UNITS_PER_SECOND), 40_000);

  /** The source that rescans for lower allowances are charged to. */
  private static final long RESCANS = 0;

  /** A source that has sent nothing for so long is taken to be gone. */
  private static final long SOURCE_IDLE_MS = 10_000;

  public enum Verdict {
    ADMITTED,
    FILTER_IS_BUSY,
    COORDINATORS_ARE_BUSY
  }

  private final int beatMs;
  private final FairQueue filter = new FairQueue(USUAL_FILTER_RATE);
  private final FairQueue pushes;
  private final HeavySources heavy = new HeavySources();
  private final List<Charge> unshared = new ArrayList<>();
  private final double firstRulePace;
  private double mostRulePace = FEWEST_SITE_PUSHES;
  private boolean hasRoomForRules = true;
  private boolean memoryIsFull;
  private boolean strained;
  private long lastSource;

  /** When another source than the last was last charged. */
  private long mixedMs = Time.MIN_TIME;

  private long lastChargeMs = Time.MIN_TIME;
  private long polledMs;
  private long inBeatMs;
  private long catchUpUnits;
  private final AtomicLong reportingSteps = new AtomicLong();

  public AdmissionControl(Topology topology) {
    beatMs = topology.beatMs();
    double share = USUAL_CLUSTER_PUSHES / topology.sites().size();
    pushes = new FairQueue(Math.max(FEWEST_SITE_PUSHES, share));
    firstRulePace = Math.min(FEWEST_SITE_PUSHES, Math.max(FEWEST_SITE_PUSHES / 16, share));
  }

  /** Into how many batches this load must be split, if any of them is ever to be admitted. */
  public static int partsNeeded(Load load) {
    double parts =
        Math.max(
            (double) load.filterUnits() / LARGEST.filterUnits(),
            (double) load.pushes() / LARGEST.pushes());
    return Math.max(1, (int) Math.ceil(parts));
  }

  /** Charges the load to the source, if it can be admitted. */
  public Verdict admit(String source, Load load) {
    Charge charge = new Charge(Charge.sourceOf(source), load);
    if (!filter.admits(charge.source(), load.filterUnits())) {
      return Verdict.FILTER_IS_BUSY;
    }
    if (load.pushes() > 0 && heavy.refuses(charge.source())) {
      heavy.add(charge.source(), load.pushes());
      return Verdict.COORDINATORS_ARE_BUSY;
    }
    // Where pushes are rare, half of all samples have none, and each retry draws a new sample.
    boolean mayPush = load.pushes() > 0 || pushes.isSlowedDown();
    if (mayPush && !pushes.admits(charge.source(), load.pushes())) {
      return Verdict.COORDINATORS_ARE_BUSY;
    }
    add(charge);
    unshared.add(charge);
    return Verdict.ADMITTED;
  }

  /** What this member has admitted since the last call, for the others to {@link #learn}. */
  public List<Charge> takeCharges() {
    List<Charge> charges = List.copyOf(unshared);
    unshared.clear();
    return charges;
  }

  /** Counts what another member admitted at this instant, unless the log is only being replayed. */
  public void learn(List<Charge> charges, long admittedMs) {
    if (Math.abs(polledMs - admittedMs) < 2L * beatMs) {
      charges.forEach(this::add);
    }
  }

  private void add(Charge charge) {
    filter.add(charge.source(), charge.load().filterUnits());
    pushes.add(charge.source(), charge.load().pushes());
    heavy.add(charge.source(), charge.load().pushes());
    strained |= !filter.admits(charge.source(), 0) || !pushes.admits(charge.source(), 0);
    mixedMs = charge.source() != lastSource ? lastChargeMs : mixedMs;
    lastSource = charge.source();
    lastChargeMs = polledMs;
  }

  /** Whether, since the last call, some source has had to wait for its earlier load to drain. */
  public boolean takeStrain() {
    boolean was = strained;
    strained = false;
    return was;
  }

  /** Whether all recent batches have come from the same source. */
  public boolean hasOneSource() {
    return polledMs - mixedMs > SOURCE_IDLE_MS;
  }

  public void receive(Message.Backpressure pressure) {
    if (pressure.equals(Message.Backpressure.NONE)) {
      pushes.confirm();
    } else {
      pushes.slowDown(pressure.leastRate());
    }
    if (pressure.isForMemory()) {
      heavy.onShortage();
    }
  }

  /** Whether the site has lately had to lower its limit on pushes. */
  public boolean isHeldBack() {
    return pushes.isSlowedDown();
  }

  /**
   * Whether the rescan for a lower allowance may go on. What it finds competes for the link and the
   * coordinators like the events of one more source.
   */
  public boolean admitsRescan() {
    return hasRoomForRules && pushes.admits(RESCANS, 1);
  }

  public void chargeRescan(int statements) {
    pushes.add(RESCANS, statements);
  }

  public void noteReportingStep() {
    reportingSteps.lazySet(reportingSteps.get() + 1);
  }

  /** Rises with each key that a report looks at. Any thread may ask. */
  public long reportingSteps() {
    return reportingSteps.get();
  }

  public void noteCatchUp(long units) {
    catchUpUnits += units;
  }

  /** The counted work that this member has done for rules that lag. A simulation charges for it. */
  public long catchUpUnits() {
    return catchUpUnits;
  }

  /** No source is charged for the slices of a giant key, but the limit rises if they are borne. */
  public void noteSlice(int events) {
    pushes.pass(events);
  }

  /** The statements a second with which a site begins to catch up on the rules that lag. */
  public double firstRulePace() {
    return firstRulePace;
  }

  /** The most that this pace grows to. It is about a third of what a line of 1 Mbit/s carries. */
  public double mostRulePace() {
    return mostRulePace;
  }

  /** A simulation lowers it, to make rules lag on little traffic. */
  public void setMostRulePace(double statementsPerSecond) {
    mostRulePace = statementsPerSecond;
  }

  public boolean hasRoomForRules() {
    return hasRoomForRules;
  }

  /** Says whether the site's memory can take more indexes and claims for rules that are new. */
  public void setRoomForRules(boolean hasRoom) {
    hasRoomForRules = hasRoom;
  }

  /** Says whether even the reserve is used up, so that no batch is taken until events expire. */
  public void setMemoryFull(boolean isFull) {
    memoryIsFull = isFull;
  }

  /**
   * Whether the site may work off a rule's backlog. Alerts wait for a rule that is in force, at all
   * sites, so it may use the memory that is kept for new events, whose sources then give way.
   */
  public boolean hasRoomFor(LaneRule rule) {
    return rule.isPreparing() ? hasRoomForRules : !memoryIsFull;
  }

  /** Whether this member could work off the backlog of any rule. */
  public boolean hasRoomToLead() {
    return hasRoomForRules && !memoryIsFull;
  }

  /** The site's own memory is nearly full. What is left of it is kept for light sources. */
  public void onMemoryPressure() {
    filter.slowDown(LEAST_FILTER_RATE / 100);
    pushes.slowDown(TRICKLE);
  }

  /**
   * Lets cluster time pass.
   *
   * @param reportedMs the instant up to which the filter has dealt with all saved events
   */
  public void poll(long nowMs, long reportedMs) {
    long elapsedMs = Math.max(0, Math.min(nowMs - polledMs, 2L * beatMs));
    polledMs = nowMs;
    filter.drain(elapsedMs / 1000.0);
    pushes.drain(elapsedMs / 1000.0);
    inBeatMs += elapsedMs;
    if (inBeatMs >= beatMs) {
      filter.endBeat(inBeatMs / 1000.0);
      pushes.endBeat(inBeatMs / 1000.0);
      heavy.drain(inBeatMs);
      inBeatMs = 0;
    }
    // Two commits make every report somewhat late. A queue builds once it misses the next beat.
    // Cheap events are held back only a beat later still, when their alerts are about to be late.
    long lagMs = nowMs - reportedMs;
    if (lagMs > 2L * beatMs) {
      filter.slowDown(lagMs > 3L * beatMs ? LEAST_FILTER_RATE : USUAL_FILTER_RATE / 2);
    } else {
      filter.confirm();
    }
  }

  /** The share of one core that the filter's work is limited to now. */
  public double filterLimit() {
    return filter.rate() / UNITS_PER_SECOND;
  }

  /** The pushes a second that the site is limited to now. */
  public double pushLimit() {
    return pushes.rate();
  }
}
