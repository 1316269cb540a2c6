package dev.insitu.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DefaultHeaders;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.List;

/**
 * Decodes one request, and then neither decodes nor reads until it is resumed. Decoded requests and
 * headers take many times the memory of their bytes, so a client must not be able to pile them up.
 */
@SuppressWarnings("NullAway.Init") // Netty calls handlerAdded first.
final class RequestDecoder extends HttpRequestDecoder {
  /** Room for a key of four full texts with every byte percent-encoded, or for any cursor. */
  private static final int REQUEST_LINE_BYTES = 16 << 10;

  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MOST_HEADERS = 64;

  private ChannelHandlerContext context;
  private boolean paused;

  RequestDecoder(int mostHeaderBytes) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(REQUEST_LINE_BYTES)
            .setMaxHeaderSize(mostHeaderBytes)
            .setMaxChunkSize(CHUNK_BYTES)
            .setHeadersFactory(new FewHeaders())
            .setTrailersFactory(new FewHeaders()));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> parts)
      throws Exception {
    if (!paused) {
      super.decode(context, bytes, parts);
      if (!parts.isEmpty() && parts.get(parts.size() - 1) instanceof LastHttpContent) {
        pause();
      }
    }
  }

  /** The base class would read on by itself, since nothing was decoded. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (!paused) {
      super.channelReadComplete(context);
    }
  }

  void pause() {
    paused = true;
    context.channel().config().setAutoRead(false);
  }

  /** Whether bytes of a further request have been read. */
  boolean hasMore() {
    return actualReadableBytes() > 0;
  }

  /** Goes on with the bytes that have been read already. Never call it from within a read. */
  void resume() {
    paused = false;
    context.channel().config().setAutoRead(true);
    if (hasMore()) {
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      } catch (Exception failure) {
        context.fireExceptionCaught(failure);
      }
    }
  }

  private static final class FewHeaders implements HttpHeadersFactory {
    private static final DefaultHttpHeadersFactory USUAL =
        DefaultHttpHeadersFactory.headersFactory();

    @Override
    public HttpHeaders newHeaders() {
      DefaultHeaders.NameValidator<CharSequence> names = USUAL.getNameValidator();
      return new DefaultHttpHeaders(names, USUAL.getValueValidator()) {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
          if (size() >= MOST_HEADERS) {
            throw new TooLongHttpHeaderException("too many headers");
          }
          return super.add(name, value);
        }
      };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
      return newHeaders();
    }
  }
}
