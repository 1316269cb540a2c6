package dev.insitu.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower finds any change to what it has read of a file, wherever that lies. */
class ChangedInPlaceTest extends SendFixture {
  private static final int BLOCK_BYTES = 4096;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void blocksMayComeInAnyOrderAndRowsBeMendedThroughRestarts(int seed) throws Exception {
    Random random = new Random(seed);
    String whole = HEADER + rows(0, 1000) + HEADER + rows(1000, 1500) + rows(1500, 2000);
    char[] flawed = whole.toCharArray();
    List<Integer> mends = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      mends.add(whole.indexOf(",," + random.nextInt(2000) + "\n") + 2);
      flawed[mends.get(i)] = 'x';
    }
    List<Integer> blocks = new ArrayList<>(upTo(whole.length() / BLOCK_BYTES + 1));
    Collections.shuffle(blocks.subList(1, blocks.size()), random);

    watch(NEVER_SECONDS);
    for (int block : blocks) {
      int start = block * BLOCK_BYTES;
      writeAt(start, new String(flawed, start, Math.min(BLOCK_BYTES, flawed.length - start)));
      letItLook(random);
    }
    for (int place : mends) {
      writeAt(place, whole.substring(place, place + 1));
      letItLook(random);
    }

    TestCluster.await(() -> site.numbers().containsAll(upTo(2000)));
    assertSaved(2000);
  }

  private void letItLook(Random random) throws Exception {
    awaitRound();
    if (random.nextInt(8) == 0) {
      watch(NEVER_SECONDS);
    }
  }

  @Test
  void aMendThatLeavesTheFilesDateIsFoundWhenItHasSettled() throws Exception {
    FileTime date = FileTime.fromMillis(1_000);
    Path file = append("a.csv", HEADER + rows(0, 1));
    watch(3);
    assertSaved(1);
    append("a.csv", site.nowMs + ",,x\n" + rows(2, 200));
    Files.setLastModifiedTime(file, date);
    assertThat(site.numbers()).doesNotContain(1);
    awaitRound();
    writeAt(Files.readString(file).indexOf('x'), "1");
    Files.setLastModifiedTime(file, date);

    TestCluster.await(() -> site.numbers().contains(1));
    assertSaved(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "3"})
  void aFileWithoutTimesIsRefusedIfItsFirstRowChanges(String first) throws Exception {
    append("a.csv", "n\n" + first + "\n0\n1\n2\n");
    watch(NEVER_SECONDS);
    TestCluster.await(() -> site.numbers().contains(2));
    writeAt(2, "4");

    TestCluster.await(() -> Files.exists(rejects.resolve("a.csv.refused.txt")));
    assertThat(rejects.resolve("a.csv.refused.txt")).content().contains("has changed");
    assertThat(site.numbers()).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1\n2\n3\n", "9\n0\n1\n2\n3\n"})
  void soItIsIfARowAtItsTopGoesOrComes(String rows) throws Exception {
    Path file = append("a.csv", "n\n0\n1\n2\n3\n");
    watch(NEVER_SECONDS);
    assertSaved(4);
    stopWatching();
    Files.writeString(file, "n\n" + rows);
    watch(NEVER_SECONDS);

    assertSaved(4);
    assertThat(rejects.resolve("a.csv.refused.txt")).content().contains("has changed");
  }

  @Test
  void aBlockThatIsNotWrittenYetJoinsNoRows() throws Exception {
    String rest = (site.nowMs + ",x,1\n").repeat(100) + site.nowMs + ",x";
    String top = "time,other,n\n" + site.nowMs + ",x,0\n" + site.nowMs + ",x";
    writeAt(0, top);
    writeAt(top.length() + rest.length(), ",2\n");
    watch(NEVER_SECONDS);
    awaitRound();

    assertThat(site.numbers()).filteredOn(n -> n >= 0).containsExactly(0);
  }

  @Test
  void aFileWithoutTimesThatIsRotatedWhileTheSiteIsAwayIsReadOnce() throws Exception {
    site.heldUpRows = 1;
    append("first.csv", "n\n0\n");
    Path file = append("a.csv", "n\n1\n2\n");
    Files.setLastModifiedTime(in.resolve("first.csv"), FileTime.fromMillis(1_000));
    watch(NEVER_SECONDS);
    TestCluster.await(site::hasHeldUpABatch);
    Files.move(file, in.resolve("a.csv.1"));
    append("a.csv", "n\n3\n4\n");
    site.releaseBatches();

    assertSaved(5);
  }

  private void writeAt(int place, String text) throws IOException {
    try (FileChannel file = FileChannel.open(in.resolve("a.csv"), CREATE, WRITE)) {
      file.write(ByteBuffer.wrap(text.getBytes(UTF_8)), place);
    }
  }
}
