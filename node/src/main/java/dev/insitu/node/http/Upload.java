package dev.insitu.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;

/** The body of one request, counted against the server's limits until it is released. */
final class Upload {
  /** The room for bodies that all connections share. */
  static final class Room {
    private final HttpLimits limits;
    private long usedBytes;

    Room(HttpLimits limits) {
      this.limits = limits;
    }

    /** Refuses at once a body that is announced as too large. */
    Upload open(long announcedBytes) {
      checkSize(announcedBytes);
      return new Upload(this);
    }

    private void checkSize(long bytes) {
      if (bytes > limits.bodyBytes()) {
        throw Problem.tooLarge(
            "the body is too large: send at most " + limits.bodyBytes() + " bytes");
      }
    }
  }

  private final Room room;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  private Upload(Room room) {
    this.room = room;
  }

  void add(ByteBuf part) {
    room.checkSize(bytes.size() + part.readableBytes());
    if (room.usedBytes + part.readableBytes() > room.limits.heldBytes()) {
      throw Problem.overloaded("this node holds as many requests as it can");
    }
    room.usedBytes += part.readableBytes();
    bytes.writeBytes(ByteBufUtil.getBytes(part));
  }

  byte[] bytes() {
    return bytes.toByteArray();
  }

  void release() {
    room.usedBytes -= bytes.size();
    bytes.reset();
  }
}
