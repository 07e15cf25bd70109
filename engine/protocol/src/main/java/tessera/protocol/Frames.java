package tessera.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import tessera.internal.ByteSink;

/** A frame is its sender's build, one message, and then its payload, if it has one. */
public final class Frames {
  /**
   * A checksum of the sources, which this module's {@code pom.xml} computes. Nodes talk only to
   * their own build: besides messages, they must agree on payloads, hashes and bundled jobs. Its
   * place at the start of a frame never changes.
   */
  public static final int BUILD = readBuild();

  /** The most bytes of a jar, an argument, shared values or aggregates: each goes in one frame. */
  public static final int MAX_VALUE_BYTES = 48 << 20;

  /** More than a call may have requests. An element of one byte can take a hundred as objects. */
  private static final int MAX_CLIENT_ELEMENTS = 1 << 18;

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
    ByteSink out = new ByteSink(64);
    Wire.write(Integer.class, BUILD, out);
    Wire.write(Message.class, message, out);
    return ByteBuffer.wrap(out.length() == out.array().length ? out.array() : out.toArray());
  }

  /** Decodes a frame, keeping no reference to it, or throws {@link WireException}. */
  public static Frame decode(ByteBuffer frame) {
    return decode(frame, Role.NODE);
  }

  /** The same, but also throws if the sender's role does not allow the frame. */
  public static Frame decode(ByteBuffer frame, Role sender) {
    int build = Wire.read(Integer.class, frame, 0);
    if (build != BUILD) {
      throw new WireException(
          "it runs build %x of Tessera and this process runs %x; use one release on all machines"
              .formatted(build, BUILD));
    }
    boolean node = sender == Role.NODE;
    Message message = Wire.read(Message.class, frame, node ? Long.MAX_VALUE : MAX_CLIENT_ELEMENTS);
    if (!maySend(sender, message) || (!node && frame.hasRemaining())) {
      throw new WireException("only a node may send this " + message.getClass().getSimpleName());
    }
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

  /** A client may ask, and greet without an address. With one it would be sent nodes' traffic. */
  private static boolean maySend(Role sender, Message message) {
    return sender == Role.NODE
        || message instanceof Message.ClientRequest
        || message instanceof Message.AnyOwnerRequest
        || (message instanceof Message.Hello hello && hello.address().isEmpty());
  }

  /** Always of one length, so that a simulated seed plays alike before and after any edit. */
  private static int readBuild() {
    try (InputStream checksum = Frames.class.getResourceAsStream("build")) {
      if (checksum == null) {
        throw new IllegalStateException("Tessera was not built by Maven; run \"mvn compile\"");
      }
      return 1 << 28
          | Integer.parseInt(new String(checksum.readNBytes(7), StandardCharsets.US_ASCII), 16);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
