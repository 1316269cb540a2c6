package dev.insitu.api.http;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The body of a request to a {@link Route.FileHandler}. It is never synced, so writing it takes no
 * longer than copying it.
 */
final class FileBody {
  private static final Logger LOG = LoggerFactory.getLogger(FileBody.class);

  private final Route.FileHandler handler;
  private final Path file;
  private final FileChannel channel;
  private long size;

  /** This and {@link #add} throw a {@link Problem} if the request must be refused. */
  FileBody(Route.FileHandler handler, long announcedBytes) {
    this.handler = handler;
    requireRoom(announcedBytes);
    this.file = handler.newFile();
    try {
      this.channel = FileChannel.open(file, StandardOpenOption.WRITE);
    } catch (IOException failure) {
      throw diskProblem(failure);
    }
  }

  long size() {
    return size;
  }

  void add(ByteBuf part) {
    requireRoom(size + part.readableBytes());
    try {
      while (part.isReadable()) {
        size += part.readBytes(channel, size, part.readableBytes());
      }
    } catch (IOException failure) {
      throw diskProblem(failure);
    }
  }

  CompletableFuture<Reply> handle(Request request) {
    return handler.handle(request, file);
  }

  void delete() {
    try (channel) {
      Files.deleteIfExists(file);
    } catch (IOException failure) {
      LOG.warn("Can't remove {}: {}", file, failure.getMessage());
    }
  }

  private void requireRoom(long bytes) {
    if (bytes > handler.mostBytes()) {
      throw Problem.tooLarge(
          "the body is too large: send at most " + handler.mostBytes() + " bytes");
    }
  }

  private static Problem diskProblem(IOException failure) {
    return Problem.unavailable(
        "this node can't write the body to its disk: " + failure.getMessage());
  }
}
