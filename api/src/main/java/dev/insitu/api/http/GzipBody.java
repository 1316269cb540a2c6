package dev.insitu.api.http;

import dev.insitu.ingest.GzipMembers;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Inflates bodies on a thread of its own, so that a few bytes can't hold up other requests. */
final class GzipBody {
  /** Its queue is bounded by the memory that the server grants to unanswered bodies. */
  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("inflater", true));

  private GzipBody() {}

  static boolean isAnnouncedBy(HttpRequest head) {
    String coding = head.headers().get("Content-Encoding", "");
    return coding.equalsIgnoreCase("gzip") || coding.equalsIgnoreCase("x-gzip");
  }

  /** Fails with a {@link Problem}. */
  static CompletableFuture<byte[]> inflate(byte[] compressed, int mostBytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (InputStream plain = new GzipMembers(new ByteArrayInputStream(compressed))) {
            byte[] body = plain.readNBytes(mostBytes + 1);
            if (body.length > mostBytes) {
              throw Problem.tooLarge(
                  "the body is too large: send at most " + mostBytes + " bytes before compression");
            }
            return body;
          } catch (IOException malformed) {
            throw Problem.badRequest("the body is not gzip, or is cut short or damaged");
          }
        },
        THREAD);
  }
}
