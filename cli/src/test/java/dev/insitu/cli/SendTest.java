package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row of a file or a followed folder is saved once, or is set aside once with its reason. */
@Timeout(200)
class SendTest extends SendFixture {
  @Test
  void aWholeNumberMayHaveAnExponentUnlessItMayBeRounded() throws IOException {
    site.send("--rejects", rejects, append("a.csv", "n\n4.5E+01\n6e2\n4.55E+01\n3.85911E+11\n"));

    assertThat(site.numbers()).containsExactly(45, 600);
    assertThat(rejected("a.csv")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {",,x", "noon,,1"})
  void aMistakeStopsTheCommandWhichSaysWhatItHasSaved(String bad) throws IOException {
    Run run =
        site.send(append("a.csv", HEADER + rows(0, 5_001) + bad + "\n" + rows(5_001, 16_000)));

    assertThat(run.err()).contains("line 5003", "5,000 events were saved");
    assertThat(site.numbers()).isEqualTo(upTo(5_000));
  }

  @Test
  void aRowThatIsTooOldIsNamedAndTheOthersAreSaved() throws IOException {
    Run run = site.send(append("a.csv", HEADER + rows(0, 3) + "5,,99\n" + rows(3, 9)));

    assertThat(site.numbers()).isEqualTo(upTo(9));
    assertThat(run.exitCode()).isEqualTo(Failures.BAD_INPUT);
    assertThat(run.err()).contains("line 5", "too old", "9 events were saved");
  }

  @Test
  void aGrowingFileThatIsSentAgainAndAgainForHoursIsSavedOnce() throws IOException {
    Random random = new Random(1);
    Path file = append("a.csv", HEADER);
    List<Integer> due = new ArrayList<>();
    for (int run = 0, n = 0; run < 12; run++) {
      StringBuilder more = new StringBuilder();
      for (int left = random.nextInt(2_000); left >= 0; left--, n++) {
        site.nowMs += 1_000;
        boolean old = random.nextInt(500) == 0;
        more.append(site.nowMs - (old ? 2 * Time.LATEST_MS : random.nextInt(5_000)));
        more.append(",,").append(n).append('\n');
        if (!old) {
          due.add(n);
        }
      }
      append("a.csv", more.toString());
      site.send(file);
      assertThat(site.numbers()).isEqualTo(due);
    }
  }

  @Test
  void soIsOneThatMixesRowsOfAllAges() throws IOException {
    Random random = new Random(1);
    Path file = append("a.csv", HEADER);
    List<Integer> due = new ArrayList<>();
    for (int run = 0, n = 0; run < 20; run++) {
      site.nowMs += random.nextInt(1_500_000);
      for (int left = random.nextInt(60); left >= 0; left--, n++) {
        long ageMs = random.nextLong(2 * Time.LATEST_MS);
        append("a.csv", (site.nowMs - ageMs) + ",," + n + "\n");
        if (ageMs <= Time.LATEST_MS) {
          due.add(n);
        }
      }
      assertThat(site.send(file).err()).doesNotContain("another file");
      assertThat(site.numbers()).isEqualTo(due);
    }
  }

  @Test
  void badRowsOfEveryKindAreSetAsideAsTheyWereWritten() throws IOException {
    List<String> bad =
        List.of(
            ",,x", ",\"stray,1", "1,2", ",M\u00fcller,1", "noon,,1", "5,,1", "4102444800000,,1");
    StringBuilder text = new StringBuilder(HEADER);
    for (int i = 0; i < bad.size(); i++) {
      text.append(bad.get(i)).append('\n').append(rows(i, i + 1));
    }
    Run run =
        site.send("--rejects", rejects, append("a.csv", text.toString().getBytes(ISO_8859_1)));

    assertThat(run.exitCode()).isEqualTo(Failures.FOUND_WANTING);
    assertThat(site.numbers()).isEqualTo(upTo(bad.size()));
    assertThat(rejected("a.csv"))
        .hasSameSizeAs(bad)
        .allSatisfy(
            it ->
                assertThat(it.get("row").asText().replace('\ufffd', '\u00fc'))
                    .isEqualTo(bad.get(it.get("line").asInt() / 2 - 1)));
    assertThat(rejected("a.csv").toString())
        .contains("whole number", "quote", "2 fields", "UTF-8", "neither", "too old", "future");
  }

  @Test
  void aFileThatGrowsByAnyNumberOfBytesIsReadWhole() throws Exception {
    watch(NEVER_SECONDS);
    String note = "\u017e\r\n\ud83d\ude42,";
    byte[] text =
        (HEADER + rows(0, 4))
            .replace("\n", "\r\n")
            .replace(",,", ",\"" + note + "\",")
            .getBytes(UTF_8);
    for (int from = 0; from < text.length; from += 5) {
      append("a.csv", Arrays.copyOfRange(text, from, Math.min(text.length, from + 5)));
      awaitRound();
    }

    assertSaved(4);
    assertThat(site.notes()).containsOnly(new Value.Text(note), Value.ABSENT);
    assertThat(rejects.toFile().list()).containsExactly(".insitu-watch");
  }

  @Test
  void aFileIsKnownAfterItIsRenamedCompressedOrReplaced() throws Exception {
    watch(NEVER_SECONDS);
    Path file = append("a.csv", HEADER + rows(0, 3_000));
    append("b.csv.part", HEADER + rows(9_000, 9_001));
    assertSaved(3_000);
    append("a.csv", rows(3_000, 3_002));
    Path rotated = Files.move(file, in.resolve("a.1"));
    append("a.csv", HEADER + rows(3_002, 3_004));
    assertSaved(3_004);

    byte[] packed = gzip(Files.readString(rotated) + rows(3_004, 3_005));
    append("a.1.gz", Arrays.copyOf(packed, packed.length / 2));
    assertSaved(3_004);
    append("a.1.gz", Arrays.copyOfRange(packed, packed.length / 2, packed.length));
    Files.delete(rotated);
    append("a.csv", rows(3_005, 3_006));
    assertSaved(3_006);

    Files.writeString(file, HEADER + rows(3_006, 3_020));
    assertSaved(3_020);
    watch(NEVER_SECONDS);
    Files.writeString(file, HEADER + rows(3_006, 3_020).replace(",3010", ",7777"));
    awaitRound();
    assertThat(site.numbers()).filteredOn(n -> n >= 0).hasSize(3_021).endsWith(7777);
  }

  @Test
  void aLastLineWithoutABreakIsTakenOnceTheFileHasSettled() throws Exception {
    watch(1);
    append("a.csv", HEADER + rows(0, 1).strip());
    assertSaved(1);
    watch(1);
    append("a.csv", "\n" + rows(1, 3).strip());
    assertSaved(3);
    append("a.csv", "7\n" + rows(3, 4));

    assertSaved(4);
    assertThat(rejected("a.csv")).singleElement().asString().contains("--settle", ",,27");
  }

  @Test
  void rowsThatAreTooOldOrTooNewHoldUpNoOthers() throws Exception {
    watch(NEVER_SECONDS);
    append("a.csv", HEADER + (site.nowMs + 600_000) + ",,8\n" + rows(0, 2) + "5,,9\n,,2\n");

    assertSaved(3);
    assertThat(rejected("a.csv"))
        .satisfiesExactly(
            it -> assertThat(it.toString()).contains("future"),
            it -> assertThat(it.toString()).contains("too old"));
  }

  @Test
  void anUnconfirmedParcelIsNotSavedAgainAfterAShortStopOrALongOne() throws Exception {
    stopAfterUnconfirmed(0);
    watch(NEVER_SECONDS);
    assertSaved(1);

    stopAfterUnconfirmed(1);
    site.nowMs += 2 * Time.KEPT_MS;
    Path outbox = rejects.resolve(".insitu-watch/outbox");
    Files.writeString(
        outbox, Files.readString(outbox).replaceFirst("\"read_ms\":\\d+", "\"read_ms\":0"));
    append("1.csv", ",,2\n");
    watch(NEVER_SECONDS);
    assertSaved(3);
    assertThat(rejected("1.csv")).singleElement().asString().contains("may or may not be saved");
  }

  private void stopAfterUnconfirmed(int n) throws Exception {
    TestCluster.await(() -> !Files.exists(rejects.resolve(".insitu-watch/outbox")));
    site.losesAnswers = true;
    watch(NEVER_SECONDS);
    append(n + ".csv", HEADER + ",," + n + "\n");
    TestCluster.await(() -> site.numbers().contains(n));
    stopWatching();
    site.losesAnswers = false;
  }
}
