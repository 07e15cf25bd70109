package tessera.node.net;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.engine.port.Network;

/**
 * Cuts a stream into frames. A frame that arrives whole is handed over in place, and any other is
 * copied once, into a pooled buffer of its announced size.
 */
final class FrameAssembler {
  private final Consumer<ByteBuffer> frames;
  private int length;
  private int lengthBytes;
  private @Nullable ByteBuf partial;

  FrameAssembler(Consumer<ByteBuffer> frames) {
    this.frames = frames;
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
      }
      partial.writeBytes(input, Math.min(input.readableBytes(), partial.writableBytes()));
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
    }
  }

  private boolean readLength(ByteBuf input) throws ProtocolException {
    for (; lengthBytes < Integer.BYTES; lengthBytes++) {
      if (!input.isReadable()) {
        return false;
      }
      length = length << Byte.SIZE | input.readUnsignedByte();
    }
    if (length < 0 || length > Network.MAX_FRAME_BYTES) {
      throw new ProtocolException(
          "announced a frame of " + Integer.toUnsignedString(length) + " bytes");
    }
    return true;
  }

  private void deliver(ByteBuf source, int start) {
    lengthBytes = 0;
    // The view is reused, so it must forget the byte order that the last receiver gave it.
    frames.accept(source.internalNioBuffer(start, length).order(ByteOrder.BIG_ENDIAN));
  }
}
