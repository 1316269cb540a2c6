package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.ingest.ListFile;
import dev.insitu.ingest.file.EventFile;
import dev.insitu.ingest.file.FileForm;
import dev.insitu.ingest.file.Lines;
import dev.insitu.ingest.file.TraceException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file with random damage is read, or refused with a reason that names it. */
class DamagedFilesTest {
  private static final int SEEDS = Integer.getInteger("damage.seeds", 1_000);
  private static final String REFUSED = "refused";
  private static final Schema STREAM =
      Script.parseStream(
          """
          CREATE STREAM s (caller TEXT, n INT, amount DECIMAL(9, 2) NULL,
            premium UNCERTAIN BOOLEAN NULL, land UNCERTAIN TEXT NULL)""");
  private static final List<String> EVENTS =
      List.of(
          """
          time,site,caller,n,amount,premium,land
          1799000000000,s0,+1,5,1.25,0.5,"{""HR"":0.5,""SI"":0.5}"
          1799000000001,s0,"a
          b",6,,true,HR
          """,
          """
          Calls of today

          Time;Site;Caller;N;Amount;Cell
          2027-01-04 09:00:00 CET;s0;+1;4.5E+01;12,50;x
          2027-01-04T09:00:01.5+01:00;s1;+2;3.0;7;y
          """,
          """
          {"time":1799000000000,"site":"s0","caller":"\\u00e9","n":5,"amount":1.25,"x":[{}]}
          {"time":"2027-01-04T09:00:00Z","site":"s0","caller":"+2","n":6,"land":{"HR":1}}
          """);
  private static final List<String> PIECES =
      List.of(
          "\"",
          ",",
          ";",
          "\t",
          "\n",
          "\r",
          "\0",
          " ",
          "{",
          "}",
          "[",
          ":",
          "\\",
          "-",
          ".",
          "9",
          "0",
          "e999999999",
          "E-999999999",
          "null",
          "\\ud800",
          "\377",
          "\357\273\277",
          "time",
          "sep=",
          "{\"a\":",
          "time,site,caller,n\n");

  @Test
  void eventsAreTheSameInWhateverPiecesTheBytesCome() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed);
      byte[] file = damaged(EVENTS.get(seed % EVENTS.size()), random);
      InputStream trickle =
          new ByteArrayInputStream(file) {
            @Override
            public synchronized int read(byte[] target, int offset, int length) {
              return super.read(target, offset, Math.min(length, 1 + random.nextInt(9)));
            }

            @Override
            public synchronized int available() {
              return 0;
            }
          };
      try {
        List<Object> whole = rowsOf(new ByteArrayInputStream(file));
        // How many rows come before a refusal depends on how far the reader had looked ahead.
        if (whole.contains(REFUSED)) {
          assertThat(rowsOf(trickle)).endsWith(REFUSED);
        } else {
          assertThat(rowsOf(trickle)).isEqualTo(whole);
        }
      } catch (IOException | RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure, failure);
      }
    }
  }

  @Test
  void aFileThatEndsWithinACharacterHasOneBadRow() throws IOException {
    byte[] file = "time,site,n,caller\n1799000000000,s0,1,Caf\303".getBytes(ISO_8859_1);

    assertThat(rowsOf(new ByteArrayInputStream(file))).containsExactly(2L);
  }

  @Test
  void aListGivesEntriesOfOneLine(@TempDir Path folder) throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      byte[] bytes = damaged("+88216\n10.0.0.0/8\r\n a@example.com \n\nHR", new Random(seed));
      try {
        ListFile.read(
            Files.write(folder.resolve("list"), bytes),
            entry -> assertThat(entry).isNotEmpty().doesNotContain("\n", "\r"));
      } catch (ListFile.BadLine refused) {
        assertThat(refused.line()).isBetween(1L, bytes.length + 100_000L);
      }
    }
  }

  private static List<Object> rowsOf(InputStream bytes) throws IOException {
    List<Object> read = new ArrayList<>();
    try (EventFile rows =
        EventFile.open(
            Lines.open("calls", bytes),
            STREAM,
            FileForm.of(new TimeUnitOption().newColumn()),
            note -> {})) {
      for (boolean more = true; more; ) {
        assertThat(read.size()).as("the file must end").isLessThan(100_000);
        try {
          more = rows.advance();
          if (more) {
            read.add(List.of(rows.event(), rows.content()));
          }
        } catch (TraceException.BadRow bad) {
          assertThat(bad.reason()).isNotBlank();
          read.add(rows.line());
        }
      }
    } catch (TraceException refused) {
      assertThat(refused).hasMessageContaining("calls");
      read.add(REFUSED);
    }
    return read;
  }

  private static byte[] damaged(String sample, Random random) throws IOException {
    String text = mangled(sample, random);
    byte[] encoded =
        switch (random.nextInt(8)) {
          case 0 -> SendFixture.gzip(text);
          case 1 -> text.getBytes(UTF_16);
          default -> text.getBytes(ISO_8859_1);
        };
    return random.nextBoolean()
        ? encoded
        : mangled(new String(encoded, ISO_8859_1), random).getBytes(ISO_8859_1);
  }

  private static String mangled(String sample, Random random) {
    StringBuilder text = new StringBuilder(sample);
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      int at = random.nextInt(text.length() + 1);
      String piece = PIECES.get(random.nextInt(PIECES.size()));
      switch (random.nextInt(12)) {
        case 0 -> text.setLength(at);
        case 1 -> text.insert(at, piece.repeat(random.nextInt(5_000)));
        case 2, 3 -> text.insert(at, (char) random.nextInt(256));
        case 4, 5 -> text.delete(at, at + random.nextInt(9));
        default -> text.replace(at, at + random.nextInt(3), piece);
      }
    }
    return text.toString();
  }
}
