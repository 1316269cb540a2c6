package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands make of a rule's status, against a coordinator whose answers are made up. */
class RuleStatusTest {
  private static final String PREPARING =
      "'status':'preparing','version':1,'live_from':0,'preparing':{'version':2,'percent':40}";

  @TempDir Path folder;

  /** The rule's fields in each listing. The last one is repeated. */
  private final ArrayDeque<String> listings = new ArrayDeque<>();

  @Test
  void aPutShowsItsProgressAndEndsWithTheCost() throws IOException {
    Run put =
        put(PREPARING, "'status':'live','version':2,'live_from':5000,'events_per_second':12.5");

    assertThat(put.exitCode()).isZero();
    assertThat(put.err()).contains("version 2 of r is preparing: 40%");
    assertThat(put.out()).contains("version 2 of r applies from", "costs 12.5 events a second");
  }

  @Test
  void aRefusedPutFailsWithTheReason() throws IOException {
    Run put =
        put(
            PREPARING,
            "'status':'pending','version':1,'live_from':0,'refused':{'version':2},'reason':'too costly'");

    assertThat(put.exitCode()).isEqualTo(Failures.FOUND_WANTING);
    assertThat(put.out()).contains("version 2 of r was refused, and version 1 stays: too costly");
  }

  @Test
  void anOvertakenPutFails() throws IOException {
    Run put = put(PREPARING, "'status':'live','version':3,'live_from':5000");

    assertThat(put.exitCode()).isEqualTo(Failures.FOUND_WANTING);
    assertThat(put.err()).contains("version 2 of r was dropped");
  }

  @Test
  void aPutNeedNotWait() throws IOException {
    listings.add(PREPARING);

    assertThat(run("rules", "put", ruleFile(), "--no-wait").exitCode()).isZero();
  }

  @Test
  void statusFailsForALagEvenWhileTheNextVersionIsPreparing() throws IOException {
    listings.addAll(List.of(PREPARING, PREPARING + ",'lag_ms':3000"));

    assertThat(run("status").exitCode()).isZero();
    Run status = run("status");
    assertThat(status.exitCode()).isEqualTo(Failures.FOUND_WANTING);
    assertThat(status.out()).contains("3,000 ms behind", "The alerts of these rules come late: r.");
  }

  @Test
  void aRollbackPassesOverAnEndedVersionWithTheTextInForce() throws IOException {
    listings.add("'status':'live','version':2,'live_from':5000");

    assertThat(run("rules", "rollback", "r").err()).contains("going back to the text of version 1");
  }

  private Run put(String... states) throws IOException {
    listings.add("'status':'live','version':1,'live_from':0");
    listings.addAll(List.of(states));
    return run("rules", "put", ruleFile());
  }

  private Path ruleFile() throws IOException {
    return Files.writeString(
        folder.resolve("r.sql"),
        "CREATE RULE r ON s PARTITION BY k WITHIN 1 MINUTE HAVING COUNT(*) >= 2");
  }

  private Run run(Object... arguments) throws IOException {
    return new MadeUpCoordinator(folder, this::answer).run(arguments);
  }

  private String answer(String path) {
    return switch (path) {
      case "/v1/streams" -> "{'streams':[{'text':'CREATE STREAM s (k TEXT)'}]}";
      case "/v1/nodes" ->
          "{'seen_by':'c0','nodes':[{'name':'c0','role':'coordinator','group':'west','state':'ready','detail':'','note':''}]}";
      case "/v1/rules/r/history" ->
          """
          {'versions':[{'version':3,'status':'live','text':'new'},{'version':2,'status':'ended','text':'new'},
          {'version':1,'status':'ended','text':'old'}]}""";
      case "/v1/overview" -> "{'active':'west','sites':[]}";
      case "/v1/rules" ->
          "{'rules':[{'name':'r','unreachable':[],%s}]}"
              .formatted(listings.size() > 1 ? listings.remove() : listings.element());
      default -> "{'name':'r','version':2}";
    };
  }
}
