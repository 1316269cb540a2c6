package dev.insitu.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's disk that has lost an entry is no longer intact, and one with a torn write is. */
class DamagedLogTest {
  private static final int ENTRY_BYTES = 35;

  @TempDir Path root;
  private Path segment;
  private Path mark;

  @BeforeEach
  void writeThreeEntries() throws IOException {
    try (LogStore store = open()) {
      store.saveTerm(1, "m0");
      store.markAsCurrent();
      for (int index = 1; index <= 3; index++) {
        append(store, index);
      }
      segment = store.folder.current().resolve("segment-000000000000000001");
      mark = store.folder.current().resolve("mark");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, ENTRY_BYTES + 30, 2 * ENTRY_BYTES + 5, 3 * ENTRY_BYTES - 1})
  void aFlippedBitIsALoss(int place) throws IOException {
    flip(segment, place);
    assertIntact(false);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ENTRY_BYTES, 3 * ENTRY_BYTES - 1})
  void aLastFileThatIsCutShortIsALoss(int length) throws IOException {
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), length));
    assertIntact(false);
  }

  @Test
  void aMissingLastFileIsALoss() throws IOException {
    Files.delete(segment);
    assertIntact(false);
  }

  @ParameterizedTest
  @ValueSource(ints = {ENTRY_BYTES, ENTRY_BYTES + 5, ENTRY_BYTES + 30})
  void withoutTheMarkASoundEntryAfterTheDamageShowsTheLoss(int place) throws IOException {
    Files.delete(mark);
    flip(segment, place);
    assertIntact(false);
  }

  @Test
  void entriesThatWereTakenBeforeTheMemberHadCaughtUpCountToo() throws IOException {
    try (LogStore store = open()) {
      append(store, 4);
    }
    flip(segment, 4 * ENTRY_BYTES - 1);
    assertIntact(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTornWriteIsNoLoss(boolean markIsLost) throws IOException {
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 4 * ENTRY_BYTES));
    if (markIsLost) {
      Files.write(mark, new byte[0]);
    }
    assertIntact(true);
  }

  @Test
  void aFlippedBitInTheMarkProvesNothingAndIsNoLoss() throws IOException {
    flip(mark, 30);
    try (LogStore store = open()) {
      assertThat(store.previousRun).isZero();
      assertThat(store.isIntact()).isTrue();
    }
  }

  @Test
  void aLastFileThatIsCutShortIsALossEvenWithoutTheMark() throws IOException {
    Files.delete(mark);
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 2 * ENTRY_BYTES));
    assertIntact(false);
  }

  @Test
  void aDiskThatNoLongerSaysWhereItsLogEndedIsNotIntact() throws IOException {
    flip(mark, 30);
    Files.deleteIfExists(mark.resolveSibling("end"));
    assertIntact(false);
  }

  @Test
  void anEntryThatRotsIsALossEvenIfThePowerFailedJustAfterItWasWritten() throws IOException {
    Map<Path, byte[]> synced = new HashMap<>();
    for (Path copy : List.of(mark, mark.resolveSibling("end"))) {
      synced.put(copy, Files.readAllBytes(copy));
    }
    LogFolder disk =
        new LogFolder(root) {
          @Override
          void sync(WriteMark written) throws IOException {
            synced.put(written.path, Files.readAllBytes(written.path));
          }
        };
    try (LogStore store = new LogStore(disk, LogPosition.NONE, true, false, failure -> {})) {
      append(store, 4);
    }
    for (Map.Entry<Path, byte[]> left : synced.entrySet()) {
      Files.write(left.getKey(), left.getValue());
    }
    flip(segment, 4 * ENTRY_BYTES - 1);
    assertIntact(false);
  }

  /** Such a member has no proof of its disk, and so can't elect one that has lagged. */
  @Test
  void aRollbackOfAllFilesInPlaceIsALoss() throws IOException {
    Map<Path, byte[]> snapshot = new HashMap<>();
    for (Path file : List.of(segment, mark, mark.resolveSibling("end"))) {
      snapshot.put(file, Files.readAllBytes(file));
    }
    try (LogStore store = open()) {
      append(store, 4);
    }
    for (Map.Entry<Path, byte[]> file : snapshot.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
    assertIntact(false);
  }

  @Test
  void theMarkInMemoryOfADeletedLogGoesAtTheNextStartOfAnother() throws IOException {
    LogFolder other = new LogFolder(root.resolve("other"));
    other.create();
    new LogStore(other, LogPosition.NONE, true, false, failure -> {}).close();
    Path remembered = MemoryMark.fileOf(other);
    assertThat(remembered).isNotEmptyFile();

    Files.move(other.current(), other.damaged());
    assertIntact(true);
    assertThat(remembered).doesNotExist();
  }

  @Test
  void whatIsCutOffIsKeptUntilTheMemberHasCaughtUp() throws IOException {
    try (LogStore store = open()) {
      ByteBuffer large = ByteBuffer.allocate(SegmentedLog.SEGMENT_BYTES);
      store.log.append(List.of(new LogRecord(new LogPosition(1, 4), false, large)));
      append(store, 5);
    }
    flip(segment, 2 * ENTRY_BYTES + 5);
    assertIntact(false);
    assertThat(root.resolve("damaged/segment-000000000000000005")).hasSize(ENTRY_BYTES);

    flip(segment, ENTRY_BYTES + 5);
    assertIntact(false);
    assertThat(root.resolve("superseded/1/segment-000000000000000005")).hasSize(ENTRY_BYTES);
  }

  /** The answer must outlive the start that has cut the log. */
  private void assertIntact(boolean intact) throws IOException {
    for (int start = 0; start < 2; start++) {
      try (LogStore store = open()) {
        assertThat(store.isIntact()).isEqualTo(intact);
      }
    }
  }

  private static void append(LogStore store, long index) {
    var record = new LogRecord(new LogPosition(1, index), false, ByteBuffer.allocate(10));
    store.change(() -> store.log.append(List.of(record)));
  }

  private static void flip(Path file, int place) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[place] ^= 1;
    Files.write(file, bytes);
  }

  private LogStore open() throws IOException {
    LogFolder folder = new LogFolder(root);
    folder.create();
    return new LogStore(folder, LogPosition.NONE, true, false, failure -> {});
  }
}
