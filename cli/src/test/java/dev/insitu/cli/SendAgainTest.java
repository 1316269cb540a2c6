package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Value;
import dev.insitu.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A file that is sent again saves only the rows that the site lacks, whatever has changed. */
class SendAgainTest extends SendFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5_500})
  void aRowThatWasSetAsideIsMendedUnderAnyName(int bad) throws IOException {
    String text = HEADER + rows(0, bad) + site.nowMs + ",,x\n" + rows(bad + 1, 6_000);
    site.send("--rejects", rejects, append("a.csv", text));

    Run again = site.send("--json", append("mended.csv", HEADER + rows(0, 6_000)));

    assertThat(site.numbers().stream().sorted().toList()).isEqualTo(upTo(6_000));
    assertThat(again.json().get("saved")).hasToString("{\"s0\":6000}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"%d,%d,c\n", "{\"time\":%d,\"n\":%d}\n", "{\"time\":%d,\"n\":%d,\"cell\":null}\n"})
  void theStreamGainsAColumn(String row) throws IOException {
    append("a", row.startsWith("{") ? "" : "time,n,Cell\n");
    site.send(append("a", row.formatted(site.nowMs, 0)));
    site.addColumn("cell");

    site.send(append("a", row.formatted(site.nowMs, 1)));

    assertThat(site.numbers()).isEqualTo(upTo(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {4_998, 5_000})
  void anExportWithItsNewestRowsFirstGrowsAndIsRenamed(int added) throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 1_000));
    site.send(file);
    site.send(Files.writeString(file, HEADER + rows(1_000, 1_000 + added) + rows(0, 1_000)));
    site.send(Files.move(file, in.resolve("b.csv")));

    assertThat(site.numbers()).isEqualTo(upTo(1_000 + added));
  }

  @Test
  void anotherFileWithAnEqualRowIsSavedWhole() throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 3));
    site.send(file);
    site.send(Files.writeString(file, HEADER + rows(2, 5)));
    site.send(append("b.csv", HEADER + rows(5, 6) + rows(0, 1)));

    assertThat(site.numbers()).containsExactly(0, 1, 2, 2, 3, 4, 5, 0);
  }

  @Test
  void filesThatDifferOnlyInALeftOutColumnAreAllSaved() throws IOException {
    for (String id : List.of("a", "b", "a", "c", "b")) {
      site.send(Files.writeString(in.resolve(id), "id," + HEADER + id + "," + rows(0, 1)));
    }
    assertThat(site.numbers()).containsExactly(0, 0, 0);
  }

  @Test
  void aRowThatWasSentUnfinishedIsSetAsideOnceWhenItHasGrown() throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 3).strip()));
    site.send("--rejects", rejects, append("a.csv", "7\n" + rows(3, 4)));
    site.send("--rejects", rejects, append("a.csv", rows(4, 5)));

    assertThat(site.numbers()).isEqualTo(upTo(5));
    assertThat(rejected("a.csv")).singleElement().asString().contains("had finished", ",,27");
  }

  @Test
  void aSiteThatLacksANewColumnSavesTheRowsWithoutItAndLaterTheRest() throws IOException {
    site.addColumn("shop");
    site.isCutOff = true;
    for (String rest : List.of("0,\"note\":\"a,\\n\"", "1,\"shop\":\"x\"", "2")) {
      append("a", "{\"time\":" + site.nowMs + ",\"n\":" + rest + "}\n");
    }
    assertThat(site.send(in.resolve("a")).err()).contains("line 2", "column 'shop'");
    site.isCutOff = false;
    site.send(in.resolve("a"));

    assertThat(site.numbers()).containsExactly(0, 2, 1);
    assertThat(site.notes().get(0)).isEqualTo(new Value.Text("a,\n"));
  }

  @Test
  void aSiteThatLacksTheRowsGetsThemAll() throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 3));
    site.send(file);
    try (ModelSite other = new ModelSite(folder)) {
      other.send(file);
      assertThat(other.numbers()).isEqualTo(upTo(3));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rowsAreMendedAddedRemovedAndSortedAtRandom(int seed) throws IOException {
    Random random = new Random(seed);
    List<String> lines = new ArrayList<>(rows(0, 30).lines().toList());
    Set<Integer> due = new TreeSet<>(upTo(30));
    for (int run = 0, n = 30; run < 15; run++) {
      Path file = Files.writeString(in.resolve("a.csv"), HEADER + String.join("\n", lines));
      site.send("--rejects", rejects, file);
      assertThat(site.numbers()).containsExactlyInAnyOrderElementsOf(due);
      lines.remove(random.nextBoolean() ? 0 : random.nextInt(lines.size()));
      for (int left = random.nextInt(6); left > 0; left--, n++) {
        int flaw = random.nextInt(4);
        String row = (flaw == 0 ? 5 : site.nowMs) + ",," + n + (flaw == 1 ? "x" : "");
        lines.add(random.nextInt(lines.size() + 1), row);
        if (flaw > 1) {
          due.add(n);
        }
      }
      if (random.nextInt(4) == 0) {
        Collections.shuffle(lines, random);
        site.addColumn("added" + run);
      }
    }
  }

  @Test
  void aFileIsSavedInEachStreamThatItIsSentTo() throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 2));
    for (String stream : List.of("calls", "bills", "calls", "bills")) {
      site.streamName = stream;
      site.send(file);
    }

    assertThat(site.numbers()).containsExactly(0, 1, 0, 1);
  }

  @Test
  void aFileIsKnownByAFirstRowOfAnotherSite() throws IOException {
    String top = "site," + HEADER + "s1," + rows(9, 10);
    site.send("--only-site", "s0", append("a.csv", top + "s0," + rows(0, 1) + "s0," + rows(1, 2)));
    site.send("--only-site", "s0", append("b.csv", top + "s0," + rows(1, 2) + "s0," + rows(2, 3)));

    assertThat(site.numbers()).isEqualTo(upTo(3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.csv.1"})
  void aLastRowThatHasGrownIsKnownUnderAnyNameAndInAnyLine(String name) throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 4).strip()));
    Run again =
        site.send(
            Files.writeString(in.resolve(name), HEADER + rows(0, 1) + rows(2, 3) + rows(30, 32)));

    assertThat(site.numbers()).containsExactly(0, 1, 2, 3, 31);
    assertThat(again.err()).contains("before its writer had finished it");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalRowsWithoutTimesDoNotMakeTwoFilesOne(boolean comeFirst) throws IOException {
    String untimed = rows(100, 112).replace(Long.toString(site.nowMs), "");
    for (String timed : List.of(rows(0, 20), rows(20, 40))) {
      String text = HEADER + (comeFirst ? untimed + timed : timed + untimed);
      site.send(Files.writeString(in.resolve("a.csv"), text));
    }

    assertThat(site.numbers()).hasSize(2 * (20 + 12));
  }

  @Test
  void oldRowsThatLieThinlyAmongNewOnesAreNotSavedAgain() throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 6));
    site.send(file);
    StringBuilder text = new StringBuilder(HEADER);
    for (int old = 0; old < 6; old++) {
      text.append(rows(6 + 3_000 * old, 6 + 3_000 * (old + 1))).append(rows(old, old + 1));
    }
    site.send(Files.writeString(file, text));

    assertThat(site.numbers()).isEqualTo(upTo(18_006));
  }

  @ParameterizedTest
  @CsvSource({"20,1,false", "12000,1,false", "5,0,true", "12000,1,true"})
  void aFileWithAnotherNameAndAnotherFirstRowIsSavedOnce(int rows, int removed, boolean shuffled)
      throws IOException {
    site.send(append("a.csv", HEADER + rows(0, rows)));
    List<String> lines = new ArrayList<>(rows(removed, rows + 5).lines().toList());
    if (shuffled) {
      Collections.shuffle(lines, new Random(1));
    }
    Run again = site.send(append("b.csv", HEADER + String.join("\n", lines)));

    assertThat(again.err())
        .contains("may be a repeat", "%,d rows were left out".formatted(rows - removed));
    assertThat(site.numbers().stream().sorted().toList()).isEqualTo(upTo(rows + 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 97})
  void shortPiecesOfALongFileAreNotSavedAgain(int stride) throws IOException {
    site.send(append("all.csv", HEADER + rows(0, 12_000)));
    for (int first = 1; first < 10_000; first += 1_234) {
      StringBuilder piece = new StringBuilder(HEADER);
      for (int n = first; n < first + 10 * stride; n += stride) {
        piece.append(rows(n, n + 1));
      }
      assertThat(site.send(append(first + ".csv", piece.toString())).err())
          .contains("10 rows were left out");
    }

    assertThat(site.numbers()).isEqualTo(upTo(12_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aSeriesOfExportsWithTheirNewestRowsFirstIsSavedOnce(int dropped) throws IOException {
    for (int export = 0; export <= 25; export++) {
      List<String> lines =
          new ArrayList<>(rows(dropped * export, 100 + 5 * export).lines().toList());
      Collections.reverse(lines);
      site.send(append(export + ".csv", HEADER + String.join("\n", lines) + "\n"));
    }

    assertThat(site.numbers()).containsExactlyInAnyOrderElementsOf(upTo(225));
  }

  @Test
  void aPathDoesNotTakeOnRowsThatWereOnlyInOneBatchWithItsOwn() throws IOException {
    site.send(append("a.csv", HEADER + rows(100, 200) + rows(0, 20)));
    Path scratch = append("t.csv", HEADER + rows(100, 105));
    site.send(scratch);
    site.send(Files.writeString(scratch, HEADER + rows(200, 300) + rows(0, 20)));

    assertThat(site.numbers()).hasSize(2 * 120);
  }

  @Test
  void aLaterExportIsSentAgainAfterItHasStopped() throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 11_000)));
    Path later = append("b.csv", HEADER + rows(10, 5_100) + "x,,5100\n");
    site.send(later);
    site.send(Files.writeString(later, HEADER + rows(10, 11_005)));

    assertThat(site.numbers()).isEqualTo(upTo(11_005));
  }

  @Test
  void aFileThatWasRenamedIsKnownWholeByItsNewPath() throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 50)));
    Path renamed = append("a.csv.1", HEADER + rows(0, 300));
    site.send(renamed);
    Run again = site.send("--json", Files.writeString(renamed, HEADER + rows(1, 300)));

    assertThat(site.numbers()).isEqualTo(upTo(300));
    assertThat(again.json().get("saved")).hasToString("{\"s0\":299}");
  }

  @Test
  void rowsArePossibleRepeatsInEveryRunOfTheLaterFileAndInNoneOfTheFirst() throws IOException {
    Path first = append("a.csv", HEADER + rows(0, 50));
    Path later = append("b.csv", HEADER + rows(1, 52));
    for (int run = 0; run < 3; run++) {
      assertThat(site.send(append("a.csv", rows(100 + run, 101 + run))).err()).isEmpty();
      assertThat(site.send(later).err()).contains("may be a repeat");
    }

    assertThat(site.send(first).err()).isEmpty();
    assertThat(site.numbers()).hasSize(55).doesNotHaveDuplicates();
  }

  @Test
  void twoFilesThatShareManyRowsByChanceAreBothSavedWhole() throws IOException {
    Random random = new Random(1);
    int all = 0;
    for (String name : List.of("a.csv", "b.csv")) {
      List<String> lines = rows(0, 400).lines().filter(line -> random.nextInt(3) == 0).toList();
      site.send(append(name, HEADER + rows(1_000 + all, 1_001 + all) + String.join("\n", lines)));
      all += 1 + lines.size();
    }

    assertThat(site.numbers()).hasSize(all);
  }

  @ParameterizedTest
  @CsvSource({"30,1", "10,300", "6000,1"})
  void twoFilesThatShareAFloodAreBothSavedWhole(int floodRows, int repeats) throws IOException {
    String flood = rows(0, floodRows).repeat(repeats);
    int own = Math.max(20, floodRows / 5);
    for (int first : List.of(10_000, 20_000)) {
      site.send(append(first + ".csv", HEADER + rows(first, first + own) + flood));
    }

    assertThat(site.numbers()).hasSize(2 * (own + floodRows * repeats));
  }

  @Test
  void rowsWithoutTimesAreKnownBeyondTheLastBatchThatHasTimes() throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 5_000) + ",,5000\n");
    site.send(file);
    site.send(file);

    assertThat(site.numbers()).isEqualTo(upTo(5_001));
  }

  @Test
  @ExpectedToFail(value = "a single row may be equal by chance", withExceptions = KnownBug.class)
  void aFileWithAnotherNameThatHasOnlyOneOldRowIsSavedOnce() throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 20)));
    site.send(append("b.csv", HEADER + rows(19, 21)));

    assertThat(site.numbers()).containsAll(upTo(21));
    KnownBug.breaks(() -> assertThat(site.numbers()).doesNotHaveDuplicates());
  }

  @Test
  @ExpectedToFail(value = "they look like two versions of one", withExceptions = KnownBug.class)
  void twoFilesWithOneFirstRowAreBothSavedWhole() throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 30)));
    site.send(append("b.csv", HEADER + rows(0, 10) + rows(30, 50)));

    assertThat(site.numbers()).containsAll(upTo(50));
    KnownBug.breaks(() -> assertThat(site.numbers()).hasSize(60));
  }

  @Test
  @ExpectedToFail(value = "they look like two versions of one", withExceptions = KnownBug.class)
  void twoFilesWithOnePathThatShareAFloodAreBothSavedWhole() throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 30));
    site.send(file);
    site.send(Files.writeString(file, HEADER + rows(30, 50) + rows(20, 30)));

    assertThat(site.numbers()).containsAll(upTo(50));
    KnownBug.breaks(() -> assertThat(site.numbers()).hasSize(60));
  }

  @Test
  @ExpectedToFail(value = "a path's files share one record", withExceptions = KnownBug.class)
  void aGrownFileKeepsTheRowsThatItSharesWithAnEarlierFileOfItsPath() throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 30));
    site.send(file);
    site.send(Files.writeString(file, HEADER + rows(30, 50)));
    site.send(append("a.csv", rows(27, 30)));

    assertThat(site.numbers()).containsAll(upTo(50));
    KnownBug.breaks(() -> assertThat(site.numbers()).hasSize(53));
  }

  @Test
  @ExpectedToFail(value = "each is too small a part of it", withExceptions = KnownBug.class)
  void filesThatWereSentAreNotSavedAgainWhenTheyAreJoined() throws IOException {
    for (int first = 0; first < 60; first += 20) {
      site.send(append(first + ".csv", HEADER + rows(first, first + 20)));
    }
    site.send(append("all.csv", HEADER + rows(0, 60)));

    assertThat(site.numbers()).containsAll(upTo(60));
    KnownBug.breaks(() -> assertThat(site.numbers()).doesNotHaveDuplicates());
  }
}
