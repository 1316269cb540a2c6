package dev.insitu.site.ids;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.ingest.Rejections;
import dev.insitu.site.EntryDraft;
import dev.insitu.site.Site;
import dev.insitu.site.log.Receipt;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SavedIdsTest {
  private static final String PLAIN = "CREATE STREAM s (id TEXT, n INT)";
  private static final String UNIQUE = PLAIN + " UNIQUE (id)";
  private static final long MINUTE_MS = 60_000;

  private SiteOfThree site = new SiteOfThree(UNIQUE, IdLimits.USUAL);
  private final long atMs = site.nowMs;

  private String rows(String... rows) {
    return "time,id,n\n" + String.join("\n", rows).replace("T", Long.toString(atMs));
  }

  private static String id(int number) {
    return "%032x".formatted(number);
  }

  /** The saved events, the repeats, and the lines of the rejected rows. */
  private static String outcome(Receipt receipt) {
    if (receipt instanceof Receipt.Refused refused) {
      Rejections.Row first = refused.rows().rows().get(0);
      return first.line() + (first.isConflict() ? " conflicts: " : ": ") + first.reason();
    }
    return receipt instanceof Receipt.Saved saved
        ? "%d + %d %s"
            .formatted(
                saved.count(),
                saved.skipped().repeats(),
                saved.skipped().rejected().rows().stream().map(Rejections.Row::line).toList())
        : receipt.toString();
  }

  @Test
  void repeatsAreSkippedAndNumbersHaveNoGaps() {
    site.save(rows("T,a,1"));

    assertThat(outcome(site.save(rows("T,a,1", "T,b,2", "T,b,2", "T,c,3")))).isEqualTo("2 + 2 []");
    assertThat(site.members[0].read("s", 0, 10).events())
        .extracting(saved -> saved.seq() + " " + saved.event().value(0))
        .containsExactly("0 Text[text=a]", "1 Text[text=b]", "2 Text[text=c]");
  }

  @Test
  void anIdWithOtherValuesRefusesItsBatchAndNamesItsLine() {
    site.save(rows("T,a,1"));

    assertThat(outcome(site.save(rows("T,b,2", "", "T,a,9"))))
        .isEqualTo(
            "4 conflicts: the id (id 'a') belongs to the saved event 0, which has another n");
    assertThat(outcome(site.save(rows("T,b,2", (atMs + 1) + ",b,2"))))
        .isEqualTo(
            "3 conflicts: the id (id 'b') belongs to an earlier row of this batch, which has another time");
    assertThat(site.members[0].savedEvents()).isEqualTo(1);
  }

  @Test
  void timesAreComparedAsSent() {
    site.save(0, site.batch(rows("T,a,1", ",b,2"), null, -5000, false));
    site.pass(MINUTE_MS);

    assertThat(outcome(site.save(1, site.batch(rows("T,a,1", ",b,2"), null, 7000, false))))
        .isEqualTo("0 + 2 []");
    assertThat(outcome(site.save(rows((atMs - 5000) + ",a,1")))).contains("another time");
    assertThat(outcome(site.save(rows("T,b,2")))).contains("another time");
  }

  @Test
  void aRepeatIsKnownBeforeItsAgeIsTested() {
    String old = (atMs - 59 * MINUTE_MS) + ",%s,1";
    site.save(rows(old.formatted("a")));
    site.pass(50 * MINUTE_MS);

    assertThat(outcome(site.save(rows(old.formatted("a"))))).isEqualTo("0 + 1 []");
    assertThat(outcome(site.save(rows(old.formatted("a"), old.formatted("b")))))
        .startsWith("3: time " + (atMs - 59 * MINUTE_MS) + " is too old");
  }

  @Test
  void anIdLastsAnHourFromTheLaterOfItsSavingAndItsTime() {
    site.save(rows("T,a,1", (atMs + MINUTE_MS) + ",b,1"));
    site.pass(60 * MINUTE_MS + 10_000);

    assertThat(outcome(site.save(0, site.batch(rows(",a,2", ",b,2"), null, 0, true))))
        .isEqualTo("1 + 0 [3]");
    assertThat(outcome(site.save(rows(",a,2")))).isEqualTo("0 + 1 []");
    site.pass(70 * MINUTE_MS);
    assertThat(site.members[0].heldIds()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"other, 2000 + 1000 []", "k1500, TryAgain[]", "k2999, 1999 + 1001 []"})
  void aLargeBatchIsSiftedInStepsWhileOthersAreSaved(String savedMeanwhile, String outcome) {
    site.save(rowsUpTo(1_000));
    Site member = site.members[0];
    EntryDraft draft = member.draft(List.of(site.batch(rowsUpTo(3_000), null, 0, false)));

    assertThat(List.of(draft.advance(), draft.advance())).containsOnly(true);
    site.save(rows("T," + savedMeanwhile + ",1"));
    assertThat(draft.advance()).isFalse();

    assertThat(site.commit(member.entryFor(draft, atMs)))
        .map(SavedIdsTest::outcome)
        .containsExactly(outcome);
  }

  @Test
  void aCheckpointBetweenThoseStepsHasItSiftedAgain() {
    Site member = site.members[0];
    EntryDraft draft = member.draft(List.of(site.batch(rowsUpTo(3_000), null, 0, false)));
    assertThat(draft.advance()).isTrue();
    site.pass(11 * MINUTE_MS);

    assertThat(site.commit(member.entryFor(draft, atMs + 11 * MINUTE_MS)))
        .containsExactly(new Receipt.TryAgain());
  }

  private String rowsUpTo(int count) {
    return rows(IntStream.range(0, count).mapToObj(i -> "T,k" + i + ",1").toArray(String[]::new));
  }

  @Test
  void ofTwoBatchesInFlightTheLaterIsSiftedAgain() {
    site.catchUp(1);
    byte[] later = site.batch(rows("T,b,2", "T,a,1"), null, 0, false);
    byte[] entry = site.entry(1, later, site.batch(rows("T,c,3"), null, 0, false));
    site.save(rows("T,a,1"));

    assertThat(site.commit(entry))
        .map(SavedIdsTest::outcome)
        .containsExactly("TryAgain[]", "1 + 0 []");
    assertThat(outcome(site.save(1, later))).isEqualTo("1 + 1 []");
  }

  @Test
  void uniqueHoldsFromItsAdoptionAndTheIdsOfFilesStayInForce() {
    site = new SiteOfThree(PLAIN, IdLimits.USUAL);
    String file = "@id,id,n\n" + id(1) + ",a,1\n" + id(2) + ",a,1\n";
    assertThat(outcome(site.save(file))).isEqualTo("2 + 0 []");
    byte[] readBefore = site.batch(rows(",b,1", ",b,1"), null, 0, false);
    byte[] entry = site.entry(0, readBefore);
    site.adopt(UNIQUE);

    assertThat(site.commit(entry)).containsExactly(new Receipt.TryAgain());
    assertThat(outcome(site.save(0, readBefore))).isEqualTo("1 + 1 []");
    assertThat(outcome(site.save(file + id(3) + ",b,1\n"))).isEqualTo("0 + 3 []");
    assertThat(outcome(site.save(rows(",a,5")))).isEqualTo("1 + 0 []");
  }

  @Test
  void aNewColumnChangesNoIdentity() {
    site.save(rows("T,a,1"));
    site.adopt("CREATE STREAM s (id TEXT, n INT, cell INT NULL) UNIQUE (id)");
    String wider = "time,id,n,cell\n" + atMs + ",%s\n";

    assertThat(outcome(site.save(wider.formatted("a,1,7")))).isEqualTo("0 + 1 []");
    site.save(wider.formatted("b,1,7"));
    assertThat(outcome(site.save(wider.formatted("b,1,8")))).endsWith("another cell");
  }

  @Test
  void anUncertainValueIsTheSameHoweverItIsWritten() {
    site =
        new SiteOfThree("CREATE STREAM s (id TEXT, n UNCERTAIN INT) UNIQUE (id)", IdLimits.USUAL);
    site.save(rows("T,a,6", choice("b", "'6':0.5,'7':0.5")));

    assertThat(outcome(site.save(rows(choice("a", "'6':1,'9':0"), choice("b", "'7':0.5,'6':0.5")))))
        .isEqualTo("0 + 2 []");
    assertThat(outcome(site.save(rows("T,b,6")))).endsWith("another n");
  }

  private static String choice(String id, String outcomes) {
    return "T," + id + ",\"{" + outcomes.replace("'", "\"\"") + "}\"";
  }

  @Test
  void aBatchThatLacksAColumnOfUniqueMustBeReadAgain() {
    site = new SiteOfThree(PLAIN, IdLimits.USUAL);
    byte[] narrow = site.batch(rows("T,a,1"), null, 0, false);
    site.adopt("CREATE STREAM s (id TEXT, n INT, part INT DEFAULT 0) UNIQUE (id, part)");

    assertThat(site.save(0, narrow)).isEqualTo(new Receipt.Overtaken());
  }

  @Test
  void aRetryGetsTheFirstAnswerAlsoIfNothingWasSavedAndTheLogWasTrimmed() {
    String csv = rows("T,a,many", (atMs + 5 * MINUTE_MS) + ",b,1");
    Receipt first = site.save(0, site.batch(csv, 7L, 0, true));
    site.pass(45 * MINUTE_MS);
    site.restart(1);

    assertThat(outcome(first)).isEqualTo("0 + 0 [2, 3]");
    assertThat(List.of(0, 1))
        .allSatisfy(
            member -> assertThat(site.save(member, site.batch(csv, 7L, 0, true))).isEqualTo(first));
    assertThat(site.save(1, site.batch(rows("T,c,1"), 7L, 0, true)))
        .isInstanceOf(Receipt.KeyReused.class);
    site.catchUp(1);
    assertThat(site.members[1].savedEvents()).isZero();
    site.pass(30 * MINUTE_MS);
    assertThat(site.members[0].trimIndex()).isGreaterThan(100);
  }
}
