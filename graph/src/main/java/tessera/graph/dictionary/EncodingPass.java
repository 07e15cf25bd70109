package tessera.graph.dictionary;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tessera.protocol.Placement;

/** One worker's reading of its splits: an {@link Encoder} for each thread, and what they share. */
final class EncodingPass {
  private static final long MAX_CHUNK_BYTES = 256 << 20;

  private final TextInput input;
  private final long assignedBytes;

  /** How much memory names may take before they have to be sent on. */
  private final long budgetBytes;

  private final long chunkBytes;
  private final long maxShardBytes;
  private final AtomicLong keptBytes = new AtomicLong();
  private final List<Encoder> encoders = new ArrayList<>();

  /** Consecutive splits share many names, so each encoder starts with a run of them. */
  private final List<Deque<TextSplit>> queues = new ArrayList<>();

  EncodingPass(TextInput input, List<TextSplit> splits, Placement.Machine machine, long hashSeed) {
    this.input = input;
    budgetBytes = Math.min(machine.heapBytes() / 3, (3L + machine.threads()) << 28);
    maxShardBytes = machine.heapBytes() / 4 * 3;
    chunkBytes = Math.min(MAX_CHUNK_BYTES, budgetBytes / machine.threads() / 3);
    for (int thread = 0; thread < machine.threads(); thread++) {
      encoders.add(new Encoder(this, thread, hashSeed));
      queues.add(new ArrayDeque<>());
    }
    assignedBytes = splits.stream().mapToLong(TextSplit::bytes).sum();
    long before = 0;
    for (TextSplit split : splits) {
      queues.get((int) (before * queues.size() / assignedBytes)).add(split);
      before += split.bytes();
    }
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

  /** The encoder's own next split, or else one from the end of the longest queue. */
  synchronized @Nullable TextSplit nextSplit(int encoder) {
    Deque<TextSplit> own = queues.get(encoder);
    return own.isEmpty()
        ? queues.stream().max(Comparator.comparingInt(Deque::size)).orElseThrow().pollLast()
        : own.removeFirst();
  }

  /** After the encoders' scan: the splits that none has begun, in input order. */
  List<TextSplit> unreadSplits() {
    return queues.stream().flatMap(Deque::stream).toList();
  }

  /** The size of all of this worker's splits. */
  long assignedBytes() {
    return assignedBytes;
  }
}
