package tessera.frontier.grpc;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Stream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection's oversized messages from gRPC, which buffers a whole message and can only
 * end its call if it is too large. Such an item is dropped as it arrives, and gRPC gets one with
 * nothing but its name. Any other call is ended. Runs on the connection's event loop.
 *
 * <p>A stream is a sequence of messages, each a header (a byte that says whether it is compressed,
 * and four of length) and a body. gRPC gives back to the stream's flow-control window every byte
 * that it is passed, and must not give back more than was received. So the bytes that are dropped
 * are given back here, apart from as many as the replacement takes.
 */
final class OversizedMessages extends Http2FrameListenerDecorator {
  static final int MAX_MESSAGE_BYTES = 16 << 20;

  /** Of an oversized item's name. */
  static final int MAX_NAME_BYTES = 64 << 10;

  /**
   * Text that is not UTF-8 triples. This is under half of the window, at which Netty refills it.
   */
  private static final int MAX_REPLACEMENT_BYTES = 3 * MAX_NAME_BYTES + 16;

  /** An id and a URL, in buffers that grow in steps. */
  private static final int NAME_MEMORY_BYTES = 4 * MAX_NAME_BYTES;

  private static final int HEADER_BYTES = 5;
  private static final String PUT_PATH =
      "/" + URLFrontierGrpc.getPutURLsMethod().getFullMethodName();

  private final Http2ConnectionHandler http2;
  private final LongConsumer hold;
  private final Map<Integer, Stream> streams = new HashMap<>();

  /**
   * @param hold counts bytes towards the connection's memory, or fewer if negative
   */
  OversizedMessages(Http2ConnectionHandler http2, LongConsumer hold) {
    super(http2.decoder().frameListener());
    this.http2 = http2;
    this.hold = hold;
    http2
        .connection()
        .addListener(
            new Http2ConnectionAdapter() {
              @Override
              public void onStreamClosed(Http2Stream closed) {
                Stream stream = streams.remove(closed.id());
                if (stream != null) {
                  stream.forgetName();
                }
              }
            });
  }

  /** Netty's decoder calls this form for all headers. */
  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int id,
      Http2Headers headers,
      int dependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean last)
      throws Http2Exception {
    if (http2.connection().stream(id) != null) {
      streams.putIfAbsent(
          id, new Stream(context, id, PUT_PATH.equals(String.valueOf(headers.path()))));
    }
    super.onHeadersRead(context, id, headers, dependency, weight, exclusive, padding, last);
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last)
      throws Http2Exception {
    Stream stream = streams.get(id);
    if (stream == null) {
      return super.onDataRead(context, id, data, padding, last);
    }
    return padding + (stream.refused ? data.readableBytes() : stream.read(data, last));
  }

  private final class Stream {
    private final ChannelHandlerContext context;
    private final int id;
    private final boolean hasItems;

    /** The bytes of the next header that have come, the latest lowest. */
    private long header;

    private int headerBytes;
    private long bodyBytesLeft;

    /** Null unless a body is being dropped. */
    private @Nullable ItemName name;

    private boolean compressed;
    private boolean refused;

    /** Received, and neither passed on nor given back. */
    private int keptBytes;

    Stream(ChannelHandlerContext context, int id, boolean hasItems) {
      this.context = context;
      this.id = id;
      this.hasItems = hasItems;
    }

    /** Returns how many bytes are given back to the window. */
    int read(ByteBuf data, boolean last) throws Http2Exception {
      keptBytes += data.readableBytes();
      int end = data.writerIndex();
      // The bytes from this one on are still to be passed, in as few pieces as possible.
      int from = data.readerIndex();
      for (int at = from; at < end; ) {
        if (bodyBytesLeft > 0) {
          int count = (int) Math.min(bodyBytesLeft, end - at);
          bodyBytesLeft -= count;
          if (name != null) {
            drop(name, data.slice(at, count));
            from = at + count;
          }
          at += count;
        } else {
          int start = at;
          for (; at < end && headerBytes < HEADER_BYTES; headerBytes++) {
            header = header << 8 | data.getUnsignedByte(at++);
          }
          if (at - start < HEADER_BYTES || length() > MAX_MESSAGE_BYTES) {
            pass(data.slice(from, start - from), false);
            from = at;
          }
          if (headerBytes == HEADER_BYTES) {
            beginBody(/* headerIsPassed= */ from <= start);
          }
        }
      }
      boolean cutShort = last && (name != null || headerBytes > 0);
      // Part of a header makes gRPC report that the stream ended within a message.
      pass(data.slice(from, end - from), last && !cutShort);
      if (cutShort) {
        pass(Unpooled.wrappedBuffer(new byte[1]), true);
      }
      int givenBack = Math.max(0, keptBytes - (name == null ? headerBytes : MAX_REPLACEMENT_BYTES));
      keptBytes -= givenBack;
      return givenBack;
    }

    private long length() {
      return header & 0xffff_ffffL;
    }

    private void beginBody(boolean headerIsPassed) throws Http2Exception {
      bodyBytesLeft = length();
      int flags = (int) (header >>> 32);
      if (length() > MAX_MESSAGE_BYTES && hasItems) {
        name = new ItemName(MAX_NAME_BYTES);
        hold.accept(NAME_MEMORY_BYTES);
        compressed = flags != 0;
      } else if (!headerIsPassed) {
        // gRPC ends the call at a negative length.
        refused = length() > MAX_MESSAGE_BYTES;
        pass(header(flags, refused ? -1 : (int) length()), false);
      }
      header = 0;
      headerBytes = 0;
    }

    private void drop(ItemName found, ByteBuf part) throws Http2Exception {
      // Inflating here would hold up the event loop's other connections.
      if (!compressed) {
        found.read(part.nioBuffer());
      }
      if (bodyBytesLeft == 0) {
        byte[] item = found.toItem().toByteArray();
        forgetName();
        ByteBuf replacement = context.alloc().buffer(HEADER_BYTES + item.length);
        try {
          pass(replacement.writeBytes(header(0, item.length)).writeBytes(item), false);
        } finally {
          replacement.release();
        }
      }
    }

    void forgetName() {
      if (name != null) {
        name = null;
        hold.accept(-NAME_MEMORY_BYTES);
      }
    }

    private void pass(ByteBuf bytes, boolean last) throws Http2Exception {
      if (bytes.isReadable() || last) {
        keptBytes -= bytes.readableBytes();
        listener.onDataRead(context, id, bytes, 0, last);
      }
    }
  }

  private static ByteBuf header(int flags, int length) {
    return Unpooled.wrappedBuffer(new byte[HEADER_BYTES]).setByte(0, flags).setInt(1, length);
  }
}
