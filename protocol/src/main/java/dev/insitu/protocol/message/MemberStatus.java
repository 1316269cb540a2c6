package dev.insitu.protocol.message;

import dev.insitu.protocol.cluster.Seat;
import dev.insitu.protocol.cluster.Shards;
import java.util.List;

/**
 * What a coordinator says of itself in heartbeats.
 *
 * @param seat its own word for it, so that no decision depends on which list of members a node has
 *     read
 * @param degraded whether its location has lost two or more members
 * @param epoch rises each time that another location becomes the active one
 * @param activeLocation the position of the location that is active in this epoch, or {@link #NONE}
 * @param hearsActive false is a vote for replacing the active location
 * @param fit whether it has caught up with the alert log and its threads are working
 * @param slackMs how much longer than usual it may be silent, because it is short of processor time
 * @param silent the sites that have not answered its probes
 * @param answering the sites whose leaders have just answered them
 * @param commits whether it is in touch with the alert log's leader
 * @param standby the latest choice of a standby in this epoch that it knows of
 */
public record MemberStatus(
    String node,
    Seat seat,
    boolean degraded,
    long epoch,
    int activeLocation,
    boolean hearsActive,
    boolean fit,
    long slackMs,
    List<String> silent,
    Ingress ingress,
    List<String> answering,
    boolean commits,
    Standby standby,
    Holding holding) {
  public static final int NONE = -1;

  /**
   * Of a coordinator that is in touch with the alert log's leader, and has no answer to a probe.
   */
  public MemberStatus(
      String node,
      Seat seat,
      boolean degraded,
      long epoch,
      int activeLocation,
      boolean hearsActive,
      boolean fit,
      long slackMs,
      List<String> silent,
      Ingress ingress) {
    this(
        node,
        seat,
        degraded,
        epoch,
        activeLocation,
        hearsActive,
        fit,
        slackMs,
        silent,
        ingress,
        List.of(),
        true,
        Standby.NOBODY,
        Holding.NOTHING);
  }

  /**
   * The active team's choice of the team that follows its reports.
   *
   * @param turn counts the choices in one epoch
   * @param location its position, or {@link #NONE}
   */
  public record Standby(int turn, int location) {
    public static final Standby NOBODY = new Standby(0, NONE);
  }

  /**
   * What a member could go on with, and load nothing.
   *
   * @param shards those of its {@link Shards} of which it knows all that the sites have said
   * @param behindMs how far a standby's reading is behind that of the active team
   * @param isCurrent whether that is little enough for a promotion
   * @param asksHandover whether the standby is to end this epoch, by an operator's wish or its own
   */
  public record Holding(long shards, long behindMs, boolean isCurrent, boolean asksHandover) {
    public static final Holding NOTHING = new Holding(Shards.NONE, 0, false, false);
  }

  /**
   * The part that the thread which takes in reports contributes.
   *
   * @param heardBeat a beat at or after which it has heard each site that it is the gateway of,
   *     unless that site is listed as unreachable
   * @param overdue the sites that it is the gateway of and wants the other locations to probe
   * @param unreachable the sites that their gateways have given up. Every coordinator repeats this
   *     list, so that a new gateway starts from what the last one had found.
   * @param unheard those sites, and the ones that are back but have not yet sent their backlog
   */
  public record Ingress(
      long heardBeat, List<String> overdue, List<String> unreachable, List<String> unheard) {
    public static final Ingress BLANK = new Ingress(0, List.of(), List.of(), List.of());

    /** The same, but heard no later than this beat. */
    public Ingress upTo(long beat) {
      return heardBeat <= beat ? this : new Ingress(beat, overdue, unreachable, unheard);
    }
  }

  /** Whether the two differ only in what can wait for the next regular heartbeat. */
  public boolean hasSameNews(MemberStatus other) {
    return node.equals(other.node)
        && seat.equals(other.seat)
        && degraded == other.degraded
        && epoch == other.epoch
        && activeLocation == other.activeLocation
        && hearsActive == other.hearsActive
        && fit == other.fit
        && slackMs >= other.slackMs
        && silent.equals(other.silent)
        && answering.equals(other.answering)
        && commits == other.commits
        && standby.equals(other.standby)
        && holding.shards == other.holding.shards
        && holding.isCurrent == other.holding.isCurrent
        && holding.asksHandover == other.holding.asksHandover
        && ingress.overdue.equals(other.ingress.overdue)
        && ingress.unreachable.equals(other.ingress.unreachable)
        && ingress.unheard.equals(other.ingress.unheard);
  }

  public static MemberStatus blank(String node) {
    return new MemberStatus(
        node, new Seat(0, false), false, 0, NONE, false, false, 0, List.of(), Ingress.BLANK);
  }
}
