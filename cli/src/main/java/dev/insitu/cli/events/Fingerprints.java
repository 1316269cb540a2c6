package dev.insitu.cli.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.host.config.Digests;
import java.nio.ByteBuffer;

/** The 64-bit digests by which a sender knows rows and lines. They are stored, so never change. */
final class Fingerprints {
  private Fingerprints() {}

  static long of(String text) {
    return ByteBuffer.wrap(Digests.sha256(text.getBytes(UTF_8))).getLong();
  }
}
