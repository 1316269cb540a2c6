package dev.insitu.site.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CatalogExtras;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.store.EventStore;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import dev.insitu.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ten events, a day apart, all of which a list's first filling brings in. */
class CandidatesTest {
  private static final long DAY_MS = 86_400_000;
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM s (k TEXT, t TEXT); CREATE LIST hot;
          CREATE RULE r ON s PARTITION BY k WITHIN 30 DAYS WHERE t IN LIST hot HAVING COUNT(*) > 1;""");

  private static final List<Schema> STREAMS = SCRIPT.catalogStreams();

  private final SortedStore store = new HeapStore();
  private final SiteLists lists = new SiteLists(new PagedLog(new HeapPages()), new HeapStore());
  private final EventStore recent =
      new EventStore("s0", new PagedLog(new HeapPages()), 0, Time.MIN_TIME, Map.of());

  @ParameterizedTest
  @CsvSource({"10, 0, 0", "4, 0, 6", "10, 3, 3", "4, 8, 8"})
  void theNewestAreKeptAndTheArchiveKnowsWhatItLacks(int most, int expiredDays, int lost) {
    Archive filled = fillAfterTenDays(most, expiredDays);

    assertThat(daysIn(filled)).hasSize(10 - lost).allMatch(day -> day >= lost);
    assertThat(filled.keptFromMs())
        .isBetween(
            lost == 0 ? Time.MIN_TIME : (lost - 1) * DAY_MS + 1,
            lost * DAY_MS + 2 * Time.EARLIEST_MS);
  }

  @Test
  void aRuleWithoutTheListLacksNothingForTheCandidatesThatWereDropped() {
    assertThat(fillAfterTenDays(4, 0).keptFromMs()).isGreaterThan(5 * DAY_MS);

    assertThat(open(4, List.of("hot")).listlessFromMs()).isEqualTo(Time.MIN_TIME);
  }

  @Test
  @ExpectedToFail(
      value = "An empty list must not fill the disk with candidates.",
      withExceptions = KnownBug.class)
  void allAreKeptHoweverManyThereAre() {
    List<Long> days = daysIn(fillAfterTenDays(4, 0));

    KnownBug.breaks(() -> assertThat(days).hasSize(10));
  }

  private Archive fillAfterTenDays(int most, int expiredDays) {
    recent.adopt(STREAMS);
    recent.answerFrom(lists);
    lists.beginAt(ListAnchors.getDefaultInstance(), Long.MAX_VALUE, 0);
    Archive empty = open(most, List.of());
    for (int day = 0; day < 10; day++) {
      Event event =
          new Event(day * DAY_MS, "s0", List.of(new Value.Text("k"), new Value.Text("x")));
      recent.add(
          BatchCodec.encode(new Batch(STREAMS.get(0).declared(), null, 0, List.of(event))),
          day * DAY_MS);
      empty.fillBefore(recent.nextSeq());
    }
    empty.expireBefore(expiredDays * DAY_MS);
    recent.expireBefore(10 * DAY_MS);
    fill();

    Archive filled = open(most, List.of("hot"));
    filled.finishReselection(lists);
    return filled;
  }

  private static List<Long> daysIn(Archive archive) {
    List<Long> days = new ArrayList<>();
    archive.scanKey("k", 0, 10, (seq, row) -> days.add(ArchivedRows.timeMs(row) / DAY_MS));
    return days;
  }

  private void fill() {
    ListEdits.Builder edits =
        ListEdits.newBuilder()
            .setTo(ListVersion.newBuilder().setNumber(1))
            .setChanges(ChangeWriter.piece(List.of(Change.of("x", true)).iterator(), 100))
            .setComplete(true);
    lists.apply(1, ListUpdate.newBuilder().setList("hot").setEdits(edits).build(), 10, 10);
    lists.setFilled(List.of("hot"));
  }

  /** It reads the store anew, as after a restart. */
  private Archive open(int most, List<String> filled) {
    String text = SCRIPT.rules().get(0).text();
    LaneSpec lane =
        new LaneSpec(
            0,
            Plan.ADAPTIVE,
            List.of(new LaneSpec.Member(0, text, 1, 0, Time.MIN_TIME, Time.MAX_TIME, false)),
            new LaneSpec.Keep(text, Time.MIN_TIME));
    Message.Catalog catalog =
        new Message.Catalog(1, 0, STREAMS, List.of(lane))
            .with(CatalogExtras.newBuilder().setLevel(13).addAllFilledLists(filled).build());
    return new Archives("s0", store, recent, 0, most)
        .of(new Lane(lane, STREAMS), catalog, 10 * DAY_MS);
  }
}
