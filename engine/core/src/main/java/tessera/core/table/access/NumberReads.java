package tessera.core.table.access;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tessera.api.Partitioner;
import tessera.core.table.NumberTable;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.LongList;
import tessera.core.table.primitive.LongMap;
import tessera.core.table.primitive.RowFormat;
import tessera.protocol.encoding.Bytes;

/**
 * One thread's reads of a table's frozen version. What other workers answer is kept for the round.
 */
public final class NumberReads implements TableAccess {
  private static final int MAX_ANSWER_BYTES = 48 << 10;
  private static final int MAX_RECENT = 1 << 16;
  private static final byte[] NOT_ANSWERED = {};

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
    batch.await();
    for (int i = 0; i < missing.size(); i++) {
      int at = ~cache.add(missing.get(i));
      cache.slots()[at + 1] = batch.answerOf(i)[batch.offsetOf(i) + table.width() * Long.BYTES];
      for (int element = 0; element < table.width(); element++) {
        cache.slots()[at + 2 + element] = batch.element(i, element);
      }
    }
  }

  /** Asks the other owners, and reads this worker's own keys while they answer. */
  public Batch fetch(long[] wanted) {
    int[] places = new int[wanted.length];
    long[] distinct = new long[wanted.length];
    int count = withoutRepeats(wanted, distinct, places);
    int[] partitions = new int[count];
    for (int i = 0; i < count; i++) {
      partitions[i] = table.partitionOf(distinct[i]);
    }
    int[] order = outbox.sorter().orderOf(partitions, count);
    Batch batch = new Batch(places, distinct);
    List<Runnable> ownReads = new ArrayList<>();
    int most = Math.max(1, MAX_ANSWER_BYTES / table.answerBytesEach());
    for (int from = 0, to; from < count; from = to) {
      int partition = partitions[order[from]];
      to = outbox.sorter().endOfOwner(partitions, order, from, most);
      int part = batch.answers.size();
      long[] keys = batch.addPart(order, from, to);
      if (table.partitionIfOwned(partition) == null) {
        batch.ask(outbox.placement().ownerOf(partition), part, keys);
      } else {
        ownReads.add(() -> batch.answers.set(part, table.readAll(keys)));
      }
    }
    ownReads.forEach(Runnable::run);
    return batch;
  }

  /**
   * Leaves out the repeats that a direct-mapped cache finds, and sets the place of each wanted key
   * among those that remain. Returns how many remain.
   */
  private static int withoutRepeats(long[] wanted, long[] keys, int[] places) {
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
    return count;
  }

  /** Reads that are under way. The values stay in the answers until the kernel takes them. */
  public final class Batch {
    /** Where each wanted key is among the distinct ones. */
    private final int[] places;

    /** Each distinct key, until it joins a part: then that part's number and its value's offset. */
    private final long[] distinct;

    /** By part, which is some keys of one owner. */
    private final List<byte[]> answers = new ArrayList<>();

    private int unanswered;

    private Batch(int[] places, long[] distinct) {
      this.places = places;
      this.distinct = distinct;
    }

    /** How many keys were wanted. */
    public int size() {
      return places.length;
    }

    /** Must be called before any value is read. */
    public void await() {
      pendingReads.awaitUntil(() -> unanswered == 0);
    }

    /** The bits of one element, of the value of the key at this place among those wanted. */
    public long element(int wanted, int index) {
      return Bytes.getLong(answerOf(wanted), offsetOf(wanted) + index * Long.BYTES);
    }

    /** Copies the whole value to one of an array's rows. */
    public <A> void copyRow(int wanted, RowFormat<A> format, A into, int row) {
      format.fromBytes(answerOf(wanted), offsetOf(wanted), into, row);
    }

    private byte[] answerOf(int wanted) {
      return answers.get((int) (distinct[places[wanted]] >>> Integer.SIZE));
    }

    private int offsetOf(int wanted) {
      return (int) distinct[places[wanted]];
    }

    /** Makes a part of the distinct keys in a range of an order, and returns those. */
    private long[] addPart(int[] order, int from, int to) {
      long[] keys = new long[to - from];
      long location = (long) answers.size() << Integer.SIZE;
      for (int i = from; i < to; i++, location += table.answerBytesEach()) {
        keys[i - from] = distinct[order[i]];
        distinct[order[i]] = location;
      }
      answers.add(NOT_ANSWERED);
      return keys;
    }

    private void ask(int owner, int part, long[] keys) {
      if (table.width() > NumberTable.SLICE_LONGS) {
        answers.set(part, askInSlices(owner, keys[0]));
        return;
      }
      ByteBuffer question = PendingReads.about(table, keys.length * Long.BYTES);
      question.asLongBuffer().put(keys);
      unanswered++;
      pendingReads.ask(
          owner,
          question,
          (long) keys.length * table.answerBytesEach(),
          answer -> {
            answers.set(part, answer.array());
            unanswered--;
          });
    }

    /** So long a value is a part by itself. Returns the array that its slices will fill. */
    private byte[] askInSlices(int owner, long key) {
      byte[] whole = new byte[table.answerBytesEach()];
      for (int element = 0; element < table.width(); element += NumberTable.SLICE_LONGS) {
        int start = element * Long.BYTES;
        int length = Math.min(NumberTable.SLICE_LONGS, table.width() - element) * Long.BYTES;
        unanswered++;
        pendingReads.ask(
            owner,
            PendingReads.about(table, Long.BYTES + Integer.BYTES).putLong(key).putInt(element),
            length,
            answer -> {
              answer.get(whole, start, length);
              whole[whole.length - 1] = answer.get();
              unanswered--;
            });
      }
      return whole;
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
