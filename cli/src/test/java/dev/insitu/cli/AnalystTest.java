package dev.insitu.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * An analyst's work in the console and on the command line, against real processes. Those start
 * slowly, so the cases share them.
 */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AnalystTest {
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = TestCluster.up(folder);
  }

  @AfterEach
  void heal() throws Exception {
    cluster.processes().heal("s2");
    TestCluster.await(() -> cluster.attempt("status").exitCode() == 0);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().down();
  }

  @Test
  @Order(1)
  void alertsExplainThemselves() throws Exception {
    try (Browser browser = new Browser(address())) {
      ConsoleTour tour = new ConsoleTour(cluster, browser);
      tour.signInWithADoubleClick();
      tour.followAFraudToItsEvidence();
      tour.seeEachStepOfAPattern();
      tour.seeNoZeroUnderAnAlertWithPartOfItsEvents();
      tour.seeMarkupAsText();
      tour.readALongDecimalExactly();
      tour.readAnAlertOnAPhone();
    }
  }

  @Test
  @Order(2)
  void allAlertsCanBeSearchedAndExported() throws Exception {
    try (Browser browser = signedIn()) {
      SearchTour tour = new SearchTour(cluster, browser);
      tour.plantAlerts();
      tour.searchOnTheCommandLine();
      tour.searchAndTurnPages();
      tour.zoomIntoAChart();
      tour.export();
      tour.tryAgainAfterAFailure();
      tour.searchOnAPhone();
    }
  }

  @Test
  @Order(3)
  void aKeyCanBeInvestigated() throws Exception {
    try (Browser browser = signedIn()) {
      InvestigationTour tour = new InvestigationTour(cluster, browser);
      tour.goFromAnAlertToThePhonesOtherCalls();
      tour.fetchEveryEventOfABusyKey();
      tour.seeAnEventThatWasJustAcknowledged();
      tour.learnWhatCanBeLookedUp();
    }
  }

  @Test
  @Order(4)
  void aCutSiteIsNamedAndItsReturnRevisesAnAlert() throws Exception {
    try (Browser browser = signedIn()) {
      new StatusTour(cluster, browser).seeACutSite();
      new InvestigationTour(cluster, browser).followAnAlertToItsRevision();
    }
  }

  @Test
  @Order(5)
  void rulesAreEditedWithoutLosingAnyonesText() throws Exception {
    try (Browser browser = signedIn()) {
      EditorTour tour = new EditorTour(cluster, browser);
      tour.createARuleAfterAMistake();
      tour.keepADraftThroughAReloadAndAConflict();
      tour.keepAnExistingRuleFromANewOneOfItsName();
      tour.seeARuleStayLiveAfterARefusedEdit();
      tour.deleteTheRule();
    }
  }

  @Test
  @Order(6)
  void whatIsNotKnownIsNotShownAsWell() throws Exception {
    try (Browser browser = signedIn()) {
      StatusTour tour = new StatusTour(cluster, browser);
      tour.seeThatThePendingListIsUnknownWhileItsCallFails();
      tour.seeThatThePageIsOutOfDateWhileItsCoordinatorIsSilent();
      tour.seeWhetherTheStandbyIsWarm();
      tour.seeThePendingListKeptBehindTheRules();
      tour.turnThePagesOfThePendingList();
      tour.seeFourHundredSites();
    }
  }

  @Test
  @Order(7)
  void aCaseGoesFromItsAlertsToAVerdict() throws Exception {
    try (Browser browser = signedIn()) {
      CaseTour tour = new CaseTour(cluster, browser);
      tour.goFromAnAlertToItsCase();
      tour.keepADraftAndCommentOnceThoughTheAnswerIsLost();
      tour.learnThatAColleagueWasFaster();
      tour.barThePhoneWithOneClick();
      tour.seeEachRulesPrecision();
      tour.turnPagesAndExport();
      tour.openACaseOnAPhone();
    }
  }

  @Test
  @Order(8)
  void deadMachinesShowAndTheWorkGoesOn() throws Exception {
    try (Browser browser = signedIn()) {
      // An investigation first asks a site's last member.
      cluster.processes().kill("c0");
      cluster.processes().kill("s1c");
      new StatusTour(cluster, browser).seeDeadMachines("c0", "s1c");
      new InvestigationTour(cluster, browser).workThroughAFailover();
      new CaseTour(cluster, browser).workThroughAFailover();
    } finally {
      cluster.processes().start("c0");
      cluster.processes().start("s1c");
    }
  }

  /** The last coordinator is seldom the active one, so the overview has to cross a link. */
  private static String address() throws IOException {
    return cluster.processes().node("c2").url();
  }

  private static Browser signedIn() throws IOException {
    return Browser.signedIn(address(), cluster.processes().token());
  }
}
