package tessera.core.table.access;

import tessera.core.table.NumberTable;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.LongMap;
import tessera.core.table.primitive.Merger;
import tessera.core.table.primitive.RowFormat;

/**
 * One thread's updates to a table of numbers. They gather in a small batch. Those for the kernel's
 * own partition of a dense table go to an {@link OwnKeyCombiner}. The rest pass through a {@link
 * Combiner} to a {@link SendBuffer}, and leave when room runs out or the round's kernels have all
 * run.
 */
public final class NumberUpdates implements TableAccess {
  private static final int BATCH_LONGS = 1 << 10;
  private static final int ALWAYS_SAMPLED_BATCHES = 2048;
  private static final int BATCHES_PER_SAMPLE = 7;

  /** Puts and removals seldom repeat a key, so their maps are kept within a core's own cache. */
  private static final int MAX_MAP_BYTES = 512 << 10;

  private final NumberTable table;
  private final Outbox outbox;
  private final Merger merger;
  private final int stride;
  private final int maxEntries;
  private final OwnKeyCombiner ownKeys;
  private final Combiner combiner;
  private final LongMap removals = new LongMap(LongMap.Use.COMBINING, 0);
  private final LongMap puts;
  private final CombiningCache elements;
  private final SendBuffer outgoingElements;
  private final SendBuffer outgoingPuts;
  private final SendBuffer outgoingUpdates;
  private final SendBuffer outgoingRemovals;
  private final long[] batch;
  private final long[] element = new long[3];
  private final FlushGuard flushGuard = new FlushGuard();
  private int batched;
  private int random;
  private long batches;
  private int unsampled;

  /** The total magnitude of this round's updates to an exact sum, for the overflow check. */
  private long magnitude;

  NumberUpdates(NumberTable table, Outbox outbox, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    merger = table.merger();
    stride = 1 + table.width();
    maxEntries = LongMap.entriesWithin(Math.min(maxBytes, MAX_MAP_BYTES), table.width());
    outgoingUpdates = new SendBuffer(table, outbox, ShuffleMessages.Kind.UPDATES);
    outgoingRemovals = new SendBuffer(table, outbox, ShuffleMessages.Kind.REMOVALS);
    outgoingPuts = new SendBuffer(table, outbox, ShuffleMessages.Kind.PUTS);
    puts = new LongMap(LongMap.Use.COMBINING, table.width());
    elements = new CombiningCache(merger, 2, 1, MAX_MAP_BYTES / Long.BYTES, maxEntries);
    outgoingElements = new SendBuffer(table, outbox, ShuffleMessages.Kind.ELEMENTS);
    ownKeys = new OwnKeyCombiner(merger, table.width(), maxBytes);
    combiner = new Combiner(merger, table.width(), maxBytes, outgoingUpdates);
    batch = new long[Math.clamp(BATCH_LONGS / stride, 1, maxEntries / 4) * stride];
  }

  /** Says which partition's kernel sends the updates from now on. */
  public void beginKernel(NumberPartition own) {
    if (ownKeys.hasPartition() && batched > 0) {
      flushBatch();
    }
    flushGuard.begin();
    ownKeys.moveTo(own instanceof DensePartition dense ? dense : null);
    flushGuard.end();
  }

  /** Updates a value of one element. */
  public void update(long key, long bits) {
    int at = batched;
    batch[at] = key;
    batch[at + 1] = bits;
    batched = at + 2;
    if (batched == batch.length) {
      flushBatch();
    }
  }

  /** Sends one of an array's rows. */
  public <A> void update(long key, RowFormat<A> format, A rows, int row) {
    batch[batched] = key;
    format.toBits(rows, row, batch, batched + 1);
    batched += stride;
    if (batched == batch.length) {
      flushBatch();
    }
  }

  /** Updates one element of a vector. */
  public void update(long key, int index, long bits) {
    flushGuard.begin();
    magnitude = Merger.addMagnitudes(magnitude, merger.isExact() ? Math.abs(bits) : 0);
    element[0] = key;
    element[1] = index;
    element[2] = bits;
    outgoingElements.accept(element, elements.absorb(element, 1, Combiner.WORTH_OF_SENDING));
    flushGuard.end();
  }

  /** Takes a key followed by its value. */
  public void put(long[] entry) {
    flushGuard.begin();
    if (puts.size() >= maxEntries) {
      puts.drain(outgoingPuts::accept);
    }
    magnitude = Merger.addMagnitudes(magnitude, merger.magnitudeOf(entry, 1, stride - 1));
    puts.putIfGreater(entry, 0, merger);
    flushGuard.end();
  }

  public void remove(long key) {
    if (removals.size() >= maxEntries) {
      flushGuard.begin();
      removals.drain(outgoingRemovals::accept);
      flushGuard.end();
    }
    removals.add(key);
  }

  private void flushBatch() {
    outbox.thread().checkAborted();
    flushGuard.begin();
    int count = batched / stride;
    if (count > 0) {
      sample(count);
      if (merger.isExact()) {
        magnitude = Merger.addMagnitudes(magnitude, magnitudeOfBatch(count));
      }
      batched = 0;
      combiner.add(batch, ownKeys.absorb(batch, count));
    }
    flushGuard.end();
  }

  /** Threads share the sample's lock, so once a round has shown many batches, few are sampled. */
  private void sample(int count) {
    unsampled += count;
    // Not a fixed place in the batch, which would fall into step with the kernel's own loops.
    random = random * 1_664_525 + 1_013_904_223;
    if (++batches <= ALWAYS_SAMPLED_BATCHES || batches % BATCHES_PER_SAMPLE == 0) {
      table.sample().add(batch[(random >>> 16) % count * stride], unsampled);
      unsampled = 0;
    }
  }

  /** The halves are summed apart, so that the loop need not look for an overflow. */
  private long magnitudeOfBatch(int count) {
    long upper = 0;
    long lower = 0;
    for (int i = 0; i < count; i++) {
      long each =
          stride == 2
              ? Math.abs(batch[2 * i + 1])
              : merger.magnitudeOf(batch, i * stride + 1, stride - 1);
      upper += each >>> Integer.SIZE;
      lower += each & 0xffff_ffffL;
    }
    return upper > Integer.MAX_VALUE
        ? Long.MAX_VALUE
        : Merger.addMagnitudes(upper << Integer.SIZE, lower);
  }

  @Override
  public void endRound() {
    flushBatch();
    ownKeys.moveTo(null);
    if (outbox.hasOtherThreadsAndWorkers()
        && combiner.holdsManyKeys()
        && table.combined().isOpen(combiner.maxEntries)) {
      combiner.drainTo(table.combined()::add);
    }
    combiner.endRound(outbox.senderHash());
    outgoingUpdates.send();
    removals.drain(outgoingRemovals::accept);
    outgoingRemovals.send();
    removals.endRound();
    puts.drain(outgoingPuts::accept);
    outgoingPuts.send();
    puts.endRound();
    elements.endRound(outgoingElements);
    outgoingElements.send();
    table.addMagnitude(magnitude);
    magnitude = 0;
    batches = 0;
  }

  void sendCombined(int stripe) {
    table.combined().drain(stripe, outgoingUpdates::accept);
    outgoingUpdates.send();
  }

  @Override
  public long bytes() {
    return ownKeys.bytes()
        + combiner.bytes()
        + outgoingUpdates.bytes()
        + removals.bytes()
        + outgoingRemovals.bytes()
        + puts.bytes()
        + outgoingPuts.bytes()
        + elements.bytes()
        + outgoingElements.bytes();
  }
}
