package dev.insitu.coordinator.state;

import dev.insitu.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Some neighbouring events of a paged key. Those that came after the page was written are held
 * beside it, so adding one takes no reading. Immutable.
 */
final class PushedPage {
  private static final Supplier<byte[]> UNWRITTEN = () -> new byte[] {0};

  /** None of its events is earlier, and none of an earlier page is later. */
  final long firstMs;

  final int size;

  // As how many ordinary events the held ones count in memory, and the largest of all does.
  final long heldUnits;
  final int largestUnits;

  private final String key;
  private final Supplier<byte[]> written;

  /** How many events of each site were written. Those of other sites have been removed since. */
  private final Map<SiteId, Integer> writtenBySite;

  private final List<PushedEvent> held;

  private PushedPage(
      String key,
      long firstMs,
      Supplier<byte[]> written,
      Map<SiteId, Integer> writtenBySite,
      int largestWritten,
      List<PushedEvent> held) {
    this.key = key;
    this.firstMs = firstMs;
    this.written = written;
    this.writtenBySite = writtenBySite;
    this.held = held;
    this.size = held.size() + writtenBySite.values().stream().mapToInt(count -> count).sum();
    long units = 0;
    int largest = largestWritten;
    for (PushedEvent event : held) {
      int own = event.units();
      units += own;
      largest = Math.max(largest, own);
    }
    this.heldUnits = units;
    this.largestUnits = largest;
  }

  /** Holds these events, which are in time order. There must be some. */
  static PushedPage of(String key, List<PushedEvent> events) {
    return new PushedPage(key, events.get(0).timeMs(), UNWRITTEN, Map.of(), 1, List.copyOf(events));
  }

  /** Reads its events into a new list, in time order. */
  List<PushedEvent> events() {
    List<PushedEvent> events = new ArrayList<>(size);
    if (!writtenBySite.isEmpty()) {
      events.addAll(
          new PackedEvents(key, written.get(), 0, this::siteAt).readBackTo(Long.MIN_VALUE));
    }
    if (events.addAll(held)) {
      events.sort(Comparator.comparingLong(PushedEvent::timeMs));
    }
    return events;
  }

  private @Nullable SiteId siteAt(int seat) {
    for (SiteId site : writtenBySite.keySet()) {
      if (site.seat() == seat) {
        return site;
      }
    }
    return null;
  }

  /** How many events it has of each site. */
  Map<SiteId, Integer> countBySite() {
    Map<SiteId, Integer> counts = new LinkedHashMap<>(writtenBySite);
    held.forEach(event -> counts.merge(event.site(), 1, Integer::sum));
    return counts;
  }

  boolean has(SiteId site) {
    return writtenBySite.containsKey(site)
        || held.stream().anyMatch(event -> event.site().equals(site));
  }

  /** With some more events, which are in time order. */
  PushedPage with(List<PushedEvent> more) {
    List<PushedEvent> all = new ArrayList<>(held);
    all.addAll(more);
    long newFirstMs = Math.min(firstMs, more.get(0).timeMs());
    return new PushedPage(key, newFirstMs, written, writtenBySite, largestUnits, all);
  }

  PushedPage without(SiteId site) {
    Map<SiteId, Integer> others = new LinkedHashMap<>(writtenBySite);
    others.remove(site);
    List<PushedEvent> kept = held.stream().filter(event -> !event.site().equals(site)).toList();
    return new PushedPage(key, firstMs, written, others, largestUnits, kept);
  }

  /** The same page with nothing held, or null if the store has no room. */
  @Nullable PushedPage writeTo(PageStore store) {
    ByteWriter out = new ByteWriter();
    PackedEvents.write(out, key, events(), null);
    Supplier<byte[]> bytes = store.write(out.toByteArray());
    return bytes == null
        ? null
        : new PushedPage(key, firstMs, bytes, countBySite(), largestUnits, List.of());
  }
}
