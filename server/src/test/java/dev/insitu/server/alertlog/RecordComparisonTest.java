package dev.insitu.server.alertlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.records.RecordDigests;
import dev.insitu.alertlog.records.RecordLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.proto.MessageBody;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class RecordComparisonTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");
  private static final int RANGE = RecordDigests.RANGE_RECORDS;
  private static final long FAR = 1L << 50;

  private final class Coordinator implements Network {
    final String name;
    final KeyValueStore store = new InMemoryStore();
    final RecordLog log = new RecordLog(store);
    final RecordComparison comparison;
    long appliedIndex;

    Coordinator(String name) {
      this.name = name;
      comparison = new RecordComparison(name, VOTERS, log, false, () -> appliedIndex, this);
    }

    void change(BiConsumer<RecordLog, KeyValueStore.Batch> change) {
      KeyValueStore.Batch batch = new KeyValueStore.Batch();
      change.accept(log, batch);
      store.write(batch);
      log.publish();
      appliedIndex++;
    }

    /** All have the same size, so what follows a different one is the same again. */
    void append(int count, String site) {
      change(
          (records, batch) -> {
            for (int i = 0; i < count; i++) {
              records.append(batch, new Command.Gap(site, 0, 1, 1));
            }
          });
    }

    @Override
    public void send(String node, Message message) {
      messages++;
      MessageBody body = ((Message.Envelope) message).body();
      if (down.contains(node)) {
        return;
      } else if (body.hasDigestQuestion()) {
        all.get(node).comparison.answer(name, body.getDigestQuestion());
      } else {
        all.get(node).comparison.receive(name, body.getDigestAnswer());
      }
    }

    @Override
    public boolean isCongested(String node) {
      return false;
    }
  }

  private final Map<String, Coordinator> all = new TreeMap<>();
  private final Set<String> down = new HashSet<>();
  private long nowMs;
  private int messages;

  RecordComparisonTest() {
    List.of("a", "b", "c", "mirror").forEach(name -> all.put(name, new Coordinator(name)));
  }

  private void append(int count) {
    all.values().forEach(it -> it.append(count, "s0"));
  }

  /** Each of those named gets a record of its own. */
  private void appendOtherAt(String... names) {
    all.forEach(
        (name, it) -> it.append(1, List.of(names).contains(name) ? "x" + name.charAt(0) : "s0"));
  }

  private Set<String> foundWrongIn(int steps) {
    Set<String> wrong = new TreeSet<>();
    for (int step = 0; step < steps; step++, nowMs += RecordComparison.STEP_MS) {
      all.forEach(
          (name, it) -> {
            if (!down.contains(name) && it.comparison.step(nowMs).isPresent()) {
              wrong.add(name);
            }
          });
    }
    return wrong;
  }

  @Test
  void oneOldRecordIsFoundBehindAJump() {
    append(5);
    appendOtherAt("b", "mirror");
    append(RANGE);
    all.values().forEach(it -> it.change((log, batch) -> log.skipTo(batch, FAR)));
    append(5);

    assertThat(foundWrongIn(8)).containsExactly("b", "mirror");
  }

  @Test
  void eachIsFoundWhereItIsAloneThoughNoTwoLogsAreTheSame() {
    appendOtherAt("a");
    append(RANGE);
    assertThat(foundWrongIn(5)).containsExactly("a");
    appendOtherAt("b");

    assertThat(foundWrongIn(40)).containsExactly("a", "b");
  }

  @Test
  void ifAllVotersDifferTheFirstStays() {
    appendOtherAt("a", "b", "c");

    assertThat(foundWrongIn(5)).containsExactly("b", "c", "mirror");
  }

  @Test
  void twoThatDifferWaitForTheThird() {
    appendOtherAt("a");
    down.add("c");
    assertThat(foundWrongIn(20)).isEmpty();
    down.clear();

    assertThat(foundWrongIn(10)).containsExactly("a");
  }

  @Test
  void recordsThatNoOtherHasAreFoundOnceTheOthersAreFurtherOn() {
    append(5);
    all.get("b").append(1, "s0");
    assertThat(foundWrongIn(20)).isEmpty();
    all.values().forEach(it -> it.appliedIndex += 2);

    assertThat(foundWrongIn(10)).containsExactly("b");
  }

  @Test
  void lagAndRetentionAreNoDifferenceAndEqualLogsFallSilent() {
    append(RANGE + 5);
    all.get("a").change((log, batch) -> log.trimBefore(batch, 7));
    all.get("b").change((log, batch) -> log.trimBefore(batch, 3));
    assertThat(foundWrongIn(40)).isEmpty();
    messages = 0;

    assertThat(foundWrongIn(100)).isEmpty();
    assertThat(messages).isZero();
  }
}
