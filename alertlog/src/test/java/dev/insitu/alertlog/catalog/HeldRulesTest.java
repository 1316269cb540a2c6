package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.ByteWriter;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.codec.Plain;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The log itself keeps the limits, so changes that were checked side by side can't pass them. */
class HeldRulesTest {
  private static final Topology TOPOLOGY = new Topology(List.of(), List.of(), 500);
  private static final String LONG = "x".repeat(60_000);

  private final KeyValueStore store = new InMemoryStore();
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, store);
  private long nowMs;

  @Test
  void aRuleTooManyIsRefusedButOneMayBeReplaced() {
    found(IntStream.range(0, 1_000).mapToObj(i -> rule("r" + i, 0, "")).toList());

    assertThat(put("r1000", 0, "")).isFalse();
    assertThat(put("r7", 0, "other")).isTrue();
  }

  @Test
  void anIndexTooManyIsRefusedButOneMayBeShared() {
    found(IntStream.range(0, 32).mapToObj(i -> rule("r" + i, i, "")).toList());

    assertThat(put("r32", 32, "")).isFalse();
    assertThat(put("r32", 5, "")).isTrue();
  }

  @Test
  void theIndexesOfDeletedRulesCountUntilTheyExpire() {
    found(List.of());
    for (int i = 0; i < 32; i++) {
      assertThat(put("r" + i, i, "")).isTrue();
      apply(new Command.DeleteRule("r" + i, ++nowMs));
    }

    assertThat(put("next", 32, "")).isFalse();
    assertThat(put("again", 5, "")).isTrue();

    nowMs += Time.KEPT_MS + 1_000;
    apply(new Command.Settled(TOPOLOGY.beatOf(nowMs), Map.of()));
    assertThat(put("next", 32, "")).isTrue();
  }

  @Test
  void oneRuleThatIsRekeyedLeavesIndexesForOthers() {
    found(List.of());

    assertThat(IntStream.range(0, 40).filter(i -> put("tuned", i, "")).count()).isEqualTo(16);
    assertThat(put("other", 50, "")).isTrue();
  }

  @Test
  void versionsThatWereNeverLiveCountAgainstNoLimit() {
    found(List.of());
    for (int i = 0; i < 40; i++) {
      apply(new Command.PutRule(rule("tuned", i, LONG), ++nowMs));
      apply(new Command.PutRule(rule("refused" + i, 100 + i, LONG), ++nowMs));
      apply(new Command.RefuseRule("refused" + i, 1, "too costly", nowMs));
    }

    assertThat(log.ruleSet().held().all())
        .singleElement()
        .matches(held -> held.rule().covers("s39"));
  }

  @Test
  void oneRuleThatIsEditedLeavesRoomForOthers() {
    found(List.of());

    assertThat(IntStream.range(0, 30).filter(i -> put("list", 0, LONG + i)).count()).isEqualTo(13);
    assertThat(put("other", 0, LONG)).isTrue();
  }

  @Test
  void shortTextsThatCompileToMuchAreCounted() {
    found(List.of());
    String text =
        "CREATE RULE r%d ON s PARTITION BY k WITHIN 1 MINUTE WHERE "
            + "k = 'a' OR ".repeat(39)
            + "k = 'b' HAVING "
            + "COUNT(*) > 1 AND ".repeat(99)
            + "COUNT(*) > 2";
    for (int i = 0; i < 45; i++) {
      apply(new Command.PutRule(text.formatted(i), ++nowMs));
    }

    assertThat(log.ruleSet().held().all()).hasSize(40);
  }

  @Test
  void retiredTextsNeverMakeTheCatalogOutgrowALogEntry() {
    found(List.of());
    for (int i = 0; i < 75; i++) {
      put("list" + i, 0, LONG);
      apply(new Command.DeleteRule("list" + i, ++nowMs));
    }

    ByteWriter encoded = new ByteWriter();
    Plain.writeCatalog(encoded, log.catalog());
    assertThat(encoded.toByteArray().length).isLessThan(2 << 20);
  }

  @Test
  void retiredVersionsAreCountedHoweverShort() {
    found(List.of());

    assertThat(IntStream.range(0, 1_300).filter(i -> put("r" + i % 3, 0, "v" + i)).count())
        .isEqualTo(1_250);
  }

  @Test
  void streamsThatWereCheckedSideBySideCannotPassTheirLimit() {
    found(List.of());
    for (int i = 0; i < 100; i++) {
      String stream = "CREATE STREAM t%d (k TEXT DEFAULT '%s')".formatted(i, "x".repeat(1_000));
      apply(new Command.PutStream(Script.parseStream(stream), ++nowMs));
    }

    assertThat(log.catalog().streams()).hasSizeBetween(50, 66);
  }

  @Test
  void aStartReadsNoExpiredVersionButOldAlertsStillFindTheirs() {
    found(List.of());
    for (int day = 0; day < 50; day++) {
      assertThat(put("list", 0, LONG + day)).isTrue();
      nowMs += 86_400_000;
      apply(new Command.Settled(TOPOLOGY.beatOf(nowMs), Map.of()));
    }

    CountingStore counting = new CountingStore();
    AlertLogStateMachine restarted = new AlertLogStateMachine(TOPOLOGY, counting);

    assertThat(counting.bytesRead).isLessThan(5 * LONG.length());
    Command.Alert first =
        new Command.Alert(false, "list", 1, "s", "k", 0, 1, 0, 0, List.of(), List.of());
    assertThat(restarted.ruleOf(first).orElseThrow().text()).contains(LONG + "0'");
  }

  private final class CountingStore implements KeyValueStore {
    long bytesRead;

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      byte[] row = store.get(table, key);
      bytesRead += row == null ? 0 : row.length;
      return row;
    }

    @Override
    public void scan(Table table, byte[] from, byte[] until, BiPredicate<byte[], byte[]> visitor) {
      store.scan(
          table,
          from,
          until,
          (key, row) -> {
            bytesRead += row.length;
            return visitor.test(key, row);
          });
    }

    @Override
    public void write(Batch batch) {
      store.write(batch);
    }
  }

  private void found(List<String> rules) {
    apply(
        new Command.Found(
            "c0",
            1,
            Plan.ADAPTIVE,
            List.of(Script.parseStream("CREATE STREAM s (k TEXT)")),
            rules,
            0));
  }

  /** Returns whether the rule came into force. */
  @Test
  void putsThatAreOvertakenLeaveNoTextOnDisk() {
    found(List.of());
    for (int i = 0; i < 20; i++) {
      apply(new Command.PutRule(rule("r", 0, LONG + i), ++nowMs));
    }
    long[] bytes = {0};
    store.scan(
        KeyValueStore.Table.STATE,
        new byte[0],
        new byte[] {-1},
        (key, row) -> (bytes[0] += row.length) > 0);

    assertThat(bytes[0]).isBetween((long) LONG.length(), 3L * LONG.length());
    assertThat(new AlertLogStateMachine(TOPOLOGY, store).catalog()).isEqualTo(log.catalog());
  }

  private boolean put(String name, int site, String value) {
    long before = log.catalog().version();
    apply(new Command.PutRule(rule(name, site, value), ++nowMs));
    apply(TestLog.activation(log, name, nowMs));
    return log.catalog().version() != before;
  }

  private void apply(Command command) {
    log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)));
  }

  private static String rule(String name, int site, String value) {
    return "CREATE RULE %s ON s AT SITES (s%d) PARTITION BY k WITHIN 1 MINUTE WHERE k <> '%s' HAVING COUNT(*) >= 3"
        .formatted(name, site, value);
  }
}
