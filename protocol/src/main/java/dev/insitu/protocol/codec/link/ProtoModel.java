package dev.insitu.protocol.codec.link;

import com.google.protobuf.MessageLite;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.coding.Coder;
import dev.insitu.protocol.codec.coding.NumberModel;

/** Carries protobuf on a link, as its bytes. Only formats from 17 on have it. */
final class ProtoModel {
  private final Coder coder;
  private final NumberModel sizes;

  ProtoModel(Coder coder) {
    this.coder = coder;
    this.sizes = new NumberModel(coder, 1);
  }

  boolean isInFormat() {
    return coder.format() >= FeatureLevel.V9.linkFormat();
  }

  /** Returns the coded bytes. In an older format nothing is coded, and they are empty. */
  byte[] code(MessageLite given) {
    if (!isInFormat()) {
      return new byte[0];
    }
    byte[] bytes = given.toByteArray();
    return coder.bytes(sizes.code(0, bytes.length), bytes);
  }
}
