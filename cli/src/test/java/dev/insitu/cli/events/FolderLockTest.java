package dev.insitu.cli.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(200)
class FolderLockTest {
  private static final long START = Fingerprints.of("the first row");

  @TempDir Path locks;

  @Test
  void aCopyInAnotherFolderWaitsForItsFollowerAndNoOtherFileDoes() throws Exception {
    Path followed = Files.createDirectory(locks.resolve("followed")).resolve("a.csv");
    Path elsewhere = Files.createDirectory(locks.resolve("elsewhere")).resolve("b.csv");
    FutureTask<FolderLock> copy =
        new FutureTask<>(() -> FolderLock.take(locks, elsewhere, START, false));
    FolderLock follower = FolderLock.take(locks, followed, START, true);
    try (follower) {
      FolderLock.take(locks, elsewhere, Fingerprints.of("another row"), false).close();
      Thread byHand = new Thread(copy);
      byHand.start();
      while (!copy.isDone() && byHand.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(10);
      }
      assertThat(copy).isNotDone();
    }
    copy.get().close();
  }
}
