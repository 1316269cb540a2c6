package dev.insitu.replication.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.peers.BulkLines;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Fetches other nodes' snapshots into one folder. A fetch has no deadline, and one that has failed
 * leaves its files for the next. Snapshots of one node share most of theirs, so a later snapshot
 * costs only what is new in it. One thread uses this, but any may ask for its {@link #progress}.
 */
public final class SnapshotFetch {
  /** A transfer gets a connection of its own for each so many bytes. */
  private static final long BYTES_PER_LINE = 2 << 20;

  private static final long PATIENCE_MS = 30_000;

  /** A snapshot whose files are all here, checked and synced. */
  public final class Whole {
    public final LogPosition position;
    private final byte[] manifest;
    private final List<ListedFile> files = new ArrayList<>();

    private Whole(long index, byte[] manifest) throws IOException {
      this.manifest = manifest;
      List<String> lines = new String(manifest, ISO_8859_1).lines().toList();
      if (lines.isEmpty() || !lines.get(0).matches("\\d{1,19} " + index)) {
        throw new IOException("the snapshot's manifest is damaged");
      }
      position = new LogPosition(Long.parseUnsignedLong(lines.get(0).split(" ", -1)[0]), index);
      for (String line : lines.subList(1, lines.size())) {
        files.add(ListedFile.parse(line));
      }
    }

    /** Gives an empty folder the manifest, and links to the files. */
    public void linkInto(Path folder) throws IOException {
      for (ListedFile file : files) {
        Files.createLink(folder.resolve(file.name()), staging.pathOf(file));
      }
      LogFolder.sync(Files.write(folder.resolve(ListedFile.MANIFEST), manifest));
      LogFolder.sync(folder);
    }
  }

  private final Staging staging;
  private final Progress progress;

  /** The name is this node's, for its log. */
  public SnapshotFetch(String self, Path folder) {
    staging = new Staging(folder);
    progress = new Progress(self);
  }

  /** The node that the files in the folder are from. Another's snapshot shares few of them. */
  public Optional<String> lastSource() throws IOException {
    return staging.source();
  }

  /**
   * How far the last fetch has come, in words. It is empty before the first, and once discarded.
   */
  public Optional<String> progress() {
    return progress.text();
  }

  /**
   * Whether to ask this source again after a failure, and no other. That is so for a while after it
   * last gave something, since a change of source loses most of what was fetched.
   */
  public boolean isWorthWaitingFor(String source) throws IOException {
    return lastSource().equals(Optional.of(source)) && progress.idleMs() < PATIENCE_MS;
  }

  /**
   * Fetches the source's latest snapshot, which must not end before this index.
   *
   * @param ownSnapshot a folder whose files are not fetched again
   * @param isWanted is asked several times a second
   */
  public Whole fetch(
      Source source, long leastIndex, Optional<Path> ownSnapshot, BooleanSupplier isWanted)
      throws IOException {
    byte[] offer = ask(source, Call.READ_SNAPSHOT, new FileRequest(leastIndex, 0, ""), isWanted);
    long index = Long.parseLong(new String(offer, ISO_8859_1).split("\n", 2)[0]);
    Whole snapshot = new Whole(index, manifestOf(source, index, isWanted));
    staging.keepOnly(source.name(), snapshot.files);
    List<ListedFile> missing = new ArrayList<>();
    long missingBytes = 0;
    for (ListedFile file : snapshot.files) {
      Download.giveUpUnless(isWanted);
      if (!staging.has(file, ownSnapshot)) {
        missing.add(file);
        missingBytes += file.bytes() - staging.bytesOf(file);
      }
    }
    progress.begin(
        source.name(), snapshot.files.stream().mapToLong(ListedFile::bytes).sum(), missingBytes);
    Download download = new Download(source, index, staging, progress, isWanted);
    int lines = (int) Math.min(BulkLines.MOST, missingBytes / BYTES_PER_LINE);
    if (lines > 0 && takesBulkLines(source, index, isWanted)) {
      try (BulkLines bulk = source.dial(lines)) {
        download.inBulk(missing, bulk);
      }
    } else {
      download.partByPart(missing);
    }
    for (ListedFile file : snapshot.files) {
      LogFolder.sync(staging.pathOf(file));
    }
    progress.end();
    return snapshot;
  }

  private static byte[] manifestOf(Source source, long index, BooleanSupplier isWanted)
      throws IOException {
    ByteArrayOutputStream manifest = new ByteArrayOutputStream();
    byte[] part;
    do {
      FileRequest next = new FileRequest(index, manifest.size(), ListedFile.MANIFEST);
      part = ask(source, Call.READ_SNAPSHOT, next, isWanted);
      manifest.write(part);
    } while (part.length == FileRequest.bytesOf(Call.READ_SNAPSHOT));
    return manifest.toByteArray();
  }

  /** 0.8.0 would take a further connection for one that replaces the first. */
  private static boolean takesBulkLines(Source source, long index, BooleanSupplier isWanted)
      throws IOException {
    try {
      ask(source, Call.READ_PIECE, new FileRequest(index, 0, ListedFile.MANIFEST), isWanted);
      return true;
    } catch (IOException refusal) {
      if (Peers.UNKNOWN_CALL.equals(refusal.getMessage())) {
        return false;
      }
      throw refusal;
    }
  }

  private static byte[] ask(Source source, Call call, FileRequest request, BooleanSupplier isWanted)
      throws IOException {
    return Download.await(source.call(call, request.encode()), isWanted);
  }

  /** Deletes the folder, once its snapshot is in use or no longer needed. */
  public void discard() throws IOException {
    progress.clear();
    staging.discard();
  }
}
