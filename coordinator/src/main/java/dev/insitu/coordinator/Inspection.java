package dev.insitu.coordinator;

import dev.insitu.protocol.Lane;
import dev.insitu.protocol.Level;
import dev.insitu.rules.Rule;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gathers one window in full from the reachable sites, for a revision or for someone who asked. */
final class Inspection {
  /** The events that count, and their probability. */
  record Finding(List<Sighting> counted, double probability, boolean missesKnownEvent) {}

  final Board board;
  final Lane.Member member;
  private final int position;
  private final String key;
  private final long endMs;
  private @Nullable Inquiry inquiry;

  Inspection(Board board, int position, String key, long endMs) {
    this.board = board;
    this.member = board.lane().members().get(position);
    this.position = position;
    this.key = key;
    this.endMs = endMs;
  }

  /** Whether this site holds, or may hold, an event of the window. */
  boolean involves(SiteView site) {
    return mayHoldUnseen(site)
        || windows().known().stream().anyMatch(sighting -> sighting.site() == site);
  }

  /** Whether the site has sent every event of the window that it had saved by its last report. */
  boolean hasAllOf(SiteView site) {
    return site.hasCursor() && board.isOpenAt(site) && !mayHoldUnseen(site);
  }

  private boolean mayHoldUnseen(SiteView site) {
    long firstMs = endMs - member.rule().withinMs() + 1;
    return board.ceilings(board.peek(key), firstMs, endMs).containsKey(site);
  }

  /**
   * Whether the events that count make a hit. They may not, while a site that took part is away.
   */
  boolean isHit(Finding finding) {
    return Sighting.endsWindow(finding.counted(), endMs)
        && finding.probability() >= member.rule().threshold() - Rule.TOLERANCE;
  }

  /** Whether the window has a known event that is too new to count yet. */
  boolean awaitsBeat(Standpoint standpoint) {
    return windows().known().stream()
        .anyMatch(sighting -> sighting.savedBeat() > standpoint.asOfBeat());
  }

  /**
   * The finding, or null while events are still being pulled. A part of the window is enough if it
   * makes the hit certain and has an event that is sought.
   */
  @Nullable Finding advance(
      Standpoint standpoint, Uplinks uplinks, Predicate<Sighting> sought, Windows.Effort effort) {
    Windows windows = windows();
    effort.spent += 1 + windows.known().size();
    List<Sighting> counted = standpoint.counted(windows.known());
    boolean complete = windows.amongReachable().isComplete(endMs);
    if (!complete && inquiry != null && inquiry.isUnderWay(standpoint.nowMs())) {
      return null;
    }
    if (complete || inquiry != null) {
      double probability = member.evaluator().probability(Standpoint.events(counted));
      if (complete || (probability >= Hearing.CERTAIN && counted.stream().anyMatch(sought))) {
        return new Finding(
            counted,
            probability,
            windows.known().stream().anyMatch(sighting -> !standpoint.hears(sighting.site())));
      }
    }
    Span events = new Span(endMs - member.rule().withinMs() + 1, endMs);
    inquiry =
        new Inquiry(
            board,
            board.peek(key),
            new Inquiry.Want(events, Level.NONE, true),
            inquiry == null ? 0 : inquiry.round + 1);
    inquiry.ask(uplinks, standpoint.nowMs());
    return null;
  }

  private Windows windows() {
    return Windows.of(
        board, position, board.peek(key), new Span(endMs, endMs), new Windows.Effort());
  }
}
