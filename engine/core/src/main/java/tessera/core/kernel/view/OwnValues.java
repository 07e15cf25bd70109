package tessera.core.kernel.view;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import tessera.api.LongKeyed;
import tessera.core.table.NumberTable;
import tessera.core.table.access.NumberUpdates;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.LongList;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.RowFormat;

/** A copy of a partition's values that its kernel may change; see {@link LongKeyed#ownKeys}. */
final class OwnValues<A> {
  /** The frozen values are converted again so many at a time, to be compared in the cache. */
  private static final int CHUNK_LONGS = 2048;

  final A array;
  private final NumberTable table;
  private final RowFormat<A> format;
  private final int partition;
  private final int width;
  private final long[] frozen;

  /** Null in a dense partition, which goes by indexes. */
  private final long @Nullable [] keys;

  OwnValues(NumberTable table, int partition) {
    this.table = table;
    this.partition = partition;
    format = table.format();
    width = table.width();
    NumberPartition own = table.partition(partition);
    if (own instanceof DensePartition dense) {
      keys = null;
      frozen = dense.frozen();
    } else {
      keys = keysOf(own);
      frozen = new long[Math.multiplyExact(keys.length, width)];
      for (int i = 0; i < keys.length; i++) {
        own.read(keys[i], frozen, i * width);
      }
    }
    array = format.newRows(frozen.length / width);
    format.fromBits(frozen, 0, array, frozen.length / width);
  }

  /** In unsigned order. */
  static long[] keysOf(NumberPartition own) {
    LongList flipped = new LongList();
    own.forEach((key, _, _) -> flipped.add(key ^ Long.MIN_VALUE));
    long[] keys = flipped.toArray();
    Arrays.sort(keys);
    Arrays.setAll(keys, i -> keys[i] ^ Long.MIN_VALUE);
    return keys;
  }

  void putChanges(NumberUpdates updates) {
    BitSet changed = findChanges();
    if (keys != null) {
      long[] entry = new long[1 + width];
      for (int i = changed.nextSetBit(0); i >= 0; i = changed.nextSetBit(i + 1)) {
        entry[0] = keys[i];
        format.toBits(array, i, entry, 1);
        updates.put(entry);
      }
    } else if (!changed.isEmpty()) {
      if (array instanceof long[] longs) {
        table.putOwn(partition, longs, changed);
        return;
      }
      long[] bits = new long[frozen.length];
      long magnitude = 0;
      for (int i = changed.nextSetBit(0); i >= 0; i = changed.nextSetBit(i + 1)) {
        format.toBits(array, i, bits, i * width);
        magnitude =
            Merger.addMagnitudes(magnitude, format.merger().magnitudeOf(bits, i * width, width));
      }
      table.addMagnitude(magnitude);
      table.putOwn(partition, bits, changed);
    }
  }

  private BitSet findChanges() {
    int count = frozen.length / width;
    int chunk = Math.ceilDiv(CHUNK_LONGS, width);
    A before = format.newRows(Math.min(chunk, count));
    long[] changed = new long[Math.ceilDiv(count, Long.SIZE)];
    for (int first = 0; first < count; first += chunk) {
      int end = Math.min(count, first + chunk);
      format.fromBits(frozen, first * width, before, end - first);
      for (int i = first; (i = format.firstDiffering(array, i, end, before, i - first)) < end; ) {
        int to = format.length() > 1 ? i + 1 : Math.min(end, (i | 63) + 1);
        changed[i >>> 6] |= (1L << i) | differing(i + 1, to, before, first);
        i = to;
      }
    }
    return BitSet.valueOf(changed);
  }

  /**
   * A bit for each value in a range that has changed. The old ones are those from {@code first}.
   */
  private long differing(int from, int to, A before, int first) {
    long bits = 0;
    for (int i = from; i < to; i++) {
      long difference;
      if (array instanceof long[] longs) {
        difference = longs[i] ^ ((long[]) before)[i - first];
      } else if (array instanceof double[] doubles) {
        difference =
            Double.doubleToLongBits(doubles[i])
                ^ Double.doubleToLongBits(((double[]) before)[i - first]);
      } else {
        difference = i + 1L - format.firstDiffering(array, i, i + 1, before, i - first);
      }
      bits |= ((difference | -difference) >>> 63) << i;
    }
    return bits;
  }
}
