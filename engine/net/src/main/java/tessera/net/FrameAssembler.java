package tessera.net;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import tessera.protocol.spi.Network;

/**
 * Cuts a stream into frames. A frame that arrives whole is handed over in place, and any other is
 * copied once, into a pooled buffer of its announced size.
 */
final class FrameAssembler {
  /** Set in the length of a frame that lists revoked certificates, and is not for the core. */
  static final int REVOCATIONS = 1 << 31;

  /** Takes each frame, which is valid only during the call. */
  private final FramedConnection connection;

  int maxLength = Network.MAX_FRAME_BYTES;
  private int header;
  private int length;
  private int lengthBytes;
  private @Nullable ByteBuf partial;

  /** The memory that an unfinished frame takes. Readable from anywhere. */
  volatile int heldBytes;

  /** How much of an unfinished frame has yet to arrive. Readable from anywhere. */
  volatile int missingBytes;

  FrameAssembler(FramedConnection connection) {
    this.connection = connection;
  }

  void accept(ByteBuf input) throws ProtocolException {
    while (readLength(input)) {
      if (partial == null && input.readableBytes() >= length) {
        int start = input.readerIndex();
        input.skipBytes(length);
        deliver(input, start);
        continue;
      }
      if (partial == null) {
        partial = Transport.BUFFERS.directBuffer(length, length);
        heldBytes = length;
      }
      partial.writeBytes(input, Math.min(input.readableBytes(), partial.writableBytes()));
      missingBytes = partial.writableBytes();
      if (partial.isWritable()) {
        return;
      }
      deliver(partial, 0);
      release();
    }
  }

  void release() {
    if (partial != null) {
      partial.release();
      partial = null;
      heldBytes = 0;
    }
  }

  private boolean readLength(ByteBuf input) throws ProtocolException {
    for (; lengthBytes < Integer.BYTES; lengthBytes++) {
      if (!input.isReadable()) {
        return false;
      }
      header = header << Byte.SIZE | input.readUnsignedByte();
    }
    length = header & ~REVOCATIONS;
    if (length > maxLength) {
      throw new ProtocolException("announced a frame of " + length + " bytes");
    }
    return true;
  }

  private void deliver(ByteBuf source, int start) throws ProtocolException {
    lengthBytes = 0;
    // The view is reused, so it must forget the byte order that the last receiver gave it.
    ByteBuffer frame = source.internalNioBuffer(start, length).order(ByteOrder.BIG_ENDIAN);
    if ((header & REVOCATIONS) == 0) {
      connection.frame(frame);
    } else {
      connection.revocations(frame);
    }
  }
}
