package dev.insitu.ingest;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.protocol.proto.ListEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+385\n\u010dak 1",
        "\ufeff+385\r\n\u010dak 1\r\n",
        "+385\r\u010dak 1\r",
        "\n\n +385\t\n \n\u00a0\u010dak 1\u200b\n\n"
      })
  void aFileAsPeopleSaveItGivesTheSameEntries(String text) throws IOException {
    assertThat(read(text.getBytes(UTF_8))).containsExactly("+385", "\u010dak 1");
    assertThat(read(text.replace("\ufeff", "").getBytes(UTF_16)))
        .containsExactly("+385", "\u010dak 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a\tb|a tab",
        "\"+385\"|in quotes",
        "+385;;|row of a table",
        "+385,checked|row of a table",
        "# Exported today|comment",
        "3.85911E+11|spreadsheet"
      })
  void aLineThatWouldNeverMatchIsRefusedWithItsNumber(String line, String reason) {
    assertThatThrownBy(() -> read(("fine\r\n\r\n" + line).getBytes(UTF_8)))
        .hasMessageContainingAll("line 3", reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x,",
        "\"a\"",
        "1;2",
        "3.8E+11",
        "sep=",
        "# the next line is an entry as it stands",
        "a"
      })
  void anyEntryIsReadBackAsItWasPrinted(String entry) throws IOException {
    String printed = ListFile.format(entry) + "\n";

    assertThat(read(printed.repeat(2).getBytes(UTF_8))).containsExactly(entry, entry);
    assertThatThrownBy(() -> read((printed + "y,").getBytes(UTF_8))).hasMessageContaining("table");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'+385989",
        "=\"00115\"",
        "+88216 # satellite",
        "+88216#satellite",
        "+88216 // satellite",
        "+88216 -- satellite",
        "+88216 satellite",
        "+88216 (satellite)",
        "+88216 ; case 1207",
        "+88216 , satellite",
        "\"+88216\",satellite",
        "\"+88216\",\"satellite\",3",
        "shop,\"a, b\"",
        "+88216|satellite",
        "| +88216 | satellite |",
        "192.0.2.0/24 ; SBL1",
        "ana@example.com,Ana",
        "example.com # phishing"
      })
  void anEntryWithACommentOrAnotherColumnIsRefusedUnlessItIsMarked(String line) throws IOException {
    assertThatThrownBy(() -> read(line.getBytes(UTF_8))).isInstanceOf(ListFile.BadLine.class);
    assertThat(read(ListFile.format(line).getBytes(UTF_8))).containsExactly(line);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+385 91 123",
        "+1 (555) 0100",
        "7 Eleven",
        "Shop #12",
        "Acme, Inc.",
        "*#06#",
        "192.0.2.0/24",
        "https://example.com/a#b",
        "auth0|123"
      })
  void ordinaryTextsWithSuchCharactersAreEntries(String line) throws IOException {
    assertThat(read(line.getBytes(UTF_8))).containsExactly(line);
  }

  @Test
  void soAreOtherEncodingsAndLongLines() {
    assertThatThrownBy(() -> read(new byte[] {'a', '\n', (byte) 0xE8, '\n'}))
        .hasMessageContainingAll("line 2", "UTF-8");
    assertThatThrownBy(() -> read("\u010d".repeat(128).getBytes(UTF_8)))
        .hasMessageContaining("255 bytes");
    assertThatThrownBy(() -> read("1,".repeat(9_000).getBytes(UTF_8)))
        .hasMessageContaining("one entry a line");
  }

  @Test
  void anEntryMayHaveAnExpiryAndAReasonAfterATab() throws IOException {
    ListEntry note =
        ListEntry.newBuilder().setExpiresMs(1_799_000_000_000L).setReason("a\t\"b\"\n").build();
    Path file = folder.resolve("noted.txt");
    Files.writeString(file, ListFile.format("+1, x", note) + "\n+2\n");
    List<String> read = new ArrayList<>();

    ListFile.readNoted(file, (entry, its) -> read.add(entry + " " + note.equals(its)));

    assertThat(read).containsExactly("+1, x true", "+2 false");
    for (String bad : List.of("{", "{} x", "{\"expires_at\": 1799000000}", "{\"for\": 1}")) {
      assertThatThrownBy(() -> read(("+1\t" + bad).getBytes(UTF_8)))
          .hasMessageContaining("line 1: after a tab");
    }
  }

  private List<String> read(byte[] bytes) throws IOException {
    List<String> entries = new ArrayList<>();
    ListFile.read(Files.write(folder.resolve("list.txt"), bytes), entries::add);
    return entries;
  }
}
