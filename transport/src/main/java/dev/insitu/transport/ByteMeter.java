package dev.insitu.transport;

import dev.insitu.transport.LinkCounters.Count;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/** Counts a connection's bytes below TLS, from before it is known who is at the other end. */
public final class ByteMeter extends ChannelDuplexHandler {
  private LinkCounters counters;

  public ByteMeter(LinkCounters counters) {
    this.counters = counters;
  }

  /** Books all that was counted, and all that will be. */
  void chargeTo(LinkCounters account) {
    account.add(Count.SENT_BYTES, counters.get(Count.SENT_BYTES));
    account.add(Count.RECEIVED_BYTES, counters.get(Count.RECEIVED_BYTES));
    counters = account;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    counters.add(Count.RECEIVED_BYTES, ((ByteBuf) bytes).readableBytes());
    context.fireChannelRead(bytes);
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    counters.add(Count.SENT_BYTES, ((ByteBuf) bytes).readableBytes());
    context.write(bytes, promise);
  }
}
