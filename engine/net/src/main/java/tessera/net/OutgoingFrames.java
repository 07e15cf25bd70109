package tessera.net;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Frames on their way from any thread to a connection's event loop, each behind its length. They
 * are copied once, into pooled segments; small frames share a segment, and so a TLS record.
 */
final class OutgoingFrames {
  private static final int SMALLEST_SEGMENT_BYTES = 4 << 10;
  private static final int LARGEST_SEGMENT_BYTES = 512 << 10;

  private final ArrayDeque<ByteBuf> segments = new ArrayDeque<>(4);
  private boolean drainPending = true;
  private boolean closed;
  private long bytes;

  /** Returns whether the caller must have the frames drained. The first drain needs no asking. */
  synchronized boolean add(int flag, ByteBuffer head, ByteBuffer body) {
    if (closed) {
      return false;
    }
    int length = head.remaining() + body.remaining();
    room(Integer.BYTES, Integer.BYTES + length).writeInt(flag | length);
    append(head, length);
    append(body, body.remaining());
    boolean first = !drainPending;
    drainPending = true;
    return first;
  }

  /** The next segment, which the caller then owns; null ends the drain. */
  synchronized @Nullable ByteBuf poll() {
    drainPending = !segments.isEmpty();
    ByteBuf next = segments.poll();
    bytes -= next == null ? 0 : next.capacity();
    return next;
  }

  /** The memory that the segments take. */
  synchronized long bytes() {
    return bytes;
  }

  synchronized void close() {
    closed = true;
    clear();
  }

  synchronized void clear() {
    bytes = 0;
    for (ByteBuf segment = segments.poll(); segment != null; segment = segments.poll()) {
      segment.release();
    }
  }

  /** Leaves the source untouched: callers send the same bytes again, and to several peers. */
  private void append(ByteBuffer source, int restOfFrame) {
    int copied = 0;
    while (copied < source.remaining()) {
      ByteBuf segment = room(1, restOfFrame - copied);
      int length = Math.min(segment.writableBytes(), source.remaining() - copied);
      ByteBuffer target = segment.internalNioBuffer(segment.writerIndex(), length);
      target.put(target.position(), source, source.position() + copied, length);
      segment.writerIndex(segment.writerIndex() + length);
      copied += length;
    }
  }

  private ByteBuf room(int neededBytes, int wantedBytes) {
    ByteBuf last = segments.peekLast();
    if (last != null && last.writableBytes() >= neededBytes) {
      return last;
    }
    int size = (int) Math.max(SMALLEST_SEGMENT_BYTES, Math.min(wantedBytes, LARGEST_SEGMENT_BYTES));
    ByteBuf segment = Transport.BUFFERS.directBuffer(size, size);
    bytes += size;
    segments.add(segment);
    return segment;
  }
}
