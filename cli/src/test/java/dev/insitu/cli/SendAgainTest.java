package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Value;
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

/** A file that is sent again saves only the rows that the site lacks, whatever has changed. */
class SendAgainTest extends SendFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5_500})
  void aRowThatWasSetAsideIsMendedUnderAnyName(int bad) throws IOException {
    String text = HEADER + rows(0, bad) + site.nowMs + ",,x\n" + rows(bad + 1, 6_000);
    site.send("--rejects", rejects, append("a.csv", text));

    Run again = site.send("--json", append("mended.csv", HEADER + rows(0, 6_000)));

    assertThat(site.numbers().stream().sorted().toList()).isEqualTo(upTo(6_000));
    assertThat(again.json().get("saved")).hasToString("{\"s0\":1}");
    assertThat(again.json().get("repeats").asInt()).isEqualTo(5_999);
    assertThat(again.exitCode()).isZero();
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
  void equalRowsOfOneFileAreSeparateEventsAndThoseOfAnotherAreRepeats() throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 3) + rows(2, 3)));
    Run again = site.send(append("b.csv", HEADER + rows(2, 3).repeat(3) + rows(0, 1) + rows(3, 4)));

    assertThat(site.numbers()).containsExactly(0, 1, 2, 2, 2, 3);
    assertThat(again.out()).containsPattern("SAVED +REPEATS\\s+s0 +2 +3");
  }

  @Test
  void aRowIsKnownInAnyFormButNotWithItsValuesSwapped() throws IOException {
    site.send(append("a.csv", "time,n,Left Out,note\n%d,0,x,y\n".formatted(site.nowMs)));
    site.send(append("b.csv", "note;left_out;n;time\r\n\"y\";x;0;%d\r\n".formatted(site.nowMs)));
    site.send(
        append(
            "c", "{\"n\":0,\"note\":\"y\",\"left_out\":\"x\",\"time\":%d}".formatted(site.nowMs)));
    assertThat(site.numbers()).containsExactly(0);

    site.send(append("d.csv", "time,n,note,Left Out\n%d,0,x,y\n".formatted(site.nowMs)));
    assertThat(site.numbers()).containsExactly(0, 0);
  }

  @Test
  void aNestedValueIsKnownInAnyLayout() throws IOException {
    String row = "{\"time\":" + site.nowMs + ",\"n\":0,\"x\":%s}\n";
    site.send(append("a", row.formatted("{\"a\": [1, 2], \"b\": \"\\u0063\"}")));
    site.send(append("b", row.formatted("{\"b\":\"c\",\"a\":[1,2]}")));
    site.send(
        append("c", "time,n,x\n" + site.nowMs + ",0,\"{\"\"a\"\":[1,2], \"\"b\"\":\"\"c\"\"}\"\n"));
    assertThat(site.numbers()).containsExactly(0);

    site.send(append("d", row.formatted("{\"b\":\"c\",\"a\":[2,1]}")));
    site.send(append("e", row.formatted("\"{no json\"")));
    assertThat(site.numbers()).containsExactly(0, 0, 0);
  }

  @Test
  void anOptionThatNamesANewColumnChangesNoRow() throws IOException {
    Path named = append("a.csv", "time,n,where\n%d,0,x\n".formatted(site.nowMs));
    Path bare = append("b.csv", "%d,1,x\n".formatted(site.nowMs));
    site.send(named);
    site.send("--columns", "time,n,", bare);
    site.addColumn("cell");

    assertThat(site.send("--rename", "where=cell", named).exitCode()).isZero();
    assertThat(site.send("--columns", "time,n,cell", bare).exitCode()).isZero();
    assertThat(site.numbers()).isEqualTo(upTo(2));
  }

  @Test
  void aSiteBelowLevel17GetsTheRowsWithoutTheirExtraCells() throws IOException {
    site.takesExtraCells = false;

    Run run = site.send(append("a.csv", "time,n,cell\n" + site.nowMs + ",0,x\n"));

    assertThat(run.exitCode()).as(run.err()).isZero();
    assertThat(site.numbers()).isEqualTo(upTo(1));
  }

  @Test
  void aRowThatIsTooOldByNowIsStillARepeat() throws IOException {
    Path file = append("a.csv", HEADER + rows(0, 2));
    site.nowMs += 3_000_000;
    site.send(file);
    site.nowMs += 3_000_000;

    assertThat(site.send("--json", file).json().get("repeats").asInt()).isEqualTo(2);
  }

  @Test
  void aRowThatIsTooOldIsSetAsideOnceHoweverOftenItIsSent() throws IOException {
    Path file = append("a.csv", HEADER + "5,,9\n" + rows(0, 1));
    site.send("--rejects", rejects, file);
    site.nowMs++;
    site.send("--rejects", rejects, file);

    assertThat(rejected("a.csv")).hasSize(1);
  }

  @Test
  void filesThatDifferOnlyInALeftOutColumnAreAllSaved() throws IOException {
    for (String id : List.of("a", "b", "a", "c", "b")) {
      site.send(Files.writeString(in.resolve(id), "id," + HEADER + id + "," + rows(0, 1)));
    }
    assertThat(site.numbers()).containsExactly(0, 0, 0);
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
  @ValueSource(booleans = {false, true})
  void equalRowsWithoutTimesDoNotMakeTwoFilesOne(boolean comeFirst) throws IOException {
    String untimed = rows(100, 112).replace(Long.toString(site.nowMs), "");
    for (String timed : List.of(rows(0, 20), rows(20, 40))) {
      String text = HEADER + (comeFirst ? untimed + timed : timed + untimed);
      site.send(Files.writeString(in.resolve("a.csv"), text));
    }

    assertThat(site.numbers()).hasSize(2 * (20 + 12));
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
    Run again = site.send("--json", append("b.csv", HEADER + String.join("\n", lines)));

    assertThat(again.json().get("repeats").asInt()).isEqualTo(rows - removed);
    assertThat(site.numbers().stream().sorted().toList()).isEqualTo(upTo(rows + 5));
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
  void aLaterExportIsSentAgainAfterItHasStopped() throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 11_000)));
    Path later = append("b.csv", HEADER + rows(10, 5_100) + "x,,5100\n");
    site.send(later);
    site.send(Files.writeString(later, HEADER + rows(10, 11_005)));

    assertThat(site.numbers()).isEqualTo(upTo(11_005));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyRowsOfTheSameSourceAreRepeats(boolean takesIds) throws IOException {
    site.takesIds = takesIds;
    Path file = append("a.csv", HEADER + rows(0, 2));
    for (String source : List.of("", "one", "two", "one", "")) {
      site.send("--source", source, file);
    }

    assertThat(site.numbers()).containsExactly(0, 1, 0, 1, 0, 1);
  }

  @Test
  void rowsWithoutTimesAndRowsThatAreMovedAreNewInEachRun() throws IOException {
    Path mixed = append("a.csv", HEADER + rows(0, 1) + ",,1\n");
    site.send(mixed, mixed);
    site.send("--end-now", append("b.csv", HEADER + rows(0, 1)), in.resolve("b.csv"));

    assertThat(site.numbers()).containsExactly(0, 1, 1, 0, 0);
  }

  @Test
  void overlappingFilesThatAreJoinedWithTheirHeadersAreSavedOnce() throws IOException {
    site.send(append("a.csv", HEADER + rows(0, 20)));
    site.send(append("all.csv", HEADER + rows(0, 30) + HEADER + rows(10, 60)));

    assertThat(site.numbers()).isEqualTo(upTo(60));
  }
}
