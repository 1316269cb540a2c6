package dev.insitu.cli.backup;

import dev.insitu.api.backup.BackupReader;
import dev.insitu.cli.Output;
import dev.insitu.cli.Rereadable;
import dev.insitu.cli.client.Nodes;
import dev.insitu.cli.client.Target;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description =
        "Saves a running cluster's streams, rules, lists, alerts, cases and audit trail, as of one instant.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin Target target;
  @Mixin Output output;

  @Parameters(
      paramLabel = "FILE",
      arity = "0..1",
      description = "An earlier backup of this name is replaced once the new one is whole.")
  @Nullable Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null) {
      throw new IllegalArgumentException("name the file to write");
    }
    Path folder = file.toAbsolutePath().getParent();
    if (folder == null || !Files.isDirectory(folder)) {
      throw new IllegalArgumentException("there is no folder " + folder);
    } else if (Files.exists(file) && !BackupReader.isBackupOrEmpty(file)) {
      throw new IllegalArgumentException(file + " exists and is no backup, so it is left alone");
    }
    Nodes coordinators = target.coordinators();
    Path partial = Files.createTempFile(folder, file.getFileName() + ".", ".partial");
    partial.toFile().deleteOnExit();
    try {
      Contents contents = coordinators.inTurn(url -> download(coordinators, url, partial));
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel names = FileChannel.open(folder)) {
        names.force(true);
      }
      contents.print(output, file);
      return 0;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private static Contents download(Nodes coordinators, String url, Path partial)
      throws IOException, InterruptedException {
    try (FileChannel channel =
        FileChannel.open(partial, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
      coordinators.download(url, "/v1/backup", Channels.newOutputStream(channel));
      channel.force(true);
      return Contents.of(partial);
    } catch (BackupReader.Damaged cut) {
      throw new IOException("it did not send a whole backup", cut);
    }
  }

  @Command(
      description = "Checks every byte of a backup, and says what it holds. It needs no cluster.")
  void verify(@Mixin Output to, @Parameters(paramLabel = "FILE") Path backup) throws IOException {
    Contents.of(Rereadable.of(backup)).print(to, backup);
  }
}
