package dev.insitu.coordinator.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.SiteId;
import dev.insitu.protocol.Message.Scan;
import dev.insitu.protocol.Shards;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScanCursorTest {
  @Test
  void theAnswerToARepeatedRequestIsNotTimed() {
    ScanCursor cursor =
        new ScanCursor(new SiteStream(new SiteId(0, "s0")), Scan.Scope.SNAPSHOT, Map.of());
    cursor.add(Shards.ALL, Scan.Scope.SNAPSHOT, 0);

    cursor.request(() -> 1, 0, 0, 1_000, 0);
    assertThat(cursor.timesNextPage()).isTrue();

    cursor.request(() -> 1, 0, 0, 1_000, 400);
    assertThat(cursor.timesNextPage()).isFalse();
  }
}
