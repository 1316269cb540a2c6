package dev.insitu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither {@code send} nor {@code --watch} saves a row that the other has saved, or drops one. */
class SendAndWatchTest extends SendFixture {
  @Test
  void aFollowedFileThatIsAlsoSentByHandIsSavedOnce() throws Exception {
    Path file = append("a.csv", HEADER + rows(0, 3));
    watch(NEVER_SECONDS);
    TestCluster.await(() -> site.numbers().size() == 3);
    site.send(file);

    assertThat(site.numbers()).doesNotHaveDuplicates();
  }

  @Test
  void aFileIsSavedOnceIfItIsSentByHandWhileItsFollowerIsStopped() throws Exception {
    append("a.csv", HEADER + rows(0, 3));
    watch(NEVER_SECONDS);
    assertSaved(3);
    stopWatching();
    Run byHand = site.send("--json", append("a.csv", rows(3, 6)));
    assertThat(byHand.json().get("saved")).hasToString("{\"s0\":3}");
    append("a.csv", rows(6, 9));
    watch(NEVER_SECONDS);
    assertSaved(9);

    append("a.csv", rows(5, 6) + rows(9, 10));
    TestCluster.await(() -> site.numbers().contains(9));
    assertThat(site.numbers()).as("an equal row is another event").endsWith(5, 9);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 50})
  void aFileIsFollowedAfterItsFirstRowWasMended(int rows) throws Exception {
    Path file = folder.resolve("a.csv");
    Files.writeString(file, HEADER + site.nowMs + ",,x\n" + rows(1, rows));
    site.send("--rejects", folder.resolve("by-hand"), file);
    append("b.csv", HEADER + rows(0, rows));
    watch(NEVER_SECONDS);

    assertSaved(rows);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 50})
  void aFollowedFileIsSortedAndSentByHand(int rows) throws Exception {
    Path file = append("a.csv", HEADER + rows(0, rows));
    watch(NEVER_SECONDS);
    assertSaved(rows);
    stopWatching();
    List<String> lines = new ArrayList<>(rows(0, rows).lines().toList());
    Collections.reverse(lines);
    site.send(Files.writeString(file, HEADER + String.join("\n", lines)));

    assertThat(site.numbers()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aParcelThatWasUnderWayIsSentByHand(boolean itArrived) throws Exception {
    site.heldUpRows = itArrived ? 0 : 5;
    site.losesAnswers = itArrived;
    Path file = append("a.csv", HEADER + rows(0, 5));
    watch(NEVER_SECONDS);
    TestCluster.await(() -> site.hasHeldUpABatch() || !site.numbers().isEmpty());
    stopWatching();
    site.heldUpRows = 0;
    site.losesAnswers = false;
    site.send(append("a.csv", rows(5, 7)));
    site.releaseBatches();
    watch(NEVER_SECONDS);
    assertSaved(7);

    site.send(file);
    assertSaved(7);
  }

  @Test
  void aKilledSendersBatchArrivesAfterTheFollowerHasAskedForIt() throws Exception {
    killWhileHeldUp(append("a.csv", HEADER + rows(0, 5)));
    site.heldUpRows = 0;
    append("a.csv", rows(5, 7));
    watch(NEVER_SECONDS);
    assertSaved(7);
    site.releaseBatches();
    assertSaved(7);

    append("a.csv", rows(4, 5) + rows(7, 8));
    TestCluster.await(() -> site.numbers().contains(7));
    assertThat(site.numbers()).as("an equal row is another event").endsWith(4, 7);
  }

  @Test
  void aKilledSendersBatchArrivesAfterTheFollowerHasSentAPartOfIt() throws Exception {
    killWhileHeldUp(Files.writeString(folder.resolve("longer.csv"), HEADER + rows(0, 5)));
    append("a.csv", HEADER + rows(0, 3));
    watch(NEVER_SECONDS);
    assertSaved(3);
    site.releaseBatches();

    assertThat(site.numbers()).containsAll(upTo(3));
    assertThat(site.numbers()).doesNotHaveDuplicates();
  }

  private void killWhileHeldUp(Path file) throws Exception {
    site.heldUpRows = 5;
    Thread byHand = new Thread(() -> site.send(file));
    byHand.start();
    TestCluster.await(site::hasHeldUpABatch);
    byHand.interrupt();
    byHand.join();
  }

  @Test
  void aCopyIsSentFromAnotherFolderWhileItsFollowerCatchesUp() throws Exception {
    String text = HEADER + rows(0, 20_000);
    Path copy = Files.writeString(folder.resolve("copy.csv"), text);
    watch(NEVER_SECONDS);
    awaitRound();
    CompletableFuture<Run> byHand = CompletableFuture.supplyAsync(() -> site.send(copy));
    TestCluster.await(() -> site.numbers().contains(0));
    append("a.csv", text);
    byHand.get();

    assertSaved(20_000);
  }

  @Test
  void aCopyIsPipedWhileItsFollowerCatchesUp() throws Exception {
    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    CompletableFuture<Run> byHand = CompletableFuture.supplyAsync(() -> site.send(pipe));
    try (Writer writer = Files.newBufferedWriter(pipe)) {
      append("a.csv", HEADER + rows(0, 5));
      watch(NEVER_SECONDS);
      assertSaved(5);
      writer.write(HEADER + rows(0, 5));
    }

    assertThat(byHand.get().exitCode()).isZero();
    assertThat(site.numbers()).doesNotHaveDuplicates();
  }

  @Test
  void aFollowedFileThatHasLostItsFirstRowIsSentByHand() throws Exception {
    Path file = append("a.csv", HEADER + rows(0, 20));
    watch(NEVER_SECONDS);
    assertSaved(20);
    stopWatching();

    assertThat(site.send(Files.writeString(file, HEADER + rows(1, 60))).exitCode()).isZero();
    assertThat(site.numbers()).filteredOn(n -> n >= 0).isEqualTo(upTo(60));
  }

  @Test
  void theLaterExportsOfASeriesThatWasFollowedAreSentByHand() throws Exception {
    String text = rows(0, 100);
    append("a.csv", HEADER + text);
    watch(NEVER_SECONDS);
    assertSaved(100);
    for (int n = 100; n < 115; n += 5) {
      text = rows(n, n + 5) + text;
      site.send(Files.writeString(folder.resolve(n + ".csv"), HEADER + text));
    }

    assertSaved(115);
  }

  @Test
  void aFollowerNamesTheLastLineOfAFileThatWasSentByHand() throws Exception {
    site.send(append("a.csv", HEADER + rows(0, 3)));
    watch(NEVER_SECONDS);
    assertSaved(3);
    stopWatching();

    assertThat(said).contains("a.csv, to line 4: 0 saved, 3 repeats");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileIsSentByHandAgainAndAgainWhileItGrowsAndIsFollowed(boolean asCopy) throws Exception {
    Path file = append("a.csv", HEADER + rows(0, 1));
    watch(NEVER_SECONDS);
    assertSaved(1);
    for (int n = 1; n < 200; n += 20) {
      append("a.csv", rows(n, n + 10));
      Path sent =
          asCopy ? Files.writeString(folder.resolve("copy"), HEADER + rows(0, n + 20)) : file;
      CompletableFuture<Run> byHand = CompletableFuture.supplyAsync(() -> site.send(sent));
      for (int more = n + 10; more < n + 20; more++) {
        append("a.csv", rows(more, more + 1));
        Thread.sleep(10);
      }
      byHand.get();
    }

    assertSaved(201);
  }

  @Test
  void aRowThatWasSentByHandStandsForOneRowThroughRestartsAndOtherSendings() throws Exception {
    Path file = append("a.csv", HEADER + rows(0, 3));
    site.send(file);
    watch(NEVER_SECONDS);
    assertSaved(3);
    stopWatching();
    site.send(file);
    append("a.csv", rows(2, 4));
    watch(NEVER_SECONDS);
    awaitRound();

    assertThat(site.numbers()).filteredOn(n -> n >= 0).containsExactly(0, 1, 2, 2, 3);
  }
}
