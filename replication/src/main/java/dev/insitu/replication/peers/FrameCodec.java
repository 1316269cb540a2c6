package dev.insitu.replication.peers;

/** Codes the frames of one end of one connection, in order. It may learn from each. */
public interface FrameCodec {
  /** Returns at least one byte. */
  byte[] encode(Frame frame);

  /** The same, but what a commit waits for is coded quickly and not tightly. */
  default byte[] encodeInHaste(Frame frame) {
    return encode(frame);
  }

  /** Throws if the bytes are no frame. The connection must then be closed. */
  Frame decode(byte[] bytes);
}
