package tessera.core.shuffle;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.protocol.EpochMessage;
import tessera.protocol.Payload;

/**
 * One worker's input and output channels on one grid, and the batches that are being filled for
 * them.
 */
final class GridChannels {
  private final EpochContext context;
  private final Grid grid;
  private final int self;

  private final int[][] targets = new int[Grid.HOPS][];

  /** By hop. */
  final InputChannel[] inputs = new InputChannel[Grid.HOPS];

  /** By the rank of the neighbour. */
  final OutputChannel[] outputs;

  /** What each thread writes its own messages into. */
  final List<OpenBatches> threadBatches = new ArrayList<>();

  /** What the task in each of an input channel's slots writes others' messages into. */
  final List<OpenBatches> relayBatches = new ArrayList<>();

  /** For how long all tasks together have waited for credit in this step. */
  final AtomicLong blockedNanos = new AtomicLong();

  GridChannels(EpochContext context, Grid grid) {
    this.grid = grid;
    this.context = context;
    self = context.self();

    outputs = new OutputChannel[grid.workers()];
    for (int hop = 0; hop < Grid.HOPS; hop++) {
      inputs[hop] = new InputChannel(context, grid, hop);
      targets[hop] = grid.targets(self, hop);
      for (int target : targets[hop]) {
        outputs[target] = new OutputChannel(target, hop);
      }
    }
    for (int thread = 0; thread < context.member().threads(); thread++) {
      threadBatches.add(new OpenBatches());
      relayBatches.add(new OpenBatches());
    }
  }

  boolean hasRelays() {
    return targets[Grid.TO_RELAY].length > 0;
  }

  /** Those that this worker sends to or hears from. */
  IntStream neighbours() {
    return Stream.of(
            targets[Grid.TO_RELAY], targets[Grid.TO_OWNER], grid.sources(self, Grid.TO_RELAY))
        .flatMapToInt(IntStream::of)
        .distinct();
  }

  /**
   * From the step's task, once nothing more will be written for a hop: sends what is left, and the
   * counts. Relays may still be writing when the first hop ends, but only for the second.
   */
  void finish(long step, int hop) {
    List<OpenBatches> openBatches =
        hop == Grid.TO_RELAY
            ? threadBatches
            : Stream.concat(threadBatches.stream(), relayBatches.stream()).toList();
    List<List<Payload>> remaining = new ArrayList<>();
    for (int target : targets[hop]) {
      remaining.add(takeJoined(openBatches, target));
    }
    context.scope().post(() -> sendLast(step, targets[hop], remaining));
  }

  /** Each worker starts just past itself, so that they do not all turn to one neighbour at once. */
  private void sendLast(long step, int[] neighbours, List<List<Payload>> remaining) {
    for (int i = 0; i < neighbours.length; i++) {
      int turn = (self + i) % neighbours.length;
      outputs[neighbours[turn]].finish(step, remaining.get(turn));
    }
  }

  /** Joins small batches, so that a light step sends one message to each neighbour. */
  private List<Payload> takeJoined(List<OpenBatches> openBatches, int target) {
    List<Payload> taken = new ArrayList<>();
    for (OpenBatches open : openBatches) {
      Payload batch = open.take(target);
      if (batch == null) {
        continue;
      }
      if (!taken.isEmpty()
          && taken.getLast().length() + batch.length() <= context.smallBatchBytes()) {
        taken.getLast().buffer().put(batch.array(), 0, batch.length());
        batch.recycle();
      } else {
        taken.add(batch);
      }
    }
    return taken;
  }

  /**
   * One thread's unfinished batches, one for each neighbour. A batch is a run of messages, each
   * after its destination and its length.
   */
  final class OpenBatches {
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final @Nullable Payload[] batches = new Payload[grid.workers()];
    private ByteBuffer writing = ByteBuffer.allocate(0);
    private int messageStart;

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

    /** Sends a worker's batch unless it is small, or a relay's, which messages for others fill. */
    void flush(long step, int destination) {
      Payload batch = batches[destination];
      if (grid.isDirect() && batch != null && batch.length() > context.smallBatchBytes()) {
        batches[destination] = null;
        outputs[destination].send(step, batch);
      }
    }

    /** Takes what has gathered for a neighbour. */
    @Nullable Payload take(int neighbour) {
      Payload batch = batches[neighbour];
      batches[neighbour] = null;
      return batch;
    }
  }

  /**
   * Sends batches to one neighbour, with credit-based flow control. It counts a step's batches, and
   * blocks senders while the neighbour has too many bytes left to handle.
   */
  final class OutputChannel {
    private final int neighbour;
    private final int hop;
    private final long windowBytes;

    private long inFlightBytes;
    private CompletableFuture<Boolean> room = new CompletableFuture<>();

    /** On the event loop. */
    private int batches;

    OutputChannel(int neighbour, int hop) {
      this.neighbour = neighbour;
      this.hop = hop;
      windowBytes = context.plan().windowBytes();
    }

    /** From a task: sends a batch, then waits until there is room for more. */
    void send(long step, Payload batch) {
      CompletableFuture<Boolean> wait;
      synchronized (this) {
        inFlightBytes += batch.length();
        wait = inFlightBytes > windowBytes ? room : null;
      }
      context.scope().post(() -> transmit(step, batch, false));
      if (wait != null) {
        long startNanos = context.scope().nowNanos();
        context.scope().await(wait);
        blockedNanos.addAndGet(context.scope().nowNanos() - startNanos);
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
      var header = new EpochMessage.Batch(step, grid.columns(), hop, total, batch.checksum());
      context.streams().send(neighbour, header, batch);
    }
  }
}
