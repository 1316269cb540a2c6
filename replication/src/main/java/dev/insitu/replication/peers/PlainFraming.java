package dev.insitu.replication.peers;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.MessageToMessageDecoder;
import java.util.List;

/** For members in one place. A frame has three bytes of length, a type, a number and a body. */
final class PlainFraming extends MessageToMessageDecoder<ByteBuf> implements Framing {
  private static final int LENGTH_BYTES = 3;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final Channel channel;

  PlainFraming(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void install(String below) {
    var frames = new LengthFieldBasedFrameDecoder(1 << 24, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
    channel.pipeline().addBefore(below, null, frames).addBefore(below, null, this);
  }

  @Override
  public void open(String member) {}

  @Override
  public void send(Frame frame, Pace pace) {
    ByteBuf header = Unpooled.buffer(LENGTH_BYTES + HEADER_BYTES);
    header.writeMedium(HEADER_BYTES + frame.body().length);
    header.writeByte(frame.type()).writeInt(frame.number());
    channel.writeAndFlush(
        Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(frame.body())),
        channel.voidPromise());
  }

  @Override
  public boolean hasFastLane() {
    return false;
  }

  @Override
  public boolean needsProbes() {
    return false;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf frame, List<Object> out) {
    out.add(new Frame(frame.readByte(), frame.readInt(), ByteBufUtil.getBytes(frame)));
  }
}
