package dev.insitu.site.list;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.Changes;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListExpiries;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListPageQuestion;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Event;
import dev.insitu.rules.ListEntries;
import dev.insitu.rules.ListTest;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds a site's lists against plain sets, under updates that are repeated, late or broken off. */
class SiteListsTest {
  private static final String LIST = "hot";
  private static final ListTest EXACT =
      new ListTest(LIST, false, new Predicate.ColumnRef(0), ListTest.CERTAIN, null, List.of());
  private static final ListTest PREFIX =
      new ListTest(LIST, true, new Predicate.ColumnRef(0), ListTest.CERTAIN, null, List.of());

  /**
   * A member, and the log that it has applied. Each entry saves one event, so indexes and numbers
   * agree.
   */
  private static final class Member {
    final HeapStore store = new HeapStore();
    final SiteLists lists = new SiteLists(new PagedLog(new HeapPages()), store);
    final List<ListUpdate> log = new ArrayList<>();

    Member() {
      lists.setFilled(List.of(LIST));
    }

    /** A leader gives each piece of a copy the expiries as they are when it is written. */
    void apply(ListUpdate given) {
      ListUpdate.Builder dated = given.toBuilder();
      if (given.hasCopy()) {
        dated
            .getCopyBuilder()
            .clearExpiries()
            .setAllExpiries(lists.named(LIST).expiries.areAll())
            .setExpiriesThrough(lists.named(LIST).expiries.lackingAfter().orElse(""))
            .putAllExpiries(lists.named(LIST).expiries.of(given.getCopy().getChanges()));
      }
      ListUpdate update = dated.build();
      lists.noteIndex(log.size() + 1);
      lists.apply(log.size() + 1, update, log.size() + 1, log.size() + 1);
      log.add(update);
    }

    ListVersion held() {
      return lists.named(LIST).latest().version();
    }
  }

  private final Map<ListVersion, Set<String>> versions =
      new HashMap<>(Map.of(ListVersion.getDefaultInstance(), Set.of()));
  private SplittableRandom random;
  private long runs;

  @Test
  void anEntryExpiresWithoutWordFromTheCoordinatorsUntilTheyRenewIt() {
    Member member = new Member();
    member.lists.noteIndex(0);
    assertThat(member.lists.beginAt(ListAnchors.getDefaultInstance(), 0, 0)).isTrue();
    member.apply(adding(1, Map.of("a", 1_000L, "b", 2_000L)));
    member.lists.lapse(5_999, 10, 10);
    member.lists.lapse(6_000, 20, 20);
    member.lists.lapse(7_000, 30, 30);
    member.lists.apply(2, adding(2, Map.of("a", 9_000L)), 40, 40);
    member.lists.lapse(7_000, 40, 40);

    assertThat(LongStream.of(19, 20, 30, 40))
        .map(
            seq ->
                Stream.of("a", "b")
                    .filter(text -> member.lists.named(LIST).at(seq).find(text, false) != null)
                    .collect(Collectors.joining()))
        .containsExactly("ab", "b", "", "a");
    assertThat(member.lists.entries(LIST, "", 10)).containsExactly("a");
    assertThat(member.lists.versions(LIST)).last().matches(it -> it.expiredByMs() == 2_000);
    ListPage whole = member.lists.answer(ListPageQuestion.newBuilder().setList(LIST).build());
    assertThat(whole.getExpiriesMap()).containsOnlyKeys("a", "b");
  }

  @Test
  void aListThatBeganEmptyIsSoForEarlierEventsWhateverComesFirst() {
    Member member = new Member();
    member.lists.noteIndex(0);
    member.lists.beginAt(ListAnchors.getDefaultInstance(), 0, 0);
    assertThat(member.lists.canTest(Set.of(LIST))).isFalse();
    member.lists.setFilled(List.of(LIST), List.of(LIST));

    SiteLists replayed = new Member().lists;
    replayed.noteIndex(0);
    replayed.beginAt(member.lists.anchors(), 0, 0);
    for (SiteLists lists : List.of(member.lists, replayed)) {
      assertThat(lists.canTest(Set.of(LIST))).isTrue();
      lists.apply(1, adding(1, Map.of("a", 1_000L)), 10, 10);
      assertThat(List.of(passes(lists, EXACT, 9, "a"), passes(lists, EXACT, 10, "a")))
          .containsExactly(false, true);
    }
  }

  @Test
  void allExpiriesAreGivenBackHoweverManyThereAre() {
    Map<String, Long> expiries = new HashMap<>();
    LongStream.range(0, 120_000).forEach(guest -> expiries.put("g" + guest, 1_000 + guest));
    Member member = copiedAfter(expiries);
    member.apply(adding(2, Map.of("g7", 5L)));
    expiries.put("g7", 5L);
    member.lists.expireBefore(Long.MAX_VALUE);

    Map<String, Long> given = new HashMap<>();
    ListPageQuestion.Builder question = ListPageQuestion.newBuilder().setList(LIST);
    for (ListPage page = member.lists.answer(question.build());
        page.getExpiriesCount() > 0;
        page = member.lists.answer(question.build())) {
      assertThat(page.getAllExpiries()).isTrue();
      given.putAll(page.getExpiriesMap());
      question.setAfter(Collections.max(page.getExpiriesMap().keySet()));
    }
    assertThat(given.equals(expiries)).isTrue();
    assertThat(member.lists.heldBytes()).isLessThan(expiries.size() * 64L);
  }

  @Test
  void thoseOfACopyLapseTooUnlessTheyWereRenewed() {
    Member member = copiedAfter(Map.of("a", 1_000L, "b", 2_000L, "c", 500_000L, "d", 900_000L));
    member.lists.lapse(6_000, 10, 10);
    assertThat(member.lists.entries(LIST, "", 9)).containsExactly("b", "c", "d");

    member.apply(adding(2, Map.of("b", 900_000L)));
    member.lists.lapse(505_000, 20, 20);
    assertThat(member.lists.entries(LIST, "", 9)).containsExactly("b", "d");
  }

  /**
   * Edits, transfers in several parts and copies come between the moves. Each event is asked about
   * again at the end.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void eachEventIsTestedWithoutJustTheEntriesThatWereOverdue(long seed) {
    Map<String, Long> expiries = new HashMap<>(Map.of("k0", 1_000L));
    Member member = copiedAfter(expiries);
    random = new SplittableRandom(seed);
    ArrayDeque<ListUpdate> copy = new ArrayDeque<>();
    Map<Integer, Set<String>> listed = new HashMap<>();
    Map<String, Long> onTheirWay = new HashMap<>();
    long nowMs = 0;
    for (int version = 1; member.log.size() < 200; ) {
      nowMs += random.nextInt(random.nextInt(20) == 0 ? 200_000 : 2_000);
      if (copy.isEmpty() && random.nextInt(20) == 0) {
        ListRun run = ListRun.newBuilder().setId(2 + ++runs).setChanges(300).build();
        copy.addAll(
            pieces(run, member.held(), sorted(expiries.keySet()), ListUpdate.Builder::setCopy));
        member.apply(copy.remove());
        // That has dropped the transfer, so the gateway sends the same edits again.
        if (!onTheirWay.isEmpty()) {
          ListUpdate.Builder again = provisional(adding(version, onTheirWay));
          again.getEditsBuilder().setFrom(member.held());
          member.apply(again.build());
        }
      } else if (!copy.isEmpty() && random.nextInt(3) == 0) {
        member.apply(copy.remove());
      } else {
        Map<String, Long> edits = new HashMap<>();
        for (int left = random.nextInt(9); left > 0; left--) {
          edits.put("k" + random.nextInt(300), nowMs + 100 * random.nextInt(-100, 1_000));
        }
        onTheirWay.putAll(edits);
        if (edits.isEmpty() || random.nextInt(3) == 0) {
          member.apply(adding(++version, edits));
          expiries.putAll(onTheirWay);
          onTheirWay.clear();
        } else {
          member.apply(provisional(adding(++version, edits)).build());
        }
      }
      member.lists.lapse(nowMs, member.log.size(), member.log.size());
      Map<String, Long> left = new HashMap<>(expiries);
      long overdueMs = nowMs - 5_000;
      left.values().removeIf(atMs -> atMs <= overdueMs);
      listed.put(member.log.size(), left.keySet());
      assertThat(Set.copyOf(member.lists.entries(LIST, "", 999))).isEqualTo(left.keySet());
      assertThat(
              member
                  .lists
                  .answer(ListPageQuestion.newBuilder().setList(LIST).build())
                  .getExpiriesMap())
          .isEqualTo(expiries);
    }
    listed.forEach(
        (seq, entries) ->
            assertThat(
                    expiries.keySet().stream().filter(it -> passes(member.lists, EXACT, seq, it)))
                .hasSize(entries.size())
                .allMatch(entries::contains));
  }

  @Test
  void theStoreKeepsNothingOfAbsentEntriesOrOfVersionsThatHaveGone() {
    Member member = copiedAfter(Map.of("a", 1_000L));
    member.lists.expireBefore(Long.MAX_VALUE);
    int rows = member.store.size();
    ListUpdate.Builder removal = adding(2, Map.of()).toBuilder();
    removal
        .getEditsBuilder()
        .setChanges(ChangeWriter.piece(List.of(Change.of("b", false)).iterator(), 99));
    member.apply(removal.build());
    assertThat(member.held().getNumber()).isEqualTo(2);
    assertThat(member.store.size()).isEqualTo(rows).isEqualTo(2);

    member.lists.cleared();
    assertThat(member.store.size()).isZero();
  }

  @Test
  void theVersionInUseKeepsItsExpiriesWhileAnUploadBringsOthers() {
    Member member = copiedAfter(Map.of("a", 1_000L, "b", 9_000L));
    ListRun run = ListRun.newBuilder().setId(2).setFloor(member.held()).setChanges(3).build();
    pieces(run, member.held(), sorted(Set.of("a", "b", "c")), ListUpdate.Builder::setPiece)
        .forEach(member::apply);
    ListUpdate.Builder first = provisional(adding(2, Map.of("c", 2_000L)));
    first.getEditsBuilder().setRun(2);
    member.apply(first.build());
    member.lists.lapse(7_000, 10, 10);
    assertThat(member.lists.entries(LIST, "", 9)).containsExactly("b");

    ListUpdate.Builder last = adding(3, Map.of()).toBuilder();
    last.getEditsBuilder().setRun(2);
    member.apply(last.build());
    member.lists.lapse(20_000, 20, 20);
    assertThat(member.lists.entries(LIST, "", 9)).containsExactly("a", "b");
  }

  private static ListUpdate.Builder provisional(ListUpdate edits) {
    ListUpdate.Builder part = edits.toBuilder();
    part.getEditsBuilder().setComplete(false).setProvisional(true).clearAllExpiries();
    return part;
  }

  private Member copiedAfter(Map<String, Long> expiries) {
    random = new SplittableRandom(1);
    Member member = new Member();
    member.lists.noteIndex(0);
    member.lists.beginAt(ListAnchors.getDefaultInstance(), 0, 0);
    member.apply(adding(1, expiries));
    ListRun run = ListRun.newBuilder().setId(1).setChanges(expiries.size()).build();
    pieces(run, member.held(), sorted(expiries.keySet()), ListUpdate.Builder::setCopy)
        .forEach(member::apply);
    return member;
  }

  private static ListUpdate adding(int version, Map<String, Long> expiries) {
    ListUpdate.Builder update = ListUpdate.newBuilder().setList(LIST);
    update
        .getEditsBuilder()
        .setFrom(ListVersion.newBuilder().setNumber(version - 1))
        .setTo(ListVersion.newBuilder().setNumber(version))
        .setComplete(true)
        .setChanges(ChangeWriter.piece(sorted(expiries.keySet()), Integer.MAX_VALUE))
        .putAllExpiries(expiries)
        .setAllExpiries(true);
    return update.build();
  }

  static LongStream seeds() {
    return LongStream.range(0, 70);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachEventKeepsItsVersionAndAReplayFromTheAnchorComesToTheSame(long seed) {
    random = new SplittableRandom(seed);
    Member live = new Member();
    live.lists.noteIndex(0);
    assertThat(live.lists.beginAt(ListAnchors.getDefaultInstance(), 0, 0)).isTrue();
    List<ArrayDeque<ListUpdate>> senders = new ArrayList<>();
    NavigableMap<Integer, ListAnchors> checkpoints = new TreeMap<>();
    while (live.log.size() < 300) {
      senders.removeIf(ArrayDeque::isEmpty);
      if (senders.isEmpty() || random.nextInt(12) == 0) {
        senders.add(new ArrayDeque<>(nextTransfer(live)));
      }
      boolean repeats = !live.log.isEmpty() && random.nextInt(10) == 0;
      live.apply(
          repeats
              ? live.log.get(random.nextInt(live.log.size()))
              : senders.get(random.nextInt(senders.size())).remove());
      if (random.nextInt(30) == 0) {
        checkpoints.put(live.log.size(), live.lists.anchors());
      }
    }

    assertThat(live.lists.versions(LIST)).hasSizeGreaterThan(3);
    assertAnswers(live.lists, live.lists.versions(LIST), 0);
    assertThat(live.lists.entries(LIST, "", Integer.MAX_VALUE))
        .containsExactlyInAnyOrderElementsOf(versions.get(live.held()));
    checkpoints.forEach(
        (seen, anchors) ->
            assertReplays(live, anchors, Math.min(live.log.size(), seen + random.nextInt(3))));
  }

  /**
   * The checkpoint follows the entry with this index, which may be later than the last that its
   * leader had seen.
   */
  private void assertReplays(Member live, ListAnchors anchors, int index) {
    int needed = (int) SiteLists.firstNeeded(anchors, index);
    for (int first : new int[] {needed, random.nextInt(1, needed + 1), needed + 1}) {
      SiteLists replayed = new Member().lists;
      for (int at = first; at <= index; at++) {
        replayed.noteIndex(at);
        replayed.apply(at, live.log.get(at - 1), 0, 0);
      }
      assertThat(replayed.beginAt(anchors, index, index)).isEqualTo(first <= needed);
      if (first <= needed) {
        for (int at = index + 1; at <= live.log.size(); at++) {
          replayed.apply(at, live.log.get(at - 1), at, at);
        }
        assertThat(replayed.named(LIST).holding()).isEqualTo(live.lists.named(LIST).holding());
        ListPageQuestion all = ListPageQuestion.newBuilder().setList(LIST).build();
        assertThat(replayed.answer(all)).isEqualTo(live.lists.answer(all));
        assertAnswers(replayed, live.lists.versions(LIST), index);
      }
    }
  }

  private void assertAnswers(SiteLists lists, List<SiteLists.Version> used, int fromSeq) {
    for (int i = 0; i < 300; i++) {
      long seq = random.nextInt(fromSeq, 302);
      Set<String> entries =
          versions.get(
              used.stream()
                  .filter(it -> it.seq() <= seq)
                  .reduce((older, newer) -> newer)
                  .orElseThrow()
                  .version());
      String text = text() + (random.nextBoolean() ? "" : text());
      assertThat(passes(lists, EXACT, seq, text)).isEqualTo(entries.contains(text));
      assertThat(passes(lists, PREFIX, seq, text))
          .isEqualTo(entries.stream().anyMatch(text::startsWith));
    }
  }

  /** What a gateway or a leader would log next, if nothing came between. */
  private List<ListUpdate> nextTransfer(Member member) {
    ListVersion held = member.held();
    Set<String> old = versions.get(held);
    int kind = random.nextInt(4);
    Expiries known = member.lists.named(LIST).expiries;
    if (!known.areAll() && random.nextInt(4) == 0) {
      ListExpiries.Builder more =
          ListExpiries.newBuilder()
              .setVersion(held)
              .setAfter(known.lackingAfter().orElseThrow())
              .setThrough(text())
              .setLast(random.nextInt(4) == 0);
      old.stream().limit(3).forEach(text -> more.putExpiries(text, random.nextInt(99)));
      return List.of(ListUpdate.newBuilder().setList(LIST).setExpiries(more).build());
    }
    ListRun.Builder run = ListRun.newBuilder().setId(++runs).setChanges(random.nextInt(400));
    if (kind == 0) {
      return pieces(run.build(), held, sorted(old), ListUpdate.Builder::setCopy);
    }
    Set<String> entries = new HashSet<>(old);
    List<ListUpdate> updates = new ArrayList<>();
    ListVersion from = held;
    if (kind < 3) {
      entries.removeIf(entry -> random.nextInt(3) == 0);
      Stream.generate(this::text).limit(random.nextInt(120)).forEach(entries::add);
      from = newVersion(entries);
      run.setFloor(from).setDifference(kind == 1);
      updates.addAll(
          pieces(
              run.build(),
              held,
              kind == 1 ? Changes.difference(sorted(old), sorted(entries)) : sorted(entries),
              ListUpdate.Builder::setPiece));
    }
    for (int left = random.nextInt(2); left >= 0; left--) {
      List<Change> edits =
          Stream.generate(() -> Change.of(text(), random.nextBoolean()))
              .limit(random.nextInt(20))
              .toList();
      for (Change edit : edits) {
        if (edit.present()) {
          entries.add(edit.text());
        } else {
          entries.remove(edit.text());
        }
      }
      ListEdits.Builder part =
          ListEdits.newBuilder()
              .setRun(kind < 3 ? run.getId() : 0)
              .setFrom(from)
              .setTo(newVersion(entries))
              .setComplete(left == 0)
              .setProvisional(left > 0 && runs % 3 > 0)
              .setChanges(ChangeWriter.piece(edits.iterator(), Integer.MAX_VALUE));
      edits.stream()
          .map(Change::text)
          .filter(text -> entries.contains(text) && text.length() % 2 == versions.size() % 2)
          .forEach(text -> part.putExpiries(text, versions.size()));
      updates.add(ListUpdate.newBuilder().setList(LIST).setEdits(part).build());
      from = part.getTo();
    }
    return updates;
  }

  private static List<ListUpdate> pieces(
      ListRun run,
      ListVersion after,
      Iterator<Change> changes,
      BiConsumer<ListUpdate.Builder, ListPiece> as) {
    List<ListUpdate> updates = new ArrayList<>();
    do {
      ListUpdate.Builder update = ListUpdate.newBuilder().setList(LIST);
      as.accept(
          update,
          ListPiece.newBuilder()
              .setRun(run)
              .setAfter(after)
              .setNumber(updates.size())
              .setChanges(ChangeWriter.piece(changes, 400))
              .setLast(!changes.hasNext())
              .build());
      updates.add(update.build());
    } while (changes.hasNext());
    return updates;
  }

  private ListVersion newVersion(Set<String> entries) {
    ListVersion version = ListVersion.newBuilder().setNumber(versions.size()).build();
    versions.put(version, Set.copyOf(entries));
    return version;
  }

  private static Iterator<Change> sorted(Set<String> entries) {
    return entries.stream().map(entry -> Change.of(entry, true)).sorted(Change.ORDER).iterator();
  }

  private String text() {
    return random.nextInt(200) == 0
        ? "x".repeat(ListEntries.MOST_BYTES)
        : Stream.generate(
                () -> List.of("a", "b", "7", "\u010d", "\uD83D\uDE00").get(random.nextInt(5)))
            .limit(random.nextInt(2, 5))
            .collect(Collectors.joining());
  }

  private static boolean passes(SiteLists lists, ListTest test, long seq, String text) {
    Schema stream =
        new Schema(
            "s",
            List.of(
                new Schema.Column("text", Schema.Type.TEXT), Schema.Column.hidden("test", test)));
    Event event = new Event(0, "s", List.of(new Value.Text(text)));
    return lists.answering(stream, seq, event).value(1).equals(new Value.Int(1));
  }
}
