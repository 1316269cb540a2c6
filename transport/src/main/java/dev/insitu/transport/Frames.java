package dev.insitu.transport;

import dev.insitu.protocol.codec.link.LinkEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.OptionalInt;

/**
 * What lies inside TLS: a {@link VersionRange}, and then frames, each a varint length and one
 * encoded message. An empty frame says that the next one is a {@link Signal} instead.
 */
public final class Frames extends ByteToMessageDecoder {
  static final VersionRange VERSIONS =
      new VersionRange(LinkEncoder.OLDEST_VERSION, LinkEncoder.VERSION);
  static final int LIMIT_BYTES = 8 * 1024 * 1024;
  private static final int LENGTH_LIMIT_BITS = 28;

  private boolean greeted;
  private boolean signalFollows;
  private boolean corrupt;

  /** How many bytes this takes in the stream. */
  public static int bytesOf(Signal signal) {
    return 1 + bytesOf(Signal.encode(signal));
  }

  public static int bytesOf(byte[] payload) {
    int lengthBytes = 1;
    for (int length = payload.length; length > 0x7f; length >>>= 7) {
      lengthBytes++;
    }
    return lengthBytes + payload.length;
  }

  static void write(Signal signal, ByteBuf out) {
    write(Signal.encode(signal), out.writeByte(0));
  }

  static void write(byte[] payload, ByteBuf out) {
    if (payload.length > LIMIT_BYTES) {
      throw new IllegalArgumentException("a message of " + payload.length + " bytes is too long");
    }
    int length = payload.length;
    for (; length > 0x7f; length >>>= 7) {
      out.writeByte(length | 0x80);
    }
    out.writeByte(length).writeBytes(payload);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (corrupt) {
      in.skipBytes(in.readableBytes());
    } else if (greeted) {
      readFrame(in, out);
    } else if (in.readableBytes() >= VersionRange.BYTES) {
      VersionRange theirs =
          VersionRange.decode(ByteBufUtil.getBytes(in.readSlice(VersionRange.BYTES)));
      OptionalInt version = VERSIONS.agreeWith(theirs);
      require(version.isPresent(), VERSIONS.explainMismatch("link", theirs));
      greeted = true;
      out.add(new Signal.Greeting(version.getAsInt()));
    }
  }

  private void readFrame(ByteBuf in, List<Object> out) {
    int at = in.readerIndex();
    int length = 0;
    for (int shift = 0, last = 0x80; last >= 0x80; shift += 7) {
      require(shift < LENGTH_LIMIT_BITS, "a frame is too long");
      if (at == in.writerIndex()) {
        return;
      }
      last = in.getUnsignedByte(at++);
      length |= (last & 0x7f) << shift;
    }
    require(length <= LIMIT_BYTES, "a frame is too long");
    if (in.writerIndex() - at >= length) {
      byte[] payload = ByteBufUtil.getBytes(in, at, length);
      in.readerIndex(at + length);
      if (length > 0) {
        out.add(signalFollows ? Signal.decode(payload) : payload);
      }
      signalFollows = length == 0;
    }
  }

  private void require(boolean condition, String complaint) {
    if (!condition) {
      corrupt = true;
      throw new CorruptedFrameException(complaint);
    }
  }
}
