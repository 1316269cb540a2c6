package dev.insitu.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tries rules before they go live, in the console and on the command line, against real processes.
 */
@Tag("slow")
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class TryingRulesTest {
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = TestCluster.up(folder);
    BacktestTour.plantCalls(cluster);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.processes().down();
  }

  @Test
  @Order(1)
  void aBacktestShowsAMistypedThresholdBeforeItIsLive() throws Exception {
    try (Browser browser = signedIn()) {
      BacktestTour tour = new BacktestTour(cluster, browser);
      tour.findTheLiveAlertsOnTheCommandLine();
      tour.tryAListAndTwoStreams();
      tour.beToldOfMistakes();
      tour.catchAMistypedThreshold();
      tour.cancel();
      tour.seeACutSiteNamed();
    }
  }

  @Test
  @Order(3)
  void allOfItWorksThroughAFailover() throws Exception {
    try (Browser browser = signedIn()) {
      BacktestTour tour = new BacktestTour(cluster, browser);
      tour.loseTheCoordinatorAndAMember();
      tour.beMovedToAnotherCoordinator();
    }
  }

  private static Browser signedIn() throws IOException {
    return Browser.signedIn(cluster.processes().node("c2").url(), cluster.processes().token());
  }
}
