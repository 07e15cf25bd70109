package tessera.node.child;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import tessera.engine.port.Launcher;
import tessera.engine.wire.ProcessExit;

/** Frames between a node and its child. Sending never blocks, since either may be paused. */
final class Pipe {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Frame END = new Frame(Kind.MESSAGE, new byte[0]);

  enum Kind {
    /** A child's first frame: the build of Tessera that it runs. */
    BUILD,
    MESSAGE,
    /** From a child: where its job was as the heap last grew, as text. */
    STACKS,
    /** A child's last frame, if it knows that it is ending: a {@link ProcessExit}. */
    EXIT
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Frame(Kind kind, byte[] bytes) {}

  private final BlockingQueue<Frame> outgoing = new LinkedBlockingQueue<>();

  void send(Kind kind, byte[] bytes) {
    outgoing.add(new Frame(kind, bytes));
  }

  /** Ends the stream after what has been sent. */
  void close() {
    outgoing.add(END);
  }

  /** Writes what is sent, until either end closes. */
  @SuppressWarnings("ReferenceEquality")
  void writeTo(OutputStream stream) {
    try (var out = new DataOutputStream(new BufferedOutputStream(stream, BUFFER_BYTES))) {
      for (Frame frame = outgoing.take(); frame != END; frame = outgoing.take()) {
        out.writeByte(frame.kind.ordinal());
        out.writeInt(frame.bytes.length);
        out.write(frame.bytes);
        if (outgoing.isEmpty()) {
          out.flush();
        }
      }
    } catch (IOException | InterruptedException _) {
      // The other process has ended, which the reading thread reports.
    }
  }

  static DataInputStream reader(InputStream stream) {
    return new DataInputStream(new BufferedInputStream(stream, BUFFER_BYTES));
  }

  /** Throws {@link java.io.EOFException} once the other process has ended. */
  static Frame read(DataInputStream in) throws IOException {
    int kind = in.readUnsignedByte();
    int length = in.readInt();
    if (kind >= Kind.values().length || length < 0 || length > Launcher.MAX_MESSAGE_BYTES) {
      throw new ProtocolException("not a frame");
    }
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return new Frame(Kind.values()[kind], bytes);
  }
}
