package dev.insitu.replication;

import static dev.insitu.replication.Group.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Projection;
import dev.insitu.protocol.message.SentCommands.Block;
import dev.insitu.protocol.message.SentCommands.SentEvent;
import dev.insitu.replication.LogSettings.Profile;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An entry is whole on two disks before any member has it abridged. */
class SparedVoterTest {
  private static final String KEY = "a key of an event";

  @TempDir Path root;
  private Group group;
  private String leader;
  private String second;
  private String spared;
  private int beat;

  @BeforeEach
  void start() throws Exception {
    group = new Group(root, 3, Profile.WIDE, 20);
    group.startAll();
    leader = group.leader();
    second = group.except(leader).get(0);
    spared = group.except(leader).get(1);
    group.log(leader).spare(Optional.of(spared));
    awaitAbridgedEntry();
  }

  @AfterEach
  void stop() throws Exception {
    group.close();
  }

  @Test
  void whileTheSecondIsCutOffEntriesGoWholeAndAreCommitted() throws Exception {
    group.setLinks(second, Relay.State.FROZEN);
    for (int i = 0; i < 5; i++) {
      assertThat(isWhole(spared, indexOf(append(leader)))).isTrue();
    }

    group.setLinks(second, Relay.State.OPEN);
    awaitAbridgedEntry();
  }

  @Test
  void afterTheLeadersLossOneOfTheOthersHasEachEntryWhole() throws Exception {
    List<CompletableFuture<byte[]>> appends = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      appends.add(append(leader));
      Thread.sleep(2);
      if (i == 150) {
        group.setLinks(second, Relay.State.CUT);
      } else if (i == 170) {
        group.setLinks(leader, Relay.State.CUT);
      }
    }
    group.setLink(second, spared, Relay.State.OPEN);
    group.stop(leader);
    long last = group.write(spared, "last");
    await("the last entry", () -> group.tape(second).entries.containsKey(last));

    List<Long> confirmed = new ArrayList<>();
    for (CompletableFuture<byte[]> append : appends) {
      if (!append.isCompletedExceptionally()) {
        confirmed.add(indexOf(append));
      }
    }
    assertThat(group.tape(second).entries.keySet()).containsAll(confirmed);
    assertThat(group.tape(second).entries.headMap(last).values()).allMatch(it -> it.contains(KEY));
  }

  @Test
  void theScrubRepairsBothFormsOfAnEntry() throws Exception {
    String site = "site " + beat + ".";
    // The library reads the last entry again by itself.
    awaitAbridgedEntry();
    for (String name : List.of(spared, leader)) {
      Path segment;
      try (Stream<Path> files = Files.walk(root.resolve(name))) {
        segment =
            files
                .filter(it -> it.toFile().getName().startsWith("segment-"))
                .findAny()
                .orElseThrow();
      }
      try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
        file.seek(Files.readString(segment, ISO_8859_1).indexOf(site));
        file.write('?');
      }

      await("the repair", () -> Files.readString(segment, ISO_8859_1).contains(site));
      assertThat(root.resolve(name).resolve("damaged")).doesNotExist();
    }
  }

  private void awaitAbridgedEntry() throws Exception {
    await(
        "an abridged entry",
        () -> {
          long index = indexOf(append(leader));
          assertThat(isWhole(leader, index) && isWhole(second, index)).isTrue();
          return !isWhole(spared, index);
        });
  }

  private CompletableFuture<byte[]> append(String via) {
    List<Value> values = List.of(new Value.Text(KEY));
    beat++;
    Event event = new Event(beat, "site " + beat + ".", values);
    Block block =
        Block.abridgeable(beat, List.of(new SentEvent("calls", event, Projection.of(values))));
    return group.log(via).append(CommandCodec.encode(List.of(block)));
  }

  private static long indexOf(CompletableFuture<byte[]> append) {
    return Long.parseLong(new String(append.join(), StandardCharsets.UTF_8));
  }

  private boolean isWhole(String name, long index) throws Exception {
    await("an entry", () -> group.tape(name).entries.containsKey(index));
    return group.tape(name).entries.get(index).contains(KEY);
  }
}
