package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.Entry;
import dev.insitu.site.log.EntryCodec;
import dev.insitu.site.log.MoveParts;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.store.SavedEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookmarkTest {
  private static final List<Schema> STREAMS = Script.parse("CREATE STREAM s (n INT);").streams();
  private static final Topology TOPOLOGY =
      new Topology(List.of(new Topology.Group("s0", List.of("a", "b"))), List.of(), 500);

  private final List<byte[]> log = new ArrayList<>();
  private int partsLeft;
  private Site leader = member("a");
  private int applied;
  private long nowMs = 1_000_000_000_000L;

  @BeforeEach
  void begin() {
    leader.onLeadership(true);
    pass(1);
  }

  @Test
  void ofTwoReadersFromOnePlaceOnlyTheFirstSaves() {
    assertThat(save(leader, 0, 5, 5)).isInstanceOf(Receipt.Saved.class);
    assertThat(save(leader, 0, 8, 8)).isInstanceOf(Receipt.Overtaken.class);
    assertThat(save(leader, 8, 9, 1)).isInstanceOf(Receipt.Overtaken.class);
    assertThat(leader.heldEvents()).isEqualTo(5);
    assertThat(leader.bookmarks()).isEqualTo(Map.of("p", 5L));
  }

  @Test
  void itMovesWithoutEvents() {
    assertThat(save(leader, 0, 3, 0)).isInstanceOf(Receipt.Saved.class);
    assertThat(save(leader, 3, 4, 1)).isInstanceOf(Receipt.Saved.class);
    assertThat(leader.read("s", 0, 10).events()).extracting(SavedEvent::seq).containsExactly(0L);
  }

  @Test
  void itOutlivesItsBatchAndTheLogThatHeldIt() {
    save(leader, 0, 5, 5);
    int batchIndex = log.size() - 1;
    pass(4 * 3600);
    assertThat(leader.heldEvents()).isZero();
    assertThat(leader.trimIndex()).isGreaterThan(batchIndex);

    Site rebuilt = member("b");
    for (int index = (int) leader.trimIndex(); index < log.size(); index++) {
      rebuilt.apply(index, log.get(index));
    }
    assertThat(save(rebuilt, 0, 5, 5)).isInstanceOf(Receipt.Overtaken.class);
    assertThat(save(rebuilt, 5, 6, 1)).isInstanceOf(Receipt.Saved.class);
  }

  @Test
  void whatAMoveHasRefusedIsKnownUntilTheNextMove() {
    save(leader, new Batch.Bookmark("p", 0, 20, List.of(3L, 11L)), 1);
    pass(4 * 3600);
    Site rebuilt = member("b");
    for (int index = (int) leader.trimIndex(); index < log.size(); index++) {
      rebuilt.apply(index, log.get(index));
    }
    assertThat(Batch.Bookmark.lastRefused("p", rebuilt.bookmarks())).containsExactly(3L, 11L);

    save(leader, 20, 20, 0);
    assertThat(leader.bookmarks()).isEqualTo(Map.of("p", 20L));
  }

  /** Each checkpoint takes six parts. With no part allowed, the log is as 0.8.0 left it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, Integer.MAX_VALUE})
  void refusalsThatFitIntoNoEntryStopNoSiteAndOutliveItsLeaderAndItsLog(int partsUntilFailover) {
    List<Long> refused = LongStream.range(0, 1_000).boxed().toList();
    for (int topic = 0; topic < 24; topic++) {
      save(leader, new Batch.Bookmark("t".repeat(230) + topic, 0, 1_000, refused), 0);
    }
    Map<String, Long> saved = leader.bookmarks();
    partsLeft = partsUntilFailover;
    pass(602);
    assertThat(save(leader, new Batch.Bookmark("p", 0, 1), 1) instanceof Receipt.Saved)
        .isEqualTo(partsLeft > 0);

    partsLeft = Integer.MAX_VALUE;
    leader = member("b");
    for (int index = 0; index < log.size(); index++) {
      leader.apply(index, log.get(index));
    }
    leader.onLeadership(true);
    pass(5);
    assertThat(save(leader, new Batch.Bookmark("q", 0, 1), 0)).isInstanceOf(Receipt.Saved.class);

    pass(4 * 3600);
    assertThat(EntryCodec.decode(log.get((int) leader.trimIndex()))).isInstanceOf(Entry.Part.class);
    Site rebuilt = member("a");
    for (int index = (int) leader.trimIndex(); index < log.size(); index++) {
      rebuilt.apply(index, log.get(index));
    }
    assertThat(rebuilt.bookmarks().entrySet().containsAll(saved.entrySet())).isTrue();
  }

  private Site member(String name) {
    return new Site(name, TOPOLOGY, Network.NOWHERE, this::append);
  }

  private CompletableFuture<?> append(byte[] entry) {
    return entry.length > MoveParts.MOST_ENTRY_BYTES
            || (EntryCodec.decode(entry) instanceof Entry.Part && partsLeft-- <= 0)
        ? CompletableFuture.failedFuture(new IOException("not appended"))
        : CompletableFuture.completedFuture(log.add(entry));
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1000;
      leader.poll(nowMs);
      for (; applied < log.size(); applied++) {
        leader.apply(applied, log.get(applied));
      }
    }
  }

  private Receipt save(Site member, long from, long to, int count) {
    return save(member, new Batch.Bookmark("p", from, to), count);
  }

  private Receipt save(Site member, Batch.Bookmark move, int count) {
    Event event = new Event(nowMs, "s0", List.of(new Value.Int(7)));
    Batch batch = new Batch(STREAMS.get(0), null, move, 0, Collections.nCopies(count, event));
    byte[] entry = member.entryFor(List.of(BatchCodec.encode(batch)), nowMs);
    log.add(entry);
    return BatchCodec.receipts(member.apply(applied++, entry)).get(0);
  }
}
