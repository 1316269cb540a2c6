package dev.insitu.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogStoreTest {
  @TempDir Path root;

  /** The library may still finish calling an election after it has been shut down. */
  @Test
  void aRunThatHasEndedCannotUndoTheVoteOfTheNext() throws IOException {
    LogStore ended = open();
    ended.close();
    try (LogStore next = open()) {
      next.saveTerm(5, "m1");
      ended.saveTerm(4, "m0");
    }

    try (LogStore last = open()) {
      assertThat(last.term()).isEqualTo(5);
      assertThat(last.vote()).isEqualTo("m1");
    }
  }

  @Test
  void aRunningMemberRenewsTheMarksThatAChangeOfOwnerHasVoided() throws Exception {
    try (LogStore store = open()) {
      store.markAsCurrent();
      touchAll();
      store.renewMarks();
    }
    try (LogStore store = open()) {
      assertThat(store.isIntact()).isTrue();
    }
  }

  @Test
  void aRunningMemberDoesNotVouchForFilesThatWerePutInPlaceOfItsOwn() throws Exception {
    try (LogStore store = open()) {
      store.markAsCurrent();
      touchAll();
      Path mark = new LogFolder(root).current().resolve("mark");
      Files.move(Files.copy(mark, root.resolve("copy")), mark, StandardCopyOption.REPLACE_EXISTING);
      store.renewMarks();
    }
    try (LogStore store = open()) {
      assertThat(store.isIntact()).isFalse();
    }
  }

  private void touchAll() throws Exception {
    // Longer than a tick of the clock that stamps files.
    Thread.sleep(50);
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.toList()) {
        Files.setOwner(file, Files.getOwner(file));
      }
    }
  }

  private LogStore open() throws IOException {
    LogFolder folder = new LogFolder(root);
    folder.create();
    return new LogStore(folder, LogPosition.NONE, true, false, failure -> {});
  }
}
