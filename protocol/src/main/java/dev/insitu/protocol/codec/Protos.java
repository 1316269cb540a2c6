package dev.insitu.protocol.codec;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** Reads protobuf, and fails as the other codecs do. */
public final class Protos {
  private Protos() {}

  public static <M extends MessageLite> M parse(Parser<M> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException malformed) {
      throw new WireException("a protobuf is malformed: " + malformed.getMessage());
    }
  }
}
