package dev.insitu.node.replication.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MirrorLogTest {
  private final MirrorPair pair = new MirrorPair(1);

  static LongStream seeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void entriesComeInOrderAndOnceThroughLossReorderingAndRestarts(long seed) {
    MirrorPair lossy = new MirrorPair(seed);
    Random random = new Random(seed);
    List<String> confirmed = new ArrayList<>();
    List<Boolean> barriersHeld = new ArrayList<>();
    lossy.lossShare = 0.2;
    lossy.jitterMs = 100;
    for (int step = 0; step < 2000; step++) {
      String entry = step + " ".repeat(random.nextInt(50) == 0 ? 40_000 : 0);
      int committed = lossy.committed.size();
      switch (random.nextInt(4)) {
        case 0 -> lossy.committed.add(entry);
        case 1 -> lossy.mirror.append(entry.getBytes(UTF_8)).thenRun(() -> confirmed.add(entry));
        case 2 ->
            lossy
                .mirror
                .barrier()
                .thenRun(() -> barriersHeld.add(lossy.mirrored.size() >= committed));
        default -> lossy.congested = random.nextInt(4) == 0;
      }
      switch (random.nextInt(400)) {
        case 0 -> lossy.restartMirror();
        case 1 -> lossy.restartVoter();
        default -> lossy.pass(10);
      }
      assertThat(lossy.mirrored.equals(lossy.committed.subList(0, lossy.mirrored.size()))).isTrue();
    }
    lossy.lossShare = 0;
    lossy.congested = false;
    lossy.pass(5000);

    assertThat(lossy.mirrored)
        .isEqualTo(lossy.committed)
        .doesNotHaveDuplicates()
        .containsAll(confirmed);
    assertThat(confirmed).isNotEmpty();
    assertThat(barriersHeld).containsOnly(true);
    assertThat(lossy.mirror.isCaughtUp()).isTrue();
  }

  @Test
  void anEntryIsPushedWithoutWaitingForABeat() {
    pair.pass(50);
    pair.committed.add("alert");
    pair.pass(20);

    assertThat(pair.mirrored).containsExactly("alert");
  }

  @Test
  void aCongestedLinkGetsOneBatchABeatAndTheMirrorWaitsToServe() {
    for (int i = 0; i < 5; i++) {
      pair.committed.add(i + " ".repeat(70_000));
    }
    pair.congested = true;
    pair.pass(2 * MirrorFeed.BEAT_MS);
    assertThat(pair.mirrored).hasSize(2);
    assertThat(pair.mirror.isCaughtUp()).isFalse();

    pair.congested = false;
    pair.pass(20);
    assertThat(pair.mirror.isCaughtUp()).isTrue();
  }

  @Test
  void aMirrorFollowsItsVoterOutOfService() {
    pair.pass(50);
    pair.hasMajority = false;
    CompletableFuture<byte[]> append = pair.mirror.append(new byte[] {1});
    pair.pass(30);
    assertThat(append).isCompletedExceptionally();

    pair.pass(MirrorFeed.BEAT_MS);
    assertThat(pair.mirror.isCaughtUp()).isFalse();
  }

  @Test
  void aSilentVoterFailsCallsAndThenTheMirror() {
    pair.pass(50);
    pair.lossShare = 1;
    CompletableFuture<byte[]> append = pair.mirror.append(new byte[] {1});
    pair.pass(MirrorLog.SILENCE_MS);
    assertThat(append).isCompletedExceptionally();
    assertThat(pair.mirror.barrier()).isCompletedExceptionally();
    assertThat(pair.mirror.isCaughtUp()).isTrue();

    pair.pass(MirrorLog.STALE_MS);
    assertThat(pair.mirror.isCaughtUp()).isFalse();
    assertThat(pair.mirror.failure()).isPresent();
  }

  @Test
  void callsInFlightAreBounded() {
    pair.pass(50);
    for (int i = 0; i < 1024; i++) {
      assertThat(pair.mirror.barrier()).isNotDone();
    }
    assertThat(pair.mirror.barrier()).isCompletedExceptionally();

    pair.pass(30);
    assertThat(pair.mirror.barrier()).isNotDone();
  }

  @Test
  void strangersAreIgnored() {
    ByteBuffer entry = ByteBuffer.wrap(new byte[] {1});
    pair.mirror.receive("stranger", new Message.Entries(0, List.of(entry), 1, true));
    pair.feed.receive("stranger", new Message.Append(1, entry));

    assertThat(pair.mirrored).isEmpty();
    assertThat(pair.committed).isEmpty();
  }
}
