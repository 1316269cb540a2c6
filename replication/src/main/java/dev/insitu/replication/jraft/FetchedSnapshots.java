package dev.insitu.replication.jraft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.transfer.SnapshotFetch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The library's store of snapshots, but for its copier. That would fetch a megabyte in each round
 * trip, and drop all that it has when it is interrupted. This one is handed a whole snapshot.
 */
final class FetchedSnapshots extends LocalSnapshotStorage {
  private final LogSettings settings;

  /** What the library gets when it next copies a snapshot. */
  volatile SnapshotFetch.@Nullable Whole fetched;

  FetchedSnapshots(LogSettings settings, Path folder) {
    super(folder.toString(), "", new RaftOptions());
    this.settings = settings;
  }

  /** Makes it the latest. */
  void add(SnapshotFetch.Whole snapshot) throws IOException {
    SnapshotWriter writer = create();
    if (writer == null) {
      throw new IOException("can't make a snapshot's folder");
    }
    Path folder = Path.of(writer.getPath());
    snapshot.linkInto(folder);
    for (Path file : LogFolder.list(folder)) {
      writer.addFile(file.getFileName().toString());
    }
    writer.saveMeta(RaftNode.metaOf(settings, snapshot.position));
    writer.close();
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    SnapshotFetch.Whole snapshot = Objects.requireNonNull(fetched);
    return new SnapshotCopier() {
      private @Nullable SnapshotReader reader;

      @Override
      public void join() {
        try {
          add(snapshot);
          reader = open();
        } catch (IOException failure) {
          setError(RaftError.EIO, "%s", failure.getMessage());
        }
      }

      @Override
      public @Nullable SnapshotReader getReader() {
        return reader;
      }

      @Override
      public void start() {}

      /** It is quick, and a snapshot of committed entries is right under any leader. */
      @Override
      public void cancel() {}

      @Override
      public void close() {}
    };
  }
}
