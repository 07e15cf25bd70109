package tessera.core.table.primitive;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * An {@link UpdateMap} for values of several longs. The entries lie one after another in chunks, so
 * only an index is sparse, and neither growing nor clearing touches a row.
 */
final class RowMap implements UpdateMap {
  private static final int CHUNK_LONGS = 4 << 10;
  private static final int BATCH = 64;

  private final RowMerger merger;
  private final int stride;
  private final int chunkBits;

  /** The number of each key's entry. */
  private final LongMap index;

  private long[][] chunks = {};
  private int allocated;
  private int peak;
  private int idleRounds;
  private final int[] numbers = new int[BATCH];

  /** Written only so that the loads that warm the cache are not optimised away. */
  long warmed;

  RowMap(LongMap.Use use, Merger merger, int width) {
    this.merger = new RowMerger(merger, width);
    stride = 1 + width;
    chunkBits =
        Integer.numberOfTrailingZeros(Integer.highestOneBit(Math.ceilDiv(CHUNK_LONGS, stride)));
    index = new LongMap(use, 1);
  }

  @Override
  public void mergeAll(long[] entries, int count) {
    for (int done = 0; done < count; done += BATCH) {
      int batch = Math.min(BATCH, count - done);
      int start = done * stride;
      index.warm(entries, start, batch, stride);
      for (int i = 0; i < batch; i++) {
        numbers[i] = numberOf(entries[start + i * stride]);
      }
      warm(batch);
      for (int i = 0, from = start; i < batch; i++, from += stride) {
        int number = numbers[i];
        if (number < 0) {
          System.arraycopy(entries, from, chunkOf(~number), placeOf(~number), stride);
        } else {
          merger.merge(chunkOf(number), placeOf(number) + 1, entries, from + 1);
        }
      }
    }
  }

  private void warm(int count) {

    long seen = 0;
    for (int i = 0; i < count; i++) {
      int number = numbers[i] ^ (numbers[i] >> 31);
      seen += merger.warm(chunkOf(number), placeOf(number) + 1);
    }
    warmed = seen;
  }

  @Override
  public void mergeElement(long key, int element, long bits) {
    int number = numberOf(key);
    if (number < 0) {
      number = ~number;
      Arrays.fill(
          chunkOf(number), placeOf(number), placeOf(number) + stride, merger.merger().identity());
      chunkOf(number)[placeOf(number)] = key;
    }
    int at = placeOf(number) + 1 + element;
    chunkOf(number)[at] = merger.merger().apply(chunkOf(number)[at], bits);
  }

  /** The number of the key's entry; its complement if the key is new, and the entry undefined. */
  private int numberOf(long key) {
    int at = index.add(key);
    if (at >= 0) {
      return (int) index.slots()[at + 1];
    }
    int number = index.size() - 1;
    index.slots()[~at + 1] = number;
    if (number == allocated) {
      grow();
    }
    return ~number;
  }

  /** The first chunk grows by doubling, since most partitions of a large cluster get few rows. */
  private void grow() {
    int chunk = allocated >>> chunkBits;
    if (chunk == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunk + 1);
    }
    allocated += chunk > 0 ? 1 << chunkBits : Math.max(1, allocated);
    int longs = (allocated - (chunk << chunkBits)) * stride;
    chunks[chunk] = chunks[chunk] == null ? new long[longs] : Arrays.copyOf(chunks[chunk], longs);
  }

  private long[] chunkOf(int number) {
    return chunks[number >>> chunkBits];
  }

  private int placeOf(int number) {
    return (number & ((1 << chunkBits) - 1)) * stride;
  }

  @Override
  public int size() {
    return index.size();
  }

  @Override
  public int waiting() {
    return 0;
  }

  @Override
  public void drain(ObjIntConsumer<long[]> sink) {
    int size = index.size();
    peak = Math.max(peak, size);
    index.clear();
    for (int first = 0; first < size; first += 1 << chunkBits) {
      sink.accept(chunkOf(first), Math.min(size - first, 1 << chunkBits));
    }
  }

  @Override
  public void endRound() {
    index.endRound();
    idleRounds = peak > allocated / 16 ? 0 : idleRounds + 1;
    peak = 0;
    if (idleRounds == MAX_IDLE_ROUNDS) {
      chunks = new long[0][];
      allocated = 0;
    }
  }

  @Override
  public long bytes() {
    return index.bytes() + (long) allocated * stride * Long.BYTES;
  }
}
