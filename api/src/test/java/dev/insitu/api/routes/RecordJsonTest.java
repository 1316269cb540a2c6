package dev.insitu.api.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Event;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordJsonTest {
  private static final Schema PAY = Script.parseStream("CREATE STREAM pay (amount DECIMAL(18, 8))");

  private final RecordJson records =
      new RecordJson(
          new FakeCoordinator() {
            @Override
            public List<Schema> streams() {
              return List.of(PAY);
            }
          });

  @ParameterizedTest
  @ValueSource(strings = {"9876543210.12345678", "100.00000000"})
  void aRecordsTreeKeepsEveryDigitOfADecimal(String amount) {
    Value value = PAY.columns().get(0).parse(amount).orElseThrow();
    List<Command.Exhibit> evidence =
        List.of(new Command.Exhibit(0, new Event(1, "s0", List.of(value))));
    Command.Alert alert =
        new Command.Alert(false, "r", 1, "pay", "ana", 1, 1, 1, 1, List.of(), evidence);

    assertThat(records.tree(0, alert).toString()).contains("\"amount\":" + amount);
  }
}
