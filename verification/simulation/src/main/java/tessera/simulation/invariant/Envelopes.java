package tessera.simulation.invariant;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.world.Machine;

/** Reads the messages of epochs, by whichever path they go. */
final class Envelopes {
  private Envelopes() {}

  /**
   * The machine's own envelope in a frame that it sends, directly or on a detour. Null for any
   * other message, and for one that it only relays.
   */
  static Message.@Nullable Envelope sentBy(Machine from, ByteBuffer frame) {
    return switch (Frames.decode(frame.duplicate()).message()) {
      case Message.Envelope envelope -> envelope;
      case Message.Detour detour when detour.from().equals(from.address()) ->
          sentBy(from, ByteBuffer.wrap(detour.frame()));
      default -> null;
    };
  }
}
