package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.insitu.host.Folders;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What writers and operators do to a followed file neither doubles, drops nor changes a row. */
class WatchTest extends SendFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 9})
  void aCopyThatEndsWithinWhatWasReadSavesNothing(int missingBytes) throws Exception {
    watch(1);
    append("a.csv", HEADER + rows(0, 40));
    assertSaved(40);
    String copy = HEADER + rows(0, 20);
    append("a.csv.1", copy.substring(0, copy.length() - missingBytes));
    append("settles-later.csv", HEADER + rows(40, 41).strip());

    assertSaved(41);
    assertThat(Files.exists(rejects.resolve("a.csv.1.refused.txt"))).isEqualTo(missingBytes > 0);
    assertThat(rejects.resolve("a.csv.1.rejects.ndjson")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void aRowThatIsMendedIsSavedAndNoOtherAgain(int bad) throws Exception {
    watch(NEVER_SECONDS);
    export(HEADER + rows(0, bad) + site.nowMs + ",,x\n" + rows(bad + 1, 20));
    awaitRound();
    export(HEADER + rows(0, 20));
    assertSaved(20);
    Files.move(in.resolve("a.csv"), in.resolve("a.csv.1"));

    assertSaved(20);
    assertThat(rejected("a.csv")).hasSize(1);
  }

  @Test
  void anExportThatMovesOnOrChangesItsFormIsSavedOnce() throws Exception {
    watch(NEVER_SECONDS);
    export(HEADER + rows(0, 20));
    assertSaved(20);
    export(HEADER + rows(1, 21));
    assertSaved(21);
    export((HEADER + rows(1, 22)).replace(',', ';'));
    assertSaved(22);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "again.csv"})
  void rowsThatWereSetAsideAreTriedAgainInAnotherFile(String name) throws Exception {
    String text =
        "A title\n" + HEADER + (site.nowMs + 600_000) + ",,1\n" + rows(0, 1) + "5,,9\n,,x\n";
    export(text);
    watch(NEVER_SECONDS);
    assertSaved(1);
    site.nowMs += 600_000;
    Files.move(append("b.tmp", text), in.resolve(name), StandardCopyOption.ATOMIC_MOVE);

    assertSaved(2);
    assertThat(rejects.toFile().list()).containsOnly(".insitu-watch", "a.csv.rejects.ndjson");
    assertThat(rejected("a.csv")).hasSize(3);
  }

  @Test
  void equalRowsAreCountedAcrossARestart() throws Exception {
    append("a.csv", HEADER + rows(0, 2));
    watch(NEVER_SECONDS);
    assertSaved(2);
    stopWatching();
    append("a.csv", rows(0, 1));
    watch(NEVER_SECONDS);
    awaitRound();

    assertThat(site.numbers()).filteredOn(n -> n >= 0).containsExactly(0, 1, 0);
  }

  @Test
  void anOldFileThatIsCompressedIsNotSetAside() throws Exception {
    Path file = append("a.csv", HEADER + rows(0, 5));
    watch(NEVER_SECONDS);
    assertSaved(5);
    site.nowMs += 3 * Time.LATEST_MS;
    append("a.csv.gz", gzip(Files.readString(file)));

    assertSaved(5);
    assertThat(rejects.toFile().list()).containsExactly(".insitu-watch");
  }

  @Test
  void anExportIsReadOnUnderAnyTitle() throws Exception {
    watch(NEVER_SECONDS);
    export("As of nine\n" + HEADER + rows(0, 5));
    assertSaved(5);
    export("As of ten\nwith 8 records\n" + HEADER + rows(0, 8));
    assertSaved(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"As of nine\n", "As of ten\n"})
  void aBookmarkOfTheLastReleaseStillCounts(String title) throws Exception {
    List<Long> checksums = new ArrayList<>(List.of(0L));
    for (String line : ("As of nine\n" + HEADER + rows(0, 5)).lines().toList()) {
      checksums.add(
          (checksums.get(checksums.size() - 1) + line.hashCode() + 1) * 0x9E3779B97F4A7C15L);
    }
    UUID id = UUID.nameUUIDFromBytes((checksums.get(3) + " a.csv").getBytes(UTF_8));
    Files.writeString(
        Files.createDirectories(rejects.resolve(".insitu-watch")).resolve(id + ".bookmark"),
        """
        {"name":"a.csv","start":%d,"place":{"lines":7,"checksum":%d},
         "tail":"","tail_sent":false,"stamp":""}"""
            .formatted(checksums.get(3), checksums.get(7)));
    site.send(Files.writeString(folder.resolve("earlier.csv"), HEADER + rows(0, 5)));
    export(title + HEADER + rows(0, 8));
    watch(NEVER_SECONDS);
    assertSaved(8);

    Files.move(in.resolve("a.csv"), in.resolve("a.csv.1"));
    append("a.csv.1", rows(8, 9));
    assertSaved(9);

    watch(1);
    append("copy", title + HEADER + rows(0, 2) + site.nowMs);
    awaitRound();
    append("settles-later.csv", HEADER + rows(9, 10).strip());
    assertSaved(10);
    assertThat(rejects.toFile().list()).containsOnly(".insitu-watch", "copy.refused.txt");
  }

  @Test
  void anOpenFileGivesItsValuesToANewColumn() throws Exception {
    watch(NEVER_SECONDS);
    for (int n = 0; n < 2; n++) {
      append("a.ndjson", "{\"n\":" + n + "}\n");
      TestCluster.await(
          () -> site.numbers().size() == Files.readAllLines(in.resolve("a.ndjson")).size());
    }
    site.addColumn("country");
    append("a.ndjson", "{\"n\":2,\"country\":\"SO\"}\n");

    assertSaved(3);
    assertThat(site.events().get(2).value(2)).isEqualTo(new Value.Text("SO"));
  }

  @Test
  void rowsAreReadByTheNearestHeaderAlsoAfterARestart() throws Exception {
    watch(NEVER_SECONDS);
    append("a.csv", "n,note\n0,70\n\ufeffNote,N\n71,1\n");
    assertSaved(2);
    watch(NEVER_SECONDS);
    append("a.csv", "72,2\nn,note,time\n9,9,\nn,note\n3,73\n");

    assertSaved(4);
    assertThat(rejected("a.csv")).singleElement().asString().contains("line 6 has other columns");
  }

  @Test
  void aGzipMemberMayEndWithinARow() throws Exception {
    watch(NEVER_SECONDS);
    append("a.gz", gzip(HEADER + rows(0, 12) + site.nowMs + ",,1"));
    assertSaved(12);
    append("a.gz", new byte[100]);
    append("a.gz", gzip("2\n"));
    assertSaved(13);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 12, -6})
  void theMembersBeforeADamagedOneAreSavedAndNothingOfIt(int damagedByte) throws Exception {
    byte[] second = gzip(rows(3_000, 3_100));
    second[Math.floorMod(damagedByte, second.length)] ^= 0x55;
    append("a.gz", gzip(HEADER + rows(0, 3_000)));
    append("a.gz", second);
    watch(NEVER_SECONDS);

    assertSaved(3_000);
    TestCluster.await(() -> Files.exists(rejects.resolve("a.gz.refused.txt")));
    assertThat(rejects.resolve("a.gz.refused.txt")).content().contains("line 3002", "damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE"})
  void aFileThatWasGivenItsLengthIsReadAsItIsFilled(Charset encoding) throws Exception {
    watch(NEVER_SECONDS);
    try (RandomAccessFile file = new RandomAccessFile(in.resolve("a.csv").toFile(), "rw")) {
      file.setLength(1_000_000);
      file.write(("\ufeff" + HEADER).getBytes(encoding));
      for (int n = 0; n < 3; n++) {
        file.write(rows(n, n + 1).getBytes(encoding));
        assertSaved(n + 1);
      }
    }
  }

  @Test
  void zerosAtTheTopArePassedOverOrNamed() throws Exception {
    append("a.csv", "\0".repeat(2_000_000) + rows(5, 6));
    append("b.csv", "\0".repeat(2_000_000) + HEADER + rows(0, 2));
    watch(NEVER_SECONDS);

    assertSaved(2);
    assertThat(rejects.resolve("a.csv.refused.txt")).content().contains("zero bytes", "truncated");
  }

  @Test
  void rowsAreSetAsideUnderAnyName() throws Exception {
    append("a".repeat(255), HEADER + rows(0, 1) + ",,x\n");
    Files.writeString(
        Path.of(URI.create(in.toUri() + "Z%C3%BCrich")), HEADER + rows(1, 2) + ",,x\n");
    Files.writeString(Path.of(URI.create(in.toUri() + "Z%FCrich")), HEADER + rows(2, 3) + ",,x\n");
    watch(NEVER_SECONDS);

    assertSaved(3);
    assertThat(Folders.list(rejects))
        .filteredOn(it -> it.toString().endsWith(".ndjson"))
        .hasSize(3);
  }

  @Test
  void savedRowsAreNotSetAsideWhenTheyHaveGrownTooOld() throws Exception {
    StringBuilder text = new StringBuilder(HEADER + "5,,9999\n".repeat(65));
    for (int n = 0; n < 1_000; n++) {
      text.append(site.nowMs - Time.LATEST_MS + n).append(",,").append(n).append('\n');
    }
    append("a.csv", text.toString());
    site.answeredEvents = 400;
    watch(NEVER_SECONDS);
    TestCluster.await(() -> site.numbers().size() >= 400);
    stopWatching();
    site.answeredEvents = Integer.MAX_VALUE;
    site.nowMs += 300;
    watch(NEVER_SECONDS);

    assertSaved(1_000);
    assertThat(rejected("a.csv")).hasSize(65);
  }

  @Test
  void theHourThatComesTwiceIsKnownAfterARestartAndInTheNextFile() throws Exception {
    site.nowMs = Instant.parse("2024-10-27T01:10:00Z").toEpochMilli();
    append("a.csv", HEADER + "2024-10-27 02:59:00,,0\n2024-10-27 02:01:00,,1\n");
    watch(NEVER_SECONDS, "--time-zone", "Europe/Zagreb");
    assertSaved(2);
    watch(NEVER_SECONDS, "--time-zone", "Europe/Zagreb");
    append("a.csv", "2024-10-27 02:02:00,,2\n");
    append("b.csv", HEADER + "2024-10-27 02:03:00,,3\n");
    assertSaved(4);
  }

  @Test
  void aFileAndALinkToItThatGoTogetherAreReadOnce() throws Exception {
    Path file = append("a.csv", HEADER + rows(0, 20));
    Files.createSymbolicLink(in.resolve("current"), file);
    watch(NEVER_SECONDS);
    assertSaved(20);
    String rest = rows(20, 70);
    append("a.csv", rest.substring(0, 3));
    awaitRound();
    append("a.csv", rest.substring(3));
    Files.move(file, in.resolve("a.csv.1"));

    assertSaved(70);
  }

  @Test
  void aNewFileWithoutTimesThatHasAnothersLinesIsSaved() throws Exception {
    watch(NEVER_SECONDS);
    String text = HEADER + rows(0, 12).replace(Long.toString(site.nowMs), "");
    append("a.csv", text);
    assertSaved(12);
    append("b.csv", text);
    awaitRound();

    assertThat(site.numbers()).filteredOn(n -> n == 0).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0\n1\n", "0\n"})
  void aFileWithoutTimesWhoseReadPartChangesIsRefusedUnderAnyName(String changed) throws Exception {
    Path file = append("a.csv", "n\n0\n2\n1\n");
    watch(1);
    assertSaved(3);
    stopWatching();
    Files.move(Files.writeString(file, "n\n" + changed), in.resolve("b.csv"));
    watch(1);

    TestCluster.await(() -> Files.exists(rejects.resolve("b.csv.refused.txt")));
    assertThat(rejects.resolve("b.csv.refused.txt")).content().contains("has changed");
    assertSaved(3);
  }

  @Test
  void aFileWithoutTimesThatIsTruncatedAndBeginsOtherwiseIsNew() throws Exception {
    Path file = append("a.csv", "n\n0\n");
    watch(NEVER_SECONDS);
    assertSaved(1);
    Files.writeString(file, "n\n1\n");
    assertSaved(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"date", "inode", "unfinished"})
  void aFileWithoutTimesInAnotherPlaceIsNewWhateverElseItHasOfTheOther(String likeness)
      throws Exception {
    if (likeness.equals("inode")) {
      assumeTimesOfCreation();
    }
    FileTime date = FileTime.fromMillis(1_000);
    Path first = append("a.csv", likeness.equals("unfinished") ? "n\n0\n1" : "n\n0\n");
    Files.setLastModifiedTime(first, date);
    watch(NEVER_SECONDS);
    assertSaved(1);
    stopWatching();
    if (likeness.equals("inode")) {
      Object inode = keyOf(first);
      Files.delete(first);
      for (int n = 0; n < 1_000 && !Files.exists(in.resolve("b.csv")); n++) {
        Path empty = Files.createFile(in.resolve("empty" + n));
        if (keyOf(empty).equals(inode)) {
          Files.move(empty, in.resolve("b.csv"));
        }
      }
    }
    Path second = append("b.csv", "n\n0\n2\n");
    if (likeness.equals("date")) {
      Files.setLastModifiedTime(second, date);
    }
    watch(NEVER_SECONDS);

    awaitRound();
    assertThat(site.numbers()).filteredOn(n -> n >= 0).containsExactly(0, 0, 2);
  }

  private static Object keyOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  /** Without them, Java gives the time of the last change, or 0. */
  private void assumeTimesOfCreation() throws IOException {
    Path file = Files.createFile(folder.resolve("dated"));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    assumeTrue(Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis() > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 150})
  void anExportThatHasAnEarlierOneBelowItsNewRowsIsSavedOnce(int keptRows) throws Exception {
    append("a.csv", HEADER + rows(0, 200));
    watch(NEVER_SECONDS);
    assertSaved(200);
    Files.move(append("b.tmp", HEADER + rows(200, 210) + rows(0, keptRows)), in.resolve("b.csv"));

    assertSaved(210);
  }

  @Test
  void anExportThatBeginsWithinAnEarlierOneIsNotSavedAgain() throws Exception {
    append("a.csv", HEADER + rows(0, 200));
    watch(NEVER_SECONDS);
    assertSaved(200);
    append("b.csv", HEADER + rows(10, 210));
    TestCluster.await(() -> site.numbers().contains(209));

    assertThat(site.numbers()).doesNotHaveDuplicates();
  }

  @Test
  void aFileWithoutTimesIsReadOnAfterItIsRenamed() throws Exception {
    Path file = append("a.csv", "n\n0\n");
    watch(NEVER_SECONDS);
    assertSaved(1);
    stopWatching();
    Files.move(append("a.csv", "1\n"), file.resolveSibling("a.csv.1"));
    watch(NEVER_SECONDS);

    assertSaved(2);
  }

  @Test
  void aRowWithATimeWhoseParcelGotNoAnswerForAnHourIsStillARepeat() throws Exception {
    site.losesAnswers = true;
    append("a.csv", HEADER + rows(0, 1));
    watch(NEVER_SECONDS);
    TestCluster.await(() -> site.numbers().contains(0));
    stopWatching();
    Path outbox = rejects.resolve(".insitu-watch/outbox");
    Files.writeString(outbox, Files.readString(outbox).replaceFirst("(\"read_ms\":)\\d+", "$10"));
    site.losesAnswers = false;
    watch(NEVER_SECONDS);

    assertSaved(1);
    assertThat(rejects.resolve("a.csv.rejects.ndjson")).doesNotExist();
  }

  private void export(String text) throws IOException {
    Files.move(append("a.tmp", text), in.resolve("a.csv"), StandardCopyOption.ATOMIC_MOVE);
  }
}
