package dev.insitu.site.list;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Protos;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListVersions;
import dev.insitu.protocol.proto.ListAnchor;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListPageQuestion;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Join;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Row;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.archive.SortedStore;
import dev.insitu.site.store.PagedLog;
import dev.insitu.site.store.SharedPagedLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The lists in a site's log. Every member follows them, even before its first checkpoint. */
public final class SiteLists {
  private static final int PAGE_BYTES = 2 * ChangeWriter.PIECE_BYTES;

  private static final int MOST_TRIES = 3;

  // What the heap holds for each version in use, and for each update of a replay that must wait.
  private static final int USE_BYTES = 160;
  private static final int EARLY_BYTES = 40;

  /** The coordinators have so long to remove an entry that has expired. */
  private static final long EXPIRY_GRACE_MS = 5_000;

  /**
   * A version, and the public number of the first event that is tested against it.
   *
   * @param expiredByMs its entries that expire by then are left out, unless it is {@link
   *     Time#MIN_TIME}
   */
  public record Version(ListVersion version, long seq, long expiredByMs) {
    public Version(ListVersion version, long seq) {
      this(version, seq, Time.MIN_TIME);
    }
  }

  /** What a version of a list has for a text. */
  public record Found(ListVersion version, Optional<Change> entry) {}

  /** An update that was replayed before the first checkpoint, and lies on the pages meanwhile. */
  private record Early(long index, long position, int bytes) {}

  private final ListSpace space;
  private final Map<String, HeldList> lists = new TreeMap<>();

  /** The latest use of each list, for other threads. */
  private final Map<String, HeldList.Use> shown = new ConcurrentHashMap<>();

  private final RecentRows recent = new RecentRows(1 << 17);
  private final List<Early> early = new ArrayList<>();
  private Set<String> filled = Set.of();

  /** The filled lists whose first version is on its way, and is known to be empty. */
  private final Set<String> knownEmpty = new TreeSet<>();

  private boolean begun;
  private long firstIndex = Long.MAX_VALUE;
  private long lastIndex;
  private long runBytes;

  /** The store is for the lists alone, and need not outlive them. */
  public SiteLists(PagedLog pages, SortedStore store) {
    this(new ListSpace(pages, store));
  }

  private SiteLists(ListSpace space) {
    this.space = space;
  }

  // Reading.

  /**
   * The lists that the catalog calls filled. The others are empty to rules, so that all sites
   * agree.
   */
  public void setFilled(List<String> names) {
    setFilled(names, List.of());
  }

  /** The same, if some have just got an empty first version, which no lane need wait for. */
  public void setFilled(List<String> names, List<String> beganEmpty) {
    filled = Set.copyOf(names);
    knownEmpty.addAll(beganEmpty);
    knownEmpty.removeIf(name -> !filled.contains(name) || isHeld(name));
  }

  /**
   * Whether events can be tested against these lists. They can't while a first version is on its
   * way.
   */
  public boolean canTest(Set<String> names) {
    return names.stream()
        .allMatch(name -> !filled.contains(name) || isHeld(name) || knownEmpty.contains(name));
  }

  /** The filled lists of which it has no version, in order. */
  public List<String> lacked() {
    return filled.stream().filter(name -> !isHeld(name)).sorted().toList();
  }

  private boolean isHeld(String name) {
    return lists.containsKey(name) && lists.get(name).isFilled();
  }

  /** Whether the answers of these lists to an event will never change, as at a first filling. */
  public boolean areFinal(List<String> names) {
    return names.stream().allMatch(name -> filled.contains(name) && isHeld(name));
  }

  /** The event with this number, whose hidden columns are worked out when they are first read. */
  public Event answering(Schema stream, long seq, Event event) {
    return answering(stream, list -> contentsAt(list, seq), event);
  }

  /** One hidden column of the event with this number. */
  public Value answer(ListTest test, long seq, Row event) {
    return AnsweringValues.answer(test, contentsAt(test.list(), seq), recent, event);
  }

  /** As {@link #answering} for a row, which may be of a join. */
  public Event answeringRow(Schema rows, long seq, Event row) {
    return answeringRow(rows, list -> contentsAt(list, seq), row);
  }

  /**
   * The same for any event, under these versions or the next that the site has had. It is empty
   * while one of them has yet to come.
   */
  public Optional<UnaryOperator<Event>> answeringUnder(
      Schema rows, Map<String, ListVersion> versions) {
    Map<String, Contents> chosen = new HashMap<>();
    for (Map.Entry<String, ListVersion> wanted : versions.entrySet()) {
      Optional<Contents> held =
          wanted.getValue().getNumber() == 0
              ? Optional.of(Contents.EMPTY)
              : named(wanted.getKey()).uses().stream()
                  .filter(use -> !ListVersions.isAfter(wanted.getValue(), use.version()))
                  .findFirst()
                  .map(HeldList.Use::tested);
      if (held.isEmpty()) {
        return Optional.empty();
      }
      chosen.put(wanted.getKey(), held.get());
    }
    return Optional.of(
        row -> answeringRow(rows, list -> chosen.getOrDefault(list, Contents.EMPTY), row));
  }

  private Event answering(Schema stream, Function<String, Contents> lists, Event event) {
    return new Event(event.time(), event.site(), new AnsweringValues(lists, recent, stream, event));
  }

  private Event answeringRow(Schema rows, Function<String, Contents> lists, Event row) {
    Join join = rows.join();
    if (join == null) {
      return answering(rows, lists, row);
    }
    Schema source = join.sourceOf(row).orElseThrow();
    return rows.rowOf(source.name(), answering(source, lists, join.eventOf(source, row)));
  }

  /**
   * Whether it still has the version that stands for the events before the list's first filling.
   */
  public boolean hasFirstVersion(String name) {
    return versions(name).stream().limit(1).anyMatch(first -> first.seq() == 0);
  }

  private Contents contentsAt(String name, long seq) {
    HeldList list = filled.contains(name) ? lists.get(name) : null;
    return list == null ? Contents.EMPTY : list.at(seq);
  }

  /**
   * The versions that held events, or the next ones, are tested against. The oldest comes first.
   */
  public List<Version> versions(String name) {
    HeldList list = lists.get(name);
    return list == null
        ? List.of()
        : list.uses().stream()
            .map(use -> new Version(use.version(), use.fromPublicSeq(), use.expiredByMs()))
            .toList();
  }

  /** The first entries after this one, in the latest version. */
  public List<String> entries(String name, String after, int limit) {
    return rows(name, after, limit).stream().map(Change::text).toList();
  }

  /** The same, with their values. */
  public List<Change> rows(String name, String after, int limit) {
    HeldList list = lists.get(name);
    Iterator<Change> all =
        (list == null ? Contents.EMPTY : list.latest().tested())
            .entriesAfter(after.getBytes(UTF_8));
    List<Change> page = new ArrayList<>();
    while (page.size() < limit && all.hasNext()) {
      page.add(all.next());
    }
    return page;
  }

  /**
   * The entry of the latest version that is the text, or with {@code prefix} the longest that
   * begins it. Any thread may ask, if it may read the pages and the store.
   */
  public Found find(String name, String text, boolean prefix) {
    for (int tries = 1; ; tries++) {
      HeldList.Use use = shown.get(name);
      try {
        return use == null
            ? new Found(ListVersion.getDefaultInstance(), Optional.empty())
            : new Found(use.version(), Optional.ofNullable(use.tested().find(text, prefix)));
      } catch (SharedPagedLog.Discarded replacedMeanwhile) {
        if (tries == MOST_TRIES) {
          throw replacedMeanwhile;
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // It spares a write after each entry of the log.
  private void show(HeldList list) {
    if (shown.get(list.name) != list.latest()) {
      shown.put(list.name, list.latest());
    }
  }

  /** Answers a coordinator that has lost a list. */
  public ListPage answer(ListPageQuestion question) {
    HeldList list = named(question.getList());
    Iterator<Change> rest =
        list.latest().contents().entriesAfter(question.getAfterBytes().toByteArray());
    ByteString changes = ChangeWriter.piece(rest, PAGE_BYTES);
    return ListPage.newBuilder()
        .setId(question.getId())
        .setVersion(list.latest().version())
        .setChanges(changes)
        .putAllExpiries(list.expiries.of(changes))
        .setAllExpiries(list.expiries.areAll())
        .build();
  }

  /** The lists that the catalog calls filled, and those that the site holds. */
  public SortedSet<String> names() {
    SortedSet<String> names = new TreeSet<>(filled);
    names.addAll(lists.keySet());
    return names;
  }

  boolean isKnown(String name) {
    return filled.contains(name) || lists.containsKey(name);
  }

  Set<String> filled() {
    return filled;
  }

  Collection<HeldList> all() {
    return lists.values();
  }

  HeldList named(String name) {
    return lists.containsKey(name) ? lists.get(name) : new HeldList(name, space);
  }

  /** About how much of the heap they take. */
  public long heldBytes() {
    long uses = lists.values().stream().mapToLong(list -> list.uses().size()).sum();
    return runBytes
        + uses * USE_BYTES
        + (long) early.size() * EARLY_BYTES
        + space.heldBytes()
        + recent.heldBytes();
  }

  // The log.

  /** Call it for every entry. */
  public void noteIndex(long index) {
    firstIndex = Math.min(firstIndex, index);
    lastIndex = index;
  }

  /** A version that the update completes holds from the event with these numbers on. */
  public void apply(long index, ListUpdate update, long nextSeq, long nextPublicSeq) {
    if (!begun) {
      byte[] bytes = update.toByteArray();
      early.add(new Early(index, space.pages.append(bytes), bytes.length));
      return;
    }
    list(update.getList()).apply(index, update, nextSeq, nextPublicSeq);
    if (isHeld(update.getList()) && knownEmpty.remove(update.getList())) {
      list(update.getList()).keepEmptyBefore(nextSeq, nextPublicSeq);
    }
    show(list(update.getList()));
    ListPiece piece = update.hasCopy() ? update.getCopy() : update.getPiece();
    if ((update.hasCopy() || update.hasPiece()) && (piece.getNumber() == 0 || piece.getLast())) {
      sweep();
    }
  }

  /**
   * Stops using the entries whose removal is overdue, from the event with these numbers on. Call it
   * after each entry of the log but a batch, so that it does not matter where a replay has begun.
   */
  public void lapse(long nowMs, long nextSeq, long nextPublicSeq) {
    for (HeldList list : lists.values()) {
      list.lapse(nowMs - EXPIRY_GRACE_MS, nextSeq, nextPublicSeq);
      show(list);
    }
  }

  private HeldList list(String name) {
    return lists.computeIfAbsent(name, unused -> new HeldList(name, space));
  }

  /** For the next checkpoint. It is the default if the site has nothing to do with lists. */
  public ListAnchors anchors() {
    ListAnchors.Builder anchors = ListAnchors.newBuilder().addAllKnownEmpty(knownEmpty);
    for (HeldList list : lists.values()) {
      HeldList.Anchor anchor = list.anchor();
      if (anchor != null) {
        anchors.addLists(
            ListAnchor.newBuilder()
                .setList(list.name)
                .setIndex(anchor.index())
                .setVersion(list.latest().version())
                .setSeq(list.latest().fromPublicSeq()));
      }
    }
    return names().isEmpty() ? anchors.build() : anchors.setSeenIndex(lastIndex).build();
  }

  /** Whether this member has neither the version that a checkpoint names, nor a later one. */
  public boolean lacks(ListAnchor anchor) {
    return ListVersions.isAfter(anchor.getVersion(), named(anchor.getList()).latest().version())
        && versions(anchor.getList()).stream()
            .noneMatch(held -> held.version().equals(anchor.getVersion()));
  }

  /** The first entry that a replay needs in order to begin at the checkpoint with this index. */
  public static long firstNeeded(ListAnchors anchors, long index) {
    return anchors.equals(ListAnchors.getDefaultInstance())
        ? index
        : anchors.getListsList().stream()
            .mapToLong(ListAnchor::getIndex)
            .reduce(anchors.getSeenIndex(), Math::min);
  }

  /** Takes up the lists as of a checkpoint, unless the replay has begun too late for that one. */
  public boolean beginAt(ListAnchors anchors, long index, long nextPublicSeq) {
    if (!begun && firstIndex > firstNeeded(anchors, index)) {
      return false;
    }
    Map<String, ListAnchor> byName =
        anchors.getListsList().stream()
            .collect(Collectors.toMap(ListAnchor::getList, anchor -> anchor));
    for (Early one : early) {
      ListUpdate update =
          Protos.parse(ListUpdate.parser(), space.pages.read(one.position(), one.bytes()));
      ListAnchor anchor = byName.get(update.getList());
      if (anchor != null && one.index() == anchor.getIndex()) {
        list(update.getList()).beginAt(update, anchor);
      }
      if (anchor == null
          ? one.index() > anchors.getSeenIndex()
          : one.index() >= anchor.getIndex()) {
        list(update.getList()).apply(one.index(), update, 0, 0);
      }
    }
    early.clear();
    begun = true;
    knownEmpty.clear();
    knownEmpty.addAll(anchors.getKnownEmptyList());
    lists
        .values()
        .forEach(
            list ->
                list.restart(
                    byName.getOrDefault(list.name, ListAnchor.getDefaultInstance()),
                    nextPublicSeq));
    lists.values().forEach(this::show);
    sweep();
    return true;
  }

  /** Drops the versions of the events before this number. */
  public void expireBefore(long seq) {
    lists.values().forEach(list -> list.expireBefore(seq));
    sweep();
  }

  /** No lists, in the same space. */
  public SiteLists cleared() {
    shown.clear();
    space.keepOnly(Set.of(), space.pages.end());
    return new SiteLists(space);
  }

  /** Frees what no version reads from, and counts the rest. */
  private void sweep() {
    Set<SortedRun> runs = new HashSet<>();
    Set<EntryTable> tables = new HashSet<>();
    lists.values().forEach(list -> list.addSourcesTo(runs, tables));
    space.keepOnly(
        tables,
        runs.stream().mapToLong(run -> run.firstPosition).reduce(space.pages.end(), Math::min));
    runBytes = runs.stream().mapToLong(SortedRun::heldBytes).sum();
  }
}
