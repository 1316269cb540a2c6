package dev.insitu.casework.cases;

import static dev.insitu.alertlog.TestLog.alert;
import static dev.insitu.alertlog.store.KeyValueStore.Table.STATE;
import static dev.insitu.protocol.proto.CaseStatus.CASE_FALSE_ALARM;
import static dev.insitu.protocol.proto.CaseStatus.CASE_FRAUD;
import static dev.insitu.protocol.proto.CaseStatus.CASE_OPEN;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.alertlog.store.Rows;
import dev.insitu.casework.Casework;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.Case;
import dev.insitu.protocol.proto.CaseAlert;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.EditCase;
import dev.insitu.protocol.proto.OpenCase;
import dev.insitu.protocol.proto.RaiseLevel;
import dev.insitu.rules.Shadow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CaseHandlerTest {
  private final InMemoryStore store = new InMemoryStore();
  private TestLog log = new TestLog(Casework::openLog, store);
  private long calls;

  @Test
  void aKeysAlertsShareACaseUntilThatIsClosed() {
    log.apply(alert("each", "+1", 10), alert("monthly", "+1", 10), alert("each", "+2", 10));
    log.apply(alert("each", "+1", 10), alert("each", "+1", 20));
    apply(edit(1, by("ana").setStatus(CASE_FRAUD)));
    log.apply(alert("each", "+1", 30));

    assertThat(all()).containsExactly("1 +1 each=2 monthly=1", "2 +2 each=1", "3 +1 each=1");
    assertThat(tallies()).containsExactly(" 2/1/0", "each 2/1/0", "monthly 0/1/0");
    assertThat(rows().alerts(1, Long.MAX_VALUE, 2))
        .map(CaseAlert::getEndMs)
        .containsExactly(20L, 10L, 10L);
  }

  @Test
  void aRevisionStaysWithItsAlertInAClosedCase() {
    log.apply(alert("each", "+1", 10, "s2").withProbability(0.8));
    apply(edit(1, by("ana").setStatus(CASE_FALSE_ALARM)));
    assertThat(
            log.apply(
                new Command.Alert(
                    true, "each", 1, "calls", "+1", 10, 0.9, 20, 20, List.of(), List.of())))
        .isTrue();

    assertThat(all()).containsExactly("1 +1 each=1");
    assertThat(rows().alerts(1, Long.MAX_VALUE, 9))
        .map(it -> it.getOffset() + " " + it.getProbability())
        .containsExactly("1 0.9");
  }

  @Test
  void aShadowsAlertReachesNoCase() {
    String shadow = Shadow.nameOf("each");
    log.apply(new Command.PutRule(Shadow.of(TestLog.SCRIPT.rules().get(0)).text(), 1));
    log.apply(TestLog.activation(log.state, shadow, 2), alert(shadow, "+1", 10));

    assertThat(log.state.records().shadows().records().nextOffset()).isEqualTo(1);
    assertThat(all()).isEmpty();
  }

  @Test
  void casesBeginWithTheirFeatureLevel() {
    log = new TestLog(Casework::openLog, new InMemoryStore(), FeatureLevel.V9);
    log.apply(alert("each", "+1", 10), alert("each", "+2", 10));
    log.apply(
        new Command.Envelope(
            CommandBody.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(10)).build()),
        alert("each", "+1", 20));

    assertThat(all()).containsExactly("1 +1 each=1");
  }

  @Test
  void noEditUndoesOneThatItsAuthorHasNotSeen() {
    log.apply(alert("each", "+1", 10));
    apply(edit(1, by("ana").setStatus(CASE_FRAUD).setAssignee("ana")));
    apply(edit(1, by("ivo").setStatus(CASE_FALSE_ALARM)));
    apply(edit(1, by("ivo").setAssignee("ivo")));
    apply(edit(1, by("ivo").setStatus(CASE_OPEN)).setExpectedVersion(0).setOverrules(true));
    assertThat(rows().edits(1, 0, 9)).hasSize(1);

    apply(edit(1, by("eva").setComment("a comment is no conflict")));
    apply(edit(1, by("ivo").setStatus(CASE_FALSE_ALARM)).setExpectedVersion(1).setOverrules(true));
    apply(edit(1, by("ana").setAssignee("ivo")));
    assertThat(rows().edits(1, 0, 9))
        .map(CaseEdit::getAuthor)
        .containsExactly("ana", "eva", "ivo", "ana");
    assertThat(tallies()).contains("each 0/0/1");
  }

  @Test
  void anUnseenAlertStopsAVerdictButNoAssignment() {
    log.apply(alert("each", "+1", 10), alert("each", "+1", 20));
    apply(edit(1, by("ana").setStatus(CASE_FALSE_ALARM)).setExpectedAlerts(1));
    apply(edit(1, by("ivo").setAssignee("ivo")).setExpectedAlerts(1));
    apply(edit(1, by("eva").setStatus(CASE_FRAUD)).setExpectedAlerts(2));

    assertThat(rows().edits(1, 0, 9)).map(CaseEdit::getAuthor).containsExactly("ivo", "eva");
  }

  @ParameterizedTest
  @CsvSource({"V12, ana", "V13, eva"})
  void anUnseenRevisionStopsAVerdictFromLevel13(FeatureLevel level, String judge) {
    log = new TestLog(Casework::openLog, new InMemoryStore(), level);
    log.apply(alert("each", "+1", 10, "s2").withProbability(0.8));
    log.apply(
        new Command.Alert(true, "each", 1, "calls", "+1", 10, 0.9, 20, 20, List.of(), List.of()));

    apply(edit(1, by("ana").setStatus(CASE_FALSE_ALARM)).setExpectedAlerts(1));
    apply(edit(1, by("eva").setStatus(CASE_FRAUD)).setExpectedAlerts(1).setExpectedRevisions(1));

    assertThat(rows().edits(1, 0, 9)).map(CaseEdit::getAuthor).containsExactly(judge);
  }

  @Test
  void aRepeatedCallHasNoEffectEvenAfterLaterOnes() {
    Command open =
        new Command.Envelope(
            CommandBody.newBuilder()
                .setOpenCase(OpenCase.newBuilder().setKey("+1").setEdit(by("ana")))
                .build());
    EditCase.Builder close = edit(1, by("ana").setStatus(CASE_FRAUD).setComment("sure"));
    log.apply(open);
    apply(close);
    log.apply(open);
    apply(edit(1, by("ivo").setStatus(CASE_OPEN)));
    apply(close);

    assertThat(all()).hasSize(1);
    assertThat(rows().edits(1, 0, 9)).hasSize(3);
    assertThat(rows().openCaseOf("+1")).isPresent();
  }

  @Test
  void aKeyNeverGetsASecondOpenCase() {
    log.apply(alert("each", "+1", 10));
    apply(edit(1, by("ana").setStatus(CASE_FRAUD)));
    log.apply(alert("each", "+1", 20));

    assertThat(rows().refusalOf(edit(1, by("ana").setStatus(CASE_OPEN)).build()))
        .contains(ChangeOutcome.CHANGE_OTHER_OPEN_CASE);
  }

  @Test
  void onlyACaseThatNobodyHasEditedGoesWithItsAlerts() {
    for (int i = 0; i < 3000; i++) {
      log.apply(alert("each", i % 2 == 0 ? "+" + i : "hot", 10 + i));
    }
    apply(edit(1, by("ana").setComment("later")));
    log.apply(alert("each", "+2", 5000), new Command.Trim(3000));
    log.apply(TestLog.settled(1000), TestLog.settled(2000));

    assertThat(all()).containsExactly("1 +0 each=1", "3 +2 each=2");
    assertThat(tallies()).contains("each 2/0/0");
    List<byte[]> left = new ArrayList<>();
    store.scan(STATE, Rows.of("case "), Rows.of("case0"), (key, row) -> left.add(key));
    assertThat(left).hasSizeLessThan(20);
  }

  @Test
  void noIdIsUsedAgainAfterALoss() {
    log.apply(alert("each", "+1", 10), new Command.Restored(5, 7000), alert("each", "+2", 10));

    assertThat(all()).containsExactly("1 +1 each=1", "7000000 +2 each=1");
  }

  @Test
  void everySearchFindsWhatAWalkThroughAllCasesDoes() {
    Random random = new Random(1);
    List<CaseStatus> statuses = List.of(CASE_OPEN, CASE_FRAUD, CASE_FALSE_ALARM);
    List<String> people = List.of("", "ana", "ivo");
    for (int i = 0; i < 4000; i++) {
      log.apply(alert(random.nextInt(5) == 0 ? "monthly" : "each", "+" + random.nextInt(900), i));
      apply(
          edit(
                  1 + random.nextInt(1 + i / 2),
                  by("ana")
                      .setStatus(statuses.get(random.nextInt(3)))
                      .setAssignee(people.get(random.nextInt(3))))
              .setOverrules(true));
    }
    List<Case> all = rows().from(0, Integer.MAX_VALUE);
    for (int i = 0; i < 100; i++) {
      Set<CaseStatus> wanted =
          random.nextBoolean() ? CaseSearch.ANY_STATUS : Set.of(statuses.get(random.nextInt(3)));
      Set<String> keys = i % 5 == 0 ? Set.of("+" + i) : Set.of();
      boolean monthly = random.nextBoolean();
      String assignee = random.nextBoolean() ? null : people.get(random.nextInt(3));
      CaseSearch search = new CaseSearch(wanted, keys, monthly ? "monthly" : null, assignee, 0);
      List<Case> found = new ArrayList<>();
      for (long before = Long.MAX_VALUE; before > 0; ) {
        CaseSearch.Page page = search.page(rows(), before, 1 + random.nextInt(400));
        page.cases().forEach(one -> found.add(0, one));
        before = page.next().orElse(0);
      }
      assertThat(found)
          .isEqualTo(
              all.stream()
                  .filter(one -> wanted.contains(one.getStatus()))
                  .filter(one -> keys.isEmpty() || keys.contains(one.getKey()))
                  .filter(one -> !monthly || describe(one).contains("monthly"))
                  .filter(one -> assignee == null || assignee.equals(one.getAssignee()))
                  .toList());
      List<Case> queued = new ArrayList<>();
      for (Optional<QueuePlace> at = Optional.of(QueuePlace.TOP); at.isPresent(); ) {
        CaseSearch.Queue queue = search.queue(rows(), at.get(), 1 + random.nextInt(400));
        queue.cases().forEach(one -> queued.add(0, one));
        at = queue.next().map(place -> QueuePlace.parse(place.toString()).orElseThrow());
      }
      assertThat(queued)
          .isEqualTo(found.stream().sorted(Comparator.comparing(QueuePlace::of)).toList());
    }
    assertThat(log.state.extension(CaseHandler.class).tallies().get(0).getFraud())
        .isEqualTo(all.stream().filter(one -> one.getStatus() == CASE_FRAUD).count());
  }

  private CaseEdit.Builder by(String author) {
    return CaseEdit.newBuilder().setAuthor(author).setAtMs(100).setCall(calls++);
  }

  private static EditCase.Builder edit(long id, CaseEdit.Builder edit) {
    return EditCase.newBuilder().setId(id).setEdit(edit);
  }

  private void apply(EditCase.Builder edit) {
    log.apply(new Command.Envelope(CommandBody.newBuilder().setEditCase(edit).build()));
  }

  private CaseRows rows() {
    return log.state.extension(CaseHandler.class).rows();
  }

  private List<String> all() {
    return rows().from(0, Integer.MAX_VALUE).stream().map(CaseHandlerTest::describe).toList();
  }

  private static String describe(Case one) {
    return one.getRulesList().stream()
        .map(rule -> rule.getName() + "=" + rule.getAlerts())
        .collect(joining(" ", one.getId() + " " + one.getKey() + " ", ""));
  }

  private List<String> tallies() {
    return log.state.extension(CaseHandler.class).tallies().stream()
        .map(
            it ->
                "%s %d/%d/%d"
                    .formatted(it.getRule(), it.getOpen(), it.getFraud(), it.getFalseAlarm()))
        .toList();
  }
}
