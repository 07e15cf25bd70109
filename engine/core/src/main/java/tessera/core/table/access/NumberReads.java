package tessera.core.table.access;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import tessera.api.Partitioner;
import tessera.core.table.NumberTable;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.LongList;
import tessera.core.table.primitive.LongMap;

/**
 * One thread's reads of a table's frozen version. What other workers answer is kept for the round.
 */
public final class NumberReads implements TableAccess {
  private static final int MAX_ANSWER_BYTES = 48 << 10;
  private static final int MAX_RECENT = 1 << 16;

  private final NumberTable table;
  private final Outbox outbox;
  private final PendingReads pendingReads;
  private final int maxEntries;

  /** After each key: whether it is present, then its value. */
  private final LongMap cache;

  NumberReads(NumberTable table, Outbox outbox, PendingReads pendingReads, long maxBytes) {
    this.table = table;
    this.outbox = outbox;
    this.pendingReads = pendingReads;
    maxEntries = LongMap.entriesWithin(maxBytes, 1 + table.width());
    cache = new LongMap(LongMap.Use.CACHING, 1 + table.width());
  }

  /** A value of one element. */
  public long get(long key) {
    NumberPartition owned = table.partitionIfOwned(table.partitionOf(key));
    if (owned != null) {
      return owned.get(key);
    }
    int at = cached(key);
    return cache.slots()[at + 2];
  }

  public void read(long key, long[] into) {
    NumberPartition owned = table.partitionIfOwned(table.partitionOf(key));
    if (owned != null) {
      owned.read(key, into, 0);
    } else {
      int at = cached(key);
      System.arraycopy(cache.slots(), at + 2, into, 0, table.width());
    }
  }

  public boolean contains(long key) {
    NumberPartition owned = table.partitionIfOwned(table.partitionOf(key));
    if (owned != null) {
      return owned.contains(key);
    }
    int at = cached(key);
    return cache.slots()[at + 1] != 0;
  }

  private int cached(long key) {
    int at = cache.find(key);
    if (at >= 0) {
      return at;
    }
    table.countSingleRead();
    prefetch(key);
    return cache.find(key);
  }

  /** Afterwards all of these keys are at hand, even if earlier ones had to make room. */
  public void prefetch(long... keys) {
    if (cache.size() >= maxEntries) {
      cache.clear();
    }
    LongList missing = new LongList();
    LongMap wanted = new LongMap(LongMap.Use.PENDING, 0);
    for (long key : keys) {
      if (table.partitionIfOwned(table.partitionOf(key)) == null
          && cache.find(key) < 0
          && wanted.add(key) < 0) {
        missing.add(key);
      }
    }
    if (missing.size() == 0) {
      return;
    }
    Batch batch = fetch(missing.toArray());
    long[] values = batch.await();
    for (int i = 0; i < missing.size(); i++) {
      int at = ~cache.add(missing.get(i));
      cache.slots()[at + 1] = batch.present[batch.places[i]] ? 1 : 0;
      System.arraycopy(values, i * table.width(), cache.slots(), at + 2, table.width());
    }
  }

  /** Asks the other owners, and reads this worker's own keys while they answer. */
  public Batch fetch(long[] wanted) {
    int[] places = new int[wanted.length];
    long[] distinct = withoutRepeats(wanted, places);
    int[] partitions = new int[distinct.length];
    Arrays.setAll(partitions, i -> table.partitionOf(distinct[i]));
    int[] order = outbox.sorter().orderOf(partitions, distinct.length);
    long[] keys = new long[order.length];
    int[] sortedPlaces = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      keys[i] = distinct[order[i]];
      sortedPlaces[order[i]] = i;
    }
    Arrays.setAll(places, i -> sortedPlaces[places[i]]);
    Batch batch = new Batch(keys, places);
    int most = Math.max(1, MAX_ANSWER_BYTES / table.answerBytesEach());
    int ownFrom = 0;
    int ownTo = 0;
    for (int from = 0, to = 0; from < keys.length; from = to) {
      int partition = partitions[order[from]];
      int owner = outbox.placement().ownerOf(partition);
      while (to < keys.length && outbox.placement().ownerOf(partitions[order[to]]) == owner) {
        to++;
      }
      if (table.partitionIfOwned(partition) != null) {
        ownFrom = from;
        ownTo = to;
        continue;
      }
      for (int first = from; first < to; first += most) {
        batch.ask(owner, first, Math.min(to, first + most));
      }
    }
    table.readAll(keys, ownFrom, ownTo, batch.values, batch.present);
    return batch;
  }

  /**
   * Leaves out the repeats that a direct-mapped cache finds, and sets the place of each wanted key
   * among those that remain.
   */
  private static long[] withoutRepeats(long[] wanted, int[] places) {
    long[] keys = new long[wanted.length];
    int[] recent = new int[Integer.highestOneBit(Math.clamp(2L * wanted.length, 1, MAX_RECENT))];
    int count = 0;
    for (int i = 0; i < wanted.length; i++) {
      int slot = (int) Partitioner.mix(wanted[i]) & (recent.length - 1);
      keys[count] = wanted[i];
      long differs = keys[recent[slot]] ^ wanted[i];
      // Without a branch, which would be mispredicted.
      places[i] = recent[slot] + ((count - recent[slot]) & (int) ((differs | -differs) >> 63));
      recent[slot] = places[i];
      count += (count - places[i] - 1) >>> 31;
    }
    return Arrays.copyOf(keys, count);
  }

  /** Reads that are under way. */
  public final class Batch {
    // By owner. The methods take ranges of these.
    private final long[] keys;
    private final long[] values;
    private final boolean[] present;

    /** Where each wanted key is among them. */
    private final int[] places;

    private final int width = table.width();
    private int unanswered;

    private Batch(long[] keys, int[] places) {
      this.keys = keys;
      this.places = places;
      values = new long[Math.multiplyExact(keys.length, width)];
      present = new boolean[keys.length];
    }

    /** The values, one after another. */
    public long[] await() {
      pendingReads.awaitUntil(() -> unanswered == 0);
      long[] wanted = new long[Math.multiplyExact(places.length, width)];
      for (int i = 0; i < places.length; i++) {
        if (width == 1) {
          wanted[i] = values[places[i]];
        } else {
          System.arraycopy(values, places[i] * width, wanted, i * width, width);
        }
      }
      return wanted;
    }

    private void ask(int owner, int from, int to) {
      if (width > NumberTable.SLICE_LONGS) {
        IntStream.range(from, to).forEach(place -> askInSlices(owner, place));
        return;
      }
      ByteBuffer question = PendingReads.about(table, (to - from) * Long.BYTES);
      question.asLongBuffer().put(keys, from, to - from);
      unanswered++;
      pendingReads.ask(
          owner,
          question,
          (long) (to - from) * table.answerBytesEach(),
          answer -> readAnswer(answer, from, to));
    }

    private void askInSlices(int owner, int place) {
      for (int element = 0; element < width; element += NumberTable.SLICE_LONGS) {
        int start = place * width + element;
        int length = Math.min(NumberTable.SLICE_LONGS, width - element);
        unanswered++;
        pendingReads.ask(
            owner,
            PendingReads.about(table, Long.BYTES + Integer.BYTES)
                .putLong(keys[place])
                .putInt(element),
            (long) length * Long.BYTES,
            answer -> {
              answer.asLongBuffer().get(values, start, length);
              present[place] = answer.get(length * Long.BYTES) != 0;
              unanswered--;
            });
      }
    }

    private void readAnswer(ByteBuffer answer, int from, int to) {
      answer.asLongBuffer().get(values, from * width, (to - from) * width);
      for (int i = from, at = (to - from) * width * Long.BYTES; i < to; i++) {
        present[i] = answer.get(at++) != 0;
      }
      unanswered--;
    }
  }

  @Override
  public void endRound() {
    pendingReads.awaitAll();
    cache.endRound();
  }

  @Override
  public long bytes() {
    return cache.bytes();
  }
}
