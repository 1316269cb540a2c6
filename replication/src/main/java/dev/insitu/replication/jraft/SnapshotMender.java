package dev.insitu.replication.jraft;

import dev.insitu.host.Folders;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogStore;
import dev.insitu.replication.disk.SegmentedLog;
import dev.insitu.replication.peers.Peers;
import dev.insitu.replication.transfer.SnapshotFetch;
import dev.insitu.replication.transfer.Source;
import dev.insitu.transport.LinkCounters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a damaged snapshot with another member's, while this member is out of service. A
 * snapshot holds only committed entries, so this needs no consensus. The member keeps its log and
 * its votes, and gives up the damaged files only once it has sound ones.
 */
public final class SnapshotMender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotMender.class);
  private static final long RETRY_MS = 500;

  private final LogSettings settings;
  private final LogFolder folder;
  private final CountDownLatch stopping;
  private final SnapshotFetch fetch;

  public SnapshotMender(LogSettings settings, LogFolder folder, CountDownLatch stopping) {
    this.settings = settings;
    this.folder = folder;
    this.stopping = stopping;
    fetch = new SnapshotFetch(settings.self(), folder.incoming());
  }

  /** See {@link SnapshotFetch#progress}. */
  public Optional<String> progress() {
    return fetch.progress();
  }

  /**
   * Returns once the snapshot is replaced, or the member is stopping.
   *
   * @param keepsDamaged whether the old files go to {@link LogFolder#damaged}, or are deleted
   */
  public void mend(LinkCounters counters, boolean keepsDamaged)
      throws IOException, InterruptedException {
    if (keepsDamaged) {
      // It may be the only copy, so a restart gives it another try if no peer has a better one.
      SnapshotFiles.clearRejection(folder);
    }
    Path fetched = folder.mending();
    Folders.delete(fetched);
    Files.createDirectories(fetched);
    long leastIndex =
        SegmentedLog.firstIndexIn(folder).orElse(new LatestSnapshot(folder).index() + 1) - 1;
    // A log that was never trimmed needs no snapshot.
    if (leastIndex == 0 || fetchFromAny(leastIndex, counters)) {
      LogFolder.sync(fetched);
      Path damaged = folder.current().resolve("snapshots.damaged");
      Folders.delete(damaged);
      Files.move(folder.snapshots(), keepsDamaged ? folder.placeForDamagedSnapshots() : damaged);
      Files.move(fetched, folder.snapshots());
      LogFolder.sync(folder.current());
      SnapshotFiles.clearRejection(folder);
      Folders.delete(damaged);
      fetch.discard();
    }
  }

  private boolean fetchFromAny(long leastIndex, LinkCounters counters)
      throws IOException, InterruptedException {
    try (Peers peers =
        new Peers(settings, ForkJoinPool.commonPool(), CompactFrameCodec::new, counters)) {
      peers.setLogId(LogStore.identityIn(folder).id());
      peers.open((caller, call, body) -> Peers.refuse("this member's snapshot is damaged"));
      // The replica may reject a peer's snapshot too, so the next mending must be able to take
      // another. Only one that was interrupted keeps to its source.
      List<String> others = new ArrayList<>(settings.others());
      Collections.shuffle(others);
      Collections.rotate(others, -Math.max(0, others.indexOf(fetch.lastSource().orElse(""))));
      Optional<Path> own = Optional.of(new LatestSnapshot(folder).folder());
      while (!stopping.await(RETRY_MS, TimeUnit.MILLISECONDS)) {
        String other = others.get(0);
        try {
          SnapshotFetch.Whole sound =
              fetch.fetch(
                  Source.member(peers, other), leastIndex, own, () -> stopping.getCount() > 0);
          FetchedSnapshots mended = new FetchedSnapshots(settings, folder.mending());
          mended.init(null);
          mended.add(sound);
          LOG.info("{}: has fetched a sound snapshot from {}", settings.self(), other);
          return true;
        } catch (IOException failure) {
          LOG.debug("{} has given no sound snapshot: {}", other, failure.getMessage());
          if (!fetch.isWorthWaitingFor(other)) {
            Collections.rotate(others, -1);
          }
        }
      }
      return false;
    }
  }
}
