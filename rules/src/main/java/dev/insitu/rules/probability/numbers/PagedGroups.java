package dev.insitu.rules.probability.numbers;

import dev.insitu.rules.Event;
import dev.insitu.rules.KeyedHash;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sums up each group of a {@link PagedList}'s events, where even the groups may be too many to
 * hold. Each pass takes the groups in one range of hashes, which shrinks until they fit. The first
 * pass also finds most of the events that are alone in their groups, and those need no room.
 */
public final class PagedGroups<S> {
  /** Groups by this are neighbours in the list, and take one pass. */
  public static final Function<Event, Object> BY_TIME = Event::time;

  private static final int EVENT_UNITS = 60;

  /** With so many slots for each event, one in eight of the lone ones is not known to be alone. */
  private static final int SLOTS_PER_EVENT = 8;

  /** Two bits for each of these take as much room as an event. */
  private static final int SLOTS_PER_HELD = 1_024;

  /** The first event of a group, and all of them unless they are too many. */
  private record Members(Event first, @Nullable List<Event> all) {}

  private final PagedList<Event> events;
  private final Function<Event, @Nullable Object> groupOf;
  private final Function<Event, S> summaryOf;
  private final BinaryOperator<S> merge;
  private final ToIntFunction<S> sizeOf;
  private final Consumer<S> taker;
  private final WorkBudget work;
  private final int slots;
  private final BitSet seen = new BitSet();
  private final BitSet seenTwice = new BitSet();
  private final Map<Object, S> held = new LinkedHashMap<>();
  private long heldSize;

  // The range of hashes of this pass, both included.
  private long lowest = Integer.MIN_VALUE;
  private long highest = Integer.MAX_VALUE;

  private PagedGroups(
      PagedList<Event> events,
      Function<Event, @Nullable Object> groupOf,
      Function<Event, S> summaryOf,
      BinaryOperator<S> merge,
      ToIntFunction<S> sizeOf,
      Consumer<S> taker,
      WorkBudget work) {
    this.events = events;
    this.groupOf = groupOf;
    this.summaryOf = summaryOf;
    this.merge = merge;
    this.sizeOf = sizeOf;
    this.taker = taker;
    this.work = work;
    long wanted = (long) SLOTS_PER_EVENT * events.size() + 1;
    this.slots =
        (int) Math.min(wanted, Math.min(1 << 30, SLOTS_PER_HELD * (long) events.mostHeld()));
  }

  /** Hands over one small summary for each group. An event with no group is one by itself. */
  public static <S> void summarize(
      PagedList<Event> events,
      Function<Event, @Nullable Object> groupOf,
      Function<Event, S> summaryOf,
      BinaryOperator<S> merge,
      Consumer<S> taker,
      WorkBudget work) {
    new PagedGroups<>(events, groupOf, summaryOf, merge, summary -> 1, taker, work).run();
  }

  /** Hands over the events of each group. Those of a large one are paged. */
  public static void forEach(
      PagedList<Event> events,
      Function<Event, @Nullable Object> groupOf,
      Consumer<List<Event>> taker,
      WorkBudget work) {
    new PagedGroups<Members>(
            events,
            groupOf,
            event -> new Members(event, new ArrayList<>(List.of(event))),
            (known, next) -> joined(known, next.first(), events.mostHeld() / 2),
            members -> members.all() == null ? 1 : members.all().size(),
            members -> taker.accept(listed(members, events, groupOf)),
            work)
        .run();
  }

  private static Members joined(Members known, Event next, int most) {
    List<Event> all = known.all();
    if (all == null || all.size() >= most) {
      return new Members(known.first(), null);
    }
    all.add(next);
    return known;
  }

  private static List<Event> listed(
      Members members, PagedList<Event> events, Function<Event, @Nullable Object> groupOf) {
    Object group = groupOf.apply(members.first());
    return Objects.requireNonNullElseGet(
        members.all(), () -> events.filter(event -> Objects.equals(group, groupOf.apply(event))));
  }

  private void run() {
    for (int pass = 0; lowest <= Integer.MAX_VALUE; pass++) {
      for (Event event : events) {
        work.charge(EVENT_UNITS);
        read(event, pass);
      }
      handOver();
      lowest = highest + 1;
      highest = Integer.MAX_VALUE;
    }
  }

  private void read(Event event, int pass) {
    Object group = groupOf.apply(event);
    if (group == null) {
      if (pass == 0) {
        taker.accept(summaryOf.apply(event));
      }
      return;
    } else if (groupOf == BY_TIME) {
      if (!held.containsKey(group)) {
        handOver();
      }
      hold(group, event);
      return;
    }
    int hash = hashOf(group);
    int slot = Math.floorMod(hash, slots);
    if (pass == 0) {
      (seen.get(slot) ? seenTwice : seen).set(slot);
    }
    if (pass > 0 && !seenTwice.get(slot)) {
      if (pass == 1 && hash >= lowest) {
        taker.accept(summaryOf.apply(event));
      }
    } else if (hash >= lowest && hash <= highest) {
      hold(group, event);
      makeRoom();
    }
  }

  private void hold(Object group, Event event) {
    S before = held.get(group);
    heldSize -= before == null ? 0 : sizeOf.applyAsInt(before);
    S after = before == null ? summaryOf.apply(event) : merge.apply(before, summaryOf.apply(event));
    heldSize += sizeOf.applyAsInt(after);
    held.put(group, after);
  }

  /** Leaves the groups with the highest quarter of the hashes to a later pass. */
  private void makeRoom() {
    if (heldSize <= events.mostHeld()) {
      return;
    }
    work.charge(2L * EVENT_UNITS * held.size());
    int[] hashes = held.keySet().stream().mapToInt(PagedGroups::hashOf).sorted().toArray();
    highest = hashes[3 * (hashes.length - 1) / 4];
    held.keySet().removeIf(group -> hashOf(group) > highest);
    heldSize = held.values().stream().mapToLong(sizeOf::applyAsInt).sum();
  }

  private void handOver() {
    held.values().forEach(taker);
    held.clear();
    heldSize = 0;
  }

  private static int hashOf(Object group) {
    return group instanceof String site ? (int) KeyedHash.of(site) : group.hashCode();
  }
}
