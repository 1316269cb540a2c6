package dev.insitu.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.ingest.TimeColumn;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trace leaves out the rows that a site would skip. */
class TraceRepeatsTest {
  private static final Schema PLAIN = Script.parseStream("CREATE STREAM s (id TEXT, n INT)");
  private static final Schema UNIQUE = PLAIN.withUnique(List.of("id"));
  private static final String HEADER = "time,site,id,n,other";

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  /** Each text is a file, with spaces between its rows and H for a further header. */
  private String read(Schema stream, String... texts) throws IOException {
    List<Trace.Part> parts = new ArrayList<>();
    for (String text : texts) {
      Path file = folder.resolve(parts.size() + ".csv");
      Files.writeString(file, ("H " + text + " ").replace("H", HEADER).replace(' ', '\n'));
      parts.add(new Trace.Part(file, stream));
    }
    StringBuilder ids = new StringBuilder();
    try (Trace trace =
        Trace.open(parts, FileForm.of(new TimeColumn(TimeColumn.Unit.MS)), notes::add)) {
      trace.forEachRemaining(event -> ids.append(((Value.Text) event.value(0)).text()));
    }
    return ids.toString();
  }

  @Test
  void uniqueHoldsForEachSiteAndForAnHour() throws IOException {
    assertThat(
            read(UNIQUE, "1,s0,a,1,x 1,s0,a,1,y 1,s1,a,2, 2,s0,b,1,", "3600002,s0,a,3, 2,s0,b,1,"))
        .isEqualTo("aaba");
    assertThat(notes).contains("left out as repeats: 2 rows");
  }

  @Test
  void anIdWithOtherValuesIsAMistakeAtItsOwnLineAlsoInAFileThatWasSorted() {
    assertThatThrownBy(() -> read(UNIQUE, "1,s0,a,1, 1,s0,a,2,"))
        .hasMessageEndingWith(
            "0.csv, line 3: the id (id 'a') belongs to an event of s0 at 1, which has another n");
    assertThatThrownBy(() -> read(UNIQUE, "3600001,s0,a,1, 5,s0,b,1, 1,s0,a,1,"))
        .hasMessageContaining("0.csv, line 2: ")
        .hasMessageEndingWith("another time");
  }

  @Test
  void equalRowsOfOneFileAreSeparateEventsAndThoseOfAnotherAreRepeats() throws IOException {
    assertThat(read(PLAIN, "1,s0,a,1, 1,s0,a,1, 2,s0,b,1,")).isEqualTo("aab");
    assertThat(read(PLAIN, "1,s0,a,1, 2,s0,b,1,", "1,s0,a,1, 1,s0,a,1, 2,s0,b,1, 3,s0,c,1,"))
        .isEqualTo("aabc");
    assertThat(read(PLAIN, "2,s0,b,1, 1,s0,a,1, 2,s0,b,1,", "2,s0,b,1,")).isEqualTo("abb");
  }

  @Test
  void aColumnThatTheStreamLeavesOutTellsRowsApart() throws IOException {
    assertThat(read(PLAIN, "1,s0,a,1,x", "1,s0,a,1,y")).isEqualTo("aa");
    assertThat(read(PLAIN, "2,s0,b,1, 1,s0,a,1,x", "1,s0,a,1,y")).isEqualTo("aab");
  }

  @Test
  void joinedExportsThatOverlapCountOnce() throws IOException {
    assertThat(read(PLAIN, "1,s0,a,1, 2,s0,b,1, H 2,s0,b,1, 3,s0,c,1,")).isEqualTo("abc");
    assertThat(read(PLAIN, "1,s0,a,1, 2,s0,b,1, H 1,s0,a,1, 2,s0,b,1,")).isEqualTo("ab");
  }
}
