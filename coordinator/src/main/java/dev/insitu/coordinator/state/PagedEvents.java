package dev.insitu.coordinator.state;

import dev.insitu.protocol.clock.Span;
import dev.insitu.rules.PagedList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pushed events of a key that is too large for the heap, in pages that lie in a {@link
 * PageStore}. A change reads only the pages at the edges of its span. It belongs to its shard's
 * thread, but any thread may read a {@link #list}, which later changes leave as it is.
 */
final class PagedEvents {
  private static final int LEAST_PAGE_UNITS = 4;
  private static final int MOST_PAGE_UNITS = 256;

  /** An evaluation has room for at least so many pages. */
  private static final int LEAST_PAGES_HELD = 8;

  private final String key;
  private final int mostHeld;
  private final int pageUnits;
  private final List<PushedPage> pages = new ArrayList<>();
  private @Nullable PagedList<PushedEvent> list;
  private long heldUnits;

  /**
   * Begins with events in time order.
   *
   * @param mostHeld how many ordinary events one evaluation may hold
   */
  PagedEvents(String key, List<PushedEvent> events, int mostHeld) {
    this.key = key;
    this.mostHeld = mostHeld;
    this.pageUnits =
        Math.max(LEAST_PAGE_UNITS, Math.min(MOST_PAGE_UNITS, mostHeld / LEAST_PAGES_HELD));
    replacePages(0, 0, cut(events));
  }

  PagedList<PushedEvent> list() {
    if (list == null) {
      List<PagedList.Page<PushedEvent>> all = new ArrayList<>(pages.size());
      int largest = 1;
      for (PushedPage page : pages) {
        all.add(new PagedList.Page<>(page.firstMs, page.size, page::events));
        largest = Math.max(largest, page.largestUnits);
      }
      list = PagedList.of(all, Math.max(1, mostHeld / largest));
    }
    return list;
  }

  int pageCount() {
    return pages.size();
  }

  /** As how many ordinary events the unwritten ones count in memory. */
  long heldUnits() {
    return heldUnits;
  }

  /** Whether all its events would fit where one evaluation holds some. */
  boolean isFew() {
    return list().size() <= list().mostHeld();
  }

  /** Adds events that are in time order. */
  void addAll(List<PushedEvent> events) {
    if (pages.isEmpty()) {
      replacePages(0, 0, cut(events));
      return;
    }
    for (int until = events.size(), from; until > 0; until = from) {
      int number = Math.max(0, pagesBefore(events.get(until - 1).timeMs() + 1) - 1);
      from = number == 0 ? 0 : PushedEvent.indexOf(events, pages.get(number).firstMs);
      PushedPage page = pages.get(number).with(events.subList(from, until));
      boolean isLong = (long) page.size * page.largestUnits > 2L * pageUnits;
      replacePages(number, number + 1, isLong ? cut(page.events()) : List.of(page));
    }
  }

  /** Puts an event in the place of one of its site and instant, if one passes the test. */
  boolean replace(PushedEvent later, Predicate<PushedEvent> isEarlier) {
    for (int number = firstPageAt(later.timeMs());
        number < pages.size() && pages.get(number).firstMs <= later.timeMs();
        number++) {
      List<PushedEvent> events = pages.get(number).events();
      for (int i = PushedEvent.indexOf(events, later.timeMs());
          i < events.size() && events.get(i).timeMs() == later.timeMs();
          i++) {
        if (isEarlier.test(events.get(i))) {
          events.set(i, later);
          replacePages(number, number + 1, List.of(PushedPage.of(key, events)));
          return true;
        }
      }
    }
    return false;
  }

  /** Removes a site's events in a span. */
  void remove(SiteId site, Span span) {
    int from = firstPageAt(span.firstMs());
    int until = pagesBefore(span.lastMs() + 1);
    List<PushedPage> rest = new ArrayList<>();
    for (int number = from; number < until; number++) {
      PushedPage page = pages.get(number);
      if (!page.has(site)) {
        rest.add(page);
      } else if (isWithin(number, span)) {
        rest.add(page.without(site));
      } else {
        List<PushedEvent> events = page.events();
        PushedEvent.between(events, span.firstMs(), span.lastMs())
            .removeIf(event -> event.site().equals(site));
        rest.addAll(cut(events));
      }
    }
    rest.removeIf(page -> page.size == 0);
    replacePages(from, Math.max(from, until), rest);
  }

  /** How many events each site has in a span. */
  Map<SiteId, Integer> countBySite(Span span) {
    Map<SiteId, Integer> counts = new LinkedHashMap<>();
    int until = pagesBefore(span.lastMs() + 1);
    for (int number = firstPageAt(span.firstMs()); number < until; number++) {
      if (isWithin(number, span)) {
        pages
            .get(number)
            .countBySite()
            .forEach((site, count) -> counts.merge(site, count, Integer::sum));
      } else {
        PushedEvent.between(pages.get(number).events(), span.firstMs(), span.lastMs())
            .forEach(event -> counts.merge(event.site(), 1, Integer::sum));
      }
    }
    return counts;
  }

  /**
   * A site's first and last event in each of some of the pages of a span, in time order. Those are
   * the first and last pages that it has events in, and one for each stretch of this length.
   */
  List<PushedEvent> sample(SiteId site, Span span, long stretchMs) {
    int[] own =
        IntStream.range(firstPageAt(span.firstMs()), pagesBefore(span.lastMs() + 1))
            .filter(number -> pages.get(number).has(site))
            .toArray();
    List<PushedEvent> sample = new ArrayList<>();
    for (int i = 0; i < own.length; i++) {
      // The pages at the edges may have the site's events only outside the span.
      if (i < 2 || i >= own.length - 2 || !shareStretch(own[i - 1], own[i] + 1, stretchMs)) {
        List<PushedEvent> events =
            PushedEvent.between(pages.get(own[i]).events(), span.firstMs(), span.lastMs()).stream()
                .filter(event -> event.site().equals(site))
                .toList();
        sample.addAll(
            events.size() <= 2 ? events : List.of(events.get(0), events.get(events.size() - 1)));
      }
    }
    return sample;
  }

  private boolean shareStretch(int one, int other, long stretchMs) {
    return Math.floorDiv(pages.get(one).firstMs, stretchMs)
        == Math.floorDiv(pages.get(other).firstMs, stretchMs);
  }

  /** Whether more is held than a few pages that may well change again. */
  boolean needsWriting() {
    return heldUnits > (long) LEAST_PAGES_HELD * pageUnits;
  }

  /**
   * Writes the pages that hold the most, with up to about so many events in all. Returns false if
   * the store has no room.
   */
  boolean write(PageStore store, long mostEvents) {
    List<Integer> fullestFirst =
        IntStream.range(0, pages.size())
            .filter(number -> pages.get(number).heldUnits > 0)
            .boxed()
            .sorted(Comparator.comparingLong(number -> -pages.get(number).heldUnits))
            .toList();
    long left = mostEvents;
    for (int i = 0; i < fullestFirst.size() && left > 0 && needsWriting(); i++) {
      int number = fullestFirst.get(i);
      PushedPage written = pages.get(number).writeTo(store);
      if (written == null) {
        return false;
      }
      heldUnits -= pages.set(number, written).heldUnits;
      list = null;
      left -= (long) written.size * written.largestUnits;
    }
    return true;
  }

  /** How many pages begin before this instant. */
  private int pagesBefore(long timeMs) {
    int low = 0;
    for (int high = pages.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (pages.get(middle).firstMs < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The first page that may have an event at or after this instant. */
  private int firstPageAt(long timeMs) {
    return Math.max(0, pagesBefore(timeMs) - 1);
  }

  private boolean isWithin(int number, Span span) {
    return pages.get(number).firstMs >= span.firstMs()
        && number + 1 < pages.size()
        && pages.get(number + 1).firstMs <= span.lastMs();
  }

  private List<PushedPage> cut(List<PushedEvent> events) {
    List<PushedPage> cut = new ArrayList<>();
    long units = 0;
    for (int from = 0, next = 0; next < events.size(); ) {
      units += events.get(next++).units();
      if (units >= pageUnits || next == events.size()) {
        cut.add(PushedPage.of(key, events.subList(from, next)));
        from = next;
        units = 0;
      }
    }
    return cut;
  }

  private void replacePages(int from, int until, List<PushedPage> others) {
    List<PushedPage> old = pages.subList(from, until);
    old.forEach(page -> heldUnits -= page.heldUnits);
    others.forEach(page -> heldUnits += page.heldUnits);
    old.clear();
    pages.addAll(from, others);
    list = null;
  }
}
