package tessera.core.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import tessera.core.shuffle.GridChannels.OpenBatches;
import tessera.core.step.Step;
import tessera.protocol.Activity;
import tessera.protocol.Payload;

/**
 * The shuffle protocol: how one worker sends, relays and receives the messages of one step.
 *
 * <pre>
 * sending --it has no more to send; it sends counts to relays--> relaying
 * relaying --all is relayed; it sends its batch counts to the owners--> receiving
 * receiving --every source's count has come, and that many batches are merged--> complete
 * sending --a vote shows that no worker sent anything--> complete
 * </pre>
 *
 * <p>The step's task sends on the {@link #threads}, and then calls {@link #complete} or {@link
 * #closeUnused}. Batches may arrive, and are merged, in every state. With a direct {@link Grid}
 * there is no relaying. A step that {@linkplain StepThreads#endSending ends its sending} early does
 * the rest of its work in the later states.
 *
 * <p>The last batch to each neighbour carries the number of batches that were sent to it. Because
 * counts go hop by hop, a complete worker has every message, and knows that every worker has
 * finished sending.
 *
 * <p>Flow control cannot deadlock: a sender may wait for a relay and a relay for an owner, but an
 * owner only merges.
 */
public final class StepShuffle {
  public final StepThreads threads;
  private final EpochContext context;
  private final GridChannels channels;

  private final long number;
  private final Step step;

  private final AtomicInteger batchesInProgress = new AtomicInteger();
  private final AtomicLong receivingNanos = new AtomicLong();
  private final CompletableFuture<InputChannel.Completed> relayed = new CompletableFuture<>();
  private final CompletableFuture<InputChannel.Completed> merged = new CompletableFuture<>();

  private boolean sending = true;

  /** Starts handing the step what arrives. */
  StepShuffle(
      EpochContext context, GridChannels channels, StepThreads threads, long number, Step step) {
    this.context = context;
    this.channels = channels;
    this.threads = threads;
    this.number = number;
    this.step = step;
    channels.blockedNanos.set(0);
    threads.begin(number, channels.threadBatches, step::receive, this::endSending);
    context.scope().post(this::openInputChannels);
  }

  /** The step's own account of its work, completed from what its threads have done. */
  public Activity activity(Activity otherwise) {
    Activity activity = step.activity().orElse(otherwise);
    return activity.percent() == Activity.UNKNOWN
        ? activity.withPercent(threads.percentDone())
        : activity;
  }

  /** After the step's sending: whether this worker waits for others, or is itself busy. */
  public Activity receivingActivity() {
    return batchesInProgress.get() > 0 ? Activity.MERGING : Activity.EXCHANGING;
  }

  /** Waits until the step has received every message, and returns the bytes of all that came in. */
  public long complete() throws IOException {
    receivingNanos.set(0);
    long bytes = 0;
    endSending();
    if (channels.hasRelays()) {
      bytes += awaitHop(relayed);
      channels.finish(number, Grid.TO_OWNER);
    }
    bytes += awaitHop(merged);
    return bytes;
  }

  /**
   * What the time of the step's own work lacks of a thread's busy time: the merging and relaying
   * that followed it, less the waiting for credit.
   */
  public long extraWorkNanos() {
    return (receivingNanos.get() - channels.blockedNanos.get()) / threads.count();
  }

  /**
   * From the step's task: ends the step without batch counts. Only if every worker's sending is
   * known to be over, and none sent any.
   */
  public void closeUnused() {
    context.scope().post(() -> List.of(channels.inputs).forEach(InputChannel::closeUncounted));
  }

  private void endSending() {
    if (sending) {
      sending = false;
      channels.finish(number, channels.hasRelays() ? Grid.TO_RELAY : Grid.TO_OWNER);
    }
  }

  /** Once a hop is complete none of its input channel's tasks is running, so any slot is free. */
  private long awaitHop(CompletableFuture<InputChannel.Completed> hop) {
    InputChannel.Completed whole = context.scope().await(hop);
    for (Payload batch : whole.deferred()) {
      unpack(batch, 0);
      batch.recycle();
    }
    return whole.bytes();
  }

  private void openInputChannels() {
    channels.inputs[Grid.TO_RELAY].open(number, step.mayHaveNext(), this::unpack, relayed);
    channels.inputs[Grid.TO_OWNER].open(number, step.mayHaveNext(), this::unpack, merged);
  }

  /** Hands the step the messages that are for this worker, and relays the others. */
  private void unpack(Payload batch, int slot) {
    batchesInProgress.incrementAndGet();
    long startNanos = context.scope().nowNanos();
    int self = context.self();
    OpenBatches onward = channels.relayBatches.get(slot);
    ByteBuffer message = batch.contents();
    for (int at = 0; at < batch.length(); ) {
      message.limit(batch.length());
      int destination = message.getInt(at);
      int length = message.getInt(at + Integer.BYTES);
      int start = at + OpenBatches.HEADER_BYTES;
      at = start + length;
      if (destination == self) {
        step.receive(message.limit(at).position(start));
      } else {
        onward.begin(number, destination, length).put(batch.array(), start, length);
        onward.end();
      }
    }
    receivingNanos.addAndGet(context.scope().nowNanos() - startNanos);
    batchesInProgress.decrementAndGet();
  }
}
