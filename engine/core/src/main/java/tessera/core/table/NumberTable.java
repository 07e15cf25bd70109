package tessera.core.table;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.api.Partitioner;
import tessera.api.Table;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.log.HashedPartition;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.LongMap;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.RowFormat;
import tessera.protocol.Placement;

/** A table of longs, doubles or vectors: each value is stored as a fixed number of longs. */
public final class NumberTable extends OwnedTable<NumberPartition> {
  /** The most elements of one value in an answer, which must fit in a frame. */
  public static final int SLICE_LONGS = 1 << 17;

  /** How much of a message is unpacked at a time. */
  private static final int BATCH_LONGS = 2 << 10;

  private static final long[] NONE = {};

  private final RowFormat<?> format;
  private final Merger merger;
  private final int width;

  /** Made on first use. */
  private volatile @Nullable WorkerUpdates combined;

  private final AtomicReference<long[]> spareBatch = new AtomicReference<>(NONE);

  /**
   * By dense partition, and guarded by it: the greatest value that this round has put at each key.
   */
  private final @Nullable LongMap[] puts;

  /** What a kernel has put in its own dense partition: values by key index, and which of them. */
  private record OwnPuts(long[] values, BitSet indexes) {}

  /** By partition, and guarded by it. */
  private final @Nullable OwnPuts[] ownPuts;

  NumberTable(
      Table table,
      RowFormat<?> format,
      Partitioner partitioner,
      Placement placement,
      int worker,
      IntFunction<NumberPartition> make) {
    super(table, partitioner, placement, worker, make);
    this.format = format;
    merger = format.merger();
    width = format.width();
    ownPuts = new OwnPuts[placement.partitions()];
    puts = new LongMap[placement.partitions()];
  }

  public synchronized WorkerUpdates combined() {
    WorkerUpdates made =
        Objects.requireNonNullElseGet(combined, () -> new WorkerUpdates(merger, width));
    combined = made;
    return made;
  }

  /** See {@link WorkerUpdates#endKernels}. */
  public boolean endKernels() {
    WorkerUpdates made = combined;
    return made != null && made.endKernels();
  }

  /** What it takes apart from its partitions. */
  public long sharedBytes() {
    WorkerUpdates made = combined;
    return made == null ? 0 : made.bytes();
  }

  public Merger merger() {
    return merger;
  }

  @SuppressWarnings("unchecked") // The caller has the table's handle, which names the type.
  public <A> RowFormat<A> format() {
    return (RowFormat<A>) format;
  }

  /** How many longs a value has. */
  public int width() {
    return width;
  }

  @Override
  void forEachPlace(int partition, IntConsumer visitor) {
    partition(partition).forEach((key, _, _) -> visitor.accept(partitionOf(key)));
  }

  /** An owned partition of a table with dense keys. */
  public DensePartition dense(int partition) {
    if (partition(partition) instanceof DensePartition dense) {
      return dense;
    }
    throw new IllegalArgumentException("table \"" + name() + "\" does not have dense keys");
  }

  /** Whether this round has put, updated, removed or kept anything in a dense partition, by key. */
  public boolean hasSingleWrites(int partition) {
    DensePartition dense = dense(partition);
    synchronized (dense) {
      return puts[partition] != null || ownPuts[partition] != null || dense.hasSingleWrites();
    }
  }

  /** Puts some values of a dense partition, by key index. Its kernel may do so once a round. */
  public void putOwn(int partition, long[] values, BitSet indexes) {
    synchronized (dense(partition)) {
      ownPuts[partition] = new OwnPuts(values, indexes);
    }
  }

  /** They need their keys only if there are other puts, which may beat them. */
  private void applyOwnPuts(int partition, OwnPuts own) {
    DensePartition dense = dense(partition);
    if (puts[partition] == null) {
      dense.replace(own.values, own.indexes);
      return;
    }
    long[] entry = new long[1 + width];
    own.indexes.stream()
        .forEach(
            index -> {
              entry[0] = dense.keyAt(index);
              System.arraycopy(own.values, index * width, entry, 1, width);
              put(partition, entry, 1);
            });
  }

  /** How many longs an entry has in a message of this kind, its key included. */
  public int strideOf(ShuffleMessages.Kind kind) {
    return switch (kind) {
      case REMOVALS -> 1;
      case ELEMENTS -> 3;
      default -> 1 + width;
    };
  }

  /**
   * A message is a {@link EntryPacking}, and then runs: a partition, a count, and that many
   * entries.
   */
  @Override
  public void receive(ShuffleMessages.Kind kind, ByteBuffer message) {
    EntryPacking packing = EntryPacking.read(message, strideOf(kind));
    int each = packing.entryBytes();
    int most =
        Math.max(
            1, Math.min(BATCH_LONGS / packing.stride(), message.remaining() / Math.max(1, each)));
    long[] entries = spareBatch.getAndSet(NONE);
    if (entries.length < most * packing.stride()) {
      entries = new long[most * packing.stride()];
    }
    while (message.hasRemaining()) {
      int partition = ShuffleMessages.readCount(message);
      int count = ShuffleMessages.readCount(message);
      int start = ShuffleMessages.skip(message, (long) count * each);
      // One lock for the whole run, so that two threads do not take turns with the partition's map.
      synchronized (partition(partition)) {
        for (int done = 0; done < count; done += most) {
          int batch = Math.min(most, count - done);
          packing.unpack(message.array(), start + done * each, batch, entries);
          apply(kind, partition, entries, batch);
        }
      }
    }
    spareBatch.set(entries);
  }

  private void apply(ShuffleMessages.Kind kind, int index, long[] entries, int count) {
    NumberPartition partition = partition(index);
    switch (kind) {
      case REMOVALS -> partition.remove(entries, count);
      case ELEMENTS -> partition.mergeElements(entries, count);
      case PUTS -> put(index, entries, count);
      default -> partition.merge(entries, count);
    }
  }

  private void put(int partition, long[] entries, int count) {
    if (partition(partition) instanceof HashedPartition hashed) {
      hashed.put(entries, count);
      return;
    }
    LongMap greatest = puts[partition];
    if (greatest == null) {
      greatest = new LongMap(LongMap.Use.PUTTING, width);
      puts[partition] = greatest;
    }
    for (int i = 0; i < count; i++) {
      greatest.putIfGreater(entries, i * (1 + width), merger);
    }
  }

  /**
   * Applies each winning put as a removal and an update of its key. The commit applies removals
   * first, whatever the order of these calls.
   */
  @Override
  void beforeCommit(int index) {
    NumberPartition partition = partition(index);
    synchronized (partition) {
      OwnPuts own = ownPuts[index];
      ownPuts[index] = null;
      if (own != null) {
        applyOwnPuts(index, own);
      }
      LongMap winners = puts[index];
      puts[index] = null;
      if (winners != null) {
        winners.drain(
            (entries, count) -> {
              partition.merge(entries, count);
              for (int i = 0; i < count; i++) {
                entries[i] = entries[i * (1 + width)];
              }
              partition.remove(entries, count);
            });
      }
    }
  }

  @Override
  public long bytes(int partition) {
    LongMap pending = puts[partition];
    return super.bytes(partition) + (pending == null ? 0 : pending.bytes());
  }

  /**
   * Reads the first few keys, which this worker owns; see {@link NumberPartition#readAll}. Those of
   * a partition must be together.
   */
  public void readAll(long[] keys, int count, byte[] answer) {
    for (int from = 0, to; from < count; from = to) {
      int partition = partitionOf(keys[from]);
      to = from + 1;
      for (int high = count; to < high; ) {
        int middle = (to + high) >>> 1;
        if (partitionOf(keys[middle]) == partition) {
          to = middle + 1;
        } else {
          high = middle;
        }
      }
      partition(partition).readAll(keys, from, to, answer);
    }
  }

  /**
   * The request is a list of keys. The answer is that of {@link #readAll}. Values of more than
   * {@link #SLICE_LONGS} elements are asked for a slice at a time: a key, and the slice's first
   * element.
   */
  @Override
  public byte[] answer(ByteBuffer question) {
    if (width > SLICE_LONGS) {
      return answerSlice(question.getLong(), ShuffleMessages.readBelow(question, width));
    }
    long[] keys = new long[question.remaining() / Long.BYTES];
    question.asLongBuffer().get(keys);
    byte[] answer = new byte[Math.multiplyExact(keys.length, answerBytesEach())];
    readAll(keys, keys.length, answer);
    return answer;
  }

  private byte[] answerSlice(long key, int firstElement) {
    long[] slice = new long[Math.min(SLICE_LONGS, width - firstElement)];
    boolean present = partition(partitionOf(key)).readSlice(key, firstElement, slice);
    ByteBuffer answer = ByteBuffer.allocate(slice.length * Long.BYTES + 1);
    answer.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(slice);
    return answer.put(answer.limit() - 1, (byte) (present ? 1 : 0)).array();
  }

  public int answerBytesEach() {
    return 1 + width * Long.BYTES;
  }
}
