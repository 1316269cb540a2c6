package dev.insitu.replication.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.insitu.host.Folders;
import dev.insitu.protocol.message.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorLogTest {
  @TempDir private Path folder;
  private MirrorGroup group;

  @BeforeEach
  void start() {
    group = new MirrorGroup(1, folder);
    group.pass(50);
  }

  static LongStream seeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void entriesComeInOrderAndOnceThroughLossReorderingAndRestarts(long seed) {
    MirrorGroup lossy = new MirrorGroup(seed, folder);
    Random random = new Random(seed);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    List<String> confirmed = new ArrayList<>();
    List<Boolean> barriersHeld = new ArrayList<>();
    lossy.lossShare = 0.2;
    lossy.jitterMs = 100;
    for (int step = 0; step < 2000; step++) {
      String entry = step + " ".repeat(random.nextInt(50) == 0 ? 40_000 : 0);
      int committed = lossy.committed.size();
      switch (random.nextInt(4)) {
        case 0 -> lossy.committed.add(entry);
        case 1 ->
            calls.add(
                lossy.mirror.append(entry.getBytes(UTF_8)).thenRun(() -> confirmed.add(entry)));
        case 2 ->
            calls.add(
                lossy
                    .mirror
                    .barrier()
                    .thenRun(() -> barriersHeld.add(lossy.mirrored.entries.size() >= committed)));
        default -> lossy.congested = random.nextInt(4) == 0;
      }
      String voter = random.nextBoolean() ? "a" : "b";
      switch (random.nextInt(400)) {
        case 0 -> lossy.restartMirror(false);
        case 1 -> lossy.restartVoter(lossy.followed);
        case 2 -> lossy.followed = voter;
        case 3 -> lossy.restartMirror(true);
        case 4 -> lossy.restartVoter(voter);
        default -> lossy.pass(10);
      }
      List<String> mirrored = lossy.mirrored.entries;
      assertThat(mirrored.equals(lossy.committed.subList(0, mirrored.size()))).isTrue();
    }
    lossy.lossShare = 0;
    lossy.congested = false;
    lossy.pass(5000);

    assertThat(lossy.mirrored.entries)
        .isEqualTo(lossy.committed)
        .doesNotHaveDuplicates()
        .containsAll(confirmed);
    assertThat(calls).allMatch(CompletableFuture::isDone);
    assertThat(confirmed).isNotEmpty();
    assertThat(barriersHeld).containsOnly(true);
    assertThat(lossy.mirror.isCaughtUp()).isTrue();
  }

  @Test
  void anEntryIsPushedWithoutWaitingForAHeartbeat() {
    group.committed.add("alert");
    group.pass(20);

    assertThat(group.mirrored.entries).containsExactly("alert");
  }

  @Test
  void aMirrorBehindACongestedLinkWaitsToServe() {
    commit(5, 70_000);
    group.restartMirror(false);
    group.congested = true;
    group.pass(2 * MirrorLog.HEARTBEAT_MS);
    assertThat(group.mirrored.entries).hasSize(2);
    assertThat(group.mirror.isCaughtUp()).isFalse();

    group.congested = false;
    group.pass(20);
    assertThat(group.mirror.isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"making its folder", "starting", "saving", "checking", "reading"})
  void aFailedSnapshotIsMadeAgainAfterAPauseWhileTheVoterGoesOn(String step) throws IOException {
    commit(30, ListReplica.TAIL_BYTES / 20);
    ListReplica voter = group.replicaOf("a");
    Function<Path, CompletableFuture<Void>> healthy = voter.afterSave;
    UncheckedIOException full = new UncheckedIOException(new IOException("the disk is full"));
    switch (step) {
      case "making its folder" -> Files.createFile(folder.resolve("a"));
      case "starting" ->
          voter.afterSave =
              saved -> {
                throw full;
              };
      case "saving" -> voter.afterSave = saved -> CompletableFuture.failedFuture(full);
      case "checking" ->
          voter.afterSave =
              saved -> {
                assertThatNoException()
                    .isThrownBy(() -> Files.writeString(saved.resolve("entries"), ListReplica.ROT));
                return healthy.apply(saved);
              };
      default ->
          voter.afterSave =
              saved -> {
                assertThat(saved.resolve("a folder can't be read").toFile().mkdir()).isTrue();
                return healthy.apply(saved);
              };
    }
    group.restartMirror(false);
    commit(100, 1);
    assertThat(voter.entries).isEqualTo(group.committed);
    assertThat(voter.snapshotsBegun).isLessThanOrEqualTo(1);
    assertThat(group.mirror.isCaughtUp()).isFalse();

    voter.afterSave = healthy;
    // This works only if the failed snapshot has left nothing behind.
    Files.delete(folder.resolve("a"));
    group.pass(MirrorFeed.SNAPSHOT_RETRY_MS);
    assertThat(group.mirror.isCaughtUp()).isTrue();
    assertThat(group.mirrored.entries).isEqualTo(group.committed);
  }

  @Test
  void aSilentMirrorIsSentOnlyAWindowAndThenCatchesUpWithoutASnapshot() {
    group.lossShare = 1;
    commit(100, 10);
    assertThat(group.entriesSentToMirror).isEqualTo(MirrorFeed.MOST_UNACKNOWLEDGED);

    group.lossShare = 0;
    group.pass(3 * MirrorLog.HEARTBEAT_MS);
    assertThat(group.mirrored.entries).isEqualTo(group.committed);
    assertThat(group.mirrored.snapshotsLoaded).isZero();
  }

  @Test
  void aMirrorThatTheTailNoLongerReachesServesOnlyAfterASnapshot() throws IOException {
    commit(30, ListReplica.TAIL_BYTES / 20);
    group.restartMirror(false);
    awaitService();

    assertThat(group.mirrored.entries).isEqualTo(group.committed);
    assertThat(group.mirrored.snapshotsLoaded).isOne();
    assertThat(Folders.list(folder.resolve("a"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 8})
  void aMirrorWithEntriesOfALostLogDropsThemBeforeItServes(int entriesOfNewLog) {
    commit(5, 1);
    group.restartMirror(true);
    group.committed.clear();
    group.restartVoter("a");
    group.restartVoter("b");
    IntStream.range(0, entriesOfNewLog).forEach(i -> group.committed.add("new " + i));
    awaitService();

    assertThat(group.mirrored.entries).isEqualTo(group.committed);
  }

  @Test
  void aMirrorThatRestartsOnADiskOfAnotherLogIsNotFedWhereItsLastRunLeftOff() {
    commit(5, 1);
    group.mirrored = new ListReplica();
    IntStream.range(0, 7).forEach(i -> group.mirrored.add("other " + i));
    group.restartMirror(true);
    group.lossShare = 1;
    group.pass(10);
    group.lossShare = 0;
    IntStream.range(0, 5).forEach(i -> group.committed.add("later " + i));
    awaitService();

    assertThat(group.mirrored.entries).isEqualTo(group.committed);
  }

  @Test
  void aChangeOfVoterFailsCallsAtOnceAndInterruptsNoService() {
    group.lossShare = 1;
    CompletableFuture<byte[]> lost = group.mirror.append(new byte[] {1});
    group.lossShare = 0;
    group.followed = "b";
    group.pass(10);
    assertThat(lost).isCompletedExceptionally();
    assertThat(group.mirror.isCaughtUp()).isTrue();

    CompletableFuture<byte[]> again = group.mirror.append(new byte[] {1});
    group.pass(40);
    assertThat(again).isCompleted();
    assertThat(group.mirrored.entries).hasSize(1);
  }

  @Test
  void aLostCallFailsWithTheNextHeartbeat() {
    group.lossShare = 1;
    CompletableFuture<byte[]> append = group.mirror.append(new byte[] {1});
    group.lossShare = 0;
    group.pass(MirrorLog.HEARTBEAT_MS);

    assertThat(append).isCompletedExceptionally();
  }

  @Test
  void aMirrorFollowsItsVoterOutOfService() {
    group.hasMajority = false;
    CompletableFuture<byte[]> append = group.mirror.append(new byte[] {1});
    group.pass(30);
    assertThat(append).isCompletedExceptionally();

    group.pass(MirrorLog.HEARTBEAT_MS);
    assertThat(group.mirror.isCaughtUp()).isFalse();
  }

  @Test
  void aSilentVoterFailsCallsAndThenTheMirror() {
    group.lossShare = 1;
    CompletableFuture<byte[]> append = group.mirror.append(new byte[] {1});
    group.pass(MirrorLog.SILENCE_MS);
    assertThat(append).isCompletedExceptionally();
    assertThat(group.mirror.barrier()).isCompletedExceptionally();
    assertThat(group.mirror.isCaughtUp()).isTrue();

    group.pass(MirrorLog.STALE_MS / 2 - MirrorLog.SILENCE_MS);
    assertThat(group.mirror.isCaughtUp()).isTrue();

    group.pass(MirrorLog.STALE_MS / 2);
    assertThat(group.mirror.isCaughtUp()).isFalse();
    assertThat(group.mirror.failure()).isPresent();
    assertThat(group.mirror.isMerelyBehind()).isFalse();
  }

  @Test
  void aMirrorThatHearsItsVoterIsMerelyBehindForAWhile() {
    Message.OfLog ahead = new Message.VoterStatus(0, 1_000, true, "", 0, 0);
    group.lossShare = 1;
    List<Boolean> behind = new ArrayList<>();
    for (int second = 0; second < 40; second++) {
      group.mirror.receive("a", ahead);
      group.pass(1_000);
      behind.add(group.mirror.isMerelyBehind());
    }
    assertThat(behind.subList(0, 2)).containsOnly(false);
    assertThat(behind.subList(3, 29)).containsOnly(true);
    assertThat(behind.subList(30, 40)).containsOnly(false);
  }

  @Test
  void callsInFlightAreBounded() {
    for (int i = 0; i < 1024; i++) {
      assertThat(group.mirror.barrier()).isNotDone();
    }
    assertThat(group.mirror.barrier()).isCompletedExceptionally();

    group.pass(30);
    assertThat(group.mirror.barrier()).isNotDone();
  }

  @Test
  void strangersAndOtherVotersAreIgnored() {
    Message.Entries.Entry entry = new Message.Entries.Entry(0, ByteBuffer.wrap(new byte[] {1}));
    group.mirror.receive("b", new Message.Entries(EntryTail.START, List.of(entry)));
    group.mirror.receive("stranger", new Message.Entries(EntryTail.START, List.of(entry)));
    group.feedOf("a").receive("stranger", new Message.Append(1, entry.bytes()));

    assertThat(group.mirrored.entries).isEmpty();
    assertThat(group.committed).isEmpty();
  }

  private void awaitService() {
    for (int ticks = 0; !group.mirror.isCaughtUp(); ticks++) {
      assertThat(ticks).isLessThan(500);
      group.pass(10);
    }
  }

  private void commit(int entries, int bytesEach) {
    IntStream.range(0, entries).forEach(i -> group.committed.add(i + " ".repeat(bytesEach)));
    group.pass(10L * entries);
  }
}
