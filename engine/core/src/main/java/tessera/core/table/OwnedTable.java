package tessera.core.table;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tessera.api.FloatRows;
import tessera.api.Keys;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.RowTable;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.core.step.TaskThread;
import tessera.core.table.partition.TablePartition;
import tessera.core.table.primitive.Merger;
import tessera.protocol.Failure;
import tessera.protocol.Placement;
import tessera.protocol.WireException;

/** The partitions of one table that a worker owns, and what other workers send to them. */
public abstract sealed class OwnedTable<P extends TablePartition>
    permits NumberTable, StateTable, EncodedTable, MailTable {
  private static final int MANY_SINGLE_READS = 5000;

  private final Table table;
  private final Partitioner partitioner;
  private final List<@Nullable P> partitions;
  private final int count;
  private final AtomicLong magnitude = new AtomicLong();
  private final AtomicLongArray elementMagnitudes;
  private final AtomicLong singleReads = new AtomicLong();
  private final KeySample sample = new KeySample();

  OwnedTable(
      Table table, Partitioner partitioner, Placement placement, int worker, IntFunction<P> make) {
    this.table = table;
    this.partitioner = partitioner;
    count = placement.partitions();
    elementMagnitudes = new AtomicLongArray(magnitudesOf(table));
    partitions = new ArrayList<>(Collections.nCopies(count, null));
    for (int partition : placement.partitionsOf(worker)) {
      partitions.set(partition, make.apply(partition));
    }
  }

  /** The bytes of a worker's heap for each of its partitions. */
  static long heapShare(Placement placement, int worker) {
    return placement.machines().get(worker).heapBytes()
        / Math.max(1, placement.partitionsOf(worker).length);
  }

  public Table declaration() {
    return table;
  }

  public int index() {
    return table.index();
  }

  public String name() {
    return table.name();
  }

  public KeySample sample() {
    return sample;
  }

  /** The partition of a long key, or of the number that a key is placed by. */
  public int partitionOf(long key) {
    int partition = partitioner.partitionOf(key, count);
    if (partition < 0 || partition >= count) {
      throw new IllegalArgumentException(
          "the partitioner of \"%s\" put %d in partition %d, but there are only %d"
              .formatted(name(), key, partition, count));
    }
    return partition;
  }

  /**
   * Fails the job if a restored partition holds a key that belongs in another, where reads would
   * not find it. A partitioner is code, so only the keys can show that it has changed.
   */
  public final void checkKeys(int partition) {
    if (table.keys() instanceof Partitioner && !partition(partition).wasSavedBySameCode()) {
      forEachPlace(
          partition,
          place -> {
            if (place != partition) {
              throw new Failure.Expected(
                  ("table \"%s\" has saved a key in partition %d that the job's code puts in %d."
                          + " Its partitioner, placement and key codec must stay as they were; if"
                          + " the job was restored with --jar, restore that backup again with such a jar. Updates since then are only in this job, so back it up before you cancel it")
                      .formatted(name(), partition, place));
            }
          });
    }
  }

  /** For each key in an owned partition, visits the partition that it belongs in. */
  abstract void forEachPlace(int partition, IntConsumer visitor);

  public @Nullable P partitionIfOwned(int partition) {
    return partitions.get(partition);
  }

  /** A partition that this worker owns. */
  public P partition(int partition) {
    P owned = partition < count ? partitions.get(partition) : null;
    if (owned == null) {
      throw new WireException("partition " + partition + " of \"" + name() + "\" is not held here");
    }
    return owned;
  }

  /** Counts what was sent to an exact sum in this round. Callable from any thread. */
  public void addMagnitude(long sent) {
    magnitude.accumulateAndGet(sent, Merger::addMagnitudes);
  }

  /** The same for what was sent to each element of the rows of a table with dense keys. */
  public void addMagnitudes(long[] sent) {
    for (int i = 0; i < sent.length; i++) {
      elementMagnitudes.accumulateAndGet(i, sent[i], Merger::addMagnitudes);
    }
  }

  /** How many totals of magnitudes a round reports for a table. */
  public static int magnitudesOf(Table table) {
    Object merge =
        switch (table) {
          case VectorTable rows -> rows.merge();
          case FloatRows rows -> rows.merge();
          default -> null;
        };
    return merge instanceof Merge.ExactSum && table.keys() instanceof Keys.Dense
        ? ((RowTable<?>) table).length()
        : 1;
  }

  /** What this worker sent in the round that is ending. */
  public long[] takeMagnitudes() {
    long common = magnitude.getAndSet(0);
    long[] taken = new long[elementMagnitudes.length()];
    Arrays.setAll(taken, i -> Merger.addMagnitudes(common, elementMagnitudes.getAndSet(i, 0)));
    return taken;
  }

  /** Counts a {@code get} that waits a round trip for one key. Callable from any thread. */
  public void countSingleRead() {
    singleReads.incrementAndGet();
  }

  /** Whether such reads have cost this worker a second or so. */
  public boolean hasManySingleReads() {
    return singleReads.get() >= MANY_SINGLE_READS;
  }

  /** Sends what the kernels of the thread with this index have left in the table itself. */
  public void flush(int index, TaskThread thread) {}

  /** Called once a partition has all of the round's writes. */
  void beforeCommit(int partition) {}

  /** Ends the round for one partition. */
  public final void commit(int partition) {
    beforeCommit(partition);
    if (!partition(partition).commit()) {
      addMagnitude(Long.MAX_VALUE);
    }
  }

  /** Roughly what an owned partition takes; callable from any thread. */
  public long bytes(int partition) {
    return partition(partition).bytes();
  }

  /** Takes a message of writes, from just after its header. */
  public abstract void receive(ShuffleMessages.Kind kind, ByteBuffer message);

  /** Answers a remote read from the frozen version, from just after the table's index. */
  public abstract byte[] answer(ByteBuffer question);
}
