package tessera.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;

/** Lies below TLS, and closes a connection whose peer sends too much before it is authenticated. */
final class HandshakeLimit extends ChannelInboundHandlerAdapter {
  /** A hello with a post-quantum key share, and a certificate, take about 4 KB together. */
  private static final int MAX_BYTES = 16 << 10;

  private final SslHandler tls;
  private long bytes;

  HandshakeLimit(SslHandler tls) {
    this.tls = tls;
  }

  /** TLS reads first, because data may follow the end of the handshake in the same buffer. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    bytes += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    if (tls.handshakeFuture().isSuccess()) {
      if (!context.isRemoved()) {
        context.pipeline().remove(this);
      }
    } else if (bytes > MAX_BYTES) {
      var unused = context.close();
    }
  }
}
