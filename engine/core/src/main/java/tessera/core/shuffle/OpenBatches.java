package tessera.core.shuffle;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tessera.protocol.Payload;

/**
 * One thread's unfinished batches, one for each neighbour. A batch is a run of messages, each after
 * its destination and its length.
 */
final class OpenBatches {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Grid grid;
  private final int self;
  private final OutputChannel[] outputs;
  private final @Nullable Payload[] batches;
  private ByteBuffer writing = ByteBuffer.allocate(0);
  private int messageStart;

  OpenBatches(Grid grid, int self, OutputChannel[] outputs) {
    this.grid = grid;
    this.self = self;
    this.outputs = outputs;
    batches = new Payload[grid.workers()];
  }

  /** Begins a message for another worker. May wait for credit. */
  ByteBuffer begin(long step, int destination, int maxBytes) {
    int neighbour = grid.next(self, destination);
    Payload batch = batches[neighbour];
    if (batch != null && batch.length() + HEADER_BYTES + maxBytes > Payload.CAPACITY) {
      batches[neighbour] = null;
      outputs[neighbour].send(step, batch);
      batch = null;
    }
    if (batch == null) {
      batch = Payload.withRoomFor(Payload.CAPACITY);
      batches[neighbour] = batch;
    }
    writing = batch.buffer().putInt(destination).putInt(0);
    messageStart = writing.position();
    return writing;
  }

  /** Ends the message, and returns its length. */
  int end() {
    int length = writing.position() - messageStart;
    writing.putInt(messageStart - Integer.BYTES, length);
    return length;
  }

  /** Takes what has gathered for a neighbour. */
  @Nullable Payload take(int neighbour) {
    Payload batch = batches[neighbour];
    batches[neighbour] = null;
    return batch;
  }
}
