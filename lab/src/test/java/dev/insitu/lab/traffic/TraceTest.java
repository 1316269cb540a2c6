package dev.insitu.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.ingest.file.TraceException;
import dev.insitu.reference.trace.Trace;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceTest {
  private static final Schema SCHEMA =
      new Schema(
          "things",
          List.of(
              new Schema.Column("name", Schema.Type.TEXT),
              new Schema.Column("odd", Schema.Type.UNCERTAIN_BOOLEAN),
              new Schema.Column("size", Schema.Type.UNCERTAIN_INT)));

  @TempDir Path folder;

  @Test
  void readsBackWhatItWrote() throws IOException {
    Value either =
        new Value.Choice(
            List.of(
                new Value.Outcome(new Value.Int(600), 0.25),
                new Value.Outcome(new Value.Int(900), 0.75)));
    List<Event> events =
        List.of(
            new Event(
                0, "s10", List.of(new Value.Text("a,\"b\"\nc"), new Value.Chance(1e-9), either)),
            new Event(5, "s2", List.of(new Value.Text(""), new Value.Chance(1), new Value.Int(3))));
    Path file = folder.resolve("trace.csv");
    try (Writer out = Files.newBufferedWriter(file)) {
      Trace.write(out, SCHEMA, events.iterator());
    }

    assertThat(read(file)).isEqualTo(events);
    try (Trace trace = Trace.open(file, SCHEMA)) {
      assertThat(trace.sites()).containsExactly("s2", "s10");
    }
  }

  @Test
  void moreRowsThanOneRunHoldsAreSortedAndTiesKeepTheirOrder() throws IOException {
    Random random = new Random(1);
    Value name = new Value.Text("n".repeat(1000));
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      events.add(
          new Event(
              random.nextInt(500), "s0", List.of(name, new Value.Chance(1), new Value.Int(i))));
    }
    Path file = folder.resolve("trace.csv");
    try (Writer out = Files.newBufferedWriter(file)) {
      Trace.write(out, SCHEMA, events.iterator());
    }
    events.sort(Comparator.comparingLong(Event::time));

    assertThat(read(file).equals(events)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          6,s0,a,1.5,1                | odd needs a probability from 0 to 1, not 1.5
          6,s0,a,NaN,1                | odd must be a probability, not 'NaN'
          6,s0,a,true,big             | size must be a whole number
          6,s0,a,1,"{""1"": 0.5}"     | size has probabilities that sum to 0.5
          6,s0,a,1                    | 4 fields, but the header has 5
          4,s0,a,2,1                  | odd needs a probability from 0 to 1, not 2
          6,s0,"a,1,1                 | a quote is never closed
          """)
  void namesTheLineAndTheReasonOfAMistake(String row, String reason) throws IOException {
    Path file = folder.resolve("trace.csv");
    Files.writeString(file, "time,site,name,odd,size\n5,s0,a,false,1\n" + row + "\n");

    assertThatThrownBy(() -> read(file))
        .isInstanceOf(TraceException.class)
        .hasMessageContaining("line 3: " + reason);
  }

  private static List<Event> read(Path file) throws IOException {
    try (Trace trace = Trace.open(file, SCHEMA)) {
      List<Event> events = new ArrayList<>();
      trace.forEachRemaining(events::add);
      return events;
    }
  }
}
