package dev.insitu.replication.jraft;

import dev.insitu.protocol.codec.coding.RangeDecoder;
import dev.insitu.protocol.codec.coding.RangeEncoder;
import dev.insitu.protocol.codec.link.KindBytes;
import dev.insitu.replication.peers.Frame;
import dev.insitu.replication.peers.FrameCodec;
import java.util.LinkedHashMap;
import java.util.Map;

/** Codes the frames between the voters of the coordinators' log, with the links' range coder. */
public final class CompactFrameCodec implements FrameCodec {
  private final RangeEncoder encoder;
  private final RangeDecoder decoder;
  private final FrameModel sending;
  private final FrameModel receiving;

  public CompactFrameCodec(int format) {
    this(format, new KindBytes());
  }

  /** For the link format that the two ends have agreed on. */
  public CompactFrameCodec(int format, KindBytes sent) {
    encoder = new RangeEncoder(format);
    decoder = new RangeDecoder(format);
    Map<Integer, byte[]> forwardedFromHere = new LinkedHashMap<>();
    Map<Integer, byte[]> forwardedToHere = new LinkedHashMap<>();
    sending = new FrameModel(encoder, sent, forwardedFromHere, forwardedToHere);
    receiving = new FrameModel(decoder, new KindBytes(), forwardedToHere, forwardedFromHere);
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
