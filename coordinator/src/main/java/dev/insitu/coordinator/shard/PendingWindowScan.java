package dev.insitu.coordinator.shard;

import dev.insitu.coordinator.evaluation.KeyEvaluation;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.state.PushedEvent;
import dev.insitu.coordinator.state.Span;
import dev.insitu.protocol.LaneRule;
import dev.insitu.protocol.PendingWindow;
import dev.insitu.protocol.PendingWindow.Cursor;
import dev.insitu.protocol.Time;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out one shard's part of a page of pending windows, a key at a time. */
final class PendingWindowScan {
  /** The first windows after a cursor; of one key, unless that is empty. */
  record Page(String key, Cursor after, int limit) {}

  /** One rule's windows of one key. */
  private record Place(Cursor last, LaneEvaluator lane, LaneRule rule, OpenKey key) {
    /** A rule that has changed has its earlier windows under its earlier form. */
    static final Comparator<Place> ORDER =
        Comparator.comparing(Place::last).thenComparingLong(place -> place.rule().fromMs());
  }

  private final Page page;
  private final Collection<LaneEvaluator> lanes;
  private final KnownEventScan knownScan;
  private final List<PendingWindow> found = new ArrayList<>();

  private @Nullable PriorityQueue<Place> places;
  private @Nullable List<OpenKey> fetching;

  PendingWindowScan(Page page, Collection<LaneEvaluator> lanes, KnownEventScan knownScan) {
    this.page = page;
    this.knownScan = knownScan;
    this.lanes = lanes;
  }

  /**
   * Whether every key that waits for an unheard site is known as such. Just after a takeover, that
   * takes a watermark, and the lookups and fetches that were under way then.
   */
  boolean isReady() {
    if (!lanes.stream().allMatch(lane -> lane.state.context().hasWatermark())
        || page.key().isEmpty() && fetching == null && !knownScan.isDone()) {
      return false;
    }
    if (fetching == null) {
      fetching = new ArrayList<>();
      for (LaneEvaluator lane : lanes) {
        fetching.addAll(lane.state.context().unheard().isEmpty() ? List.of() : keysIn(lane));
        if (lane.state.openKey(page.key()) != null) {
          lane.state.coverage().require(page.key(), true);
        }
      }
    }
    fetching.removeIf(
        key ->
            (key.fetch == null || key.backlog.fetchesInBulk())
                    && !(key.awaitsLookup && (key.urgent || key.mayBePending))
                    && !(key.mayBePending && key.fresh != null)
                || key.openFromMs() == Time.MAX_TIME);
    return fetching.isEmpty();
  }

  /** Looks at one more key. Returns the windows once there are enough, or no more. */
  Optional<List<PendingWindow>> advance() {
    places = places == null ? findPlaces() : places;
    if (!places.isEmpty()) {
      list(places.remove());
    }
    return places.isEmpty() || found.size() >= page.limit() ? Optional.of(found) : Optional.empty();
  }

  private Collection<OpenKey> keysIn(LaneEvaluator lane) {
    return page.key().isEmpty()
        ? lane.state.openKeys()
        : Stream.ofNullable(lane.state.openKey(page.key())).toList();
  }

  private PriorityQueue<Place> findPlaces() {
    PriorityQueue<Place> all = new PriorityQueue<>(Place.ORDER);
    for (LaneEvaluator lane : lanes) {
      List<LaneRule> members =
          lane.state.lane().members().stream().filter(rule -> !rule.isPreparing()).toList();
      for (OpenKey key : keysIn(lane)) {
        for (int position = 0;
            (key.pending != null || !key.background.isEmpty() || key.backlog.hasDelays())
                && position < members.size();
            position++) {
          Cursor last =
              new Cursor(members.get(position).rule().name(), key.state.key, Time.MAX_TIME);
          if (last.compareTo(page.after()) >= 0) {
            all.add(new Place(last, lane, members.get(position), key));
          }
        }
      }
    }
    return all;
  }

  /** A site may have returned since the scan began, and the key have been decided. */
  private void list(Place place) {
    LaneState lane = place.lane().state;
    OpenKey.Background costly = place.key().background.get(place.rule().id());
    KeyBacklog.Delay delay = place.key().backlog.delayOf(place.rule().id());
    boolean flooded = delay != null && delay.isLong(lane.context().nowMs());
    Span open =
        delay != null && flooded
            ? delay.ends()
            : costly != null ? costly.ends : place.key().pending;
    if (open == null) {
      return;
    }
    boolean resumed =
        place.last().rule().equals(page.after().rule())
            && place.last().key().equals(page.after().key());
    Span ends =
        open.within(resumed ? page.after().endMs() + 1 : Time.MIN_TIME, Time.MAX_TIME)
            .within(place.rule().fromMs(), place.rule().untilMs() - 1);
    if (ends.isEmpty()) {
      return;
    }
    if (flooded) {
      // The first end may be that of an event which is still at its site.
      if (!resumed) {
        found.add(
            new PendingWindow(
                place.last().rule(), place.last().key(), ends.firstMs(), 0, List.of(), true));
      }
    } else if (costly == null) {
      try {
        KeyEvaluation.Input input = place.lane().input(place.key(), place.rule(), ends, false);
        found.addAll(
            KeyEvaluation.listPending(
                input,
                page.limit() - found.size(),
                WorkBudget.of(4 * BackgroundWork.INLINE_UNITS)));
      } catch (WorkBudget.Exceeded overrun) {
        listLastKnownEnd(place, ends, lane.context().unheardNames(), false);
      }
    } else if (lane.context().nowMs() - costly.sinceMs > Timeouts.ROUND_TRIP_MS) {
      listLastKnownEnd(place, ends, List.of(), true);
    }
  }

  /** One window stands for all those of a costly key, and nothing is known of its probability. */
  private void listLastKnownEnd(
      Place place, Span ends, List<String> waitingFor, boolean evaluating) {
    List<PushedEvent> events =
        PushedEvent.between(place.key().state.events(), ends.firstMs(), ends.lastMs());
    if (!events.isEmpty()) {
      found.add(
          new PendingWindow(
              place.last().rule(),
              place.last().key(),
              events.get(events.size() - 1).timeMs(),
              0,
              waitingFor,
              evaluating));
    }
  }
}
