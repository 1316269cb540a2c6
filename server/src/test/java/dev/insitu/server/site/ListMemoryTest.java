package dev.insitu.server.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.proto.ListAnchors;
import dev.insitu.protocol.proto.ListEdits;
import dev.insitu.protocol.proto.ListPiece;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.store.SharedPagedLog;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A list's entries, edits and expiries take next to nothing of a member's measured heap. */
class ListMemoryTest {
  private static final String LIST = "barred";
  private static final long MOST_BYTES = 4 << 20;

  private ScratchPages pages;
  private SpillingStore store;
  private SiteLists lists;
  private long emptyBytes;
  private int version;

  @BeforeEach
  void open(@TempDir Path folder) {
    pages = ScratchPages.mapped(folder.resolve("pages"), 256 << 10);
    store = new SpillingStore(folder.resolve("edits"), 1 << 20);
    lists = new SiteLists(new SharedPagedLog(pages), store);
    lists.noteIndex(0);
    lists.beginAt(ListAnchors.getDefaultInstance(), 0, 0);
    lists.setFilled(List.of(LIST));
    edit(0, 1, true, 0);
    emptyBytes = liveBytes();
  }

  @AfterEach
  void close() {
    pages.close();
    store.close();
  }

  @Test
  void manyEditsOfLongEntries() {
    for (int first = 0; first < 150_000; first += 1_000) {
      edit(first, 1_000, true, 1_000_000 + first);
    }
    assertThat(liveBytes() - emptyBytes).isLessThan(MOST_BYTES);
    assertThat(IntStream.range(0, 150).map(it -> 1_001 * it)).allMatch(this::isListed);
    assertThat(isListed(150_000)).isFalse();
  }

  @Test
  void entriesThatExpireTogetherAndAreRemovedInManyVersions() {
    for (int first = 0; first < 50_000; first += 1_000) {
      edit(first, 1_000, true, 1_000);
    }
    lists.lapse(5_999, version, version);
    assertThat(isListed(49_999)).isTrue();
    for (int first = 0; first < 25_000; first += 500) {
      edit(first, 500, false, 0);
      lists.lapse(6_000, version, version);
    }
    assertThat(liveBytes() - emptyBytes).isLessThan(MOST_BYTES);
    assertThat(lists.entries(LIST, "", 1)).isEmpty();
  }

  /** Short pieces make many blocks, and the index has the first entry of each. */
  @Test
  void anUploadOfManyBlocks() {
    ListRun run = ListRun.newBuilder().setId(2).setChanges(100_000).build();
    Iterator<Change> entries = changes(0, 100_000, true).iterator();
    for (int number = 0; entries.hasNext(); number++) {
      ListPiece.Builder piece = ListPiece.newBuilder().setRun(run).setNumber(number);
      piece.setChanges(ChangeWriter.piece(entries, 300)).setLast(!entries.hasNext());
      apply(ListUpdate.newBuilder().setPiece(piece));
    }
    ListEdits.Builder end = ListEdits.newBuilder().setRun(2).setComplete(true);
    apply(ListUpdate.newBuilder().setEdits(end.setTo(ListVersion.newBuilder().setNumber(2))));
    assertThat(liveBytes() - emptyBytes).isLessThan(MOST_BYTES);
    assertThat(IntStream.range(0, 100).map(it -> 1_001 * it)).allMatch(this::isListed);
  }

  private void edit(int first, int count, boolean present, long expiresMs) {
    List<Change> changes = changes(first, count, present).toList();
    ListEdits.Builder edits =
        ListEdits.newBuilder()
            .setFrom(ListVersion.newBuilder().setNumber(version))
            .setTo(ListVersion.newBuilder().setNumber(++version))
            .setChanges(ChangeWriter.piece(changes.iterator(), Integer.MAX_VALUE))
            .setAllExpiries(true)
            .setComplete(true);
    if (expiresMs > 0) {
      changes.forEach(change -> edits.putExpiries(change.text(), expiresMs));
    }
    apply(ListUpdate.newBuilder().setEdits(edits));
  }

  private void apply(ListUpdate.Builder update) {
    lists.apply(version, update.setList(LIST).build(), version, version);
  }

  private boolean isListed(int number) {
    return lists.find(LIST, entry(number), false).entry().isPresent();
  }

  private static Stream<Change> changes(int first, int count, boolean present) {
    return IntStream.range(first, first + count).mapToObj(it -> Change.of(entry(it), present));
  }

  private static String entry(int number) {
    return (1_000_000 + number) + "x".repeat(240);
  }

  private static long liveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
