package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.ingest.Intake;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each reader starts from the site's bookmarks, in whichever history Kafka then has. */
class PartitionBacklogTest {
  private static final int TOPIC = Integer.MAX_VALUE;
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final Intake INTAKE =
      new Intake("s0", Script.parseStream("CREATE STREAM calls (n INT)"), NOW_MS, 0);

  private final Map<String, Long> bookmarks = new HashMap<>();
  private final List<Long> saved = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {0, 3, (1L << 30) - 3, 5_000_000_000_000L})
  void recordsThatKafkaLostAndGotBackAreSavedOnce(long first) {
    read(start(TOPIC, 1), 1, first, 10, 11);
    read(start(TOPIC, 2), 2, first + 2, 12, 13);
    read(startAt(first, TOPIC, 3), 3, first, 20);

    PartitionBacklog returned = start(TOPIC, 4);
    read(returned, 1, first, 10, 11);
    read(returned, 2, first + 2, 12, 13, 14);
    read(returned, 4, first + 5, 15);
    read(startAt(first, TOPIC, 5), 3, first, 20, 21);

    assertThat(saved).containsExactly(10L, 11L, 12L, 13L, 20L, 14L, 15L, 21L);
  }

  @Test
  void unreadRecordsOfAnEarlierEpochAreSaved() {
    read(start(TOPIC, 1), 1, 0, 10);
    read(start(TOPIC, 2), 2, 1, 20, 21, 22);
    read(startAt(1, TOPIC, 3), 1, 1, 11, 12);

    assertThat(saved).containsExactly(10L, 20L, 21L, 22L, 11L, 12L);
  }

  /** The broker says that the epoch 1 ended past the bookmark, which reads as no loss. */
  @Test
  void unreadRecordsThatComeBackBelowTheBookmarkAreSaved() {
    read(start(TOPIC, 1), 1, 0, 10);
    read(start(TOPIC, 2), 2, 1, 20);
    read(startIn(Map.of(1, 3L), 3), 1, 1, 11, 12);

    assertThat(saved).containsExactly(10L, 20L, 11L, 12L);
  }

  /** Leaders come and go, each with the history of any earlier one, cut anywhere. */
  @Test
  void everyRecordOfAHistoryThatIsReadToItsEndIsSavedOnce() {
    for (int seed = 0; seed < 2_000; seed++) {
      Random random = new Random(seed);
      bookmarks.clear();
      saved.clear();
      List<List<Long>> histories = new ArrayList<>(List.of(List.of()));
      for (int epoch = 1; epoch <= 8; epoch++) {
        List<Long> older = histories.get(random.nextInt(histories.size()));
        List<Long> history = new ArrayList<>(older.subList(0, random.nextInt(older.size() + 1)));
        for (int added = random.nextInt(4); added > 0; added--) {
          history.add(100L * epoch + history.size());
        }
        histories.add(history);
        Map<Integer, Long> ends = new HashMap<>();
        history.forEach(record -> ends.put((int) (record / 100), record % 100 + 1));
        PartitionBacklog backlog = startIn(ends, epoch);
        int until = random.nextBoolean() ? history.size() : random.nextInt(history.size() + 1);
        for (int offset = (int) backlog.firstOffset(); offset < until; offset++) {
          read(backlog, (int) (history.get(offset) / 100), offset, history.get(offset).intValue());
        }
        assertThat(saved).as("seed %d", seed).doesNotHaveDuplicates();
        assertThat(saved.containsAll(history.subList(0, until))).as("seed %d", seed).isTrue();
      }
    }
  }

  @Test
  void aHistoryThatPartsInAForgottenEpochIsLeftToTheTrail() {
    for (int epoch = 1; epoch <= 9; epoch++) {
      read(start(TOPIC, epoch), epoch, epoch, epoch);
    }
    PartitionBacklog backlog = new PartitionBacklog("in-0", TOPIC, bookmarks);
    backlog.keepTrail();

    assertThat(backlog.goBackToFirstUnread(asked -> Optional.of(new ReadEnds.EpochEnd(1, 5))))
        .contains(new ReadEnds.Parting(5, false));
    assertThat(backlog.bookmark()).isEqualTo(10);
  }

  /** Starts at a broker whose history has epochs with these ends. */
  private PartitionBacklog startIn(Map<Integer, Long> ends, int leaderEpoch) {
    PartitionBacklog backlog = new PartitionBacklog("in-0", TOPIC, bookmarks);
    backlog.goBackToFirstUnread(
        asked ->
            Optional.ofNullable(new TreeMap<>(ends).floorEntry(asked))
                .map(end -> new ReadEnds.EpochEnd(end.getKey(), end.getValue()))
                .or(() -> Optional.of(new ReadEnds.EpochEnd(asked, 0))));
    backlog.onLedIn(leaderEpoch);
    return backlog;
  }

  @Test
  void aTopicThatWasCreatedAnewUsesEpochsAgain() {
    read(start(TOPIC, 0), 0, 0, 10, 11);
    read(startAt(0, 7, 1), 0, 0);
    read(start(7, 1), 0, 0, 20, 21);

    assertThat(saved).containsExactly(10L, 11L, 20L, 21L);
  }

  @Test
  void aRestoredTopicUsesItsLastEpochAgain() {
    read(start(TOPIC, 2), 2, 0, 10, 11, 12);
    read(startAt(1, TOPIC, 2), 2, 1);
    read(start(TOPIC, 3), 2, 1, 20, 21);

    assertThat(saved).containsExactly(10L, 11L, 12L, 20L, 21L);
  }

  private PartitionBacklog start(int topic, int leaderEpoch) {
    return startAt(Long.MAX_VALUE, topic, leaderEpoch);
  }

  private PartitionBacklog startAt(long parting, int topic, int leaderEpoch) {
    PartitionBacklog backlog = new PartitionBacklog("in-0", topic, bookmarks);
    backlog.goBackTo(parting);
    backlog.onLedIn(leaderEpoch);
    return backlog;
  }

  private void read(PartitionBacklog backlog, int epoch, long offset, int... numbers) {
    for (int i = 0; i < numbers.length; i++) {
      byte[] value = ("{\"n\":" + numbers[i] + "}").getBytes(UTF_8);
      backlog.add(
          new ConsumerRecord<>(
              "in",
              0,
              offset + i,
              NOW_MS,
              TimestampType.CREATE_TIME,
              0,
              value.length,
              new byte[0],
              value,
              new RecordHeaders(),
              Optional.of(epoch)));
    }
    while (backlog.hasNext()) {
      PartitionBatch batch = backlog.next(INTAKE);
      backlog.move(batch).applyTo(bookmarks);
      batch.events().forEach(event -> saved.add(((Value.Int) event.value(0)).number()));
      backlog.onSaved(batch);
    }
  }
}
