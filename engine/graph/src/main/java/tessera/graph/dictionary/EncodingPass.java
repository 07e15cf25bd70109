package tessera.graph.dictionary;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import tessera.graph.source.SplitQueue;
import tessera.protocol.Placement;

/** One worker's reading of its splits: an {@link Encoder} for each thread, and what they share. */
final class EncodingPass {
  private static final long MAX_CHUNK_BYTES = 256 << 20;
  private static final int LARGE_SAMPLE_PARTS = 4;

  private final TextInput input;
  private final long assignedBytes;

  /** How much memory names may take before they have to be sent on. */
  private final long budgetBytes;

  private final long chunkBytes;
  private final long maxShardBytes;
  private final AtomicLong keptBytes = new AtomicLong();
  private final List<Encoder> encoders = new ArrayList<>();

  /** Consecutive splits share many names, so each encoder starts with a run of them. */
  private final SplitQueue queue;

  private volatile boolean scanEnded;

  EncodingPass(TextInput input, SplitQueue queue, Placement.Machine machine, long hashSeed) {
    this.input = input;
    this.queue = queue;
    budgetBytes = Math.min(machine.heapBytes() / 3, (3L + machine.threads()) << 28);
    maxShardBytes = machine.heapBytes() / 4 * 3;
    chunkBytes = Math.min(MAX_CHUNK_BYTES, budgetBytes / machine.threads() / 3);
    for (int thread = 0; thread < machine.threads(); thread++) {
      encoders.add(new Encoder(this, thread, hashSeed));
    }
    assignedBytes = unreadSplits().stream().mapToLong(TextSplit::bytes).sum();
  }

  TextInput input() {
    return input;
  }

  List<Encoder> encoders() {
    return encoders;
  }

  long chunkBytes() {
    return chunkBytes;
  }

  /** The most memory that the keys sent to this worker may take. */
  long maxShardBytes() {
    return maxShardBytes;
  }

  /** Counts memory that holds names which cannot be sent yet. */
  void charge(long bytes) {
    keptBytes.addAndGet(bytes);
  }

  boolean isOverBudget() {
    return keptBytes.get() > budgetBytes;
  }

  /**
   * Whether so much has been read that, if the others have read half as much, it is a fair sample.
   */
  boolean hasLargeSample() {
    return keptBytes.get() > budgetBytes / LARGE_SAMPLE_PARTS;
  }

  /** Lets the encoders begin no more splits until their names can be sent on. */
  void endScan() {
    scanEnded = true;
  }

  boolean hasScanEnded() {
    return scanEnded;
  }

  SplitQueue queue() {
    return queue;
  }

  /** After the encoders' scan: the splits that none has begun, in input order. */
  List<TextSplit> unreadSplits() {
    return queue.unread().stream().map(TextSplit::of).toList();
  }

  /** The size of all of this worker's splits. */
  long assignedBytes() {
    return assignedBytes;
  }
}
