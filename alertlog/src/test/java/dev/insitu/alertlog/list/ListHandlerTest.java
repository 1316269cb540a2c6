package dev.insitu.alertlog.list;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.catalog.RuleVersion;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListHandlerTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("l0", List.of("c0"))),
          500);
  private static final Script SCRIPT =
      Script.parse(
          """
      CREATE STREAM calls (caller TEXT, callee TEXT); CREATE LIST hot;
      CREATE RULE plain ON calls PARTITION BY caller WITHIN 1 HOUR HAVING COUNT(*) > 9;
      CREATE RULE listed ON calls PARTITION BY caller WITHIN 1 HOUR WHERE callee IN LIST hot HAVING COUNT(*) > 9;
      """);

  private final InMemoryStore store = new InMemoryStore();
  private AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, store);
  private long nowMs = 1_000;

  ListHandlerTest() {
    apply(
        new Command.Found(
            "c0",
            1,
            Plan.ADAPTIVE,
            SCRIPT.streams(),
            SCRIPT.rules().stream().map(Rule::text).toList(),
            nowMs));
  }

  @Test
  void onlyTheFirstVersionChangesTheCatalogAndOnlyTheLanesThatTestTheList() {
    upload(2, Set.of(), () -> {});
    assertThat(head().getVersion().getNumber()).isZero();
    assertThat(log.catalog().lanes()).extracting(LaneSpec::id).containsExactly(0, 1);

    edit(ListEntry.newBuilder().setText("a").setPresent(true));
    Message.Catalog filled = log.catalog();
    assertThat(filled.lanes()).extracting(LaneSpec::id).containsExactly(0, 2);
    assertThat(log.rules()).extracting(RuleVersion::version).containsExactly(1, 1);

    upload(4, Set.of(), () -> {});
    edit(ListEntry.newBuilder().setText("b").setPresent(true));
    assertThat(head().getVersion().getNumber()).isEqualTo(3);
    assertThat(log.catalog()).isEqualTo(filled);
  }

  @Test
  void hiddenColumnsKeepTheirPlacesThroughAWiderStreamARefusedRuleAndARestart() {
    apply(
        new Command.PutStream(
            Script.parseStream("CREATE STREAM calls (caller TEXT, callee TEXT, imei TEXT NULL)"),
            nowMs));
    apply(
        new Command.PutRule(
            "CREATE RULE b ON calls WITHIN 1 HOUR WHERE caller IN LIST hot AND nothing HAVING COUNT(*) > 9",
            nowMs));
    log = new AlertLogStateMachine(TOPOLOGY, store);
    apply(
        new Command.PutRule(
            "CREATE RULE c ON calls WITHIN 1 HOUR WHERE imei IN LIST hot AND callee NOT IN LIST hot HAVING COUNT(*) > 9",
            nowMs));

    assertThat(log.catalog().streams().get(0).columns())
        .extracting(Schema.Column::name)
        .containsExactly("caller", "callee", "callee IN LIST hot", "imei", "imei IN LIST hot");
  }

  @Test
  void aLaterUploadTakesThePlaceOfAnUnfinishedOne() {
    upload(2, Set.of("first"), () -> upload(4, Set.of("second"), () -> {}));
    assertThat(entries()).containsOnlyKeys("second");
  }

  @Test
  void anUploadDropsWhatARestoreHasBroughtBackMeanwhileAndKeepsAUsersEdits() {
    upload(2, Set.of("dropped", "lasting", "expired"), () -> {});

    upload(
        4,
        Set.of("lasting", "expired"),
        () -> {
          bringBack("dropped", nowMs + 9_000);
          bringBack("lasting", nowMs + 9_000);
          bringBack("expired", nowMs);
          add("brief", nowMs, new HashMap<>());
          add("users", 77_000, new HashMap<>());
          expire();
        });

    assertThat(entries()).isEqualTo(Map.of("lasting", 0L, "expired", 0L, "users", 77_000L));
    assertThat(head().getSize()).isEqualTo(3);
    assertThat(log.lists().rows("hot").expiring(9))
        .map(ListEntry::getText)
        .containsExactly("users");
  }

  @Test
  void aRecoveryKeepsTheExpiriesThatItHasBroughtBack() {
    apply(ListCommands.begin("hot", 2));
    Iterator<Change> entries = List.of(Change.of("guest", true)).iterator();
    apply(ListCommands.stage("hot", 2, 0, ChangeWriter.piece(entries, 20)));
    bringBack("guest", 77_000);

    apply(
        ListCommands.commit(
            CommitListUpload.newBuilder()
                .setList("hot")
                .setBase(ListRun.newBuilder().setId(2).setPieces(1).setChanges(1))
                .setLacksReasons(true)
                .setAtMs(++nowMs)));

    assertThat(entries()).isEqualTo(Map.of("guest", 77_000L));
  }

  @Test
  void aVersionThatTheLogHasLostCountsAsLostUntilAnUpload() {
    edit(ListEntry.newBuilder().setText("a").setPresent(true));
    ListVersion known = head().getVersion();
    ListVersion lost = ListVersion.newBuilder().setNumber(2).setChangedMs(++nowMs).build();
    edit(ListEntry.newBuilder().setText("b").setPresent(true));
    assertThat(log.lists().isLost(head(), known)).isFalse();
    assertThat(log.lists().isLost(head(), lost)).isTrue();

    upload(2, Set.of("c"), () -> {});
    assertThat(log.lists().isLost(head(), lost)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void editsUploadsAndExpiriesGiveWhatAMapDoes(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    // By entry, its expiry.
    Map<String, Long> model = new TreeMap<>();
    for (int step = 1; step < 300; step++) {
      int kind = random.nextInt(12);
      if (kind == 0) {
        Set<String> entries =
            random
                .ints(random.nextInt(40), 0, 50)
                .mapToObj(i -> "e" + i)
                .collect(Collectors.toSet());
        Map<String, Long> meanwhile = new HashMap<>();
        upload(
            2L * step,
            entries,
            () ->
                IntStream.range(0, random.nextInt(3))
                    .forEach(i -> add("e" + random.nextInt(50), nowMs + 1_000_000, meanwhile)));
        model.clear();
        entries.forEach(entry -> model.put(entry, 0L));
        model.putAll(meanwhile);
      } else if (kind < 3) {
        long atMs = nowMs;
        expire();
        model.values().removeIf(expiresMs -> expiresMs > 0 && expiresMs <= atMs);
      } else if (kind < 9) {
        add("e" + random.nextInt(50), random.nextBoolean() ? 0 : nowMs + random.nextInt(30), model);
      } else {
        String entry = "e" + random.nextInt(50);
        edit(ListEntry.newBuilder().setText(entry));
        model.remove(entry);
      }
      log = random.nextInt(20) == 0 ? new AlertLogStateMachine(TOPOLOGY, store) : log;

      assertThat(entries()).isEqualTo(model);
      assertThat(head().getSize()).isEqualTo(model.size());
      String probe = "e" + random.nextInt(50);
      assertThat(
              log.lists().rows("hot").find(head(), probe).map(ListEntry::getExpiresMs).orElse(null))
          .isEqualTo(model.get(probe));
      model.values().stream()
          .filter(expiresMs -> expiresMs > 0)
          .forEach(
              expiresMs ->
                  assertThat(head().hasNextExpiryMs() && head().getNextExpiryMs() <= expiresMs)
                      .isTrue());
    }
  }

  private void add(String text, long expiresMs, Map<String, Long> model) {
    ListEntry.Builder entry = ListEntry.newBuilder().setText(text).setPresent(true);
    edit(expiresMs == 0 ? entry : entry.setExpiresMs(expiresMs));
    model.put(text, expiresMs);
  }

  private void bringBack(String text, long expiresMs) {
    apply(
        ListCommands.edit(
            EditList.newBuilder()
                .setList("hot")
                .setEntry(
                    ListEntry.newBuilder().setText(text).setPresent(true).setExpiresMs(expiresMs))
                .setAtMs(++nowMs)
                .setRestores(true)));
  }

  private void expire() {
    ExpireListEntries.Builder expire = ExpireListEntries.newBuilder().setList("hot").setAtMs(nowMs);
    apply(new Command.Envelope(CommandBody.newBuilder().setExpireListEntries(expire).build()));
  }

  private void edit(ListEntry.Builder entry) {
    apply(ListCommands.edit("hot", entry.build(), ++nowMs));
  }

  private void upload(long id, Set<String> entries, Runnable meanwhile) {
    apply(ListCommands.begin("hot", id));
    Iterator<Change> sorted =
        entries.stream().map(entry -> Change.of(entry, true)).sorted(Change.ORDER).iterator();
    int pieces = 0;
    do {
      apply(ListCommands.stage("hot", id, pieces++, ChangeWriter.piece(sorted, 20)));
    } while (sorted.hasNext());
    meanwhile.run();
    Command commit =
        ListCommands.commit(
            "hot",
            ListRun.newBuilder().setId(id).setPieces(pieces).setChanges(entries.size()).build(),
            null,
            ++nowMs);
    apply(commit);
    apply(commit);
  }

  /** Reads the list in small pages. */
  private Map<String, Long> entries() {
    TreeMap<String, Long> entries = new TreeMap<>();
    for (int before = -1; before < entries.size(); ) {
      before = entries.size();
      log.lists()
          .rows("hot")
          .page(head(), entries.isEmpty() ? "" : entries.lastKey(), 7)
          .forEach(entry -> entries.put(entry.getText(), entry.getExpiresMs()));
    }
    return entries;
  }

  private ListHead head() {
    return log.lists().rows("hot").head();
  }

  private void apply(Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
  }
}
