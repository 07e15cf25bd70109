package tessera.core.table.primitive;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import tessera.api.Partitioner;

/**
 * An {@link UpdateMap} for values of one long, by radix partitioning. A key is hashed once, by a
 * bijection, and is held as that hash. An update is only appended to the <em>bin</em> of its
 * <em>shard</em>. A full bin is merged into that shard's hash table, which is first read into the
 * core's own cache in order.
 */
public final class PairMap implements UpdateMap {
  /** A key's shard is the low bits of its {@link #hash}. Entries leave by shard. */
  public static final int SHARDS = 64;

  private static final long SEED = 0x2545f4914f6cdd1dL;
  private static final int BATCH = Long.SIZE;
  private static final int MIN_LONGS = 16;
  private static final int LINE_LONGS = 8;

  /** Reading so many longs in order takes as long as one cache miss. */
  private static final int LONGS_PER_MISS = 24;

  /** A larger table would not stay in the cache. */
  private static final int MAX_WARMED_LONGS = 256 << 10;

  /** The bins of a smaller map are taken to be in the cache. */
  private static final int CACHED_KEYS = 16 << 10;

  private static final long[] NONE = {};

  private final LongMap.Use use;
  private final Merger merger;
  private final int maxBinLongs;

  // By shard. Bins and tables have each hash before its value, and 0 marks a table's free slots.
  private final long[][] bins = new long[SHARDS][];
  private final long[][] tables = new long[SHARDS][];
  private final int[] binLengths = new int[SHARDS];
  private final int[] sizes = new int[SHARDS];

  // The value of the one key whose hash is 0.
  private boolean hasZero;
  private long zeroValue;

  private int size;
  private int waiting;
  private int idleRounds;

  /** For each update of a batch, where its key is expected. */
  private final int[] places = new int[BATCH];

  /** Written only so that the loads that warm the cache are not optimised away. */
  long warmed;

  PairMap(LongMap.Use use, Merger merger, long spareBytes) {
    this.use = use;
    this.merger = merger;
    maxBinLongs = Math.clamp(spareBytes / Long.BYTES / SHARDS, 4 * MIN_LONGS, MAX_WARMED_LONGS / 2);
    Arrays.fill(bins, NONE);
    Arrays.fill(tables, NONE);
  }

  public static long hash(long key) {
    return Partitioner.mix(key ^ SEED);
  }

  static long keyOf(long hash) {
    long bits = (hash ^ (hash >>> 31) ^ (hash >>> 62)) * 0x319642b2d24d8ec3L;
    bits = (bits ^ (bits >>> 27) ^ (bits >>> 54)) * 0x96de1b173f119089L;
    return bits ^ (bits >>> 30) ^ (bits >>> 60) ^ SEED;
  }

  @Override
  public void mergeAll(long[] entries, int count) {

    if (count >= SHARDS && size > CACHED_KEYS) {
      warmBins(2 * count / SHARDS + LINE_LONGS);
    }
    for (int at = 0; at < 2 * count; at += 2) {
      add(hash(entries[at]), entries[at + 1]);
    }
  }

  /** Loads overlap their misses far better than stores do. */
  private void warmBins(int longs) {
    long seen = 0;
    for (int shard = 0; shard < SHARDS; shard++) {
      long[] bin = bins[shard];
      int end = Math.min(bin.length, binLengths[shard] + longs);
      for (int at = binLengths[shard]; at < end; at += LINE_LONGS) {
        seen += bin[at];
      }
    }
    warmed = seen;
  }

  @Override
  public void mergeElement(long key, int index, long bits) {

    add(hash(key), bits);
  }

  private void add(long hash, long value) {
    int shard = (int) hash & (SHARDS - 1);
    long[] bin = bins[shard];
    int at = binLengths[shard];
    if (at == bin.length || hash == 0) {
      addSlowly(shard, hash, value);
    } else {
      bin[at] = hash;
      bin[at + 1] = value;
      binLengths[shard] = at + 2;
      waiting++;
    }
  }

  private void addSlowly(int shard, long hash, long value) {
    if (hash == 0) {
      zeroValue = hasZero ? merger.apply(zeroValue, value) : value;
      hasZero = true;
      return;
    }
    int longer = Math.max(MIN_LONGS, 2 * bins[shard].length);
    if (longer <= Math.min(maxBinLongs, Math.max(4 * BATCH, tables[shard].length / 2))) {
      bins[shard] = Arrays.copyOf(bins[shard], longer);
    } else {
      mergeBin(shard);
    }
    add(hash, value);
  }

  private void mergeBin(int shard) {
    long[] bin = bins[shard];
    int length = binLengths[shard];
    binLengths[shard] = 0;
    waiting -= length / 2;
    boolean sweeps =
        tables[shard].length <= Math.min(MAX_WARMED_LONGS, length / 2 * LONGS_PER_MISS);
    if (sweeps) {
      warm(tables[shard]);
    }
    for (int from = 0; from < length; from += 2 * BATCH) {
      int count = Math.min(BATCH, (length - from) / 2);
      if (sizes[shard] + count > roomIn(tables[shard].length)) {
        grow(shard, sizes[shard] + count);
      }
      if (!sweeps) {
        warm(bin, from, count, tables[shard]);
      }
      int added = merge(bin, from, count, tables[shard]);
      sizes[shard] += added;
      size += added;
    }
  }

  private static int roomIn(int longs) {
    return longs / 16 * 5;
  }

  private void warm(long[] table) {
    long seen = 0;
    for (int at = 0; at < table.length; at += LINE_LONGS) {
      seen += table[at];
    }
    warmed = seen;
  }

  /** Only a loop this short has many cache misses in flight. Probes often reach the next line. */
  private void warm(long[] bin, int from, int count, long[] table) {
    long multiplier = use.seedFor(table.length) | 1;
    long seen = 0;
    for (int i = 0; i < count; i++) {
      int at = home(bin[from + 2 * i], multiplier, table);
      seen += table[at] + table[(at + LINE_LONGS - 2) & (table.length - 1)];
    }
    warmed = seen;
  }

  private static int home(long hash, long multiplier, long[] table) {
    return (int) ((hash * multiplier) >>> Long.numberOfLeadingZeros(table.length - 1L)) & -2;
  }

  /**
   * Merges a batch, and counts its new keys. Each pass tries one slot for every update that still
   * searches. It has no branch that could be mispredicted, and no store to a place that depends on
   * a load, for which later loads would wait.
   */
  private int merge(long[] bin, int from, int count, long[] table) {
    long multiplier = use.seedFor(table.length) | 1;

    int mask = table.length - 2;
    int[] slots = places;
    long searching = 0;
    for (int i = 0; i < count; i++) {
      long hash = bin[from + 2 * i];
      int at = home(hash, multiplier, table);
      slots[i] = at;
      searching |= oneIfAnothers(table[at], hash) << i;
    }
    while (searching != 0) {
      long rest = searching;
      for (searching = 0; rest != 0; rest &= rest - 1) {
        int i = Long.numberOfTrailingZeros(rest);
        int at = (slots[i] + 2) & mask;
        slots[i] = at;
        searching |= oneIfAnothers(table[at], bin[from + 2 * i]) << i;
      }
    }
    return store(bin, from, count, table);
  }

  private static long oneIfAnothers(long held, long hash) {
    long difference = held ^ hash;
    return ((held | -held) & (difference | -difference)) >>> 63;
  }

  /** A slot that was free may have been taken since, by another key of the batch. */
  private int store(long[] bin, int from, int count, long[] table) {
    int[] slots = places;
    int mask = table.length - 2;
    int added = 0;
    for (int i = 0; i < count; i++) {
      long hash = bin[from + 2 * i];
      long value = bin[from + 2 * i + 1];
      int at = slots[i];
      if (table[at] != hash) {
        while (table[at] != hash && table[at] != 0) {
          at = (at + 2) & mask;
        }
        if (table[at] == 0) {
          table[at] = hash;
          table[at + 1] = value;
          added++;
          continue;
        }
      }
      table[at + 1] = merger.apply(table[at + 1], value);
    }
    return added;
  }

  private static long allOnesIfZero(long bits) {
    return (~bits & (bits - 1)) >> 63;
  }

  private void grow(int shard, int keys) {
    long[] old = tables[shard];
    int longs = Math.max(MIN_LONGS, old.length);
    while (roomIn(longs) < keys) {
      longs = Math.multiplyExact(2, longs);
    }
    tables[shard] = new long[longs];
    int length = compact(old);
    for (int from = 0; from < length; from += 2 * BATCH) {
      merge(old, from, Math.min(BATCH, (length - from) / 2), tables[shard]);
    }
  }

  /** Moves a table's pairs to its front, and returns how many longs they take. */
  private static int compact(long[] table) {
    int length = 0;
    for (int at = 0; at < table.length; at += 2) {
      long hash = table[at];
      table[length] = hash;
      table[length + 1] = table[at + 1];
      length += 2 + 2 * (int) allOnesIfZero(hash);
    }
    return length;
  }

  @Override
  public int size() {
    return size + (hasZero ? 1 : 0);
  }

  @Override
  public int waiting() {
    return waiting;
  }

  @Override
  public void drain(ObjIntConsumer<long[]> sink) {
    if (size() + waiting == 0) {
      return;
    }
    long[] batch = new long[2 * Math.clamp((long) size() + waiting(), 1, 4 * BATCH)];
    for (int shard = 0; shard < SHARDS; shard++) {
      if (binLengths[shard] > 0) {
        mergeBin(shard);
      }
      if (sizes[shard] > 0) {
        drain(shard, batch, sink);
      }
    }
    if (hasZero) {
      hasZero = false;
      sink.accept(new long[] {keyOf(0), zeroValue}, 1);
    }
  }

  private void drain(int shard, long[] batch, ObjIntConsumer<long[]> sink) {
    long[] table = tables[shard];
    int length = compact(table);
    // Should the sink throw, the shard is left empty.
    tables[shard] = NONE;
    size -= sizes[shard];
    sizes[shard] = 0;
    for (int from = 0; from < length; from += batch.length) {
      int end = Math.min(batch.length, length - from);
      for (int at = 0; at < end; at += 2) {
        batch[at] = keyOf(table[from + at]);
        batch[at + 1] = table[from + at + 1];
      }
      sink.accept(batch, end / 2);
    }
    // Small rounds must not sweep the tables of a large one.
    if (table.length <= 32L * length) {
      Arrays.fill(table, 0);
      tables[shard] = table;
    } else {
      bins[shard] = NONE;
    }
    idleRounds = 0;
  }

  @Override
  public void endRound() {
    if (idleRounds++ == MAX_IDLE_ROUNDS) {
      Arrays.fill(bins, NONE);
      Arrays.fill(tables, NONE);
    }
  }

  @Override
  public long bytes() {
    long longs = 0;
    for (int shard = 0; shard < SHARDS; shard++) {
      longs += (long) bins[shard].length + tables[shard].length;
    }
    return Long.BYTES * longs;
  }
}
