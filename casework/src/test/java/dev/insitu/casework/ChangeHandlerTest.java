package dev.insitu.casework;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.change.AuditTrail;
import dev.insitu.alertlog.change.ChangeHandler;
import dev.insitu.alertlog.change.TokenFacts;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.cases.CaseHandler;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.list.Change;
import dev.insitu.protocol.list.ChangeWriter;
import dev.insitu.protocol.list.ListCommands;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.AuditRecord;
import dev.insitu.protocol.proto.BeginListUpload;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.ChangeReceipt;
import dev.insitu.protocol.proto.ChangeRule;
import dev.insitu.protocol.proto.ChangeTokens;
import dev.insitu.protocol.proto.ClientChange;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.EditList;
import dev.insitu.protocol.proto.ExpireListEntries;
import dev.insitu.protocol.proto.ListEntry;
import dev.insitu.protocol.proto.ListHead;
import dev.insitu.protocol.proto.ListRun;
import dev.insitu.protocol.proto.ListVersion;
import dev.insitu.protocol.proto.OpenCase;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.protocol.proto.RequestStamp;
import dev.insitu.protocol.proto.SignedTokenFact;
import dev.insitu.protocol.proto.TokenFact;
import dev.insitu.rules.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeHandlerTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))),
          List.of(new Topology.Group("l0", List.of("c0"))),
          500);
  private static final String LIST = "hot";

  private final InMemoryStore store = new InMemoryStore();
  private AlertLogStateMachine log = Casework.openLog(TOPOLOGY, store);
  private long nowMs = 1_000;

  ChangeHandlerTest() {
    apply(
        new Command.Found(
            "c0",
            1,
            Plan.ADAPTIVE,
            Script.parse("CREATE STREAM calls (caller TEXT);").streams(),
            List.of(),
            nowMs));
    apply(envelope(CommandBody.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(12))));
  }

  /** Any try may be delivered again, and some are first delivered after later requests. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aListIsWhatItsMadeChangesGiveInTheOrderInWhichTheyWereAsked(long seed) {
    record Asked(RequestStamp stamp, Runnable deliver, Consumer<Set<String>> effect) {}
    SplittableRandom random = new SplittableRandom(seed);
    List<Asked> all = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      RequestStamp stamp = newRequest();
      ListVersion floor = head().getVersion();
      String entry = "e" + random.nextInt(6);
      Set<String> file = Set.of(entry, "f" + step);
      all.add(
          switch (random.nextInt(6)) {
            case 0 ->
                new Asked(
                    stamp,
                    () -> upload(stamp, floor, file, () -> {}),
                    list -> {
                      list.clear();
                      list.addAll(file);
                    });
            case 1, 2 ->
                new Asked(stamp, () -> send(stamp, edit(entry, false)), list -> list.remove(entry));
            default ->
                new Asked(stamp, () -> send(stamp, edit(entry, true)), list -> list.add(entry));
          });
      if (random.nextInt(3) > 0) {
        all.get(step).deliver().run();
        assertThat(outcomeOf(stamp))
            .isIn(ChangeOutcome.CHANGE_MADE, ChangeOutcome.CHANGE_NO_SUCH_ENTRY);
      }
      all.get(Math.max(0, step - random.nextInt(8))).deliver().run();
      log = random.nextInt(20) == 0 ? Casework.openLog(TOPOLOGY, store) : log;

      Set<String> model = new TreeSet<>();
      List<Asked> made =
          all.stream()
              .filter(
                  it ->
                      log.changes().receiptOf(it.stamp()).isPresent()
                          && outcomeOf(it.stamp()) == ChangeOutcome.CHANGE_MADE)
              .toList();
      made.forEach(it -> it.effect().accept(model));
      assertThat(entries()).containsExactlyElementsOf(model);
      assertThat(head().getSize()).isEqualTo(model.size());
      assertThat(audited()).hasSameSizeAs(made);
    }
  }

  @Test
  void anExpiryFromBeforeAnUploadRemovesNoUploadedEntryButALaterOneDoes() {
    apply(expiring("kept"));
    apply(expiring("not uploaded"));
    upload(
        newRequest(),
        head().getVersion(),
        Set.of("kept", "later"),
        () -> {
          apply(expiring("later"));
          apply(
              envelope(
                  CommandBody.newBuilder()
                      .setExpireListEntries(
                          ExpireListEntries.newBuilder().setList(LIST).setAtMs(nowMs + 10))));
          assertThat(entries()).isEmpty();
        });

    assertThat(entries()).containsExactly("kept");
    assertThat(head().getSize()).isOne();
  }

  @Test
  void aListIsEmptiedOnlyByARequestThatMeansTo() {
    Command unmeant =
        ListCommands.begin(
            BeginListUpload.newBuilder().setList(LIST).setUpload(2).setOnlyIfUnfilled(true));
    assertThat(send(newRequest(), unmeant)).isEqualTo(ChangeOutcome.CHANGE_MADE);
    apply(edit("a", true));
    assertThat(send(newRequest(), unmeant)).isEqualTo(ChangeOutcome.CHANGE_WOULD_EMPTY_LIST);
  }

  @Test
  void aRefusalHoldsForAHeldUpTryButNotForANewOne() {
    RequestStamp removal = newRequest();
    assertThat(send(removal, edit("a", false))).isEqualTo(ChangeOutcome.CHANGE_NO_SUCH_ENTRY);
    apply(edit("a", true));

    assertThat(send(removal, edit("a", false))).isEqualTo(ChangeOutcome.CHANGE_NO_SUCH_ENTRY);
    assertThat(entries()).containsExactly("a");
    send(newRequest().toBuilder().setId(removal.getId()).build(), edit("a", false));
    assertThat(entries()).isEmpty();
  }

  @Test
  void aKeyThatWasUsedForAnotherChangeChangesNothing() {
    RequestStamp first = newRequest();
    send(first, edit("a", true));

    assertThat(send(first.toBuilder().setContent(1).build(), edit("b", true)))
        .isEqualTo(ChangeOutcome.CHANGE_KEY_REUSED);
    assertThat(entries()).containsExactly("a");
  }

  /** Each try has a new stamp, as if the case had come back from a backup without receipts. */
  @Test
  void aCasesKeyIsPutOnAListOnce() {
    send(newRequest(), opening());
    CaseEdit.Builder note = CaseEdit.newBuilder().setCall(7).setList(LIST);
    send(newRequest(), caseEdit(note), edit("k", true));
    assertThat(send(newRequest(), edit("k", false))).isEqualTo(ChangeOutcome.CHANGE_MADE);

    assertThat(send(newRequest(), caseEdit(note), edit("k", true)))
        .isEqualTo(ChangeOutcome.CHANGE_MADE);
    assertThat(send(newRequest(), caseEdit(note.setList("other")), edit("k", true)))
        .isEqualTo(ChangeOutcome.CHANGE_KEY_REUSED);
    assertThat(entries()).isEmpty();
  }

  @Test
  void aHeldUpOpeningOrEditOfACaseUndoesNoLaterOneButACommentIsAdded() {
    send(newRequest(), opening());
    List<RequestStamp> held = Stream.generate(this::newRequest).limit(4).toList();
    send(
        newRequest(),
        caseEdit(
            CaseEdit.newBuilder().setCall(1).setAssignee("ben").setStatus(CaseStatus.CASE_FRAUD)));

    assertThat(
            List.of(
                send(held.get(0), opening()),
                send(
                    held.get(1),
                    caseEdit(CaseEdit.newBuilder().setCall(2).setStatus(CaseStatus.CASE_OPEN))),
                send(held.get(2), caseEdit(CaseEdit.newBuilder().setCall(3).setAssignee("ana")))))
        .containsOnly(ChangeOutcome.CHANGE_OVERTAKEN);
    assertThat(send(held.get(3), caseEdit(CaseEdit.newBuilder().setCall(4).setComment("late"))))
        .isEqualTo(ChangeOutcome.CHANGE_MADE);
    assertThat(log.extension(CaseHandler.class).rows().openCaseOf("k")).isEmpty();
  }

  @Test
  void ofTwoRevocationsThatWouldLeaveNoAdministratorTheSecondIsRefused() {
    assertThat(send(newRequest(), token("ana", "a", true))).isEqualTo(ChangeOutcome.CHANGE_MADE);
    assertThat(send(newRequest(), token("ben", "b", true)))
        .isEqualTo(ChangeOutcome.CHANGE_LAST_ADMINISTRATOR);
    assertThat(log.tokens().all()).hasSize(1);
  }

  @Test
  void aHeldUpRevocationSparesALaterToken() {
    RequestStamp held = newRequest();
    send(newRequest(), token("switch", "s", false));

    assertThat(send(held, token("switch", "s", true))).isEqualTo(ChangeOutcome.CHANGE_OVERTAKEN);
  }

  @Test
  void additionsThatCrossShareNoDigestAndPassNoLimit() {
    send(newRequest(), token("ana", "x", false));
    CommandBody.Builder oneTooMany = token("ben", "y", false).body().toBuilder();
    oneTooMany.getChangeTokensBuilder().setUnlogged(TokenFacts.MOST_TOKENS - 1);

    assertThat(send(newRequest(), token("ben", "x", false)))
        .isEqualTo(ChangeOutcome.CHANGE_DIGEST_TAKEN);
    assertThat(send(newRequest(), envelope(oneTooMany)))
        .isEqualTo(ChangeOutcome.CHANGE_TOO_MANY_TOKENS);
  }

  @Test
  void aChangeOfARuleOrAStreamThatTheLogIgnoresIsNotAudited() {
    RequestStamp first = newRequest();
    send(first, newRule(1));

    assertThat(send(newRequest(), newRule(2))).isEqualTo(ChangeOutcome.CHANGE_CATALOG_CONFLICT);
    assertThat(
            send(
                newRequest(),
                new Command.PutStream(
                    Script.parseStream("CREATE STREAM calls (caller INT)"), nowMs)))
        .isEqualTo(ChangeOutcome.CHANGE_CATALOG_CONFLICT);
    assertThat(audited()).hasSize(1);
    assertThat(log.changes().receiptOf(first).orElseThrow().getRuleVersion()).isOne();
  }

  private Command newRule(int bound) {
    return envelope(
        CommandBody.newBuilder()
            .setChangeRule(
                ChangeRule.newBuilder()
                    .setName("r")
                    .setExpectedTag("")
                    .setAtMs(nowMs)
                    .setText(
                        "CREATE RULE r ON calls PARTITION BY caller WITHIN 1 HOUR HAVING COUNT(*) > "
                            + bound
                            + ";")));
  }

  @Test
  void theReceiptOfADeletionNamesThatDeletion() {
    for (int version = 1; version <= 2; version++) {
      String text = "CREATE RULE r ON calls PARTITION BY caller WITHIN 1 HOUR HAVING COUNT(*) > 1;";
      apply(new Command.PutRule(text, nowMs));
      RequestStamp request = newRequest();
      send(
          request,
          envelope(
              CommandBody.newBuilder()
                  .setChangeRule(ChangeRule.newBuilder().setName("r").setAtMs(nowMs))));

      ChangeReceipt receipt = log.changes().receiptOf(request).orElseThrow();
      assertThat(receipt.getRuleVersion()).isEqualTo(version);
      assertThat(receipt.getDeletedMs()).isEqualTo(nowMs);
    }
  }

  /** The tokens "a" and "b" administer. */
  private static Command.Envelope token(String user, String digest, boolean revokes) {
    TokenFact fact =
        TokenFact.newBuilder().setUser(user).setDigest(digest).setRevoked(revokes).build();
    return envelope(
        CommandBody.newBuilder()
            .setChangeTokens(
                ChangeTokens.newBuilder()
                    .setName(user)
                    .setRevokes(revokes)
                    .addFacts(SignedTokenFact.newBuilder().setFact(fact.toByteString()))
                    .addAllAdministrators(List.of("a", "b"))));
  }

  private Command opening() {
    return envelope(
        CommandBody.newBuilder()
            .setOpenCase(
                OpenCase.newBuilder().setKey("k").setEdit(CaseEdit.newBuilder().setCall(nowMs))));
  }

  private static Command caseEdit(CaseEdit.Builder edit) {
    return envelope(
        CommandBody.newBuilder()
            .setEditCase(EditCase.newBuilder().setId(1).setEdit(edit).setOverrules(true)));
  }

  private Command edit(String text, boolean present) {
    return ListCommands.edit(
        EditList.newBuilder()
            .setList(LIST)
            .setAtMs(nowMs)
            .setRenews(present)
            .setEntry(ListEntry.newBuilder().setText(text).setPresent(present)));
  }

  private Command expiring(String text) {
    return ListCommands.edit(
        LIST,
        ListEntry.newBuilder().setText(text).setPresent(true).setExpiresMs(nowMs + 1).build(),
        nowMs);
  }

  private void upload(
      RequestStamp request, ListVersion floor, Set<String> file, Runnable meanwhile) {
    long id = 2 * log.appliedIndex();
    apply(
        change(
                request,
                ListCommands.begin(
                    BeginListUpload.newBuilder().setList(LIST).setUpload(id).setFloor(floor)))
            .setPrepares(true));
    apply(
        ListCommands.stage(
            LIST,
            id,
            0,
            ChangeWriter.piece(
                file.stream().sorted().map(entry -> Change.of(entry, true)).iterator(), 1000)));
    meanwhile.run();
    send(
        request,
        ListCommands.commit(
            LIST,
            ListRun.newBuilder().setId(id).setPieces(1).setChanges(file.size()).build(),
            null,
            nowMs));
  }

  private RequestStamp newRequest() {
    nowMs += 1_000;
    return RequestStamp.newBuilder()
        .setId(ChangeHandler.hashOf("request " + nowMs))
        .setEarliestMs(nowMs)
        .setLatestMs(nowMs)
        .setYieldsAfterMs(nowMs)
        .build();
  }

  private ChangeOutcome send(RequestStamp request, Command... commands) {
    apply(
        change(request, commands)
            .addAudit(AuditRecord.newBuilder().setAtMs(nowMs).setSerial(log.appliedIndex())));
    return outcomeOf(request);
  }

  private ChangeOutcome outcomeOf(RequestStamp request) {
    return log.changes().receiptOf(request).orElseThrow().getOutcome();
  }

  private static ClientChange.Builder change(RequestStamp request, Command... commands) {
    return ClientChange.newBuilder()
        .setRequest(request)
        .setCommands(ByteString.copyFrom(CommandCodec.encode(List.of(commands))));
  }

  private List<AuditRecord> audited() {
    return log.audit()
        .search(new AuditTrail.Search(AuditTrail.Cursor.aheadOf(nowMs), 1, record -> true, 1000))
        .records();
  }

  private List<String> entries() {
    return log.lists().rows(LIST).page(head(), "", 100).stream().map(ListEntry::getText).toList();
  }

  private ListHead head() {
    return log.lists().rows(LIST).head();
  }

  private static Command.Envelope envelope(CommandBody.Builder body) {
    return new Command.Envelope(body.build());
  }

  private void apply(ClientChange.Builder change) {
    apply(envelope(CommandBody.newBuilder().setClientChange(change)));
  }

  private void apply(Command command) {
    assertThat(log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)))).isEmpty();
  }
}
