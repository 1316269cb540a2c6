package dev.insitu.replication.mirror;

import dev.insitu.host.Folders;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.transfer.SnapshotFetch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets a mirror the snapshot that its voter says it needs. It comes in bulk from the voter's
 * replication port. Only if that takes no connection, as 0.8.0's does not, it comes over the link.
 */
final class SnapshotIntake {
  private final MirrorContext context;
  private final Optional<BulkDownload> bulk;
  private final SnapshotDownload overLink;
  private @Nullable CompletableFuture<Optional<SnapshotFetch.Whole>> fetching;

  /** The offer that is being taken, and the last one that could not be taken in bulk. */
  private long offer;

  private long refusedOffer;

  /** Where the last snapshot ended, if the mirror has not been level since. */
  private long loadedIndex;

  /** An earlier process may have left files. */
  private boolean mayHaveFiles = true;

  SnapshotIntake(MirrorContext context, Optional<BulkDownload> bulk, Consumer<Message> toVoter) {
    this.context = context;
    this.bulk = bulk;
    overLink = new SnapshotDownload(context.folder(), context.replica(), toVoter);
  }

  void onStatus(String voter, Message.VoterStatus status) {
    if (status.snapshot() == 0) {
      if (status.sent() != Message.VoterStatus.UNMATCHED && mayHaveFiles) {
        cancel();
        bulk.ifPresent(BulkDownload::discard);
        mayHaveFiles = false;
        loadedIndex = 0;
      }
    } else if (bulk.isEmpty() || status.snapshot() == refusedOffer) {
      overLink.onOffer(status.snapshot());
    } else if (fetching == null) {
      offer = status.snapshot();
      mayHaveFiles = true;
      // A mirror that is ahead of its voter has a history that the log has lost.
      long beyondOwn = Math.min(context.tail().lastIndex() + 1, status.applied());
      fetching = bulk.get().start(voter, Math.max(loadedIndex + 1, beyondOwn));
    }
  }

  /** Returns whether the replica has just loaded a snapshot. */
  boolean take(Message.SnapshotPart part) {
    return overLink.take(part);
  }

  /** Returns the same. */
  boolean poll() {
    if (fetching == null || !fetching.isDone()) {
      return false;
    }
    try {
      Optional<SnapshotFetch.Whole> fetched = fetching.join();
      fetching = null;
      if (fetched.isEmpty()) {
        refusedOffer = offer;
        return false;
      }
      Path folder = context.folder();
      Folders.delete(folder);
      fetched.get().linkInto(Files.createDirectories(folder));
      // The snapshot itself says how far it reaches.
      context.replica().loadSnapshot(EntryTail.START, folder);
      Folders.delete(folder);
      loadedIndex = fetched.get().position.index();
      return true;
    } catch (IOException | CompletionException failure) {
      throw new UncheckedIOException(new IOException(failure.getMessage(), failure));
    }
  }

  /** Any thread may ask. */
  Optional<String> progress() {
    return bulk.flatMap(BulkDownload::progress);
  }

  private void cancel() {
    if (fetching != null) {
      fetching.cancel(false);
      fetching = null;
    }
  }

  /** Any thread may call it. */
  void close() {
    bulk.ifPresent(BulkDownload::close);
  }
}
