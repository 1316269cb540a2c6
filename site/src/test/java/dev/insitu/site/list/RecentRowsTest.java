package dev.insitu.site.list;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.TableRows;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.TableSchema;
import dev.insitu.rules.Value;
import dev.insitu.site.archive.HeapStore;
import dev.insitu.site.store.HeapPages;
import dev.insitu.site.store.PagedLog;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentRowsTest {
  /** With two slots and few hashes, nearly all rows and runs collide. */
  @Test
  void givesNoRowOfAnotherKeyOrRun() {
    RecentRows recent = new RecentRows(2);
    Random random = new Random(1);
    int found = 0;
    for (int i = 0; i < 20_000; i++) {
      int run = random.nextInt(1, 4);
      String key = List.of("a", "b", "ab", "a".repeat(28), "a".repeat(200)).get(random.nextInt(5));
      byte[] values = (run + key).getBytes(UTF_8);
      Change row = recent.find(run, (key + "b").getBytes(UTF_8), key.length(), key.length());
      if (row == null) {
        recent.keep(run, new Change(key.getBytes(UTF_8), true, values), key.length());
      } else {
        assertThat(row.text()).isEqualTo(key);
        assertThat(row.values()).isEqualTo(values);
        found++;
      }
    }
    assertThat(found).isGreaterThan(1_000);
  }

  @Test
  void eachEventReadsALongTableAsItWasHoweverOftenItIsAsked() {
    Script script =
        Script.parse(
            """
            CREATE STREAM s (k INT); CREATE TABLE t (k INT PRIMARY KEY, v INT);
            CREATE RULE r ON s WITHIN 1 HOUR HAVING SUM(LOOKUP(t.v, k)) > 1""");
    TableSchema table = script.tables().get(0);
    SiteLists lists = new SiteLists(new PagedLog(new HeapPages()), new HeapStore());
    lists.noteIndex(0);
    lists.beginAt(ListAnchors.getDefaultInstance(), 0, 0);
    lists.setFilled(List.of("t"));
    for (int version = 0; version < 2; version++) {
      int added = version;
      Iterator<Change> rows =
          IntStream.range(100_000, 220_000)
              .mapToObj(
                  k -> TableRows.of(table, List.of(new Value.Int(k), new Value.Int(k + added))))
              .iterator();
      ListUpdate.Builder update = ListUpdate.newBuilder().setList("t");
      ListRun run = ListRun.newBuilder().setId(2L + 2 * version).setChanges(120_000).build();
      ListPiece.Builder piece = ListPiece.newBuilder().setRun(run).setLast(true);
      lists.apply(
          1,
          update.setPiece(piece.setChanges(ChangeWriter.piece(rows, Integer.MAX_VALUE))).build(),
          version,
          version);
      ListEdits.Builder end = ListEdits.newBuilder().setRun(run.getId()).setComplete(true);
      lists.apply(
          2,
          update.setEdits(end.setTo(ListVersion.newBuilder().setNumber(version + 1L))).build(),
          version,
          version);
    }
    Schema stream = script.catalogStreams().get(0);

    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      int seq = random.nextInt(2);
      int k = 99_940 + 60 * random.nextInt(2_003);
      Event event = new Event(0, "s0", List.of(new Value.Int(k), Value.ABSENT));
      assertThat(lists.answering(stream, seq, event).value(1))
          .isEqualTo(k >= 100_000 && k < 220_000 ? new Value.Int(k + seq) : Value.ABSENT);
    }
    assertThat(lists.heldBytes()).isGreaterThan(8 << 20);
  }
}
