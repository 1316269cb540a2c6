package dev.insitu.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.api.routes.FakeCoordinator;
import dev.insitu.protocol.message.Command;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlertTailTest {
  /** The connector has delivered 10 records, the newest raised at 100. */
  @ParameterizedTest
  @CsvSource({"10, 0, 10", "10, 5, 10", "4, 0, 4", "4, 3, 4", "4, 20, 4", "0, 0, 0", "0, 20, 0"})
  void aConnectorResumesAfterTheLastRecordThatTheLogStillShares(
      int kept, int raisedSince, long resumesAt) throws Exception {
    FakeCoordinator coordinator = new FakeCoordinator();
    coordinator.publish(
        LongStream.range(0, kept + raisedSince)
            .mapToObj(i -> new Command.Gap("s0", 0, 0, i < kept ? 100 - i % 3 : 101))
            .toList());
    assertThat(AlertTail.resumeAt(coordinator, 10, 100)).isEqualTo(resumesAt);
  }
}
