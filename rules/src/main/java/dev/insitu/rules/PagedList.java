package dev.insitu.rules;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list in time order that may be too long for the heap. It reads its items a page at a
 * time, whenever they are wanted, and so do the lists that are derived from it. An {@link
 * Evaluator} folds such a list in passes, and holds no more than {@link #mostHeld} of its events.
 * Safe for concurrent use.
 */
public final class PagedList<T> extends AbstractList<T> {
  /** What it costs of a {@link WorkBudget} to read one item of a page. */
  private static final long UNITS_PER_ITEM = 100;

  private static final int CACHED_PAGES = 4;

  /**
   * Some neighbouring items, at least one.
   *
   * @param firstMs none of them is earlier, and none in an earlier page is later
   */
  public record Page<T>(long firstMs, int size, Supplier<List<T>> items) {
    <U> Page<U> derive(int newSize, Function<List<T>, List<U>> change) {
      return new Page<>(firstMs, newSize, () -> change.apply(items.get()));
    }
  }

  /** A page that has been read, and the position of its first item. */
  private record Read<T>(int start, List<T> items) {}

  /** What a list shares with its sublists. */
  private static final class Whole<T> {
    final List<Page<T>> pages;
    final int mostHeld;

    /** The position of each page's first item, and then the number of all. */
    final int[] starts;

    /** The latest first. Threads that race for it at worst read a page twice. */
    volatile List<Read<T>> cached = List.of();

    Whole(List<Page<T>> pages, int mostHeld) {
      this.pages = pages;
      this.mostHeld = mostHeld;
      this.starts = new int[pages.size() + 1];
      for (int page = 0; page < pages.size(); page++) {
        starts[page + 1] = Math.addExact(starts[page], pages.get(page).size());
      }
    }

    int pageOf(int position) {
      int found = Arrays.binarySearch(starts, position);
      return found >= 0 ? found : -found - 2;
    }

    T get(int position) {
      List<Read<T>> before = cached;
      for (int i = 0; i < before.size(); i++) {
        Read<T> read = before.get(i);
        if (position >= read.start() && position - read.start() < read.items().size()) {
          return read.items().get(position - read.start());
        }
      }
      int page = pageOf(position);
      Read<T> read = new Read<>(starts[page], pages.get(page).items().get());
      List<Read<T>> after = new ArrayList<>(List.of(read));
      after.addAll(before.subList(0, Math.min(before.size(), CACHED_PAGES - 1)));
      cached = after;
      return read.items().get(position - read.start());
    }
  }

  private final Whole<T> whole;
  private final int from;
  private final int until;

  private PagedList(Whole<T> whole, int from, int until) {
    this.whole = whole;
    this.from = from;
    this.until = until;
  }

  /** The pages must not change from now on. */
  public static <T> PagedList<T> of(List<Page<T>> pages, int mostHeld) {
    Whole<T> whole = new Whole<>(pages, mostHeld);
    return new PagedList<>(whole, 0, whole.starts[pages.size()]);
  }

  /** The items of any list that pass a test. They are paged if the list is. */
  public static <T> List<T> filter(List<T> items, Predicate<T> test) {
    if (items instanceof PagedList<T> paged) {
      return paged.filter(test);
    }
    List<T> passed = new ArrayList<>(items.size());
    for (T item : items) {
      if (test.test(item)) {
        passed.add(item);
      }
    }
    return passed;
  }

  /** What a function makes of the items of any list. They are paged if the list is. */
  public static <T, U> List<U> map(List<T> items, Function<T, U> change) {
    if (items instanceof PagedList<T> paged) {
      return paged.map(change);
    }
    List<U> changed = new ArrayList<>(items.size());
    items.forEach(item -> changed.add(change.apply(item)));
    return changed;
  }

  /** The same items, to be read at the cost of a budget. If they are few, they are read at once. */
  public static <T> List<T> charging(List<T> items, WorkBudget work) {
    if (!(items instanceof PagedList<T> paged)) {
      return items;
    }
    List<Page<T>> pages = new ArrayList<>();
    for (Page<T> page : paged.pages()) {
      Supplier<List<T>> charged =
          () -> {
            work.charge(UNITS_PER_ITEM * page.size());
            return page.items().get();
          };
      pages.add(new Page<>(page.firstMs(), page.size(), charged));
    }
    PagedList<T> charging = of(pages, paged.mostHeld());
    return charging.size() <= charging.mostHeld() ? List.copyOf(charging) : charging;
  }

  /** How many of the items a reader may hold at once. At least 1. */
  public int mostHeld() {
    return whole.mostHeld;
  }

  @Override
  public T get(int index) {
    return whole.get(from + Objects.checkIndex(index, size()));
  }

  @Override
  public int size() {
    return until - from;
  }

  @Override
  public PagedList<T> subList(int start, int stop) {
    Objects.checkFromToIndex(start, stop, size());
    return new PagedList<>(whole, from + start, from + stop);
  }

  /** Where one of its sublists begins in it, or null for any other list. */
  public @Nullable Integer startOf(List<T> part) {
    return part instanceof PagedList<T> paged
            && paged.whole == whole
            && paged.from >= from
            && paged.until <= until
        ? paged.from - from
        : null;
  }

  /** The position of the first item at or after this instant. It reads one page at most. */
  public int positionAt(long timeMs, ToLongFunction<T> timeOf) {
    int earlier = 0;
    for (int high = whole.pages.size(); earlier < high; ) {
      int middle = (earlier + high) >>> 1;
      if (whole.pages.get(middle).firstMs() < timeMs) {
        earlier = middle + 1;
      } else {
        high = middle;
      }
    }
    int low = earlier == 0 ? from : clamp(whole.starts[earlier - 1]);
    for (int high = clamp(whole.starts[earlier]); low < high; ) {
      int middle = (low + high) >>> 1;
      if (timeOf.applyAsLong(whole.get(middle)) < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - from;
  }

  private int clamp(int position) {
    return Math.max(from, Math.min(until, position));
  }

  /** The items that pass a test. Each is tested now, and never again. */
  public PagedList<T> filter(Predicate<T> test) {
    List<Page<T>> kept = new ArrayList<>();
    for (Page<T> page : pages()) {
      List<T> items = page.items().get();
      BitSet passed = new BitSet(items.size());
      for (int i = 0; i < items.size(); i++) {
        passed.set(i, test.test(items.get(i)));
      }
      if (passed.cardinality() == items.size()) {
        kept.add(page);
      } else if (!passed.isEmpty()) {
        kept.add(
            page.derive(passed.cardinality(), all -> passed.stream().mapToObj(all::get).toList()));
      }
    }
    PagedList<T> filtered = of(kept, mostHeld());
    return filtered.size() == size() ? this : filtered;
  }

  public <U> PagedList<U> map(Function<T, U> change) {
    List<Page<U>> changed = new ArrayList<>();
    pages().forEach(page -> changed.add(page.derive(page.size(), items -> map(items, change))));
    return of(changed, mostHeld());
  }

  /** All but the items from one position until just before another. */
  public PagedList<T> without(int start, int stop) {
    List<Page<T>> kept = subList(0, start).pages();
    kept.addAll(subList(stop, size()).pages());
    return of(kept, mostHeld());
  }

  /** With some more items, in any order, which are few enough to hold. */
  public PagedList<T> with(List<T> more, ToLongFunction<T> timeOf) {
    Comparator<T> byTime = Comparator.comparingLong(timeOf);
    List<T> rest = more.stream().sorted(byTime).toList();
    List<Page<T>> pages = pages();
    if (pages.isEmpty() && !rest.isEmpty()) {
      pages.add(new Page<>(Long.MAX_VALUE, 0, List::of));
    }
    int stop = rest.size();
    for (int number = pages.size() - 1; stop > 0; number--) {
      Page<T> page = pages.get(number);
      int start = stop;
      while (start > 0
          && (number == 0 || timeOf.applyAsLong(rest.get(start - 1)) >= page.firstMs())) {
        start--;
      }
      if (start < stop) {
        List<T> added = rest.subList(start, stop);
        long firstMs = Math.min(page.firstMs(), timeOf.applyAsLong(added.get(0)));
        pages.set(
            number,
            new Page<>(
                firstMs,
                page.size() + added.size(),
                () -> merged(page.items().get(), added, byTime)));
      }
      stop = start;
    }
    return of(pages, mostHeld());
  }

  private static <T> List<T> merged(List<T> some, List<T> others, Comparator<T> order) {
    List<T> both = new ArrayList<>(some);
    both.addAll(others);
    both.sort(order);
    return both;
  }

  /** Its own pages, of which the first and the last may be parts of those of the whole. */
  private List<Page<T>> pages() {
    List<Page<T>> pages = new ArrayList<>();
    for (int number = whole.pageOf(from); !isEmpty() && whole.starts[number] < until; number++) {
      Page<T> page = whole.pages.get(number);
      int start = Math.max(0, from - whole.starts[number]);
      int stop = Math.min(page.size(), until - whole.starts[number]);
      pages.add(
          stop - start == page.size()
              ? page
              : page.derive(stop - start, items -> items.subList(start, stop)));
    }
    return pages;
  }
}
