package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where the copy of alerts goes on when Kafka no longer says how far it has come. */
class KafkaCopyTest extends KafkaFixture {
  /** A topic that is created again during a transaction gets the end of that transaction. */
  @Test
  void aTopicWithOnlyAbortedRecordsIsEmpty() throws Exception {
    broker.create("aborted");
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address, "transactional.id", "insitu-aborted");
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("aborted", "{}")).get();
      producer.abortTransaction();
    }
    copyRaised("aborted", 1, 2);

    assertThat(raisedTimesIn("aborted")).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void aTopicWithAnotherWritersRecordsIsRefused() throws Exception {
    broker.create("foreign");
    write("foreign", 0, 1);

    assertThatThrownBy(() -> copyRaised("foreign", 1)).hasMessageContaining("name an empty topic");
  }

  @Test
  void aPositionThatKafkaHasForgottenIsFoundInTheTopic() throws Exception {
    broker.create("forgotten");
    copyRaised("forgotten", 1, 2, 3);
    broker.forgetGroup("insitu-forgotten");
    notedInLog = 1;
    copyRaised("forgotten", 1, 2, 3, 4);

    assertThat(raisedTimesIn("forgotten")).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
    assertThat(losses).isEmpty();
  }

  @Test
  void theLogsNoteStandsInOnceKafkaHasDeletedTheRecordsToo() throws Exception {
    broker.create("expired");
    copyRaised("expired", 1, 2, 3);
    broker.forgetGroup("insitu-expired");
    broker.expire("expired");
    copyRaised("expired", 1, 2, 3, 4);

    assertThat(raisedTimesIn("expired")).containsExactly(4L);
  }

  @Test
  @ExpectedToFail(value = "nothing is left that knows of them", withExceptions = KnownBug.class)
  void whatWasCopiedAfterTheLogsLastNoteIsNotRepeatedOnceKafkaHasLostAll() throws Exception {
    broker.create("unnoted");
    copyRaised("unnoted", 1, 2, 3);
    broker.forgetGroup("insitu-unnoted");
    broker.expire("unnoted");
    notedInLog = 2;
    copyRaised("unnoted", 1, 2, 3, 4);

    List<Long> copied = raisedTimesIn("unnoted");
    assertThat(copied).contains(4L);
    KnownBug.breaks(() -> assertThat(copied).containsExactly(4L));
  }

  @Test
  void anAlertThatWaitedThroughARollbackIsCopiedThoughTheSharedRecordsAreDeleted()
      throws Exception {
    broker.create("waited");
    copyRaised("waited", 1);
    long notedOnOldDisks = notedInLog;
    copyRaised("waited", 1, 3);
    broker.expire("waited");
    notedInLog = notedOnOldDisks;
    copyRaised("waited", 1, 2, 11);

    assertThat(raisedTimesIn("waited")).containsExactlyInAnyOrder(2L, 11L);
  }
}
