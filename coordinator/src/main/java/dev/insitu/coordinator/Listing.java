package dev.insitu.coordinator;

import dev.insitu.coordinator.alertlog.AlertLogStateMachine;
import dev.insitu.protocol.Lane;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.protocol.PendingWindow.Cursor;
import dev.insitu.protocol.Time;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.stream.Stream;

/** Works out one page of the windows that wait for unreachable sites, a few keys at a time. */
final class Listing {
  /** The first windows after a cursor; of one key, unless that is empty. */
  record Page(String key, Cursor after, int limit) {}

  /** One rule's windows of one key. */
  private record Place(Cursor last, Board board, int position, Case open)
      implements Comparable<Place> {
    /** A rule that has changed lanes has its earlier windows in the earlier lane. */
    private static final Comparator<Place> ORDER =
        Comparator.comparing(Place::last)
            .thenComparingLong(place -> place.board().lane().spec().fromMs());

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  private final Page page;
  private final AlertLogStateMachine alertLog;
  private final PriorityQueue<Place> places;
  private final List<PendingWindow> found = new ArrayList<>();

  Listing(Page page, Docket docket, AlertLogStateMachine alertLog, Windows.Effort effort) {
    this.page = page;
    this.alertLog = alertLog;
    List<Place> parked = new ArrayList<>();
    for (Judge judge : docket.judges()) {
      Board board = judge.board();
      for (Case open :
          page.key().isEmpty()
              ? board.cases()
              : Stream.ofNullable(board.caseOf(page.key())).toList()) {
        effort.spent++;
        if (open.parked != null) {
          addPlaces(board, open, parked);
        }
      }
    }
    places = new PriorityQueue<>(parked);
  }

  private void addPlaces(Board board, Case open, List<Place> parked) {
    List<Lane.Member> members = board.lane().members();
    for (int position = 0; position < members.size(); position++) {
      Cursor last = new Cursor(members.get(position).rule().name(), open.dossier.key, Time.FOREVER);
      if (last.compareTo(page.after()) >= 0) {
        parked.add(new Place(last, board, position, open));
      }
    }
  }

  /** Goes on until the effort reaches a limit. Returns the page once it is complete. */
  Optional<List<PendingWindow>> advance(
      Function<Board, Standpoint> standpoints, Windows.Effort effort, long mostEffort) {
    while (!places.isEmpty() && found.size() < page.limit()) {
      if (effort.spent >= mostEffort) {
        return Optional.empty();
      }
      Place place = places.remove();
      // A site may have returned since the listing began, and the case have been decided.
      if (place.open().parked != null) {
        list(place, place.open().parked, standpoints.apply(place.board()), effort);
      }
    }
    return Optional.of(found);
  }

  private void list(Place place, Span parked, Standpoint standpoint, Windows.Effort effort) {
    Lane lane = place.board().lane();
    Lane.Member member = lane.members().get(place.position());
    String rule = place.last().rule();
    String key = place.last().key();
    boolean resumed = rule.equals(page.after().rule()) && key.equals(page.after().key());
    Span ends = parked.within(resumed ? page.after().endMs() + 1 : Time.DAWN, member.untilMs() - 1);
    Windows windows =
        Windows.of(place.board(), place.position(), place.open().dossier, ends, effort);
    effort.spent += 1 + windows.known().size();
    Hearing hearing = new Hearing(lane, member, place.open(), windows, standpoint, alertLog, null);
    for (long endMs : hearing.openEnds(ends, page.limit() - found.size())) {
      List<String> awaited = awaited(member.rule(), windows, endMs, standpoint);
      if (!awaited.isEmpty()) {
        double atLeast = member.evaluator().probability(Standpoint.events(windows.window(endMs)));
        found.add(new PendingWindow(rule, key, endMs, atLeast, awaited));
      }
    }
  }

  private static List<String> awaited(
      Rule rule, Windows windows, long endMs, Standpoint standpoint) {
    if (rule.waitsForAllSites()) {
      return standpoint.unheard();
    }
    List<String> holders =
        windows.window(endMs).stream()
            .map(Sighting::site)
            .filter(site -> !site.reachable)
            .map(site -> site.name)
            .distinct()
            .toList();
    // What the reachable sites may yet prove by themselves is waiting for nobody.
    return holders.isEmpty() && windows.amongReachable().firstOpen(new Span(endMs, endMs)) == null
        ? standpoint.unheard()
        : holders;
  }
}
