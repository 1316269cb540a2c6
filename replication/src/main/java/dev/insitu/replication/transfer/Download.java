package dev.insitu.replication.transfer;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.insitu.protocol.list.PieceWindow;
import dev.insitu.replication.Uptime;
import dev.insitu.replication.peers.BulkLines;
import dev.insitu.replication.peers.Call;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/**
 * Asks for the pieces that some files lack, and appends them in order. As many are under way as
 * cause no queue, so the transfer fills its line, and delays the log's own entries by little.
 */
final class Download {
  /** The pieces under way may all come to lie on the heap. 32 MB carry 213 MB/s over 150 ms. */
  private static final long MOST_BYTES_UNDER_WAY =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** A connection is given up if the next piece takes so long. The next fetch goes on from it. */
  private static final long SILENCE_MS = 20_000;

  private static final long POLL_MS = 100;

  @SuppressWarnings("ArrayRecordComponent") // It is only passed on.
  private record Piece(byte[] bytes, long roundTripMs) {}

  private record Range(ListedFile file, long offset) {}

  private final Source source;
  private final long index;
  private final Staging staging;
  private final Progress progress;
  private final BooleanSupplier isWanted;
  private final Uptime clock = new Uptime();

  Download(
      Source source, long index, Staging staging, Progress progress, BooleanSupplier isWanted) {
    this.source = source;
    this.index = index;
    this.staging = staging;
    this.progress = progress;
    this.isWanted = isWanted;
  }

  void inBulk(List<ListedFile> files, BulkLines lines) throws IOException {
    int most = (int) (MOST_BYTES_UNDER_WAY / FileRequest.bytesOf(Call.READ_PIECE));
    run(files, Call.READ_PIECE, lines::call, new PieceWindow(Math.max(1, most)));
  }

  /** On the connection of the heartbeats, which wait behind each part. */
  void partByPart(List<ListedFile> files) throws IOException {
    run(files, Call.READ_SNAPSHOT, source::call, new PieceWindow(1));
  }

  private void run(
      List<ListedFile> files,
      Call call,
      BiFunction<Call, byte[], CompletableFuture<byte[]>> line,
      PieceWindow window)
      throws IOException {
    int pieceBytes = FileRequest.bytesOf(call);
    Queue<Range> unasked = new ArrayDeque<>();
    for (ListedFile file : files) {
      for (long offset = staging.bytesOf(file); offset < file.bytes(); offset += pieceBytes) {
        unasked.add(new Range(file, offset));
      }
    }
    Queue<CompletableFuture<Piece>> underWay = new ArrayDeque<>();
    for (ListedFile file : files) {
      Path path = staging.pathOf(file);
      try (OutputStream out = Files.newOutputStream(path, CREATE, APPEND)) {
        CRC32C checksum = ListedFile.checksumOf(path);
        for (long offset = Files.size(path); offset < file.bytes(); offset += pieceBytes) {
          while (underWay.size() < window.size() && !unasked.isEmpty()) {
            underWay.add(ask(unasked.remove(), call, line));
          }
          Piece piece = await(underWay.remove(), isWanted);
          if (piece.bytes().length == pieceBytes) {
            window.onAcknowledged(piece.roundTripMs());
          }
          out.write(piece.bytes());
          checksum.update(piece.bytes());
          progress.add(piece.bytes().length);
        }
        finish(file, checksum.getValue());
      }
    }
  }

  private CompletableFuture<Piece> ask(
      Range range, Call call, BiFunction<Call, byte[], CompletableFuture<byte[]>> line) {
    long askedMs = clock.nowMs();
    return line.apply(call, new FileRequest(index, range.offset(), range.file().name()).encode())
        .thenApply(bytes -> new Piece(bytes, clock.nowMs() - askedMs));
  }

  private void finish(ListedFile file, long checksum) throws IOException {
    if (!staging.finish(file, checksum)) {
      // This call has the source check its file, so that it learns of any damage too.
      await(
          source.call(Call.READ_SNAPSHOT, new FileRequest(index, 0, file.name()).encode()),
          isWanted);
      throw new IOException(file.name() + " has arrived damaged");
    }
  }

  static <T> T await(CompletableFuture<T> answer, BooleanSupplier isWanted) throws IOException {
    for (long waitedMs = 0; waitedMs < SILENCE_MS; waitedMs += POLL_MS) {
      giveUpUnless(isWanted);
      try {
        return answer.get(POLL_MS, MILLISECONDS);
      } catch (TimeoutException notYet) {
        // It is waited for again, if it is still wanted.
      } catch (ExecutionException failure) {
        Throwable cause = Objects.requireNonNull(failure.getCause());
        throw new IOException(cause.getMessage(), cause);
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    throw new IOException("nothing has come for " + SILENCE_MS / 1000 + " s");
  }

  static void giveUpUnless(BooleanSupplier isWanted) throws IOException {
    if (!isWanted.getAsBoolean()) {
      throw new IOException("the snapshot is no longer needed");
    }
  }
}
