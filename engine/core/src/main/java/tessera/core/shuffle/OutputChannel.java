package tessera.core.shuffle;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import tessera.core.rpc.Streams;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage;
import tessera.protocol.Payload;

/**
 * Sends batches to one neighbour, with credit-based flow control. It counts a step's batches, and
 * blocks senders while the neighbour has too many bytes left to handle.
 */
final class OutputChannel {

  private final Scope scope;
  private final Streams streams;
  private final int neighbour;
  private final int columns;
  private final int hop;
  private final int windowBytes;

  private long inFlightBytes;
  private CompletableFuture<Boolean> room = new CompletableFuture<>();

  /** On the event loop. */
  private int batches;

  OutputChannel(EpochContext context, Grid grid, int hop, int neighbour) {
    this.hop = hop;
    this.neighbour = neighbour;
    scope = context.scope();
    streams = context.streams();
    columns = grid.columns();
    windowBytes = context.plan().windowBytes();
  }

  /** From a task: sends a batch, then waits until there is room for more. */
  void send(long step, Payload batch) {
    CompletableFuture<Boolean> wait;
    synchronized (this) {
      inFlightBytes += batch.length();
      wait = inFlightBytes > windowBytes ? room : null;
    }
    scope.post(() -> transmit(step, batch, false));
    if (wait != null) {
      scope.await(wait);
    }
  }

  /** On the event loop: sends a step's last batches, the very last with the count of them all. */
  void finish(long step, List<Payload> remaining) {
    synchronized (this) {
      remaining.forEach(batch -> inFlightBytes += batch.length());
    }
    for (int i = 0; i < remaining.size() - 1; i++) {
      transmit(step, remaining.get(i), false);
    }
    transmit(step, remaining.isEmpty() ? Payload.NONE : remaining.getLast(), true);
    batches = 0;
  }

  /** On the event loop: the receiver has handled this many more bytes. */
  void credit(int bytes) {
    CompletableFuture<Boolean> opened;
    synchronized (this) {
      inFlightBytes -= bytes;
      if (inFlightBytes > windowBytes) {
        return;
      }
      opened = room;
      room = new CompletableFuture<>();
    }
    opened.complete(true);
  }

  private void transmit(long step, Payload batch, boolean last) {
    batches++;
    int total = last ? batches : EpochMessage.Batch.NOT_LAST;
    streams.send(neighbour, new EpochMessage.Batch(step, columns, hop, total), batch);
  }
}
