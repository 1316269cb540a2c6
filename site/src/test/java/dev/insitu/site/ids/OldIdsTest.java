package dev.insitu.site.ids;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.ingest.Rejections;
import dev.insitu.rules.Lateness;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a site knows of a late stream's rows once its log has dropped them. */
class OldIdsTest {
  private static final long MINUTE_MS = 60_000;
  private static final long HOUR_MS = 60 * MINUTE_MS;
  private static final String PLAIN = "CREATE STREAM s (id TEXT, n INT, kind UNCERTAIN TEXT NULL)";
  private static final String UNIQUE = PLAIN + " UNIQUE (id)";
  private static final String LATE = " LATE UP TO 6 HOURS";

  private SiteOfThree site;

  @Test
  void aRetryGetsItsFirstAnswerForTheLateness() {
    site = new SiteOfThree(UNIQUE + LATE, IdLimits.USUAL);
    byte[] whole = site.batch("id,n\na,1\n", 1L, 0, false);
    byte[] inPart = site.batch("id,n\na,1\nb,1\nc,x\n", 2L, 0, true);
    byte[] empty = site.batch("id,n\nb,1\n", 3L, 0, false);
    Receipt[] first = {site.save(0, whole), site.save(0, inPart), site.save(0, empty)};

    for (long passedMs = 0; passedMs < 5 * HOUR_MS + 50 * MINUTE_MS; passedMs += 2 * MINUTE_MS) {
      site.pass(2 * MINUTE_MS);
      assertThat(site.save(0, inPart)).isEqualTo(first[1]);
    }
    outliveTheLog();
    assertThat(new Receipt[] {site.save(1, whole), site.save(1, inPart), site.save(1, empty)})
        .isEqualTo(first);
    assertThat(site.members[1].receiptFor(new Batch.Identity(0, 1, 0)))
        .contains(new Receipt.KeyReused(1));

    site.pass(20 * MINUTE_MS);
    assertThat(saved(site.batch("id,n\na,2\n", 1L, 0, false)).count()).isEqualTo(1);
    assertThat(site.members[0].heldIds()).isEqualTo(1);
  }

  @Test
  void anOldRowIsComparedAsItWasSent() {
    site = new SiteOfThree(UNIQUE + LATE, IdLimits.USUAL);
    long timeMs = site.nowMs - 2 * HOUR_MS;
    String row = "time,id,n\n%d,a,%d\n";
    saved(site.batch(row.formatted(timeMs, 1), null, 700, false));
    site.pass(2 * HOUR_MS);
    site.adopt(UNIQUE.replace("NULL)", "NULL, more INT DEFAULT 3)") + LATE);
    outliveTheLog();

    assertThat(saved(site.batch(row.formatted(timeMs, 1), null, -300, false)).skipped().repeats())
        .isEqualTo(1);
    assertThat(refusalOf(row.formatted(timeMs, 2))).endsWith("event 0, which has another value");
    assertThat(refusalOf(row.formatted(timeMs + 1, 1))).endsWith("which has another time");
  }

  @Test
  void aRaiseKeepsTheIdsOfTheHourBeforeIt() {
    site = new SiteOfThree(UNIQUE, IdLimits.USUAL);
    String row = "time,id,n\n%d,a,1\n".formatted(site.nowMs);
    site.save(row);
    site.pass(58 * MINUTE_MS);
    raise(site.nowMs - 59 * MINUTE_MS);
    site.pass(3 * HOUR_MS);
    outliveTheLog();

    assertThat(saved(site.batch(row, null, 0, false)).skipped().repeats()).isEqualTo(1);
  }

  @Test
  void aSiteThatHearsOfARaiseTooLateRefusesWhatMayBeARepeat() {
    site = new SiteOfThree(UNIQUE, IdLimits.USUAL);
    long raisedMs = site.nowMs;
    String row = "time,id,n\n%d,a,1\n".formatted(raisedMs);
    site.save(row);
    site.pass(2 * HOUR_MS);
    raise(raisedMs);

    assertThat(refusalOf(row)).contains("is too old");
    assertThat(site.members[0].savedEvents()).isEqualTo(1);
  }

  @Test
  void soDoesItWithABatchThatHasOnlyAKey() {
    site = new SiteOfThree(PLAIN, IdLimits.USUAL);
    long raisedMs = site.nowMs;
    String row = "time,id,n\n%d,a,1\n".formatted(raisedMs);
    saved(site.batch(row, 1L, 0, false));
    site.pass(2 * HOUR_MS);

    raise(raisedMs);

    Receipt.Refused refused = (Receipt.Refused) site.save(1, site.batch(row, 1L, 0, false));
    assertThat(refused.rows().rows().get(0).reason()).contains("is too old");
    assertThat(saved(site.batch(row, null, 0, false)).count()).isEqualTo(1);
  }

  @Test
  void butAKeyThatItsLogStillHadGetsTheFirstAnswer() {
    site = new SiteOfThree(PLAIN, IdLimits.USUAL);
    long raisedMs = site.nowMs;
    Receipt first = saved(site.batch("id,n\na,1\n", 1L, 0, false));
    site.pass(67 * MINUTE_MS);

    raise(raisedMs);
    site.pass(2 * HOUR_MS);
    outliveTheLog();

    assertThat(saved(site.batch("id,n\na,1\n", 1L, 0, false))).isEqualTo(first);
  }

  @Test
  void soDoesAnEarlierOneWhoseBatchHasNoTimes() {
    site = new SiteOfThree(PLAIN, IdLimits.USUAL);
    site.upgrade();
    long raisedMs = site.nowMs;
    Receipt first = saved(site.batch("id,n\na,1\n", 1L, 0, false));
    site.pass(3 * HOUR_MS);

    raise(raisedMs);

    assertThat(site.save(1, site.batch("id,n\na,1\n", 1L, 0, false))).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " LATE UP TO 2 HOURS"})
  void noRowWithoutATimeIsSavedAgainDuringTheCutOrAfterIt(String lateness) {
    for (String stream : List.of(PLAIN, UNIQUE)) {
      site = new SiteOfThree(stream + lateness, IdLimits.USUAL);
      site.upgrade();
      long raisedMs = site.nowMs;
      String withId = "@id,id,n\n%032x,a,1\n".formatted(7);
      String inPart = "id,n\nb,1\nc,x\n";
      site.save(withId);
      Receipt first = saved(site.batch(inPart, 1L, 0, true));
      site.pass(4 * HOUR_MS);
      outliveTheLog();

      for (boolean isHealed : new boolean[] {false, true}) {
        if (isHealed) {
          raise(raisedMs);
          site.confirm();
          site.pass(10 * MINUTE_MS);
        }
        assertThat(saved(site.batch(withId, null, 0, false)).skipped().repeats()).isEqualTo(1);
        assertThat(saved(site.batch(inPart, 1L, 0, true))).isEqualTo(first);
      }
      assertThat(site.members[0].savedEvents()).isEqualTo(2);
    }
  }

  @Test
  void aDoubtRefusesNothingAndEndsWithAConfirmation() {
    site = new SiteOfThree(UNIQUE, IdLimits.USUAL);
    site.upgrade();
    saved(site.batch("id,n\na,1\nb,1\n", 1L, 0, false));
    site.save("time,id,n\n%d,c,1\n".formatted(site.nowMs + MINUTE_MS - 1_000));
    site.pass(64 * MINUTE_MS);
    String oldest = "time,id,n\n%d,d,1\n".formatted(site.nowMs - HOUR_MS);
    assertThat(saved(site.batch(oldest, null, 0, false)).count()).isEqualTo(1);
    site.pass(2 * HOUR_MS);

    assertThat(site.members[0].heldIds()).as("a key, and the ids without times").isEqualTo(3);
    assertThat(saved(site.batch("id,n\na,2\n", 1L, 0, false)).count()).isEqualTo(1);

    site.confirm();
    site.pass(2 * MINUTE_MS);

    assertThat(site.members[0].heldIds()).isEqualTo(1);
    assertThat(saved(site.batch("id,n\nb,1\n", null, 0, false)).count()).isEqualTo(1);
  }

  @Test
  void afterALoweringOnlyTheEarlierIdsAndKeysKeepTheLongerLateness() {
    site = new SiteOfThree(UNIQUE + LATE, IdLimits.USUAL);
    site.save("id,n\nbefore,1\n");
    Lateness lowered = site.stream.lateness().changed(HOUR_MS, site.nowMs, site.nowMs + MINUTE_MS);
    site.adopt(site.stream.withLateness(lowered));
    site.pass(10 * MINUTE_MS);
    saved(site.batch("id,n\nafter,1\n", 1L, 0, false));

    site.pass(90 * MINUTE_MS);

    assertThat(refusalOf("id,n\nbefore,2\n")).contains("has another value");
    assertThat(saved(site.batch("id,n\nafter,2\n", 1L, 0, false)).count()).isEqualTo(1);
  }

  /** The site hears of each change at once, or up to three hours late. */
  @Property(tries = 12)
  void noChangeOfTheLatenessGetsARepeatSaved(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean isUnique = random.nextBoolean();
    site = new SiteOfThree(isUnique ? UNIQUE : PLAIN, IdLimits.USUAL);
    List<String> rows = new ArrayList<>();
    long changedMs = site.nowMs;
    for (int step = 0; step < 12; step++) {
      if (random.nextInt(3) == 0) {
        changedMs = random.nextLong(Math.max(changedMs, site.nowMs - 3 * HOUR_MS), site.nowMs + 1);
        long lateMs = HOUR_MS * random.nextInt(1, 6);
        site.adopt(
            site.stream.withLateness(
                site.stream.lateness().changed(lateMs, changedMs, changedMs + MINUTE_MS)));
      }
      rows.add("time,id,n\n%d,a%d,1\n".formatted(site.nowMs + random.nextLong(MINUTE_MS), step));
      for (int row = 0; row < rows.size(); row++) {
        Long key = isUnique ? null : Long.valueOf(row);
        site.save(0, site.batch(rows.get(row), key, 0, true));
      }
      assertThat(site.members[0].savedEvents()).isEqualTo(rows.size());
      site.pass(random.nextLong(70 * MINUTE_MS));
    }
  }

  /** The same with and without times, for the rows whose true lateness has not passed. */
  @Property(tries = 12)
  void norDoesAnyRaiseDuringACut(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean isUnique = random.nextBoolean();
    site = new SiteOfThree(isUnique ? UNIQUE : PLAIN, IdLimits.USUAL);
    site.upgrade();
    List<String> rows = new ArrayList<>();
    List<Long> savedMs = new ArrayList<>();
    Lateness declared = Lateness.USUAL;
    for (int step = 0; step < 12; step++) {
      if (random.nextInt(3) == 0) {
        long lateMs = declared.declaredMs() + HOUR_MS * random.nextInt(1, 4);
        declared = declared.changed(lateMs, site.nowMs, site.nowMs + MINUTE_MS);
      }
      if (random.nextInt(4) == 0) {
        site.adopt(site.stream.withLateness(declared));
        site.confirm();
      }
      String time = random.nextBoolean() ? "" : "" + (site.nowMs + random.nextLong(MINUTE_MS));
      rows.add("time,id,n\n%s,a%d,1\n".formatted(time, step));
      savedMs.add(site.nowMs);
      for (int row = 0; row < rows.size(); row++) {
        if (declared.remembers(savedMs.get(row), site.nowMs)) {
          site.save(0, site.batch(rows.get(row), isUnique ? null : Long.valueOf(row), 0, true));
        }
      }
      assertThat(site.members[0].savedEvents()).isEqualTo(rows.size());
      site.pass(random.nextLong(70 * MINUTE_MS));
    }
  }

  private void raise(long fromMs) {
    site.adopt(
        site.stream.withLateness(site.stream.lateness().changed(6 * HOUR_MS, fromMs, fromMs)));
  }

  private void outliveTheLog() {
    site.restart(1);
    assertThat(site.members[1].heldEvents()).isZero();
  }

  private Receipt.Saved saved(byte[] batch) {
    return (Receipt.Saved) site.save(1, batch);
  }

  private String refusalOf(String csv) {
    Rejections rejected = ((Receipt.Refused) site.save(1, site.batch(csv, null, 0, false))).rows();
    return rejected.rows().get(0).reason();
  }
}
