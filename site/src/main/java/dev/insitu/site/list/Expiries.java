package dev.insitu.site.list;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeReader;
import dev.insitu.protocol.proto.ListExpiries;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.site.store.PagedLog;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When the entries of one list expire. The coordinators remove them, so a site needs these only
 * while it hears nothing of that, and to give them back to coordinators that have lost their log.
 *
 * <p>Like the entries, those of the list's last copy lie on the pages, and later ones in the heap.
 */
final class Expiries {
  /** With more, a site leaves all removals to the coordinators, as those would fill its heap. */
  private static final int MOST_TO_LAPSE = 100_000;

  /** A part is read at most once in this time for its entries that fall due. */
  private static final long AHEAD_MS = 60_000;

  private static final long LASTING = Long.MAX_VALUE;

  /** Those of one piece of a copy. */
  private static final class Part {
    final long position;
    final int bytes;

    /** Its earliest one that is not among those that are soon due. */
    long nextMs;

    Part(long position, int bytes, long nextMs) {
      this.position = position;
      this.bytes = bytes;
      this.nextMs = nextMs;
    }
  }

  /** A copy, and what has changed since it began. */
  private static final class Generation {
    /** By their last entries. */
    final NavigableMap<byte[], Part> parts = new TreeMap<>(Arrays::compareUnsigned);

    final Map<String, Long> edited = new HashMap<>();
    final Map<String, Long> soonDue = new HashMap<>();

    /** How many expire, at most. One that is both copied and edited counts twice. */
    long expiring;

    void put(String entry, long atMs) {
      Long old = edited.put(entry, atMs);
      expiring += (atMs == LASTING ? 0 : 1) - (old == null || old == LASTING ? 0 : 1);
    }
  }

  private final PagedLog pages;
  private Generation current = new Generation();
  private @Nullable Generation copying;

  /** Those that were set before feature level 12 were not sent with their entries. */
  private boolean wasSentAll;

  /** Unless it was sent all, it has those of the entries up to this one. */
  private String knownThrough = "";

  /** The last answer of {@link #expiredBy}, and the instant before which it holds. */
  private Map<String, Long> expired = Map.of();

  private long sameUntilMs = Time.MIN_TIME;

  Expiries(PagedLog pages) {
    this.pages = pages;
  }

  /**
   * Those that are due by an instant, which must not go back. The answer is the same object while
   * nothing changes. It is empty unless all are known, since members may then know different ones.
   */
  Map<String, Long> expiredBy(long timeMs) {
    if (!wasSentAll || current.expiring > MOST_TO_LAPSE) {
      return Map.of();
    }
    if (timeMs >= sameUntilMs) {
      expired = new HashMap<>();
      sameUntilMs = Time.MAX_TIME;
      for (Part part : current.parts.values()) {
        if (part.nextMs <= timeMs) {
          takeUp(part, timeMs + AHEAD_MS);
        }
        sameUntilMs = Math.min(sameUntilMs, part.nextMs);
      }
      current.soonDue.keySet().removeIf(current.edited::containsKey);
      for (Map<String, Long> some : List.of(current.soonDue, current.edited)) {
        some.forEach(
            (entry, atMs) -> {
              if (atMs <= timeMs) {
                expired.put(entry, atMs);
              } else {
                sameUntilMs = Math.min(sameUntilMs, atMs);
              }
            });
      }
    }
    return expired;
  }

  private void takeUp(Part part, long untilMs) {
    part.nextMs = LASTING;
    read(part)
        .forEach(
            (entry, atMs) -> {
              if (atMs <= untilMs) {
                current.soonDue.put(entry, atMs);
              } else {
                part.nextMs = Math.min(part.nextMs, atMs);
              }
            });
  }

  private Map<String, Long> read(Part part) {
    return Protos.parse(ListExpiries.parser(), pages.read(part.position, part.bytes))
        .getExpiriesMap();
  }

  /** Whether every other entry is known to be lasting. */
  boolean areAll() {
    return wasSentAll;
  }

  /** The entry after which it may lack some. */
  Optional<String> lackingAfter() {
    return wasSentAll ? Optional.empty() : Optional.of(knownThrough);
  }

  void noteSentAll(boolean sentAll) {
    wasSentAll |= sentAll;
  }

  /** How many have changed since the last copy. */
  int edits() {
    return current.edited.size();
  }

  int inHeap() {
    return generations().mapToInt(it -> it.edited.size() + it.soonDue.size()).sum();
  }

  /** It needs nothing of the pages before this. */
  long firstPosition() {
    return generations()
        .flatMap(it -> it.parts.values().stream().limit(1))
        .mapToLong(part -> part.position)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private Stream<Generation> generations() {
    return Stream.concat(Stream.of(current), Stream.ofNullable(copying));
  }

  /** Those of some encoded entries. */
  Map<String, Long> of(ByteString changes) {
    Map<String, Long> found = new TreeMap<>();
    if (current.parts.isEmpty() && current.edited.isEmpty()) {
      return found;
    }
    Part open = null;
    Map<String, Long> copied = Map.of();
    for (Change change : ChangeReader.all(changes.toByteArray())) {
      Map.Entry<byte[], Part> holder = current.parts.ceilingEntry(change.entry());
      if (holder != null && !holder.getValue().equals(open)) {
        open = holder.getValue();
        copied = read(open);
      }
      String entry = change.text();
      long atMs = current.edited.getOrDefault(entry, copied.getOrDefault(entry, LASTING));
      if (atMs != LASTING) {
        found.put(entry, atMs);
      }
    }
    return found;
  }

  void clear() {
    current = new Generation();
    copying = null;
    wasSentAll = false;
    knownThrough = "";
    sameUntilMs = Time.MIN_TIME;
  }

  void edit(List<Change> edits, Map<String, Long> expiries) {
    edits.forEach(edit -> put(edit.text(), LASTING));
    expiries.forEach(this::put);
  }

  /** Takes some that it may lack, if they are the next. */
  void add(ListExpiries more) {
    if (lackingAfter().equals(Optional.of(more.getAfter()))) {
      more.getExpiriesMap().forEach(this::put);
      knownThrough = more.getThrough();
      wasSentAll = more.getLast();
    }
  }

  /** From here on it knows just as much as a member whose replay begins with this piece. */
  void beginCopy(ListPiece first) {
    copying = new Generation();
    wasSentAll = first.getAllExpiries();
    knownThrough = first.getExpiriesThrough();
  }

  void copy(Map<String, Long> expiries, boolean isLast) {
    Generation next = copying;
    if (next == null) {
      return;
    }
    if (!expiries.isEmpty()) {
      byte[] bytes = ListExpiries.newBuilder().putAllExpiries(expiries).build().toByteArray();
      next.parts.put(
          expiries.keySet().stream()
              .map(it -> it.getBytes(UTF_8))
              .max(Arrays::compareUnsigned)
              .orElseThrow(),
          new Part(
              pages.append(bytes),
              bytes.length,
              expiries.values().stream().reduce(LASTING, Math::min)));
      next.expiring += expiries.size();
    }
    if (isLast) {
      current = next;
      copying = null;
      sameUntilMs = Time.MIN_TIME;
    }
  }

  private void put(String entry, long atMs) {
    if (atMs != LASTING || !current.parts.isEmpty() || current.edited.containsKey(entry)) {
      current.put(entry, atMs);
    }
    if (copying != null) {
      copying.put(entry, atMs);
    }
    sameUntilMs = expired.containsKey(entry) ? Time.MIN_TIME : Math.min(sameUntilMs, atMs);
  }
}
