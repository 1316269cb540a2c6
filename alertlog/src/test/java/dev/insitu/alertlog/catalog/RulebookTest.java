package dev.insitu.alertlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.TestLog;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.ChangeRule;
import dev.insitu.protocol.proto.ChangeSetId;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Script;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams, founding and recovery, as commands of the log. */
class RulebookTest {
  private static final String COLUMNS = "a TEXT, b TEXT";
  private static final SiteList WITHOUT_S1 =
      new SiteList(List.of(new Topology.Group("s0", List.of("s0a"))), List.of("s0", "s1"));
  private static final Command ONE_SITE =
      new Command.ListSites(
          new SiteList(List.of(new Topology.Group("s0", List.of("s0a"))), List.of("s0")), 10);

  /** A log whose state is rebuilt from its store after every command, as after a restart. */
  private static final class Log {
    final AlertLogStateMachine state =
        new AlertLogStateMachine(new Topology(List.of(), List.of(), 500), new InMemoryStore());

    Log then(Command command) {
      assertThat(state.apply(state.appliedIndex() + 1, CommandCodec.encode(List.of(command))))
          .isEmpty();
      Message.Catalog live = state.catalog();
      List<String> before = rules();
      state.load();
      assertThat(state.catalog()).isEqualTo(live);
      assertThat(rules()).isEqualTo(before);
      return this;
    }

    Log vote(String voter, String columns, long atMs) {
      return then(
          new Command.Found(
              voter,
              2,
              Plan.ADAPTIVE,
              List.of(stream(columns)),
              List.of(rule("first", "b = 'x'")),
              atMs));
    }

    Log widen(String added, long atMs) {
      return then(new Command.PutStream(stream(COLUMNS + ", " + added), atMs));
    }

    Log put(String name, String where, long atMs) {
      return prepare(name, where, atMs).activate(name, atMs);
    }

    Log prepare(String name, String where, long atMs) {
      return then(new Command.PutRule(rule(name, where), atMs));
    }

    Log alert(String rule, int version, long endMs) {
      long before = state.records().count();
      then(
          new Command.Alert(
              false, rule, version, "s", "k", endMs, 1, endMs, endMs, List.of(), List.of()));
      assertThat(state.records().count()).isGreaterThan(before);
      return this;
    }

    Log activate(String name, long fromMs) {
      return then(TestLog.activation(state, name, fromMs));
    }

    /** Also checks that nothing the site has said can be taken for a statement on a live lane. */
    Log recover(Message.Catalog lost, long atMs) {
      assertThat(state.ruleSet().readableSince(lost.version())).isEqualTo(Long.MAX_VALUE);
      then(new Command.Recover(lost, 0, atMs));
      assertThat(state.ruleSet().readableSince(lost.version()))
          .isEqualTo(state.catalog().version())
          .isGreaterThan(lost.version());
      assertThat(state.catalog().lanes())
          .extracting(LaneSpec::id)
          .doesNotContainAnyElementsOf(lost.lanes().stream().map(LaneSpec::id).toList());
      return this;
    }

    List<String> rules() {
      return state.rules().stream().map(rule -> rule.rule().name() + "/" + rule.version()).toList();
    }

    NamedRule named(String name) {
      return state.ruleSet().named().get(name);
    }

    List<LaneSpec.Member> members() {
      return state.catalog().lanes().stream().flatMap(lane -> lane.members().stream()).toList();
    }

    List<Command.Published> records() {
      return records(0);
    }

    List<Command.Published> records(long offset) {
      return state.records().read(AlertFilter.ALL, offset, 100).items().stream()
          .map(AlertPage.Item::record)
          .toList();
    }

    long gaps() {
      return state.records().count();
    }
  }

  private static Log founded() {
    return new Log().vote("c0", COLUMNS, 10).vote("c1", COLUMNS, 10);
  }

  private static Schema stream(String columns) {
    return Script.parseStream("CREATE STREAM s (" + columns + ")");
  }

  private static String rule(String name, String where) {
    return "CREATE RULE %s ON s PARTITION BY a WITHIN 1 MINUTE WHERE %s HAVING COUNT(*) >= 2 WITH PROBABILITY >= 1;"
        .formatted(name, where);
  }

  @Test
  void oneVotersFileNeverFoundsTheCluster() {
    Log log =
        new Log()
            .vote("c0", "b TEXT, a TEXT", 1)
            .vote("c0", "b TEXT, a TEXT", 2)
            .vote("c1", COLUMNS, 3);
    assertThat(log.state.isFounded()).isFalse();
    assertThat(log.state.ruleSet().votes().isSplit()).isTrue();
    assertThat(log.vote("c2", COLUMNS, 4).state.catalog().streams())
        .containsExactly(stream(COLUMNS));
  }

  @Test
  void ofTwoColumnsAddedAtOnceOnlyTheFirstIsTaken() {
    Log log = founded().widen("c INT NULL", 20).widen("d INT NULL", 20);
    assertThat(log.state.catalog().streams()).containsExactly(stream(COLUMNS + ", c INT NULL"));
    assertThat(log.put("reads_d", "d = 1", 30).put("first", "b = 'x'", 30).rules())
        .containsExactly("first/1");
  }

  @Test
  void aVersionThatNeverBecomesLiveLeavesItsLaneAtOnce() {
    Log log = founded();
    List<LaneSpec.Member> before = log.members();

    log.prepare("first", "b = 'y'", 20)
        .prepare("first", "b = 'z'", 21)
        .then(new Command.ActivateRule("first", 2, 22));
    assertThat(log.members()).extracting(LaneSpec.Member::version).containsExactly(1, 3);
    assertThat(log.rules()).containsExactly("first/1");

    assertThat(log.prepare("first", "b = 'x'", 23).members()).isEqualTo(before);
    assertThat(
            log.prepare("second", "b = 'y'", 24)
                .then(new Command.DeleteRule("second", 25))
                .members())
        .isEqualTo(before);
    assertThat(log.state.ruleSet().named()).containsOnlyKeys("first");
  }

  @Test
  void aRefusalIsKeptUntilTheNextPutOrDelete() {
    Log log =
        founded()
            .prepare("first", "b = 'y'", 20)
            .then(new Command.RefuseRule("first", 2, "why", 21));

    assertThat(log.activate("first", 22).named("first").refusal()).isEqualTo("why");
    assertThat(log.members()).hasSize(1);
    assertThat(log.prepare("first", "b = 'x'", 23).named("first").refusal()).isNull();

    log.prepare("second", "b = 'y'", 24).then(new Command.RefuseRule("second", 1, "why", 25));
    assertThat(log.prepare("second", "b = 'y'", 26).named("second").preparing().version())
        .isEqualTo(2);
    log.then(new Command.RefuseRule("second", 2, "why", 27))
        .then(new Command.DeleteRule("second", 28));
    assertThat(log.named("second")).isNull();
  }

  @Test
  void onlyTheLatestRefusalsAreKept() {
    Log log = founded();
    for (int i = 0; i <= RuleTable.MAX_REFUSALS; i++) {
      log.prepare("r" + i, "b = 'y'", 20 + i)
          .then(new Command.RefuseRule("r" + i, 1, "why", 20 + i));
    }

    assertThat(log.state.ruleSet().named())
        .hasSize(1 + RuleTable.MAX_REFUSALS)
        .doesNotContainKey("r0");
  }

  @Test
  void aPreparingVersionKeepsItsFilterAndSurvivesNewLaneIds() {
    Log log = founded().prepare("first", "b = 'y'", 20).then(new Command.Refilter(0, 1, 0, 30));
    assertThat(log.members()).hasSize(2);

    log.then(new Command.Register("s0", new Message.Incarnation(40, 30), 40)).activate("first", 50);

    assertThat(log.state.catalog().lanes()).extracting(LaneSpec::id).containsExactly(1);
    assertThat(log.members())
        .extracting(LaneSpec.Member::untilMs)
        .containsExactly(50L, Time.MAX_TIME);
    assertThat(log.members()).noneMatch(LaneSpec.Member::preparing);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetunedRuleKeepsCountingFromItsInstantWhenASiteBringsBackALostChange(boolean live) {
    String mule =
        "CREATE RULE mule ON s PARTITION BY a WITHIN 30 DAYS FROM NOW HAVING COUNT(*) >= %d;";
    Command first = new Command.PutRule(mule.formatted(9), 20);
    Log lost = founded().then(first).activate("mule", 20).put("other", "b = 'y'", 30);
    Log log =
        founded().then(first).activate("mule", 20).then(new Command.PutRule(mule.formatted(8), 40));

    (live ? log.activate("mule", 40) : log).recover(lost.state.catalog(), 50);

    assertThat(log.members()).extracting(LaneSpec.Member::text).contains(mule.formatted(8));
    assertThat(log.state.catalog().lanes())
        .filteredOn(lane -> lane.keep() != null)
        .extracting(LaneSpec::keep)
        .containsExactly(new LaneSpec.Keep(mule.formatted(9), 20));
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 8})
  void aRuleThatIsPutAgainOnAnEmptiedLogGetsItsInstantBack(int bound) {
    String mule =
        "CREATE RULE mule ON s PARTITION BY a WITHIN 30 DAYS FROM NOW HAVING COUNT(*) >= %d;";
    Log lost = founded().then(new Command.PutRule(mule.formatted(9), 20)).activate("mule", 20);
    Log log = new Log().vote("c0", COLUMNS, 30).vote("c1", COLUMNS, 30);
    log.then(new Command.PutRule(mule.formatted(bound), 40)).activate("mule", 40);

    assertThat(log.recover(lost.state.catalog(), 50).state.catalog().lanes())
        .filteredOn(lane -> lane.keep() != null)
        .extracting(LaneSpec::keep)
        .containsExactly(new LaneSpec.Keep(mule.formatted(9), 20));
  }

  @Test
  void theShadowsLogJumpsToAGapEvenIfItHasLostAllItsRecords() {
    Log log = founded().recover(founded().put("other", "b = 'y'", 30).state.catalog(), 50);

    assertThat(log.state.records().of(true).read(AlertFilter.ALL, 40, 100).items())
        .containsExactly(new AlertPage.Item(50_000, log.records().get(0)));
  }

  @Test
  void preparationsGoOnAfterARestore() {
    Log lost = founded().prepare("first", "b = 'y'", 20).prepare("second", "b = 'y'", 21);

    Log log = founded().prepare("second", "b = 'z'", 30).recover(lost.state.catalog(), 40);

    assertThat(log.rules()).containsExactly("first/1");
    assertThat(log.members())
        .filteredOn(LaneSpec.Member::preparing)
        .extracting(LaneSpec.Member::text)
        .containsExactly(rule("first", "b = 'y'"), rule("second", "b = 'z'"));
    assertThat(log.activate("first", 50).activate("second", 50).rules())
        .containsExactly("first/2", "second/1");
  }

  @Test
  void aRestoredLogThatActivatesAnOldPutUndoesNoLaterOne() {
    Log lost = founded().put("first", "b = 'y'", 20).put("first", "b = 'z'", 30);

    Log log = founded().prepare("first", "b = 'y'", 20).activate("first", 40);

    assertThat(log.recover(lost.state.catalog(), 50).rules()).containsExactly("first/3");
  }

  @Test
  void aVersionThatTheLogHasHadIsNoLoss() {
    Log log = founded();
    Message.Catalog old = log.state.catalog();
    Message.Catalog latest = log.put("second", "b = 'y'", 20).state.catalog();
    assertThat(log.then(new Command.Recover(old, 0, 30)).state.catalog()).isEqualTo(latest);
    assertThat(log.gaps()).isZero();
  }

  @Test
  void aRuleThatIsTakenBackIsLiveFromBeforeTheChangeOfItsFilter() {
    Log lost = founded().put("second", "b = 'y'", 20).then(new Command.Refilter(0, 1, 0, 30));
    assertThat(founded().recover(lost.state.catalog(), 50).named("second").current().fromMs())
        .isEqualTo(20);

    lost.then(new Command.Settled((Time.KEPT_MS + 60_000) / 500, Map.of()));
    assertThat(lost.members()).hasSize(2);
    Log copy = founded().put("second", "b = 'y'", 20);
    assertThat(copy.recover(lost.state.catalog(), 50).named("second").current().fromMs())
        .isEqualTo(20);
  }

  @Test
  void anOlderLostCatalogUndoesNothing() {
    Log lost = founded().put("second", "b = 'y'", 20);
    Message.Catalog older = lost.state.catalog();
    Message.Catalog newer =
        lost.then(new Command.DeleteRule("second", 30)).put("first", "b = 'z'", 40).state.catalog();

    Log log = founded().recover(newer, 50).recover(older, 60);
    assertThat(log.rules()).containsExactly("first/2");
    assertThat(log.gaps()).isOne();
    assertThat(founded().recover(older, 50).recover(newer, 60).rules()).containsExactly("first/2");
  }

  @Test
  void anOldCatalogThatAnEmptiedLogHasTakenBackUndoesNothing() {
    Log real = founded().put("old", "b = 'o'", 20);
    Message.Catalog stale = real.state.catalog();
    Message.Catalog latest =
        real.put("fresh", "b = 'f'", 30).then(new Command.DeleteRule("old", 40)).state.catalog();
    Message.Catalog passedOn = emptied(100).recover(stale, 110).state.catalog();

    assertThat(real.recover(passedOn, 200).rules()).containsExactly("first/1", "fresh/1");
    assertThat(emptied(200).recover(passedOn, 210).recover(latest, 220).rules())
        .containsExactly("first/1", "fresh/1");
  }

  @Test
  void norDoesOneThatWasChangedMeanwhile() {
    Log real = founded().put("old", "b = 'o'", 20);
    Message.Catalog stale = real.state.catalog();
    real.put("fresh", "b = 'f'", 30);
    Message.Catalog passedOn =
        emptied(100).recover(stale, 110).put("other", "b = 'p'", 120).state.catalog();

    assertThat(real.recover(passedOn, 200).rules()).contains("fresh/1");
  }

  @Test
  void ofTwoChangesOfOneRuleTheLaterWinsWhenTheVolumesReturn() {
    Log real = founded().put("both", "b = 'o'", 20).put("gone", "b = 'g'", 21);
    Message.Catalog stale = real.state.catalog();
    real.put("both", "b = 'r'", 30).then(new Command.DeleteRule("gone", 31));
    Message.Catalog passedOn =
        emptied(100).recover(stale, 110).put("both", "b = 'p'", 120).state.catalog();

    real.recover(passedOn, 200);

    assertThat(real.state.rules())
        .map(version -> version.rule().text())
        .containsExactlyInAnyOrder(rule("first", "b = 'x'"), rule("both", "b = 'p'"));
  }

  @Test
  void aCopyFromBetweenTheReturnsOfTwoSitesBringsNoDeletedRuleBack() {
    Log lost = founded().put("older", "b = 'o'", 20);
    Message.Catalog older = lost.state.catalog();
    Message.Catalog newer = lost.put("newer", "b = 'n'", 30).state.catalog();
    Log copy = emptied(100).recover(older, 110).put("brief", "b = 'b'", 120);
    Log log = emptied(100).recover(older, 110).put("brief", "b = 'b'", 120).recover(newer, 130);
    log.then(new Command.DeleteRule("brief", 140))
        .then(new Command.Settled((Time.KEPT_MS + 60_000) / 500, Map.of()));

    assertThat(copy.recover(log.state.catalog(), 9_000_000).rules())
        .containsExactlyInAnyOrder("first/1", "older/1", "newer/1");
  }

  @Test
  void aChangeThatOnlyAnAbsentSiteKnowsOutlivesTwoRestoresWithAChangeBetween() {
    Log real = founded().put("old", "b = 'o'", 20);
    Message.Catalog stale = real.state.catalog();
    Message.Catalog latest = real.put("fresh", "b = 'f'", 30).state.catalog();
    Message.Catalog passedOn =
        emptied(100).recover(stale, 110).put("other", "b = 'p'", 120).state.catalog();

    assertThat(emptied(200).recover(passedOn, 210).recover(latest, 220).rules())
        .contains("fresh/1", "other/1");
  }

  @Test
  void soDoesADeletionThatHasLeftNoOtherTrace() {
    Log real = founded().put("old", "b = 'o'", 20);
    Message.Catalog stale = real.state.catalog();
    long laterMs = 2 * Time.KEPT_MS;
    real.then(new Command.DeleteRule("old", 30)).then(new Command.Settled(laterMs / 500, Map.of()));
    Message.Catalog latest = real.state.catalog();
    assertThat(real.members()).hasSize(1);
    Message.Catalog passedOn =
        emptied(laterMs)
            .recover(stale, laterMs)
            .put("other", "b = 'p'", laterMs + 1)
            .state
            .catalog();

    assertThat(
            emptied(laterMs + 2)
                .recover(passedOn, laterMs + 3)
                .recover(latest, laterMs + 4)
                .rules())
        .containsExactlyInAnyOrder("first/1", "other/1");
    assertThat(
            emptied(laterMs + 2)
                .recover(latest, laterMs + 3)
                .recover(passedOn, laterMs + 4)
                .rules())
        .containsExactlyInAnyOrder("first/1", "other/1");
  }

  @Test
  void ofTwoChangesOfOneRuleTheLaterWinsInEitherOrder() {
    Log real = founded().put("shared", "b = 'o'", 20);
    Message.Catalog stale = real.state.catalog();
    Message.Catalog absent =
        real.put("shared", "b = 'early'", 30).put("fresh", "b = 'f'", 40).state.catalog();
    Message.Catalog passedOn =
        emptied(100).recover(stale, 110).put("shared", "b = 'late'", 120).state.catalog();

    for (Log merged :
        List.of(
            emptied(200).recover(passedOn, 210).recover(absent, 220),
            emptied(200).recover(absent, 210).recover(passedOn, 220))) {
      assertThat(merged.state.rules().stream().map(it -> it.rule().text()))
          .containsExactlyInAnyOrder(
              rule("first", "b = 'x'"), rule("shared", "b = 'late'"), rule("fresh", "b = 'f'"));
      assertThat(merged.members().stream().filter(it -> it.untilMs() == Time.MAX_TIME)).hasSize(3);
    }
  }

  @Test
  void theLogIgnoresAChangeThatExpectsAnotherTag() {
    Log log = founded();
    String read = log.named("first").tag().orElseThrow();
    log.then(change("first", "b = 'one'", it -> it.setExpectedTag(read)))
        .then(change("first", "b = 'two'", it -> it.setExpectedTag(read)))
        .then(change("first", "b = 'new'", it -> it.setExpectedTag("")))
        .then(change("first", "", it -> it.clearText().setExpectedTag(read)));

    assertThat(log.named("first").isAlready(rule("first", "b = 'one'"))).isTrue();
  }

  @Test
  void theRulesOfASetBecomeLiveTogether() {
    Log log = founded().then(inSet("first", 3)).then(inSet("second", 3));
    log.activate("first", 30).activate("second", 40).then(inSet("third", 3));
    assertThat(log.rules()).containsExactly("first/1");

    log.activate("third", 50);
    assertThat(log.rules()).containsExactly("first/2", "second/1", "third/1");
    assertThat(log.state.rules()).extracting(RuleVersion::fromMs).containsOnly(50L);
  }

  @Test
  void aRuleThatIsAlreadyInForceCanCompleteASet() {
    Log log = founded().then(inSet("second", 2)).activate("second", 30);
    log.then(change("first", "b = 'x'", it -> it.setSet(set(2))));

    assertThat(log.rules()).containsExactly("first/1", "second/1");
  }

  @Test
  void aSetFailsIfOneRuleIsRefusedOrNeverComes() {
    Log log = founded().then(inSet("first", 3)).then(inSet("second", 3)).activate("first", 30);
    assertThat(log.state.ruleSet().failedSets(19)).isEmpty();
    assertThat(log.state.ruleSet().failedSets(20)).containsKeys("first", "second");

    log.then(inSet("third", 3)).activate("second", 30);
    log.then(new Command.RefuseRule("second", 1, "too costly", 40)).activate("third", 50);
    assertThat(log.rules()).containsExactly("first/1");
    assertThat(log.state.ruleSet().failedSets(0).get("third")).contains("second");
  }

  @Test
  void aSetMayHaveMoreRulesThanPrepareAtOnce() {
    int size = PreparationLimit.MOST + 2;
    Log log = founded();
    for (int i = 0; i < size; i++) {
      log.then(inSet("r" + i, size)).activate("r" + i, 30);
    }
    assertThat(log.rules()).hasSize(size + 1);
  }

  @Test
  void setsThatShareAPreparingVersionBecomeLiveTogether() {
    Log log = founded().then(inPair("one", "a")).then(inPair("one", "b"));
    log.then(inPair("two", "a")).then(inPair("two", "c")).activate("a", 30).activate("c", 30);
    assertThat(log.rules()).containsExactly("first/1");

    assertThat(log.activate("b", 40).rules())
        .containsExactlyInAnyOrder("first/1", "a/1", "b/1", "c/1");
  }

  @Test
  void setsThatShareOnlyARuleInForceDoNotWaitForEachOther() {
    Log log = founded().then(inPair("one", "first")).then(inPair("one", "d"));
    log.then(inPair("two", "first")).then(inPair("two", "e"));
    assertThat(log.state.ruleSet().failedSets(100)).isEmpty();

    assertThat(log.activate("d", 30).rules()).containsExactlyInAnyOrder("first/1", "d/1");
  }

  @Test
  void aSetThatWasGivenUpOrOvertakenHoldsBackNoWholeOne() {
    Log log = founded().then(inPair("given up", "a")).then(inPair("overtaken", "a"));
    log.then(change("b", "b = 'old'", it -> it.setSet(set(2).toBuilder().setId("overtaken"))));
    log.then(inPair("whole", "a")).then(inPair("whole", "b")).then(inPair("given up later", "a"));

    assertThat(log.activate("b", 30).activate("a", 30).rules())
        .containsExactlyInAnyOrder("first/1", "a/1", "b/2");
  }

  private static Command inPair(String id, String name) {
    return change(
        name, "b = 'x'", it -> it.setSet(set(2).toBuilder().setId(id)).setKeepsSets(true));
  }

  private static ChangeSetId set(int size) {
    return ChangeSetId.newBuilder().setId("file").setSize(size).build();
  }

  private static Command inSet(String name, int size) {
    return change(name, "b = 'new'", it -> it.setSet(set(size)));
  }

  private static Command change(
      String name, String where, UnaryOperator<ChangeRule.Builder> terms) {
    ChangeRule.Builder change =
        ChangeRule.newBuilder().setName(name).setText(rule(name, where)).setAtMs(20);
    return new Command.Envelope(
        CommandBody.newBuilder().setChangeRule(terms.apply(change)).build());
  }

  @Test
  void theFilesOfAnEmptiedLogOverruleNothingByWayOfANewSite() {
    Log real = founded().then(new Command.DeleteRule("first", 20)).put("fresh", "b = 'f'", 30);
    Message.Catalog latest = real.state.catalog();
    Message.Catalog files = emptied(100).state.catalog();

    assertThat(real.recover(files, 200).rules()).containsExactly("fresh/1");
    assertThat(real.gaps()).isOne();
    assertThat(emptied(200).recover(latest, 210).recover(files, 220).rules())
        .containsExactly("fresh/1");
    assertThat(emptied(200).recover(files, 210).recover(latest, 220).rules())
        .containsExactly("fresh/1");
  }

  @Test
  void norDoTheyOverruleTheFilesThatTheClusterBeganWith() {
    List<String> edited = List.of(rule("edited", "b = 'e'"));
    Log other =
        new Log()
            .then(new Command.Found("c0", 1, Plan.ADAPTIVE, List.of(stream(COLUMNS)), edited, 100));

    assertThat(founded().recover(other.state.catalog(), 200).rules()).containsExactly("first/1");
  }

  @Test
  void anOldCatalogThatAnotherLogHasPassedOnStillShowsThatThereWasOne() {
    Log lost = founded();
    Message.Catalog stale = lost.state.catalog();
    Log real = emptied(50).recover(lost.put("fresh", "b = 'f'", 30).state.catalog(), 60);

    real.recover(emptied(100).recover(stale, 110).state.catalog(), 200);

    assertThat(real.rules()).containsExactly("first/1", "fresh/1");
    assertThat(real.state.records().nextOffset()).isEqualTo(200_001);
  }

  @Test
  void aMergedCatalogIsNewerThanBothOfItsParts() {
    Message.Catalog lost = founded().put("lost", "b = 'l'", 20).state.catalog();
    Log log = founded().put("own", "b = 'o'", 30);
    Message.Catalog own = log.state.catalog();
    Message.Catalog merged = log.recover(lost, 40).state.catalog();

    assertThat(emptied(100).recover(own, 110).recover(merged, 120).rules())
        .containsExactlyInAnyOrder("first/1", "lost/1", "own/1");
  }

  @Test
  void aSiteThatAnEmptiedLogKnowsOnlyAsRemovedGetsItsGapWithTheLoss() {
    String slow = rule("slow", "b = 'y'").replaceFirst("WITHIN \\d+ \\w+", "WITHIN 2 HOURS");
    Log lost = founded().then(new Command.PutRule(slow, 20)).activate("slow", 20);
    Log log = emptied(100).then(new Command.ListSites(WITHOUT_S1, 100));
    assertThat(log.gaps()).isZero();

    log.then(new Command.Witnessed(5, 1, 105)).recover(lost.state.catalog(), 110);

    assertThat(log.state.removedMs("s1")).isEqualTo(105);
    assertThat(log.records(110_000)).contains(new Command.Gap("s1", 0, 7_260_105, 110));
  }

  @Test
  void soDoesOneThatCameAndWentSinceTheCopyWasMade() {
    Log log = founded().then(ONE_SITE).then(new Command.Restored(5, 1, 100));

    assertThat(log.then(new Command.ListSites(WITHOUT_S1, 110)).state.removedMs("s1"))
        .isEqualTo(110);
    assertThat(log.then(new Command.Restored(9, 2, 200)).state.removedMs("s1")).isEqualTo(110);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSitesGapForLostEventsGrowsWithTheWindowsThatMayHoldThem(boolean takenBack) {
    String slow = rule("slow", "b = 'y'").replaceFirst("WITHIN \\d+ \\w+", "WITHIN 2 HOURS");
    Log log = founded().then(new Command.Register("s0", new Message.Incarnation(40, 30), 40));
    if (takenBack) {
      Log lost = founded().then(new Command.PutRule(slow, 20)).activate("slow", 20);
      log.recover(lost.state.catalog(), 50);
    } else {
      log.then(new Command.PutRule(slow, 50)).activate("slow", 50);
    }
    long gaps = log.gaps();
    log.put("another", "b = 'a'", 60);

    assertThat(log.gaps()).isEqualTo(gaps);
    assertThat(log.records(takenBack ? 50_000 : 0))
        .contains(new Command.Gap("s0", 0, 7_260_040, 50));
  }

  @Test
  void theLongerGapEndsNoWaitForTheSite() {
    String slow = rule("slow", "b = 'y'").replaceFirst("WITHIN \\d+ \\w+", "WITHIN 2 HOURS");
    Log log = founded().then(new Command.Register("s0", new Message.Incarnation(40, 30), 40));
    log.then(new Command.Owed("s0", 45)).then(new Command.PutRule(slow, 50)).activate("slow", 50);

    assertThat(log.state.owedFromMs("s0")).isEqualTo(45);
  }

  @Test
  void butNotWithARuleThatBeginsAfterThose() {
    String slow = rule("slow", "b = 'y'").replaceFirst("WITHIN \\d+ \\w+", "WITHIN 2 HOURS");
    Log log = founded().then(new Command.Register("s0", new Message.Incarnation(40, 30), 40));
    log.then(new Command.PutRule(slow, 7_300_000)).activate("slow", 7_300_000);

    assertThat(log.gaps()).isOne();
  }

  private static Log emptied(long atMs) {
    return new Log().vote("c0", COLUMNS, atMs).vote("c1", COLUMNS, atMs);
  }

  @Test
  void changesMadeAfterTheRestoreWin() {
    Log lost =
        founded()
            .widen("c INT NULL", 20)
            .put("first", "b = 'y'", 21)
            .put("number", "c = 1", 22)
            .put("kept", "b = 'k'", 23);
    Log log =
        founded()
            .widen("c TEXT NULL", 30)
            .put("first", "b = 'z'", 31)
            .recover(lost.state.catalog(), 40);

    assertThat(log.state.catalog().streams()).containsExactly(stream(COLUMNS + ", c TEXT NULL"));
    assertThat(log.rules()).containsExactlyInAnyOrder("first/3", "kept/1");
    assertThat(log.state.rules()).anyMatch(rule -> rule.rule().text().contains("'z'"));
  }

  @Test
  void theSitesOverruleTheFilesOfEmptiedCoordinators() {
    Message.Catalog lost = founded().then(new Command.DeleteRule("first", 20)).state.catalog();
    Log log =
        new Log().vote("c0", "b TEXT, a INT", 30).vote("c1", "b TEXT, a INT", 30).recover(lost, 40);
    assertThat(log.state.catalog().streams()).containsExactly(stream(COLUMNS));
    assertThat(log.rules()).isEmpty();
  }

  @Test
  void aRuleKeepsItsVersionAndSoItsAlertsIdsThoughTheFilesHaveItsLatestText() {
    Message.Catalog lost = founded().put("first", "b = 'y'", 20).state.catalog();
    List<String> edited = List.of(rule("first", "b = 'y'"));
    Log log = new Log().then(new Command.Found("c0", 1, Plan.ADAPTIVE, lost.streams(), edited, 30));
    assertThat(log.recover(lost, 40).rules()).containsExactly("first/2");
  }

  @Test
  void everyVersionThatWasLiveSinceTheRestoreKeepsItsWindows() {
    Message.Catalog lost = founded().put("other", "b = 'o'", 20).state.catalog();
    Log log =
        founded()
            .put("first", "b = 'y'", 30)
            .put("brief", "b = 'b'", 31)
            .put("first", "b = 'x'", 40)
            .then(new Command.DeleteRule("brief", 45))
            .put("first", "b = 'z'", 50)
            .recover(lost, 60);

    assertThat(log.members())
        .extracting(
            LaneSpec.Member::text,
            LaneSpec.Member::version,
            LaneSpec.Member::fromMs,
            LaneSpec.Member::untilMs)
        .containsExactlyInAnyOrder(
            tuple(rule("first", "b = 'x'"), 1, Time.MIN_TIME, 30L),
            tuple(rule("first", "b = 'y'"), 2, 30L, 40L),
            tuple(rule("first", "b = 'x'"), 3, 40L, 50L),
            tuple(rule("first", "b = 'z'"), 4, 50L, Time.MAX_TIME),
            tuple(rule("brief", "b = 'b'"), 1, 31L, 45L),
            tuple(rule("other", "b = 'o'"), 1, 20L, Time.MAX_TIME));
    assertThat(log.rules()).containsExactlyInAnyOrder("first/4", "other/1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostVersionsKeepTheirNumbersThoughTheRuleIsPutBeforeTheirSiteReturns(boolean fromACopy) {
    Message.Catalog lost =
        founded().put("first", "b = 'y'", 20).put("first", "b = 'z'", 30).state.catalog();
    Log log = founded().then(ONE_SITE);
    if (fromACopy) {
      log.then(new Command.Restored(5, 1, 90_000));
    }
    log.put("first", "b = 'n'", 100_000).recover(lost, 110_000);

    assertThat(log.members())
        .extracting(LaneSpec.Member::text, LaneSpec.Member::version)
        .containsExactlyInAnyOrder(
            tuple(rule("first", "b = 'x'"), 1),
            tuple(rule("first", "b = 'y'"), 2),
            tuple(rule("first", "b = 'z'"), 3),
            tuple(rule("first", "b = 'n'"), 10));
  }

  @Test
  void versionsCountOnOnceEverySiteIsHeardAfterARestore() {
    Log log =
        founded()
            .then(ONE_SITE)
            .then(new Command.Restored(5, 1, 90_000))
            .then(new Command.Heard(Map.of("s0", 190L)));

    assertThat(log.put("first", "b = 'n'", 100_000).rules()).containsExactly("first/2");
  }

  @Test
  void aLostVersionThatMustTakeAnotherNumberDisplacesNoOther() {
    Message.Catalog lost =
        founded().put("first", "b = 'y'", 20).put("first", "b = 'z'", 30).state.catalog();
    Log log = founded().put("first", "b = 'n'", 40).alert("first", 2, 45).recover(lost, 50);

    assertThat(log.members())
        .filteredOn(member -> member.text().contains("'z'"))
        .extracting(LaneSpec.Member::version)
        .containsExactly(3);
    assertThat(log.state.ruleSet().history().rule("first", 2).orElseThrow().text()).contains("'n'");
  }

  @Test
  void aLostVersionKeepsItsNumberThoughTheLogHasGapsAndAlertsOfOtherVersions() {
    Message.Catalog lost = founded().put("first", "b = 'y'", 20).state.catalog();
    Log log =
        founded()
            .then(new Command.Register("s0", new Message.Incarnation(5, 1), 25))
            .alert("first", 1, 30)
            .put("first", "b = 'n'", 40)
            .recover(lost, 50);

    assertThat(log.members())
        .filteredOn(member -> member.text().contains("'y'"))
        .extracting(LaneSpec.Member::version)
        .containsExactly(2);
  }

  @Test
  void theGapOfAForgottenSiteBeginsAtTheFirstRestoreThatMayHaveForgottenIt() {
    long hourMs = 3_600_000;
    Log log =
        founded()
            .then(new Command.Restored(0, 1, hourMs))
            .then(new Command.Restored(0, 2, 10 * hourMs))
            .then(new Command.Restored(0, 3, 12 * hourMs))
            .then(
                new Command.Register(
                    "s1", new Message.Incarnation(5 * hourMs, Time.MAX_TIME), 12 * hourMs));

    assertThat(log.state.hasGap("s1", 10 * hourMs, 11 * hourMs)).isTrue();
    assertThat(log.state.hasGap("s1", 9 * hourMs, 11 * hourMs)).isFalse();
  }

  @Test
  void aSitesOldLossTakesNoOffsetThatAnEmptiedLogHadUsed() {
    Log log = founded().then(new Command.Register("s0", new Message.Incarnation(5, 1), 90_000));

    assertThat(log.gaps()).isOne();
    assertThat(log.state.records().nextOffset()).isEqualTo(90_000_001);
  }

  @Test
  void theCatalogGetsANewVersionWhenACoordinatorSignsUnderANewAuthority() {
    Log log = founded();
    Message.Catalog first = log.state.catalog();
    log.then(new Command.Signer("c0", 7)).then(new Command.Signer("c1", 7));
    assertThat(log.state.catalog()).isEqualTo(first);

    long second = log.then(new Command.Signer("c0", 8)).state.catalog().version();
    assertThat(second).isGreaterThan(first.version());
    assertThat(log.then(new Command.Signer("c0", 8)).state.catalog().version()).isEqualTo(second);
    // Until now, c1 may have signed with its old certificate.
    assertThat(log.then(new Command.Signer("c1", 8)).state.catalog().version())
        .isGreaterThan(second);
    assertThat(log.state.catalog().lanes()).isEqualTo(first.lanes());
  }

  @Test
  void aRuleThatWasPutAgainStillAlertsWhenItsLostPreparationReturns() {
    Message.Catalog lost = founded().prepare("second", "b = 'y'", 20).state.catalog();
    Log log = founded().put("second", "b = 'y'", 30).alert("second", 1, 35).recover(lost, 40);

    assertThat(log.rules()).containsExactly("first/1", "second/1");
    assertThat(log.state.ruleSet().history().rule("second", 1)).isPresent();
  }

  @Test
  void aVersionThatAlertsBetweenTheReturnsOfTwoSitesTakesNoLostNumber() {
    Log lost = founded().put("other", "b = 'o'", 20);
    Message.Catalog older = lost.state.catalog();
    Message.Catalog newer = lost.put("first", "b = 'y'", 30).state.catalog();
    List<Topology.Group> two =
        List.of(new Topology.Group("s0", List.of("s0a")), new Topology.Group("s1", List.of("s1a")));
    Log log =
        founded()
            .then(new Command.ListSites(new SiteList(two, List.of("s0", "s1")), 10))
            .put("first", "b = 'n'", 100_000)
            .recover(older, 110_000);
    int own = log.named("first").current().version();
    log.then(
            new Command.Alert(
                false, "first", own, "s", "k", 111_000, 1, 111_000, 111_000, List.of(), List.of()))
        .recover(newer, 120_000);

    assertThat(log.members())
        .extracting(LaneSpec.Member::text, LaneSpec.Member::version)
        .contains(tuple(rule("first", "b = 'y'"), 2), tuple(rule("first", "b = 'n'"), own));
  }

  @Test
  void aRuleThatWaitedForASiteGetsItsGapWhenItIsDroppedBeforeThatReturns() {
    Log log = waitingForS0().then(new Command.DeleteRule("patient", 50_000));
    log.then(new Command.Settled(10_000, Map.of("s0", 0L)));
    log.then(new Command.Settled(10_120, Map.of("s0", 0L)));

    assertThat(log.records())
        .containsExactly(new Command.Gap("*", 30_000, 50_000, 5_000_000, "patient"));
  }

  @Test
  void soItDoesWhenThatSiteIsRemoved() {
    Log log =
        waitingForS0()
            .then(new Command.ListSites(new SiteList(List.of(), List.of("s0")), 5_000_000));

    assertThat(log.records())
        .contains(new Command.Gap("*", 30_000, 1_400_000, 5_000_000, "patient"));
  }

  @Test
  void eachLossOfASiteGetsAGapThoughAnEarlierOneCoversIt() {
    String slow = rule("slow", "b = 'y'").replaceFirst("WITHIN \\d+ \\w+", "WITHIN 24 HOURS");
    Log log = founded().then(ONE_SITE).then(new Command.PutRule(slow, 20)).activate("slow", 20);
    log.then(new Command.Register("s0", new Message.Incarnation(40, 30), 40))
        .then(new Command.DeleteRule("slow", 50))
        .then(new Command.ListSites(new SiteList(List.of(), List.of("s0")), 60));

    assertThat(log.records())
        .map(record -> ((Command.Gap) record).raisedAtMs())
        .containsExactly(40L, 60L);
  }

  @Test
  void suchAGapIsNotRepeatedForEachSite() {
    Log log =
        waitingForS0()
            .then(new Command.Gap("s0", 30_000, 90_000, 5_000_000))
            .then(new Command.Gap("s1", 30_000, 90_000, 5_000_000));

    assertThat(log.records())
        .containsOnlyOnce(new Command.Gap("*", 30_000, 90_000, 5_000_000, "patient"));
  }

  private static Log waitingForS0() {
    String waiting = rule("patient", "b = 'y'").replace(";", "") + " WAIT FOR ALL SITES";
    return founded()
        .then(ONE_SITE)
        .then(new Command.PutRule(waiting, 20))
        .activate("patient", 20)
        .then(new Command.Settled(1, Map.of("s0", 0L)))
        .then(new Command.Owed("s0", 30_000));
  }

  /** No command tells a log that was rolled back in place of its loss until a site reports. */
  @Test
  void aLostVersionKeepsItsNumberThoughItsRuleIsPutJustAfterARollbackInPlace() {
    Message.Catalog lost = founded().then(ONE_SITE).put("first", "b = 'y'", 20).state.catalog();
    Log log = founded().then(ONE_SITE).put("first", "b = 'n'", 100_000);
    log.alert("first", log.named("first").current().version(), 105_000).recover(lost, 110_000);

    assertThat(log.members())
        .filteredOn(member -> member.text().contains("'y'"))
        .extracting(LaneSpec.Member::version)
        .containsExactly(2);
  }

  @Test
  void soDoesOneThatOnlyASiteKnowsOfWhichIsCutOffAfterTheRollback() {
    Message.Catalog lost = bothHeard().put("first", "b = 'y'", 11_000).state.catalog();
    Log log =
        bothHeard().then(new Command.Heard(Map.of("s0", 60L))).put("first", "b = 'n'", 31_000);
    log.alert("first", log.named("first").current().version(), 35_000).recover(lost, 40_000);

    assertThat(log.members())
        .filteredOn(member -> member.text().contains("'y'"))
        .extracting(LaneSpec.Member::version)
        .containsExactly(2);
  }

  @Test
  void versionsAreCountedAsEverInACutAndOnceAllSitesAreHeardAfterASilence() {
    Log log = bothHeard();
    for (long beat = 21; beat <= 100; beat++) {
      log.then(new Command.Heard(Map.of("s0", beat)));
    }
    assertThat(log.put("first", "b = 'y'", 51_000).rules()).containsExactly("first/2");

    log.then(new Command.Heard(Map.of("s0", 200L, "s1", 200L)));
    assertThat(log.put("first", "b = 'n'", 101_000).rules()).containsExactly("first/3");
  }

  private static Log bothHeard() {
    List<Topology.Group> two =
        List.of(new Topology.Group("s0", List.of("s0a")), new Topology.Group("s1", List.of("s1a")));
    return founded()
        .then(new Command.ListSites(new SiteList(two, List.of("s0", "s1")), 10))
        .then(new Command.Heard(Map.of("s0", 20L, "s1", 20L)));
  }
}
