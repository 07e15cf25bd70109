package tessera.engine.wire;

import java.nio.ByteBuffer;

/** A frame is the protocol's version, one message, and then its payload, if it has one. */
public final class Frames {
  /** Nodes talk only to their own version. Its place at the start of a frame never changes. */
  public static final int VERSION = 1;

  /** The most bytes of a jar, an argument, shared values or aggregates: each goes in one frame. */
  public static final int MAX_VALUE_BYTES = 48 << 20;

  private Frames() {}

  /** A decoded frame. */
  public record Frame(Message message, Payload payload) {}

  /** Fails the calling task if something is too large for a frame. */
  public static void checkSize(String what, long bytes) {
    if (bytes > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          what + " takes " + bytes + " bytes, and at most " + MAX_VALUE_BYTES + " can be sent");
    }
  }

  /** The frame up to its payload. */
  public static ByteBuffer head(Message message) {
    WireWriter out = new WireWriter();
    out.number(VERSION);
    Format.of(Message.class).write(message, out);
    return ByteBuffer.wrap(out.toArray());
  }

  /** Decodes a frame, keeping no reference to it, or throws {@link WireException}. */
  public static Frame decode(ByteBuffer frame) {
    int version = Wire.read(Integer.class, frame);
    if (version != VERSION) {
      throw new WireException(
          "it speaks version %d of Tessera's protocol and this node speaks %d; use one release on all machines"
              .formatted(version, VERSION));
    }
    Message message = Wire.read(Message.class, frame);
    if (!frame.hasRemaining()) {
      return new Frame(message, Payload.NONE);
    }
    if (frame.remaining() > Payload.CAPACITY) {
      throw new WireException("a payload of " + frame.remaining() + " bytes is too large");
    }
    Payload payload = Payload.withRoomFor(frame.remaining());
    payload.buffer().put(frame);
    return new Frame(message, payload);
  }
}
