package dev.insitu.replication.peers;

/** Codes the frames of one end of one connection, in order. It may learn from each. */
public interface FrameCodec {
  /** Returns at least one byte. */
  byte[] encode(Frame frame);

  /** Throws if the bytes are no frame. The connection must then be closed. */
  Frame decode(byte[] bytes);
}
