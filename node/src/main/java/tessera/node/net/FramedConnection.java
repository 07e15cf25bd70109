package tessera.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.port.Network;

/**
 * One end of a connection: opening, then open once TLS has admitted the peer, then closed. All but
 * {@link #send} and {@link #close} runs on the connection's event loop.
 */
final class FramedConnection extends ChannelInboundHandlerAdapter implements Network.Connection {
  private static final Logger LOG = LoggerFactory.getLogger(FramedConnection.class);

  /** Lets a sender that keeps the queue full share the loop with reads and timers. */
  private static final int DRAIN_BYTES = 1 << 20;

  private final EventLoop loop;
  private final String peer;
  private final Network.Receiver receiver;
  private final Consumer<String> refusals;
  private final OutgoingFrames outgoing = new OutgoingFrames();
  private final FrameAssembler assembler = new FrameAssembler(this::deliver);
  private final Runnable drain = this::drain;
  private @Nullable Channel channel;
  private boolean open;
  private boolean closed;

  /** The receiver hears of an accepted connection only if the peer is admitted. */
  private boolean known;

  FramedConnection(
      EventLoop loop,
      String peer,
      boolean dialled,
      Network.Receiver receiver,
      Consumer<String> refusals) {
    this.loop = loop;
    this.peer = peer;
    this.known = dialled;
    this.receiver = receiver;
    this.refusals = refusals;
  }

  @Override
  public void send(ByteBuffer head, ByteBuffer body) {
    if ((long) head.remaining() + body.remaining() > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("a frame for " + peer + " is too long");
    }
    try {
      if (outgoing.add(head, body)) {
        onLoop(drain);
      }
    } catch (OutOfMemoryError e) {
      // Half a frame may be queued. The engine recovers from a broken connection by resending.
      outgoing.close();
      close();
      LOG.warn("no memory for a frame to {}", peer);
    }
  }

  @Override
  public void close() {
    onLoop(this::drainAndEnd);
  }

  /** Runs an action on this connection's event loop, unless the network has been closed. */
  void onLoop(Runnable action) {
    try {
      loop.execute(action);
    } catch (RejectedExecutionException e) {
      outgoing.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    if (closed) {
      var _ = context.close();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && !closed) {
      if (handshake.isSuccess()) {
        known = true;
        open = true;
        drain();
      } else {
        fail(handshake.cause());
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws ProtocolException {
    ByteBuf input = (ByteBuf) message;
    try {
      if (!closed) {
        assembler.accept(input);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  void fail(Throwable failure) {
    if (closed) {
      return;
    }
    try {
      Throwable cause =
          failure instanceof DecoderException && failure.getCause() != null
              ? failure.getCause()
              : failure;
      if (Tls.isRefusal(cause) || cause instanceof ProtocolException) {
        refusals.accept(peer + ": " + cause.getMessage());
      } else if (cause instanceof IOException) {
        LOG.debug("lost the connection with {}: {}", peer, cause.toString());
      } else {
        LOG.error("closing the connection with {}", peer, cause);
      }
    } finally {
      end();
    }
  }

  private void deliver(ByteBuffer frame) {
    if (!closed) {
      receiver.received(this, frame);
    }
  }

  private void drain() {
    if (write(DRAIN_BYTES)) {
      onLoop(drain);
    }
  }

  private void drainAndEnd() {
    write(Long.MAX_VALUE);
    end();
  }

  /** Returns whether it stopped at the limit. */
  private boolean write(long limitBytes) {
    if (!open || closed || channel == null) {
      return false;
    }
    long bytes = 0;
    for (ByteBuf segment; bytes < limitBytes && (segment = outgoing.poll()) != null; ) {
      bytes += segment.readableBytes();
      var _ = channel.write(segment, channel.voidPromise());
    }
    channel.flush();
    return bytes >= limitBytes;
  }

  private void end() {
    if (closed) {
      return;
    }
    closed = true;
    outgoing.close();
    if (channel != null) {
      var _ = channel.close();
    }
    // Later, because a failed write can bring us here from within the receiver's own call.
    onLoop(
        () -> {
          assembler.release();
          if (known) {
            receiver.closed(this);
          }
        });
  }
}
