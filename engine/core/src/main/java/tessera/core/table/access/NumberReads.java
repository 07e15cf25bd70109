package tessera.core.table.access;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import tessera.core.table.NumberTable;
import tessera.core.table.SharedRows;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.LongCopies;
import tessera.core.table.primitive.LongList;
import tessera.core.table.primitive.LongMap;
import tessera.protocol.Payload;

/**
 * One thread's reads of a table's frozen version. What other workers answer is kept for the round.
 */
public final class NumberReads implements TableAccess {
  private static final int MAX_ANSWER_BYTES = Payload.CAPACITY;
  private static final int MAX_RECENT = 1 << 16;

  /** A fetch that shows hardly any repeats in so many keys is not searched further. */
  private static final int TRIAL_KEYS = 2048;

  /** Shorter rows cost little more to ask for again than to look up. */
  private static final int MIN_SHARED_LONGS = 8;

  private static final int WARMED_ROWS = 64;
  private static final int LINE_BYTES = 64;
  private static final int MAX_WARMED_BYTES = 10 * LINE_BYTES;

  /** Takes the value of each wanted key, in any order. */
  @FunctionalInterface
  public interface Destination {
    /** The value is as in {@link NumberPartition#readAll}, and valid only during the call. */
    void set(int wanted, byte[] answer, int at);
  }

  private final NumberTable table;
  private final Outbox outbox;
  private final PendingReads pendingReads;
  private final int maxEntries;

  /** After each key: whether it is present, then its value. */
  private final LongMap cache;

  // Scratch space of a fetch.
  private int[] recent = {};
  private int[] partitions = {};
  private long[] part = {};
  private byte[] ownAnswer = {};

  /** Written only so that the loads that warm the cache are not optimised away. */
  int warmed;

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
    ask(
            missing.toArray(),
            missing.size(),
            (i, answer, from) -> {
              int at = ~cache.add(missing.get(i));
              cache.slots()[at + 1] = answer[from + table.width() * Long.BYTES];
              LongCopies.fromBytes(answer, from, cache.slots(), at + 2, table.width());
            })
        .run();
  }

  /** Starts to read some keys. Running the result waits until the destination has them all. */
  public Runnable fetch(long[] wanted, Destination destination) {
    int tried = Math.min(TRIAL_KEYS, wanted.length);
    if (tried < wanted.length
        && withoutRepeats(wanted, new long[tried], new int[tried]) > tried - tried / 256) {
      return ask(wanted, wanted.length, destination);
    }
    int[] places = new int[wanted.length];
    long[] distinct = new long[wanted.length];
    int count = withoutRepeats(wanted, distinct, places);
    int each = table.answerBytesEach();
    if (count >= wanted.length - wanted.length / 16 || count > Integer.MAX_VALUE / 2 / each) {
      return ask(wanted, wanted.length, destination);
    }
    byte[] values = new byte[count * each];
    Runnable arrival =
        ask(
            distinct,
            count,
            (i, answer, at) -> System.arraycopy(answer, at, values, i * each, each));
    return () -> {
      arrival.run();
      for (int i = 0; i < places.length; i++) {
        destination.set(i, values, places[i] * each);
      }
    };
  }

  /**
   * Leaves out the repeats that a direct-mapped cache finds, and sets the place of each wanted key
   * among those that remain, as far as there are places. Returns how many remain.
   */
  private int withoutRepeats(long[] wanted, long[] keys, int[] places) {
    int slots = Integer.highestOneBit(Math.clamp(2L * places.length, 1, MAX_RECENT));
    recent = recent.length < slots ? new int[slots] : recent;
    int[] latest = recent;
    Arrays.fill(latest, 0, slots, 0);
    // The first loop finds an earlier equal key, and the second numbers those that have none. As
    // one loop, each step would wait for the two loads of the step before.
    for (int i = 0; i < places.length; i++) {
      int slot = (int) ((wanted[i] * 0x9e3779b97f4a7c15L) >>> 48) & (slots - 1);
      int earlier = latest[slot];
      latest[slot] = i;
      long differs = wanted[earlier] ^ wanted[i];
      places[i] = earlier + ((i - earlier) & (int) ((differs | -differs) >> 63));
    }
    int count = 0;
    for (int i = 0; i < places.length; i++) {
      int earlier = places[i];
      keys[count] = wanted[i];
      places[i] = count;
      places[i] = places[earlier];
      count += (i - earlier - 1) >>> 31;
    }
    return count;
  }

  /** Asks the other owners, and reads this worker's own keys while they answer. */
  private Runnable ask(long[] keys, int count, Destination destination) {
    partitions = partitions.length < count ? new int[count] : partitions;
    for (int i = 0; i < count; i++) {
      partitions[i] = table.partitionOf(keys[i]);
    }
    Batch batch = new Batch(outbox.sorter().orderOf(partitions, count), destination);
    int most = Math.min(count, Math.max(1, MAX_ANSWER_BYTES / table.answerBytesEach()));
    if (part.length < most) {
      part = new long[most];
      ownAnswer = new byte[most * table.answerBytesEach()];
    }
    boolean shares =
        table.width() >= MIN_SHARED_LONGS
            && table.width() <= NumberTable.SLICE_LONGS
            && pendingReads.rowsOf(table).isWorthSharing(keys, count);
    for (boolean own : new boolean[] {false, true}) {
      for (int from = 0, to; from < count; from = to) {
        int partition = partitions[batch.order[from]];
        to =
            outbox
                .sorter()
                .endOfOwner(partitions, batch.order, from, shares && !own ? count : most);
        if (own != (table.partitionIfOwned(partition) != null)) {
          continue;
        }
        int owner = outbox.placement().ownerOf(partition);
        if (own) {
          table.readAll(batch.gather(keys, from, to), to - from, ownAnswer);
          batch.deliver(ownAnswer, from, to);
        } else if (shares) {
          batch.share(owner, keys, from, to, most);
        } else {
          batch.ask(owner, batch.gather(keys, from, to), from, to);
        }
      }
    }
    return batch::await;
  }

  private ByteBuffer question(long[] keys, int count) {
    ByteBuffer question = PendingReads.about(table, count * Long.BYTES);
    question.asLongBuffer().put(keys, 0, count);
    return question;
  }

  /** Reads that are under way. */
  private final class Batch {
    /** The wanted keys by owner and partition. The methods take ranges of this. */
    private final int[] order;

    private final Destination destination;
    private int unanswered;

    /** Each waits for some shared rows, and delivers them. */
    private final Queue<Runnable> shared = new ArrayDeque<>(0);

    Batch(int[] order, Destination destination) {
      this.order = order;
      this.destination = destination;
    }

    void deliver(byte[] answer, int from, int to) {
      int each = table.answerBytesEach();
      for (int i = from; i < to; i++) {
        destination.set(order[i], answer, (i - from) * each);
      }
    }

    long[] gather(long[] keys, int from, int to) {
      for (int i = from; i < to; i++) {
        part[i - from] = keys[order[i]];
      }
      return part;
    }

    void await() {
      pendingReads.awaitUntil(() -> unanswered == 0);
      for (; !shared.isEmpty(); shared.remove()) {
        shared.element().run();
      }
    }

    void share(int owner, long[] keys, int from, int to, int most) {
      long[] wanted = new long[to - from];
      Arrays.setAll(wanted, i -> keys[order[from + i]]);
      for (int done = 0; done < wanted.length; ) {
        pendingReads.makeRoom();
        SharedRows.Places places =
            pendingReads
                .rowsOf(table)
                .add(
                    wanted,
                    done,
                    most,
                    missing -> pendingReads.askAtOnce(owner, question(missing, missing.length)));
        int first = from + done;
        shared.add(() -> deliverShared(places, first));
        done += places.count();
      }
    }

    private void deliverShared(SharedRows.Places places, int first) {
      byte[][] answers = new byte[Math.min(WARMED_ROWS, places.count())][];
      int last = Math.min(table.answerBytesEach(), MAX_WARMED_BYTES) - 1;
      for (int done = 0; done < places.count(); done += WARMED_ROWS) {
        int count = Math.min(WARMED_ROWS, places.count() - done);
        for (int i = 0; i < count; i++) {
          answers[i] = places.answer(done + i, outbox.thread());
        }
        int seen = 0;
        for (int i = 0; i < count; i++) {
          for (int at = 0; at < last + LINE_BYTES; at += LINE_BYTES) {
            seen += answers[i][places.offset(done + i) + Math.min(at, last)];
          }
        }
        warmed = seen;
        for (int i = 0; i < count; i++) {
          destination.set(order[first + done + i], answers[i], places.offset(done + i));
        }
      }
    }

    void ask(int owner, long[] keys, int from, int to) {
      if (table.width() > NumberTable.SLICE_LONGS) {
        askInSlices(owner, keys[0], from);
        return;
      }
      unanswered++;
      pendingReads.ask(
          owner,
          question(keys, to - from),
          0,
          answer -> {
            deliver(answer.array(), from, to);
            unanswered--;
          });
    }

    /** So long a value is asked for by itself. Its slices are read in order. */
    private void askInSlices(int owner, long key, int place) {
      byte[] whole = new byte[table.answerBytesEach()];
      for (int element = 0; element < table.width(); element += NumberTable.SLICE_LONGS) {
        int start = element * Long.BYTES;
        int length = Math.min(NumberTable.SLICE_LONGS, table.width() - element) * Long.BYTES + 1;
        unanswered++;
        pendingReads.ask(
            owner,
            PendingReads.about(table, Long.BYTES + Integer.BYTES).putLong(key).putInt(element),
            length,
            answer -> {
              answer.get(whole, start, length);
              if (start + length == whole.length) {
                deliver(whole, place, place + 1);
              }
              unanswered--;
            });
      }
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
