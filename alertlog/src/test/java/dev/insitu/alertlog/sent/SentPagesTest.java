package dev.insitu.alertlog.sent;

import static dev.insitu.alertlog.TestLog.alert;
import static dev.insitu.alertlog.TestLog.settled;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.Abridging;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.WireException;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.protocol.proto.SentAnswer;
import dev.insitu.protocol.proto.SentQuestion;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SentPagesTest {
  private static final class Replica {
    final KeyValueStore store = new InMemoryStore();
    final TestLog log = new TestLog(store);
    final SentLog sent = log.state.sent();

    void apply(Block block, boolean isAbridged) {
      byte[] entry = CommandCodec.encode(List.of(block));
      log.apply(CommandCodec.decode(isAbridged ? Abridging.abridge(entry) : entry).get(0));
    }

    SentQuestion question(String site) {
      return sent.pages.question(site, Time.MIN_TIME);
    }

    void fetch(String site, Replica source, Runnable afterEachPage) {
      fetch(question(site), source, afterEachPage);
    }

    void fetch(SentQuestion first, Replica source, Runnable afterEachPage) {
      long loads = sent.pages.loads();
      SentQuestion.Builder question = first.toBuilder();
      for (SentAnswer page = source.sent.pages.answer(question.build(), 500);
          page.getRangesCount() > 0;
          page = source.sent.pages.answer(question.build(), 500)) {
        sent.pages.take(first, page, loads);
        log.apply(new Command.Fence(0));
        afterEachPage.run();
        question.clearRanges().setFrom(page.getNext());
        question.addAllRanges(page.getNext().isEmpty() ? List.of() : page.getRangesList());
      }
    }

    List<SentEvent> eventsFrom(long timeMs) {
      List<SentEvent> events = new ArrayList<>();
      store.scan(
          KeyValueStore.Table.MARKS,
          new byte[0],
          Rows.END,
          (key, value) -> events.addAll(SentLog.decode(value).events()));
      return events.stream().filter(it -> it.event().time() >= timeMs).toList();
    }

    List<String> rows() {
      List<String> rows = new ArrayList<>();
      HexFormat hex = HexFormat.of();
      store.scan(
          KeyValueStore.Table.MARKS,
          new byte[0],
          Rows.END,
          (key, value) -> rows.add(hex.formatHex(key) + "=" + hex.formatHex(value)));
      return rows;
    }
  }

  private final Replica whole = new Replica();
  private final Replica spared = new Replica();

  /** The replicas take turns at being spared, in the last case more often than is kept apart. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 60})
  void threeReplicasEndWithTheRowsOfOneThatWasNeverSpared(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Replica> replicas = List.of(new Replica(), new Replica(), new Replica());
    int turn = 0;
    for (int beat = 0; beat < 400; beat++) {
      turn = random.nextInt(100) < seed ? random.nextInt(4) : turn;
      List<SentEvent> events = new ArrayList<>();
      for (int count = random.nextInt(1, 40); count > 0; count--) {
        long timeMs = 1_000_000 + 2_000L * beat - random.nextInt(400_000);
        events.add(event("s" + random.nextInt(3), "+" + random.nextInt(50), timeMs));
      }
      Block block =
          random.nextInt(5) == 0
              ? new Block(beat, random.nextBoolean(), events, List.of())
              : Block.abridgeable(beat, events);
      whole.apply(block, false);
      for (int i = 0; i < replicas.size(); i++) {
        replicas.get(i).apply(block, i == turn);
      }
    }

    long liveMs = whole.sent.liveFromMs(1_600_000);
    for (Replica own : replicas) {
      for (Replica source : seed < 60 ? replicas : List.of(whole)) {
        for (String site : own.sent.unfetched.sites()) {
          own.fetch(own.sent.pages.question(site, liveMs), source, () -> {});
        }
      }
      assertThat(own.sent.unfetched.sites()).noneMatch(it -> own.sent.unfetched.reach(it, liveMs));
      assertThat(own.eventsFrom(liveMs)).isNotEmpty().isEqualTo(whole.eventsFrom(liveMs));
    }
    assertThat(replicas).anyMatch(own -> own.rows().size() < whole.rows().size());
    for (Replica own : replicas) {
      for (Replica source : seed < 60 ? replicas : List.of(whole)) {
        own.sent.unfetched.sites().forEach(site -> own.fetch(site, source, () -> {}));
      }
      assertThat(own.sent.unfetched.sites()).isEmpty();
      assertThat(own.rows()).isEqualTo(whole.rows());
    }
  }

  @Test
  void allReplicasRefuseTheSameAlertsAlsoAfterARestart() {
    applyToBoth(1);
    spared.log.state.load();

    for (Replica replica : List.of(whole, spared)) {
      assertThat(replica.log.apply(new Command.Fence(0), alert("each", "+2", 5, "s0"))).isFalse();
      assertThat(replica.log.apply(new Command.Fence(0), alert("each", "+2", 5, "s1"))).isTrue();
      assertThat(replica.log.apply(new Command.Fence(1), alert("each", "+2", 6, "s0"))).isTrue();
    }
  }

  @Test
  void eventsStayUnfetchedIfTheStoreWasLoadedBetweenTwoPages() {
    applyToBoth(100);
    spared.fetch("s0", whole, spared.log.state::load);

    assertThat(spared.sent.unfetched.sites()).containsExactly("s0");
  }

  @Test
  void aSourceGivesNothingThatItHasYetToApplyOrWhileItsStoreIsReplaced() {
    applyToBoth(1);
    spared.apply(Block.abridgeable(0, List.of(event("s0", "+1", 2_000_000))), true);
    whole.sent.unfetched.forget();
    assertThat(whole.sent.pages.answer(spared.question("s0"), 500).getRangesList()).isEmpty();
    whole.log.state.load();
    spared.fetch("s0", whole, () -> {});

    assertThat(spared.sent.unfetched.rangesOf("s0"))
        .singleElement()
        .matches(range -> range.getFirst() == 2 && range.getLast() == 2);
  }

  @Test
  void theyAreLackedOnlyByTheirOwnWindowsAndUntilThoseExpire() {
    applyToBoth(1);
    assertThat(spared.sent.unfetched.reach("s0", 1_000_000)).isTrue();
    assertThat(spared.sent.unfetched.reach("s0", 1_100_000)).isFalse();
    assertThat(spared.sent.unfetched.reach("s1", 0)).isFalse();

    spared.log.apply(settled(1_000_000 + Time.KEPT_MS));
    assertThat(spared.sent.unfetched.sites()).isNotEmpty();
    spared.log.apply(settled(1_200_000 + Time.KEPT_MS));
    assertThat(spared.sent.unfetched.sites()).isEmpty();
  }

  @Test
  void aGarbledPageIsRefused() {
    applyToBoth(1);
    SentAnswer.Builder page = whole.sent.pages.answer(spared.question("s0"), 500).toBuilder();
    page.getShelvesBuilder(0).setEvents(0, 2);

    assertThatThrownBy(() -> spared.sent.pages.take(spared.question("s0"), page.build(), 0))
        .isInstanceOf(WireException.class);
  }

  private void applyToBoth(int blocks) {
    IntStream.range(0, blocks)
        .mapToObj(i -> Block.abridgeable(i, List.of(event("s0", "+1", 1_000_000 + i))))
        .forEach(
            block -> {
              whole.apply(block, false);
              spared.apply(block, true);
            });
  }

  private static SentEvent event(String site, String key, long timeMs) {
    List<Value> values = List.of(new Value.Text(key));
    return new SentEvent("calls", new Event(timeMs, site, values), Projection.of(values))
        .withSeq(timeMs);
  }
}
