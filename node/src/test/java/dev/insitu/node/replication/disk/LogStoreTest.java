package dev.insitu.node.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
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

  private LogStore open() throws IOException {
    LogFolder folder = new LogFolder(root);
    folder.create();
    return new LogStore(folder, LogPosition.NONE, true, false, failure -> {});
  }
}
