package dev.insitu.node.replication.jraft;

import dev.insitu.node.replication.peers.Frame;
import dev.insitu.node.replication.peers.FrameCodec;
import dev.insitu.protocol.wire.coding.RangeDecoder;
import dev.insitu.protocol.wire.coding.RangeEncoder;
import java.util.LinkedHashMap;
import java.util.Map;

/** Codes the frames between the voters of the coordinators' log, with the links' range coder. */
public final class CompactFrameCodec implements FrameCodec {
  private final RangeEncoder encoder = new RangeEncoder();
  private final RangeDecoder decoder = new RangeDecoder();
  private final FrameModel sending;
  private final FrameModel receiving;

  public CompactFrameCodec() {
    Map<Integer, byte[]> forwardedFromHere = new LinkedHashMap<>();
    Map<Integer, byte[]> forwardedToHere = new LinkedHashMap<>();
    sending = new FrameModel(encoder, forwardedFromHere, forwardedToHere);
    receiving = new FrameModel(decoder, forwardedToHere, forwardedFromHere);
  }

  @Override
  public byte[] encode(Frame frame) {
    encoder.begin();
    sending.code(frame);
    return encoder.finish();
  }

  @Override
  public Frame decode(byte[] bytes) {
    decoder.begin(bytes);
    Frame frame = receiving.code(FrameModel.BLANK);
    decoder.finish();
    return frame;
  }
}
