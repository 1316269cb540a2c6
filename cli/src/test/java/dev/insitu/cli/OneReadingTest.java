package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is read in the one way that fits it, or is refused. No row or column goes in silence. */
class OneReadingTest extends SendFixture {
  @Test
  void rowsAboveTheHeaderAreNoTitle() throws IOException {
    Run refused = send("Export\n" + rows(0, 2) + HEADER + rows(2, 4));
    assertThat(refused.err()).contains("line 2", "header is below it, on line 4", "--columns");
    assertThat(site.numbers()).isEmpty();

    send(rows(0, 2) + HEADER + rows(2, 4), "--columns", "time,note,n");
    assertThat(site.numbers()).isEqualTo(upTo(4));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Export,,", "Exported,by ana,3", "1 of 2", ",,"})
  void aTitleIsStillLeftOut(String title) throws IOException {
    assertThat(send(title + "\n" + HEADER + rows(0, 2)).exitCode()).isZero();
    assertThat(site.numbers()).isEqualTo(upTo(2));
  }

  @Test
  void twoSeparatorsThatFitMustBeToldApart() throws IOException {
    Run refused = send("1;100,50\n2;7,25\n3;8\n", "--columns", "n,note");
    assertThat(refused.err()).contains("',' or at ';'", "--separator");
    assertThat(site.numbers()).isEmpty();

    send("1;100,50\n2;7\n3;8\n", "--columns", "n,note");
    assertThat(site.notes()).startsWith(new Value.Text("100,50"));
  }

  @Test
  void noOtherRowDecidesWhetherOneIsARepeat() throws IOException {
    String[] widths = {"  7,  7", "777,  7", "777,777", "  7,777"};
    for (int first = 0; first < widths.length; first++) {
      send(
          IntStream.range(first, widths.length)
              .mapToObj(n -> "%d,%d,%s\n".formatted(site.nowMs, n, widths[n]))
              .collect(Collectors.joining()),
          "--columns",
          "time,n,,");
    }
    assertThat(site.numbers()).isEqualTo(upTo(widths.length));
  }

  @Test
  void eachOfTwoJoinedFilesKeepsItsOwnSpacing() throws IOException {
    String typed = (HEADER + site.nowMs + ",a,1\n").replace(",", ", ");
    send(typed);
    send(HEADER + rows(0, 1) + typed);
    assertThat(site.numbers()).containsExactly(1, 0);
  }

  @Test
  void halfOfASurrogatePairIsAMistake() throws IOException {
    assertThat(send("{\"n\":0,\"note\":\"Ana \\ud83d\\ude00\"}\n").exitCode()).isZero();
    assertThat(send("{\"n\":1,\"note\":\"Ana \\ud83d\"}\n").err()).contains("line 1", "half of a");
    assertThat(site.numbers()).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"3.85911E+11,rounded", "'+385 ',spaces", "N/A,only an empty", "+38\u200e5,invisible"})
  void aDoubtfulTextIsFoundAfterAnyNumberOfOthers(String text, String doubt) throws IOException {
    String others =
        IntStream.range(0, 12_000).mapToObj(n -> "c" + n + ",0\n").collect(Collectors.joining());
    assertThat(send("note,n\n" + others + text + ",1\n").err()).contains("line 12002", doubt);
  }

  @Test
  void aLaterHeaderIsCheckedAsTheFirstIs() throws IOException {
    assertThat(send("n,x\n0,0\nn,x\n1,1\n").err()).containsOnlyOnce("no such columns: x");
    assertThat(send("time,n\n,0\ntime,n,noote\n,1,a\n").err()).contains("'noote' but no 'note'");
    assertThat(send("n,note\n0,a\nn,note,timestamp\n1,a,5\n").err())
        .contains("line 3", "'timestamp' but no 'time'");
  }

  private Run send(String text, String... options) throws IOException {
    return site.send(
        Stream.concat(Stream.of(options), Stream.of(Files.writeString(folder.resolve("a"), text)))
            .toArray());
  }
}
