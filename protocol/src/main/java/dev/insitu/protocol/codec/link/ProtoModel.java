package dev.insitu.protocol.codec.link;

import com.google.protobuf.MessageLite;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.NumberModel;

/** Carries protobuf on a link, as its bytes. */
final class ProtoModel {
  private final Coder coder;
  private final NumberModel sizes;

  ProtoModel(Coder coder) {
    this.coder = coder;
    this.sizes = new NumberModel(coder, 1);
  }

  /** Returns the coded bytes. */
  byte[] code(MessageLite given) {
    byte[] bytes = given.toByteArray();
    return coder.bytes(sizes.code(0, bytes.length), bytes);
  }
}
