package dev.insitu.replication.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.insitu.replication.disk.LogFolder;
import dev.insitu.replication.disk.LogPosition;
import dev.insitu.replication.peers.BulkLines;
import dev.insitu.replication.peers.Call;
import dev.insitu.replication.peers.Peers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source answers as 0.8.0 does, which knows no bulk lines. */
class SnapshotFetchTest {
  private static final int PART = FileRequest.bytesOf(Call.READ_SNAPSHOT);

  private final class EarlierRelease implements Source {
    final Map<String, byte[]> files = new TreeMap<>();
    String manifest = "3 7\n";
    int partsLeft = Integer.MAX_VALUE;
    long sentBytes;

    void add(String name, int bytes) throws IOException {
      byte[] content = new byte[bytes];
      new Random(bytes).nextBytes(content);
      files.put(name, content);
      manifest += ListedFile.of(Files.write(root.resolve(name), content)).line() + "\n";
    }

    @Override
    public String name() {
      return "m0";
    }

    @Override
    public CompletableFuture<byte[]> call(Call call, byte[] body) {
      FileRequest request = FileRequest.decode(body);
      if (call != Call.READ_SNAPSHOT) {
        return Peers.refuse(Peers.UNKNOWN_CALL);
      } else if (!files.containsKey(request.file())) {
        String text = request.file().isEmpty() ? "7\n" : manifest;
        return CompletableFuture.completedFuture(text.getBytes(UTF_8));
      } else if (partsLeft-- <= 0) {
        return Peers.refuse("the connection has closed");
      }
      byte[] file = files.get(request.file());
      int from = (int) request.offset();
      byte[] part = Arrays.copyOfRange(file, from, Math.min(file.length, from + PART));
      sentBytes += part.length;
      return CompletableFuture.completedFuture(part);
    }

    @Override
    public BulkLines dial(int lines) {
      throw new AssertionError("it would drop the connection that it has");
    }
  }

  @TempDir Path root;
  private final EarlierRelease source = new EarlierRelease();

  @BeforeEach
  void addFiles() throws IOException {
    source.add("a", 2 * PART);
    source.add("b", 0);
    source.add("c", 3 * PART + 5);
  }

  /** As after a restart. */
  private SnapshotFetch.Whole fetch() throws IOException {
    return new SnapshotFetch("m1", root.resolve("incoming"))
        .fetch(source, 7, Optional.of(root.resolve("own")), () -> true);
  }

  private void assertFetchesAll() throws IOException {
    source.partsLeft = Integer.MAX_VALUE;
    SnapshotFetch.Whole whole = fetch();
    Path folder = Files.createTempDirectory(root, "whole");
    whole.linkInto(folder);
    assertThat(whole.position).isEqualTo(new LogPosition(3, 7));
    source.files.forEach((name, bytes) -> assertThat(folder.resolve(name)).hasBinaryContent(bytes));
  }

  @Test
  void noPartIsFetchedTwiceHoweverOftenItBreaksOff() throws IOException {
    for (int part = 1; part < 6; part++) {
      source.partsLeft = 1;
      assertThatThrownBy(this::fetch).hasMessage("the connection has closed");
    }
    assertFetchesAll();
    assertThat(source.sentBytes).isEqualTo(5 * PART + 5);
  }

  @Test
  void whatACrashHasTornIsFetchedAgain() throws IOException {
    source.partsLeft = 3;
    assertThatThrownBy(this::fetch).isInstanceOf(IOException.class);
    for (Path file : LogFolder.list(root.resolve("incoming"))) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }
    source.partsLeft = Integer.MAX_VALUE;

    assertThatThrownBy(this::fetch).hasMessage("c has arrived damaged");
    assertFetchesAll();
  }

  @Test
  void onlyTheSoundFilesOfItsOwnSnapshotAreUsed() throws IOException {
    Path own = Files.createDirectory(root.resolve("own"));
    Files.write(own.resolve("a"), new byte[2 * PART]);
    Files.write(own.resolve("c"), source.files.get("c"));

    assertFetchesAll();
    assertThat(source.sentBytes).isEqualTo(2 * PART);
    assertThat(own.resolve("a")).hasBinaryContent(new byte[2 * PART]);
  }

  @Test
  void aManifestThatNamesAnotherFolderIsRefused() {
    source.manifest += "../lock 0 0\n";

    assertThatThrownBy(this::fetch).hasMessageContaining("can't list a file");
  }
}
