package dev.insitu.coordinator.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.LostList;
import dev.insitu.alertlog.RecoveryGate;
import dev.insitu.alertlog.list.ListRows;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.casework.backup.RestorePlanner;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.BackupHead;
import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.CommitListUpload;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.ListComparison;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListExpiries;
import dev.insitu.protocol.proto.ListHeld;
import dev.insitu.protocol.proto.ListHolding;
import dev.insitu.protocol.proto.ListPage;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListUpdate;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.NoteListsHeld;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.protocol.proto.SavedList;
import dev.insitu.protocol.proto.SiteAnswered;
import dev.insitu.rules.Script;
import dev.insitu.testing.KnownBug;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A log that has lost changes of a list, which its sites still hold. */
class LostListTest {
  private static final Topology TOPOLOGY =
      new Topology(
          Stream.of("s0", "s1", "s2")
              .map(site -> new Topology.Group(site, List.of(site + "a")))
              .toList(),
          List.of(new Topology.Group("l0", List.of("c0"))),
          500);
  private static final ListVersion LOST =
      ListVersion.newBuilder().setNumber(7).setChangedMs(5_000).build();

  private AlertLogStateMachine log = foundedAt(1_000);

  @Test
  void changesWaitForASitesCatalogAndItsListsButNotForEver() {
    edit(entry("a"), 2_000);
    Message.Catalog lost = log.catalog();
    log = foundedAt(6_000);
    assertThat(RecoveryGate.isClosed(log, 6_001)).isTrue();
    assertThat(RecoveryGate.isClosed(log, 16_000)).isFalse();

    apply(new Command.Recover(lost, 0, 20_000));
    apply(CommandBody.newBuilder().setSiteAnswered(SiteAnswered.newBuilder().setSinceMs(20_000)));
    assertThat(RecoveryGate.isClosed(log, 20_001)).isTrue();
    hold("s0", LOST);
    assertThat(RecoveryGate.isClosed(log, 20_001)).isFalse();

    apply(new Command.Restored(log.appliedIndex(), 30_000));
    assertThat(RecoveryGate.isClosed(log, 30_001)).isTrue();
  }

  @Test
  void aRestoredCopyIsNoWholeBackupUntilASiteHasAnswered() {
    assertThat(RecoveryGate.awaitsWordOfLoss(log)).isFalse();
    apply(new Command.Restored(log.appliedIndex(), 30_000));
    assertThat(RecoveryGate.awaitsWordOfLoss(log)).isTrue();

    apply(CommandBody.newBuilder().setSiteAnswered(SiteAnswered.newBuilder().setSinceMs(30_000)));
    assertThat(RecoveryGate.awaitsWordOfLoss(log)).isFalse();
  }

  @Test
  void oneSiteIsBelievedOnlyAfterALossAndIfNoOtherHoldsTheList() {
    edit(entry("a"), 2_000);
    hold("s0", LOST);
    assertThat(LostList.find(log, "hot")).isEmpty();
    apply(new Command.Restored(log.appliedIndex(), 6_000));
    assertThat(lost().holders()).containsExactly("s0");

    hold("s1", log.lists().head("hot").getVersion());
    assertThat(LostList.find(log, "hot")).isEmpty();
    hold("s2", LOST);
    assertThat(lost().holders()).containsExactly("s0", "s2");
  }

  @Test
  void laterEditsStayOnTopAndEarlierReasonsAreKept() {
    edit(entry("early").setReason("ours").setRule("bars").setExpiresMs(9_000), 2_000);
    ListVersion beforeTheLoss = log.lists().head("hot").getVersion();
    edit(entry("late"), 6_000);
    hold("s0", LOST);
    hold("s1", LOST);

    ListPage page =
        ListPage.newBuilder().putExpiries("new", 8_000).putExpiries("late", 8_000).build();
    ListRows rows = log.lists().rows("hot");
    assertThat(lost().floor()).isEqualTo(beforeTheLoss);
    assertThat(lost().annotated(rows, Change.of("early", true), ListPage.getDefaultInstance()))
        .contains(entry("early").setReason("ours").setRule("bars").build());
    assertThat(lost().annotated(rows, Change.of("new", true), page))
        .contains(entry("new").setExpiresMs(8_000).build());
    assertThat(lost().annotated(rows, Change.of("late", true), page)).isEmpty();
  }

  @Test
  void aRestoreThatOverlapsARecoveryLeavesNothingOfItsOlderList() {
    upload(2, List.of("early", "late", "removed"), commit -> commit.setEditedMs(2_000));
    hold("s0", LOST);
    hold("s1", LOST);
    LostList lost = lost();
    assertThat(LostList.anyIn(log)).contains("hot");
    restoreExpiry("early");
    restoreExpiry("removed");

    upload(
        4,
        List.of("early", "late"),
        commit -> {
          for (String text : List.of("early", "late")) {
            lost.annotated(
                    log.lists().rows("hot"), Change.of(text, true), ListPage.getDefaultInstance())
                .ifPresent(
                    it -> apply(ListCommands.edit(restoring(it.toBuilder()).setOnlyDuring(4))));
          }
          restoreExpiry("late");
          commit.setLacksReasons(true).setEditedMs(LOST.getChangedMs());
        });

    ListRows rows = log.lists().rows("hot");
    assertThat(rows.page(rows.head(), "", 9))
        .map(it -> it.toBuilder().clearVersion().build())
        .containsExactly(entry("early").build(), entry("late").build());
    assertThat(rows.head().getSize()).isEqualTo(2);
    assertThat(LostList.anyIn(log)).isEmpty();
  }

  @Test
  void aBackupsReasonsComeBackInOneVersionButNotOverALaterEdit() {
    upload(2, List.of("a", "b", "c"), commit -> commit.setLacksReasons(true).setEditedMs(2_000));
    SavedList.Builder saved = SavedList.newBuilder().setName("hot").setOnlyLostReasons(true);
    Stream.of("a", "b", "c").forEach(text -> saved.addAnnotated(entry(text).setReason("why")));
    RestorePlanner planner = new RestorePlanner(log, BackupHead.getDefaultInstance());
    planner.plan(BackupPiece.newBuilder().setList(saved).build(), 3_000);
    edit(entry("b").setReason("later"), 3_000);

    planner.commands().forEach(this::apply);
    planner.commands().forEach(this::apply);

    ListRows rows = log.lists().rows("hot");
    assertThat(rows.page(rows.head(), "", 9))
        .map(ListEntry::getReason)
        .containsExactly("why", "later", "why");
    assertThat(rows.head().getVersion().getNumber()).isEqualTo(3);
  }

  private void restoreExpiry(String text) {
    long uploadedIn = log.lists().head("hot").getBaseVersion().getNumber();
    apply(ListCommands.edit(restoring(entry(text).setExpiresMs(9_000)).setOnlyOver(uploadedIn)));
  }

  private static EditList.Builder restoring(ListEntry.Builder entry) {
    return EditList.newBuilder().setList("hot").setEntry(entry).setAtMs(2_000).setRestores(true);
  }

  /** The edits since the last upload stay on top of it. */
  private void upload(long id, List<String> texts, Consumer<CommitListUpload.Builder> meanwhile) {
    apply(
        ListCommands.begin(
            BeginListUpload.newBuilder()
                .setList("hot")
                .setUpload(id)
                .setFloor(log.lists().head("hot").getBaseVersion())));
    Iterator<Change> entries = texts.stream().map(text -> Change.of(text, true)).iterator();
    apply(ListCommands.stage("hot", id, 0, ChangeWriter.piece(entries, ChangeWriter.PIECE_BYTES)));
    CommitListUpload.Builder commit =
        CommitListUpload.newBuilder()
            .setList("hot")
            .setBase(ListRun.newBuilder().setId(id).setPieces(1).setChanges(texts.size()))
            .setAtMs(2_001);
    meanwhile.accept(commit);
    apply(ListCommands.commit(commit));
  }

  @Test
  void theLogKeepsTheExpiriesThatWereSetBeforeSitesGotAny() {
    log = foundedAt(1_000, FeatureLevel.V11);
    edit(entry("brief").setExpiresMs(5_500), 2_000);
    edit(entry("guest").setExpiresMs(9_000), 2_000);
    apply(CommandBody.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(12)));
    apply(
        CommandBody.newBuilder()
            .setExpireListEntries(ExpireListEntries.newBuilder().setList("hot").setAtMs(6_000)));
    hold("s0", LOST);
    hold("s1", LOST);

    assertThat(
            Stream.of("brief", "guest")
                .flatMap(
                    text ->
                        lost()
                            .annotated(
                                log.lists().rows("hot"),
                                Change.of(text, true),
                                ListPage.getDefaultInstance())
                            .stream()))
        .extracting(ListEntry::getExpiresMs)
        .containsExactly(6_000L, 9_000L);
  }

  @Test
  void butNotOnceTheSitesHaveBeenSentThemAll() {
    log = foundedAt(1_000, FeatureLevel.V11);
    edit(entry("guest").setExpiresMs(9_000), 2_000);
    apply(CommandBody.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(15)));
    assertThat(expiriesSent()).isEqualTo(Map.of("guest", 9_000L));

    hold("s0", LOST);
    hold("s1", LOST);
    ListPage madeLasting = ListPage.newBuilder().setAllExpiries(true).build();
    assertThat(lost().annotated(log.lists().rows("hot"), Change.of("guest", true), madeLasting))
        .isEmpty();
  }

  @Test
  void sitesAreSentEarlierExpiriesHoweverManyThereAre() {
    log = foundedAt(1_000, FeatureLevel.V11);
    for (int guest = 0; guest < 300; guest++) {
      edit(entry("g".repeat(250) + guest).setExpiresMs(9_000), 2_000);
    }
    apply(CommandBody.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(15)));

    assertThat(expiriesSent()).hasSize(300);
  }

  /** To a site that has the latest version, and none of its expiries. */
  private Map<String, Long> expiriesSent() {
    ListHolding.Builder holding =
        ListHolding.newBuilder()
            .setList("hot")
            .setHeld(log.lists().head("hot").getVersion())
            .setLacksExpiriesAfter("");
    ListTransfer transfer =
        new ListTransfer(log.lists(), holding.build(), new SiteWindow(), new HashMap<>());
    Map<String, Long> sent = new HashMap<>();
    while (transfer.hasWork()) {
      ListExpiries more = Objects.requireNonNull(transfer.next(true, 3_000)).getExpiries();
      assertThat(more.getAfter()).isEqualTo(holding.getLacksExpiriesAfter());
      sent.putAll(more.getExpiriesMap());
      transfer.onAcknowledged(
          (more.getLast()
                  ? holding.clearLacksExpiriesAfter()
                  : holding.setLacksExpiriesAfter(more.getThrough()))
              .build(),
          3_000);
    }
    return sent;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyingOutdoesAnEarlierListThatOnlyAbsentSitesKnewOf(boolean isEditedSince) {
    empty(2, 6_000);
    assertThat(log.catalog().extras().getFilledListsList()).isEmpty();
    if (isEditedSince) {
      edit(entry("late"), 7_000);
    }
    hold("s0", LOST);
    hold("s1", LOST);

    ListRows rows = log.lists().rows("hot");
    assertThat(log.lists().holdersOfLostChanges(rows.head())).isEmpty();
    assertThat(rows.page(rows.head(), "", 9)).hasSize(isEditedSince ? 1 : 0);
    assertThat(rows.head().getVersion().getChangedMs()).isGreaterThan(LOST.getChangedMs());
    ListHolding holding = ListHolding.newBuilder().setList("hot").setHeld(LOST).build();
    ListUpdate update =
        new ListTransfer(log.lists(), holding, new SiteWindow(), new HashMap<>()).next(true, 8_000);
    assertThat(Objects.requireNonNull(update).getPiece().getRun().getId()).isEqualTo(2);
  }

  @Test
  void butNoLaterOne() {
    empty(2, 4_000);
    hold("s0", LOST);
    hold("s1", LOST);

    assertThat(lost().version()).isEqualTo(LOST);
  }

  private void empty(long id, long atMs) {
    upload(id, List.of(), commit -> commit.setAtMs(atMs).setEmptiedMs(atMs));
  }

  @Test
  void aLostChangeThatOnlyOneSiteHoldsStopsEditsUntilTheListIsPutAgain() {
    edit(entry("a"), 2_000);
    apply(new Command.Restored(log.appliedIndex(), 6_000));
    hold("s0", LOST);
    hold("s1", log.lists().head("hot").getVersion());
    List<Command> edit = List.of(ListCommands.edit("hot", entry("b").build(), 7_000));

    assertThat(LostList.find(log, "hot")).isEmpty();
    assertThat(log.lists().holdersOfLostChanges(log.lists().head("hot"))).containsExactly("s0");
    assertThat(log.changes().obstacleTo(edit)).contains(ChangeOutcome.CHANGE_LIST_INCOMPLETE);
    assertThat(LostList.anyIn(log)).as("no backup may be taken").contains("hot");

    assertThat(log.changes().obstacleTo(List.of(ListCommands.begin("hot", 2)))).isEmpty();
    apply(ListCommands.begin("hot", 2));
    apply(
        ListCommands.stage(
            "hot",
            2,
            0,
            ChangeWriter.piece(
                List.of(Change.of("c", true)).iterator(), ChangeWriter.PIECE_BYTES)));
    apply(
        ListCommands.commit(
            CommitListUpload.newBuilder()
                .setList("hot")
                .setBase(ListRun.newBuilder().setId(2).setPieces(1).setChanges(1))
                .setAtMs(6_500)));
    assertThat(log.lists().holdersOfLostChanges(log.lists().head("hot"))).isEmpty();
    assertThat(log.changes().obstacleTo(edit)).isEmpty();
  }

  /** A known issue: see journal/losses-that-look-like-restarts.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void suchAChangeComesBackWithoutACommand() {
    edit(entry("a"), 2_000);
    apply(new Command.Restored(log.appliedIndex(), 6_000));
    hold("s0", LOST);
    hold("s1", log.lists().head("hot").getVersion());

    KnownBug.breaks(() -> assertThat(LostList.find(log, "hot")).isPresent());
  }

  @Test
  void aRecoveryNeverTakesThePlaceOfAClientsUpload() {
    BeginListUpload.Builder recovery = BeginListUpload.newBuilder().setList("hot").setUpload(4);
    apply(ListCommands.begin(recovery.setRecoversInPlaceOf(0)));
    assertThat(log.lists().head("hot").getUpload()).as("nothing is lost").isZero();

    hold("s0", LOST);
    apply(ListCommands.begin("hot", 2));
    apply(ListCommands.begin(recovery));
    assertThat(log.lists().head("hot").getUpload()).isEqualTo(2);
    apply(ListCommands.begin(recovery.setRecoversInPlaceOf(2)));
    assertThat(log.lists().head("hot").getUpload()).isEqualTo(4);
  }

  @Test
  void anExpiryIsNoChangeThatARestoreMustKeep() {
    edit(entry("brief").setExpiresMs(3_000), 2_000);
    ListComparison backup =
        ListComparison.newBuilder().setName("hot").setVersion(LOST).setSize(1).build();
    RestorePlanner planner = new RestorePlanner(log, BackupHead.getDefaultInstance());

    apply(
        CommandBody.newBuilder()
            .setExpireListEntries(ExpireListEntries.newBuilder().setList("hot").setAtMs(6_000)));
    assertThat(planner.standingOf(backup)).isEqualTo(RestorePlanner.ListStanding.OLDER);
    edit(entry("late"), 7_000);
    assertThat(planner.standingOf(backup)).isEqualTo(RestorePlanner.ListStanding.CHANGED);
  }

  private static AlertLogStateMachine foundedAt(long atMs) {
    return foundedAt(atMs, FeatureLevel.NEWEST);
  }

  private static AlertLogStateMachine foundedAt(long atMs, FeatureLevel level) {
    AlertLogStateMachine fresh = Casework.openLog(TOPOLOGY, new InMemoryStore());
    Script script = Script.parse("CREATE STREAM calls (caller TEXT);");
    List<Command> founding =
        List.of(
            new Command.Found("c0", 1, Plan.ADAPTIVE, script.streams(), List.of(), atMs, level),
            new Command.ListSites(TOPOLOGY.siteList(), atMs));
    assertThat(fresh.apply(0, CommandCodec.encode(founding))).isEmpty();
    return fresh;
  }

  private LostList lost() {
    return LostList.find(log, "hot").orElseThrow();
  }

  private static ListEntry.Builder entry(String text) {
    return ListEntry.newBuilder().setText(text).setPresent(true);
  }

  private void edit(ListEntry.Builder entry, long atMs) {
    apply(ListCommands.edit("hot", entry.build(), atMs));
  }

  private void hold(String site, ListVersion version) {
    ListHeld.Builder held = ListHeld.newBuilder().setList("hot").setSite(site).setVersion(version);
    apply(CommandBody.newBuilder().setNoteListsHeld(NoteListsHeld.newBuilder().addHeld(held)));
  }

  private void apply(CommandBody.Builder body) {
    apply(new Command.Envelope(body.build()));
  }

  private void apply(Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
  }
}
