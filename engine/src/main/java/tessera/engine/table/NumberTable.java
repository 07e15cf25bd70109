package tessera.engine.table;

import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import tessera.api.Partitioner;
import tessera.api.Table;
import tessera.engine.step.Placement;
import tessera.engine.table.dense.DensePartition;
import tessera.engine.table.partition.NumberPartition;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.table.primitive.Fold;

/** A table of longs, doubles or vectors: to the engine, each value is some longs. */
public final class NumberTable extends HeldTable<NumberPartition> {
  private final Fold fold;
  private final int width;

  NumberTable(
      Table table,
      Fold fold,
      int width,
      Partitioner partitioner,
      Placement placement,
      int worker,
      IntFunction<NumberPartition> make) {
    super(table, partitioner, placement, worker, make);
    this.fold = fold;
    this.width = width;
  }

  public Fold fold() {
    return fold;
  }

  /** How many longs a value has. */
  public int width() {
    return width;
  }

  /** An owned partition of a table with dense keys. */
  public DensePartition dense(int partition) {
    if (partition(partition) instanceof DensePartition dense) {
      return dense;
    }
    throw new IllegalArgumentException("table \"" + name() + "\" does not have dense keys");
  }

  @Override
  public void receive(Parcels.Kind kind, ByteBuffer parcel) {
    while (parcel.hasRemaining()) {
      NumberPartition partition = partition(Parcels.readBelow(parcel, Integer.MAX_VALUE));
      int count = Parcels.readBelow(parcel, Integer.MAX_VALUE);
      if (kind == Parcels.Kind.UPDATES) {
        partition.merge(
            parcel.array(), Parcels.skip(parcel, (1L + width) * Long.BYTES * count), count);
      } else {
        partition.remove(parcel.array(), Parcels.skip(parcel, (long) Long.BYTES * count), count);
      }
    }
  }

  /** The question is keys. For each, the answer has a byte for its presence, then its value. */
  @Override
  public byte[] answer(ByteBuffer question) {
    int count = question.remaining() / Long.BYTES;
    byte[] answer = new byte[Math.multiplyExact(count, answerBytesEach())];
    long[] value = new long[width];
    for (int at = 0; at < answer.length; at += answerBytesEach()) {
      long key = question.getLong();
      answer[at] = (byte) (partition(partitionOf(key)).read(key, value, 0) ? 1 : 0);
      for (int i = 0; i < width; i++) {
        Bytes.putLong(answer, at + 1 + i * Long.BYTES, value[i]);
      }
    }
    return answer;
  }

  public int answerBytesEach() {
    return 1 + width * Long.BYTES;
  }
}
