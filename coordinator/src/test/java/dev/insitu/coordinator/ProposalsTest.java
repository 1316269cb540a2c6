package dev.insitu.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.wire.CommandCodec;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProposalsTest {
  @Test
  void alertsWithBulkyEvidenceAreSpreadOverEntriesThatTheLogTakes() {
    List<byte[]> entries = new ArrayList<>();
    Proposals proposals =
        new Proposals(entry -> CompletableFuture.completedFuture(entries.add(entry)));
    Event call =
        new Event(0, "s0", List.of(new Value.Text("+1"), new Value.Text("x".repeat(1024))));
    List<Command.Exhibit> evidence = Collections.nCopies(8, new Command.Exhibit(0, call));
    for (long endMs = 0; endMs < 1024; endMs++) {
      proposals.add(
          new Command.Alert(false, "busy", 1, "calls", "+1", endMs, 1, 0, 0, List.of(), evidence),
          0);
    }
    proposals.flush(0);

    assertThat(entries).allSatisfy(entry -> assertThat(entry.length).isLessThan(4 << 20));
    assertThat(entries.stream().mapToInt(entry -> CommandCodec.decode(entry).size()).sum())
        .isEqualTo(1024);
  }
}
